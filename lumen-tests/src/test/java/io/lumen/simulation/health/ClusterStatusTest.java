package io.lumen.simulation.health;

import static io.lumen.simulation.health.MonitoredCluster.KEY_COUNT;
import static io.lumen.simulation.health.MonitoredCluster.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.membership.ClusterTotals;
import io.lumen.protocol.Partitions;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.Resource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What any one node reports about the whole cluster, and what that costs. */
class ClusterStatusTest {
  @Test
  void totalsCountEachKeyAndRequestOnceOnEveryNode() {
    var monitored = new MonitoredCluster(12, 2_000);
    monitored.stream.setReadRate(400);
    // This node runs the periodic surveys, so another one must take over.
    Collections.min(monitored.nodes, Comparator.comparingLong(SimulatedNode::getDiskId)).kill();

    monitored.runSeconds(20);

    for (SimulatedNode node : monitored.cluster.getRunningNodes()) {
      ClusterTotals gossiped = node.getNode().getMembership().getTotals();
      assertThat(gossiped.estimateRecordCount()).isEqualTo(KEY_COUNT);
      assertThat(gossiped.readsPerSecond()).isBetween(300f, 500f);
    }
    JsonNode totals =
        monitored.fetchStatus(monitored.cluster.getRunningNodes().getLast()).path("cluster");
    assertThat(totals.path("record_count").asInt()).isEqualTo(KEY_COUNT);
    assertThat(totals.path("writes_per_second").asInt()).isBetween(1_800, 2_200);
    assertThat(totals.path("failed_writes_per_second").asInt()).isZero();
  }

  @Test
  void pausedNodeIsBusyAtANodeThatDoesNotObserveIt() {
    var monitored = new MonitoredCluster(45, 0);
    SimulatedNode paused = monitored.nodes.getFirst();
    SimulatedNode source =
        monitored.nodes.stream()
            .skip(1)
            .filter(node -> Double.isNaN(node.getNode().getMembership().getPhi(paused.getDiskId())))
            .findFirst()
            .orElseThrow();
    paused.getProcess().pause();
    monitored.runSeconds(2);

    JsonNode status = monitored.fetchStatus(source);

    assertThat(findNode(status, paused).path("state").asText()).isEqualTo("BUSY");
    assertThat(status.at("/partitions/degraded"))
        .isEqualTo(findNode(status, paused).get("partition_count"));
    paused.getProcess().resume();
    monitored.runSeconds(60);
    JsonNode lastEvent = monitored.fetchStatus(source).path("events").findParents("text").getLast();
    assertThat(lastEvent.path("text").asText()).startsWith(paused + " is ALIVE");
    assertThat(lastEvent.path("time_ms").asLong() - status.path("time_ms").asLong())
        .isBetween(0L, 4_000L);
  }

  @Test
  void evictedAndRemovedNodesAreListedButNotDown() {
    var monitored = new MonitoredCluster(9, 0);
    SimulatedNode removed = monitored.nodes.getFirst();
    SimulatedNode evicted = monitored.nodes.get(4);
    monitored.cluster.getOperator().remove(removed);
    monitored.assertWithin(60, "it stops", removed::isRetired);
    evicted.kill();
    monitored.runSeconds(330);

    JsonNode status = monitored.fetchStatus(monitored.nodes.getLast());

    assertThat(status.path("nodes").findValuesAsText("state")).hasSize(7).containsOnly("ALIVE");
    assertThat(status.path("former_nodes"))
        .map(node -> node.path("name").asText() + " " + node.path("reason").asText())
        .containsExactlyInAnyOrder(removed + " REMOVED", evicted + " EVICTED");
    assertThat(String.join("\n", status.path("events").findValuesAsText("text")))
        .containsSubsequence(
            removed + " was removed", evicted + " is DOWN", evicted + " was evicted")
        .doesNotContain(removed + " is DOWN");
  }

  @Test
  void returnOfAnEvictedNodeIsAnEvent() {
    var monitored = new MonitoredCluster(9, 0);
    SimulatedNode evicted = monitored.nodes.getFirst();
    evicted.kill();
    monitored.runSeconds(330);
    evicted.start();
    monitored.runSeconds(30);

    JsonNode events = monitored.fetchStatus(monitored.nodes.getLast()).path("events");

    assertThat(String.join("\n", events.findValuesAsText("text")))
        .containsSubsequence(evicted + " is DOWN", evicted + " was evicted", evicted + " is ALIVE");
  }

  @Test
  void slowNodeIsEvictedAndThenNoLongerReportsMissedCopies() {
    var monitored = new MonitoredCluster(6, 4_000);
    SimulatedNode slow = monitored.nodes.getFirst();
    monitored.scenario.limitCapacity(slow, Resource.DISK, 1_000);

    monitored.assertWithin(
        420,
        "it is evicted",
        () -> monitored.cluster.getRings().getLatest().isEvicted(slow.getName()));

    monitored.assertWithin(20, "its problem ends", () -> monitored.listProblems().isEmpty());
    JsonNode status = monitored.fetchStatus(monitored.nodes.getLast());
    assertThat(status.at("/partitions/healthy").asInt()).isEqualTo(Partitions.COUNT);
    assertThat(status.path("events").toString()).contains(slow + " reports SLOW_DISK");
  }

  @Test
  void clusterWithoutAnyUdpStaysHealthyAndStillFindsADeadNode() {
    var monitored = new MonitoredCluster(9, 0);
    SimulatedNode source = monitored.nodes.getLast();
    monitored.cluster.getNetwork().dropDatagrams((_, _) -> true);
    monitored.runSeconds(60);

    JsonNode status = monitored.fetchStatus(source);
    assertThat(status.at("/partitions/healthy").asInt()).isEqualTo(Partitions.COUNT);
    assertThat(status.findValuesAsText("code")).hasSize(9).containsOnly("UDP_BLOCKED");

    SimulatedNode dead = monitored.nodes.getFirst();
    dead.kill();
    monitored.runSeconds(5);
    assertThat(findNode(monitored.fetchStatus(source), dead).path("state").asText())
        .isEqualTo("DOWN");
  }

  @ParameterizedTest(name = "isOneDown={0}")
  @ValueSource(booleans = {false, true})
  void rollingRestartGatedOnCheckStopFailsNoRequest(boolean isOneDown) {
    var monitored = new MonitoredCluster(9, 2_000);
    monitored.stream.setReadRate(400);
    if (isOneDown) {
      monitored.nodes.getFirst().powerOff();
    }
    List<SimulatedNode> refused = new ArrayList<>();

    for (SimulatedNode node : monitored.cluster.getRunningNodes()) {
      for (int attempt = 0; attempt < 10 && !monitored.checkStop(node, node); attempt++) {
        monitored.runSeconds(1);
      }
      if (monitored.checkStop(node, node)) {
        node.kill();
        monitored.runSeconds(2);
        node.start();
      } else {
        refused.add(node);
      }
    }

    assertThat(refused)
        .containsExactlyInAnyOrderElementsOf(monitored.nodes.subList(1, isOneDown ? 3 : 1));
    assertThat(monitored.countFailures()).isZero();
  }

  @Test
  void surveysDuringAPauseAddUnderATenthToTheHeartbeatTraffic() {
    var monitored = new MonitoredCluster(90, 0);
    monitored.runSeconds(10);
    long idleByteCount = countDatagramBytes(monitored, () -> {});
    monitored.nodes.getFirst().getProcess().pause();

    long byteCount =
        countDatagramBytes(monitored, () -> monitored.fetchStatus(monitored.nodes.getLast()));

    assertThat((double) byteCount / idleByteCount).isLessThan(1.1);
  }

  /** Returns the bytes that all nodes send by UDP in 20 s, with one call of the action a second. */
  private static long countDatagramBytes(MonitoredCluster monitored, Runnable action) {
    LongSupplier counter =
        () ->
            monitored.nodes.stream()
                .mapToLong(it -> it.getProcess().getSentDatagrams().getByteCount())
                .sum();
    long startCount = counter.getAsLong();
    for (int second = 0; second < 20; second++) {
      action.run();
      monitored.runSeconds(1);
    }
    return counter.getAsLong() - startCount;
  }
}
