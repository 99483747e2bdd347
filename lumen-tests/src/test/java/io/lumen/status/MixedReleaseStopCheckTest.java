package io.lumen.status;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.ClusterTotals;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.Survey;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** check-stop with survey answers as release 0.2.0 sends them: without a data path report. */
class MixedReleaseStopCheckTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
  private final SimulatedNode seed = cluster.getNodes().get(0);
  private final SimulatedNode firstHome = cluster.getNodes().get(1);
  private final SimulatedNode secondHome = cluster.getNodes().get(2);

  @Test
  void stopIsRefusedOnlyWhileTheRemainingHomesCannotReachEachOther() {
    cluster.waitUntil(
        "gossip shows all nodes as voting",
        () -> seed.getContext().directory.getView().getNodes().stream().allMatch(NodeInfo::voting));
    assertThat(checkStop(seed)).isTrue();

    breakLink(firstHome, secondHome);

    assertThat(checkStop(seed)).isFalse();
    assertThat(checkStop(firstHome)).isTrue();
    cluster.getNetwork().heal();
    cluster.getSimulation().runFor(SECONDS.toNanos(20));
    assertThat(checkStop(seed)).isTrue();
  }

  @Test
  void seedThatCannotReachOneRemainingHomeMayStop() {
    breakLink(seed, firstHome);

    assertThat(checkStop(seed)).isTrue();
  }

  private void breakLink(SimulatedNode first, SimulatedNode second) {
    cluster.getNetwork().partition(List.of(first.getAddress()), List.of(second.getAddress()));
    cluster.getSimulation().runFor(SECONDS.toNanos(60));
  }

  private boolean checkStop(SimulatedNode stopped) {
    var usage = new NodeReport.Usage(0, 0, 0, 0, 0);
    var report =
        new NodeReport(true, "serving", 0, usage, ClusterTotals.ZERO, List.of(), null, null);
    Map<Long, NodeReport> reports =
        cluster.getNodes().stream()
            .collect(Collectors.toMap(SimulatedNode::getDiskId, _ -> report));
    var health =
        new ClusterHealth(
            seed.getRing(),
            seed.getNode().getMembership().getView(),
            new Survey(reports, Set.of()),
            Map.of());
    var result = new CompletableFuture<StopCheck>();
    Set<String> names = Set.of(stopped.getName());
    seed.getContext()
        .scheduler
        .execute(() -> StopCheck.evaluateStop(seed.getNode(), health, names, result::complete));
    return cluster.join(result).isSafe();
  }
}
