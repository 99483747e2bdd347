package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.protocol.FrameType;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RingChangeLatencyTest {
  @Test
  void writesToAMovingSetWaitForNoHandshake() {
    var scenario = new LoadScenario(1, 6, 10);
    SimulatedCluster cluster = scenario.getCluster();
    SimulatedNode leavingNode = cluster.getNodes().getLast();
    List<Gateway> clients = scenario.addClients(1);
    LoadStream stream =
        scenario.addStream(
            "Moving set", clients, new LoadKeys(1_000, scenario.selectPartitions(leavingNode)));
    stream.setWriteRate(2_000);
    scenario.runUntilSecond(3);
    Address clientAddress = clients.getFirst().getAddress();
    List<FrameRule> rules =
        cluster.getNodes().stream()
            .map(
                node ->
                    FrameRule.holdFrames(
                        clientAddress, node.getAddress(), it -> it.type() == FrameType.HELLO))
            .toList();
    rules.forEach(cluster.getNetwork()::addRule);

    cluster.getOperator().remove(leavingNode);
    cluster.waitUntil(
        "the joint epoch begins", () -> cluster.getRings().getLatest().getEpoch() > 1);
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(100));
    rules.forEach(cluster.getNetwork()::removeRule);
    scenario.runUntilSecond(10);
    scenario.drainStreams();

    Ring ring = cluster.getRings().getLatest();
    assertThat(ring.getMembers()).hasSize(5);
    assertThat(stream.getStatistics(3, 10).getFailureCount()).isZero();
    assertThat(stream.getStatistics(3, 10).getWriteLatencyMillis(100)).isLessThan(50);
  }
}
