package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.routing.RouterConfig;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedThread;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A slow node beside two healthy homes does not set the p99 of calls that span all replica sets.
 */
class SlowNodeLatencyTest {
  private static final int NODE_COUNT = 18;
  private static final double WRITE_RATE = 6_000;
  private static final int FAULT_SECOND = 4;
  private static final int MEASURED_SECOND = 8;
  private static final int END_SECOND = 14;

  enum Sender {
    DIRECT_CLIENTS,
    FORWARDING_TLS_CLIENTS,
    GATEWAYS,
    RELAYING_GATEWAYS
  }

  enum Slowness {
    /** Half of the CPU time that the node has used. It paces its senders, and replies promptly. */
    HALF_CPU,
    /** The host takes 70% of the time, in random slices. The node does not measure that as load. */
    STEAL_TIME
  }

  @ParameterizedTest(name = "{0}, {1}")
  @CsvSource({
    "DIRECT_CLIENTS, STEAL_TIME",
    "FORWARDING_TLS_CLIENTS, HALF_CPU",
    "FORWARDING_TLS_CLIENTS, STEAL_TIME",
    "GATEWAYS, HALF_CPU",
    "RELAYING_GATEWAYS, HALF_CPU",
    "RELAYING_GATEWAYS, STEAL_TIME"
  })
  void sendersLeaveASlowNode(Sender sender, Slowness slowness) {
    ClusterSettings settings =
        sender == Sender.RELAYING_GATEWAYS
            ? ClusterSettings.FOR_LOAD.withMinRelaySetCount(4)
            : ClusterSettings.FOR_LOAD;
    var cluster = new SimulatedCluster(1, NODE_COUNT, settings);
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withDelay(800_000, 1_200_000));
    var scenario = new LoadScenario(cluster, 30);
    SimulatedNode slowNode = scenario.getNodes().getFirst();
    LoadStream stream =
        scenario.addStream(
            "Senders", startSenders(scenario, sender), new LoadKeys(50_000, _ -> true));
    slowNode.setCpuShare(1);
    stream.setWriteRate(WRITE_RATE);
    stream.setReadRate(WRITE_RATE);
    scenario.runUntilSecond(FAULT_SECOND);

    SimulatedThread thread = slowNode.getGateway().thread();
    switch (slowness) {
      case HALF_CPU -> slowNode.setCpuShare(thread.getBusyNanos() / 1e9 / FAULT_SECOND / 2);
      case STEAL_TIME ->
          stealTime(cluster.getSimulation(), thread, cluster.getSimulation().createRandom());
    }
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    LoadStatistics equal = stream.getStatistics(1, FAULT_SECOND);
    LoadStatistics slow = stream.getStatistics(MEASURED_SECOND, END_SECOND);
    assertThat(stream.getStatistics(0, END_SECOND).getFailureCount()).isZero();
    assertThat(slow.getWriteLatencyMillis(99)).isLessThan(2 * equal.getWriteLatencyMillis(99));
    assertThat(slow.getReadLatencyMillis(99)).isLessThan(2 * equal.getReadLatencyMillis(99));
  }

  private static List<Gateway> startSenders(LoadScenario scenario, Sender sender) {
    SimulatedCluster cluster = scenario.getCluster();
    return switch (sender) {
      case DIRECT_CLIENTS -> scenario.addClients(6);
      case FORWARDING_TLS_CLIENTS -> {
        cluster.setMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
        cluster.setInboundHandshakeCount(200);
        yield Stream.generate(cluster::addForwardingClient).limit(24).toList();
      }
      case GATEWAYS, RELAYING_GATEWAYS ->
          scenario.getNodes().stream().skip(1).map(SimulatedNode::getGateway).toList();
    };
  }

  private static void stealTime(
      Simulation simulation, SimulatedThread thread, RandomGenerator random) {
    long pauseNanos = random.nextLong(MILLISECONDS.toNanos(42));
    long runNanos = random.nextLong(MILLISECONDS.toNanos(18));
    thread.pause();
    simulation.schedule(pauseNanos, thread::resume);
    simulation.schedule(pauseNanos + runNanos, () -> stealTime(simulation, thread, random));
  }
}
