package io.lumen.simulation.membership;

import static io.lumen.simulation.membership.MembershipCluster.getAddresses;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.simulation.NetworkConditions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Faults that must not make any node DOWN. */
class BusyNodeTest {
  private final MembershipCluster cluster = Scenarios.createCluster();
  private final MembershipNode subject = cluster.drawNode();
  private final List<MembershipNode> observers =
      cluster.selectNodes(node -> node.observes(subject));

  @AfterEach
  void assertNoVerdict() {
    cluster.getNetwork().heal();
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.waitUntilAllAlive();
    assertThat(cluster.countDownVerdicts()).isZero();
  }

  @Test
  void showsEachOfManyRotatingPausesAsBusy() {
    for (int pauseIndex = 0; pauseIndex < 220; pauseIndex++) {
      MembershipNode paused = cluster.getNodes().get(pauseIndex % Scenarios.CLUSTER_SIZE);
      cluster.pauseNodes(List.of(paused), Duration.ofSeconds(pauseIndex < 200 ? 2 : 5));

      assertThat(cluster.selectNodes(node -> node.observes(paused)))
          .isNotEmpty()
          .allMatch(node -> node.findState(paused) == NodeState.BUSY);
    }
  }

  @Test
  void toleratesATenthOfARackPausingTogether() {
    List<MembershipNode> rack = cluster.getRack(1);
    int groupSize = Math.ceilDiv(rack.size(), 10);
    for (int first = 0; first + groupSize <= rack.size(); first += groupSize) {
      cluster.pauseNodes(rack.subList(first, first + groupSize), Duration.ofSeconds(2));
      cluster.pauseNodes(rack.subList(first, first + groupSize), Duration.ofSeconds(5));
    }
  }

  @Test
  void suspectsNobodyAfterItsOwnPause() {
    cluster.pauseNodes(List.of(subject), Duration.ofSeconds(20));

    boolean hasSuspected =
        cluster
            .getSimulation()
            .runUntil(
                () ->
                    subject.getMembership().getView().getNodes().stream()
                        .anyMatch(info -> info.state() != NodeState.ALIVE),
                MILLISECONDS.toNanos(600));

    assertThat(hasSuspected).isFalse();
  }

  @Test
  void toleratesAPauseOfEveryNode() {
    cluster.pauseNodes(cluster.getNodes(), Duration.ofSeconds(60));
  }

  @Test
  void toleratesAMachineThatFreezesForFiveSeconds() {
    cluster.getNetwork().partition(List.of(subject.getAddress()), getAddresses(cluster.getNodes()));
    cluster.pauseNodes(List.of(subject), Duration.ofSeconds(5));
  }

  @Test
  void showsSlowFsyncAsBusyEverywhere() {
    subject.setPendingCommitAge(
        () -> cluster.getSimulation().getNanos() % MILLISECONDS.toNanos(500));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(observers)
        .extracting(node -> node.findInfo(subject))
        .allMatch(info -> info.state() == NodeState.BUSY)
        .extracting(NodeInfo::evidence)
        .allMatch(evidence -> evidence.contains("pendingCommitAgeMillis"));
    Scenarios.assertWithin(
        "sustained lag is BUSY everywhere", cluster.waitUntilState(subject, NodeState.BUSY), 7);
    subject.setPendingCommitAge(() -> 0);
  }

  @Test
  void toleratesOverloadOfEveryNode() {
    cluster.getNodes().forEach(node -> node.setEventLoopLag(() -> SECONDS.toNanos(3)));
    cluster.runFor(Duration.ofSeconds(45));
    cluster.getNodes().forEach(node -> node.setEventLoopLag(() -> 0));
  }

  @Test
  void toleratesBrokenAndOneWayLinks() {
    // The subject loses a link to one observer in every rack, so racks agree unless helpers object.
    List<MembershipNode> cutObservers =
        observers.size() < 6
            ? List.of(observers.getFirst())
            : cluster.getNodes().subList(0, 3).stream()
                .map(seed -> findObserverInRack(seed.getRack()))
                .toList();
    cluster
        .getNetwork()
        .partition(List.of(subject.getAddress()), getAddresses(cutObservers.subList(0, 1)));
    cluster.getNetwork().partitionOneWay(List.of(subject.getAddress()), getAddresses(cutObservers));
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cutObservers).allMatch(node -> node.findState(subject) == NodeState.SUSPECT);
  }

  @Test
  void toleratesANodeThatReceivesNothing() {
    cluster
        .getNetwork()
        .partitionOneWay(getAddresses(cluster.getNodes()), List.of(subject.getAddress()));
    cluster.runFor(Duration.ofSeconds(60));
  }

  @Test
  void toleratesTenPercentLossWithPauses() {
    cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withLoss(0.1).withDuplication(0.01));
    for (int pauseIndex = 0; pauseIndex < 30; pauseIndex++) {
      cluster.pauseNodes(List.of(cluster.drawNode()), Duration.ofSeconds(5));
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private MembershipNode findObserverInRack(String rack) {
    return observers.stream().filter(node -> node.getRack().equals(rack)).findFirst().orElseThrow();
  }
}
