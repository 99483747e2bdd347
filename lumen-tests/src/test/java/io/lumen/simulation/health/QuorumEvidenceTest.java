package io.lumen.simulation.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.membership.Problem;
import io.lumen.metrics.Metric;
import io.lumen.protocol.Partitions;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.LoadStream;
import io.lumen.status.NodeMetrics;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** check-stop, readiness and the partition counts require evidence of a working quorum. */
class QuorumEvidenceTest {
  @ParameterizedTest(name = "isTcpOnly={0}")
  @ValueSource(booleans = {true, false})
  void homesThatCannotReachEachOtherAreNoQuorum(boolean isTcpOnly) {
    var monitored = new MonitoredCluster(9, 0);
    SimulatedNode first = monitored.nodes.get(0);
    SimulatedNode second = monitored.nodes.get(1);
    SimulatedNode third = monitored.nodes.get(2);
    SimulatedNode source = monitored.nodes.getLast();
    if (isTcpOnly) {
      monitored.cluster.getNetwork().restrictPartitionsToTcp();
    }
    monitored
        .cluster
        .getNetwork()
        .partition(List.of(first.getAddress()), List.of(second.getAddress()));
    monitored.runSeconds(8);

    for (int round = 0; round < 30; round++) {
      assertThat(monitored.checkStop(source, third)).as("round %d", round).isFalse();
      monitored.runSeconds(2);
    }
    assertThat(monitored.checkStop(source, first)).isTrue();
    assertThat(monitored.checkStop(source, source)).isTrue();
    assertThat(monitored.fetchStatus(source).at("/partitions/unavailable").asInt(-1)).isZero();

    third.kill();
    monitored.runSeconds(2);
    JsonNode status = monitored.fetchStatus(source);
    assertThat(status.at("/partitions/unavailable"))
        .isEqualTo(MonitoredCluster.findNode(status, third).get("partition_count"));
    monitored.runSeconds(5);
    for (SimulatedNode node : monitored.cluster.getRunningNodes()) {
      assertThat(readMetric(node, "lumen_partitions"))
          .as("%s", node)
          .containsEntry("unavailable", status.at("/partitions/unavailable").asDouble());
    }

    third.start();
    monitored.cluster.getNetwork().heal();
    monitored.assertWithin(20, "the stop is safe", () -> monitored.checkStop(source, third));
  }

  @Test
  void homeThatBothCoReplicasCannotReachLeavesThemReadyAndTheirPartitionsAvailable() {
    var monitored = new MonitoredCluster(9, 0);
    SimulatedNode unreachable = monitored.nodes.getFirst();
    List<SimulatedNode> coReplicas = monitored.nodes.subList(1, 3);
    monitored.cluster.getNetwork().restrictPartitionsToTcp();
    monitored
        .cluster
        .getNetwork()
        .partition(
            List.of(unreachable.getAddress()),
            coReplicas.stream().map(SimulatedNode::getAddress).toList());
    monitored.runSeconds(35);

    for (int second = 0; second < 30; second++) {
      assertThat(coReplicas).as("second %d", second).allMatch(it -> it.getNode().isReady());
      for (SimulatedNode node : monitored.nodes) {
        assertThat(readMetric(node, "lumen_partitions"))
            .as("%s in second %d", node, second)
            .containsEntry("unavailable", 0.0);
      }
      monitored.runSeconds(1);
    }
    assertThat(monitored.checkStop(coReplicas.getFirst(), coReplicas.getLast())).isFalse();

    monitored
        .cluster
        .getNetwork()
        .partition(
            List.of(coReplicas.getFirst().getAddress()),
            List.of(coReplicas.getLast().getAddress()));
    monitored.runSeconds(20);
    assertThat(coReplicas).noneMatch(it -> it.getNode().isReady());
    for (SimulatedNode node : monitored.nodes) {
      assertThat(readMetric(node, "lumen_partitions").get("unavailable")).isPositive();
    }
  }

  @ParameterizedTest(name = "isTcpOnly={0}")
  @ValueSource(booleans = {true, false})
  void partitionsOfAHomeThatReachesOnlyItsRackAreDegraded(boolean isTcpOnly) {
    var monitored = new MonitoredCluster(6, 0);
    SimulatedNode home = monitored.nodes.getLast();
    List<SimulatedNode> others = monitored.nodes.subList(0, 5);
    if (isTcpOnly) {
      monitored.cluster.getNetwork().restrictPartitionsToTcp();
    }
    monitored
        .cluster
        .getNetwork()
        .partition(
            List.of(home.getAddress()),
            others.stream()
                .filter(it -> !it.getRack().equals(home.getRack()))
                .map(SimulatedNode::getAddress)
                .toList());
    monitored.runSeconds(45);

    for (SimulatedNode source : others) {
      JsonNode status = monitored.fetchStatus(source);
      assertThat(status.at("/partitions/degraded"))
          .as("%s", source)
          .isEqualTo(MonitoredCluster.findNode(status, home).get("partition_count"));
      assertThat(readMetric(source, "lumen_partitions"))
          .as("%s", source)
          .containsEntry("degraded", status.at("/partitions/degraded").asDouble());
    }
  }

  @Test
  void nodeThatMissedARingChangeDoesNotJudgeAStop() {
    var monitored = new MonitoredCluster(6, 0);
    SimulatedNode source = monitored.nodes.getLast();
    monitored.cluster.getNetwork().restrictPartitionsToTcp();
    SimulatedNode joiner = monitored.cluster.addNode(monitored.nodes.get(1).getRack());
    monitored
        .cluster
        .getNetwork()
        .partition(List.of(source.getAddress()), monitored.cluster.getAddresses());
    joiner.start();
    monitored.assertWithin(60, "the joiner votes", joiner::isVoting);
    monitored.runSeconds(30);

    assertThatThrownBy(() -> monitored.checkStop(source, joiner))
        .hasStackTraceContaining("outdated ring");

    monitored.cluster.getNetwork().heal();
    monitored.runSeconds(20);
    monitored.assertWithin(30, "the stop is safe", () -> monitored.checkStop(source, joiner));
  }

  @Test
  void homeWithSlowCommitsCannotReplaceAStoppedOne() {
    var monitored = new MonitoredCluster(3, 1);
    SimulatedNode slow = monitored.nodes.getFirst();
    SimulatedNode other = monitored.nodes.getLast();
    monitored.stream.setWriteRate(20);
    slow.getDisk().setFsyncLatency(SECONDS.toNanos(4), SECONDS.toNanos(4));
    monitored.runSeconds(6);
    monitored.stream.setWriteRate(0);

    for (int second = 0; second < 30; second++) {
      assertThat(monitored.checkStop(other, other)).as("second %d", second).isFalse();
      monitored.runSeconds(1);
    }
    assertThat(monitored.checkStop(other, slow)).isTrue();

    // This latency makes the node BUSY, but a write still meets its deadline.
    slow.getDisk().setFsyncLatency(MILLISECONDS.toNanos(400), MILLISECONDS.toNanos(400));
    monitored.stream.setWriteRate(20);
    monitored.assertWithin(10, "the stop is safe", () -> monitored.checkStop(other, other));
  }

  @Test
  void homeWithAnExpiredCertificateCannotReplaceAStoppedOne() {
    var monitored = new MonitoredCluster(3, 0);
    SimulatedNode expired = monitored.nodes.getFirst();
    SimulatedNode other = monitored.nodes.getLast();

    expired
        .getNode()
        .getMembership()
        .getLocalProblems()
        .reportProblem(Problem.CERTIFICATE_EXPIRED, "notAfter=0");
    monitored.runSeconds(1);

    assertThat(monitored.checkStop(other, other)).isFalse();
    assertThat(monitored.checkStop(other, expired)).isTrue();
  }

  @Test
  void fullHomeFetchesTheKeysThatItLacksBeforeAStopAndThenTheRollingRestartEnds() {
    var monitored = new MonitoredCluster(3, 0);
    SimulatedNode smallest = monitored.nodes.get(0);
    SimulatedNode larger = monitored.nodes.get(1);
    SimulatedNode largest = monitored.nodes.get(2);
    smallest.restartWithMemoryLimit(1 << 20);
    monitored.assertWithin(30, "it votes", smallest::isVoting);
    larger.restartWithMemoryLimit(2 << 20);
    monitored.assertWithin(30, "it votes", larger::isVoting);
    LoadStream filler =
        monitored.scenario.addStream(
            "new keys", monitored.cluster.getClients(), new LoadKeys(50_000, _ -> true));
    filler.setWriteRate(2_000);
    monitored.assertWithin(80, "it is full", larger.getNode().getStore()::refusesNewKeys);
    filler.setWriteRate(0);
    monitored.runSeconds(20);

    long savedCount = larger.getNode().getStore().getRecordCount();
    assertThat(smallest.getNode().getStore().getRecordCount()).isLessThan(savedCount);
    monitored.assertWithin(30, "it may stop", () -> monitored.checkStop(largest, larger));
    assertThat(smallest.getNode().getStore().getRecordCount()).isGreaterThanOrEqualTo(savedCount);

    for (SimulatedNode node : monitored.nodes) {
      monitored.assertWithin(30, node + " may stop", () -> monitored.checkStop(node, node));
      node.kill();
      monitored.runSeconds(1);
      node.start();
      monitored.assertWithin(30, node + " votes", node::isVoting);
    }
  }

  @Test
  void isolatedNodeIsNotReadyUntilItReachesAQuorum() {
    var monitored = new MonitoredCluster(3, 0);
    SimulatedNode isolated = monitored.nodes.getFirst();
    monitored
        .cluster
        .getNetwork()
        .partition(List.of(isolated.getAddress()), monitored.cluster.getAddresses());

    monitored.runSeconds(10);

    assertThat(monitored.nodes)
        .map(it -> it.getNode().isReady())
        .containsExactly(false, true, true);
    assertThat(monitored.fetchStatus(isolated).findValuesAsText("ready")).containsOnly("false");
    monitored.cluster.getNetwork().heal();
    monitored.assertWithin(20, "it is ready", isolated.getNode()::isReady);
  }

  @Test
  void metricsCountNoAvailablePartitionAfterTwoRacksLosePower() {
    var monitored = new MonitoredCluster(30, 0);
    String survivingRack = monitored.nodes.getFirst().getRack();
    List<SimulatedNode> failed =
        monitored.nodes.stream().filter(node -> !node.getRack().equals(survivingRack)).toList();
    failed.forEach(SimulatedNode::powerOff);

    monitored.runSeconds(15);

    for (SimulatedNode node : monitored.cluster.getRunningNodes()) {
      assertThat(readMetric(node, "lumen_partitions"))
          .containsEntry("unavailable", (double) Partitions.COUNT);
      assertThat(readMetric(node, "lumen_nodes")).containsEntry("ALIVE", 10.0);
      assertThat(node.getNode().getClusterMonitor().getSummary().unavailablePartitionCount())
          .isEqualTo(Partitions.COUNT);
    }
    failed.forEach(SimulatedNode::start);
    monitored.runSeconds(20);
    for (SimulatedNode node : monitored.nodes) {
      assertThat(readMetric(node, "lumen_partitions"))
          .containsEntry("healthy", (double) Partitions.COUNT);
    }
  }

  private static Map<String, Double> readMetric(SimulatedNode node, String name) {
    return NodeMetrics.collect(node.getNode()).stream()
        .filter(metric -> metric.name().equals(name))
        .map(metric -> ((Metric.Labeled) metric).values())
        .findFirst()
        .orElseThrow();
  }
}
