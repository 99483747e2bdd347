package io.lumen.simulation.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a grid of four replica sets, a home of set 0 sends the keys of set 3 through set 1. */
class SlowRelayTest {
  private static final int END_SECOND = 12;

  private final LoadScenario scenario =
      new LoadScenario(
          new SimulatedCluster(1, 12, ClusterSettings.DEFAULT.withMinRelaySetCount(2)), 100);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

  @ParameterizedTest(name = "killedHomeCount={0}")
  @ValueSource(ints = {0, 2})
  void relaySetWhoseLiveHomesAreSlowFailsNoOtherKey(int killedHomeCount) {
    List<SimulatedNode> relayHomes = scenario.getNodes().subList(3, 6);
    var keys = new LoadKeys(1_000, scenario.selectPartitions(relayHomes.getFirst()).negate());
    LoadStream stream =
        scenario.addStream(
            "Other sets", List.of(scenario.getNodes().getFirst().getGateway()), keys);
    stream.setWriteRate(1_500);
    stream.setReadRate(200);
    scenario.runUntilSecond(2);
    relayHomes.forEach(home -> scenario.limitCapacity(home, Resource.LINK, 100));
    relayHomes.subList(0, killedHomeCount).forEach(SimulatedNode::kill);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    assertThat(stream.getStatistics(0, END_SECOND).getFailureCount()).isZero();
  }

  /** The clients' links stay fast, so the relays of that rack promptly send partial replies. */
  @ParameterizedTest(name = "bytesPerSecond={0}")
  @ValueSource(ints = {200_000, 250_000})
  void slowRackUplinkFailsNoRequest(int bytesPerSecond) {
    var cluster = new SimulatedCluster(1, 27, ClusterSettings.FOR_LOAD.withMinRelaySetCount(2));
    var grid = new LoadScenario(cluster, 50);
    List<Gateway> clients = Stream.generate(cluster::addForwardingClient).limit(6).toList();
    LoadStream stream = grid.addStream("Clients", clients, new LoadKeys(10_000, _ -> true));
    stream.setWriteRate(4_000);
    stream.setReadRate(400);
    grid.runUntilSecond(6);
    limitRackUplink(grid, bytesPerSecond);
    grid.runUntilSecond(2 * END_SECOND);
    grid.drainStreams();

    assertThat(stream.getStatistics(0, 2 * END_SECOND).getFailureCount()).isZero();
  }

  /**
   * The latency of that rack's coordinators rises gradually to over 1 s, so they are never late.
   */
  @ParameterizedTest(name = "bytesPerSecond={0}")
  @ValueSource(ints = {500_000, 700_000})
  void newClientsLeaveCoordinatorsBehindASlowRackUplink(int bytesPerSecond) {
    var cluster = new SimulatedCluster(2, 27, ClusterSettings.FOR_LOAD.withMinRelaySetCount(2));
    var grid = new LoadScenario(cluster, 100);
    List<Gateway> clients = Stream.generate(cluster::addForwardingClient).limit(6).toList();
    LoadStream stream = grid.addStream("Clients", clients, new LoadKeys(100_000, _ -> true));
    stream.setWriteRate(6_000);
    stream.setReadRate(1_000);
    limitRackUplink(grid, bytesPerSecond);
    grid.runUntilSecond(END_SECOND);
    grid.drainStreams();

    assertThat(stream.getStatistics(0, END_SECOND).getFailureCount()).isZero();
  }

  private static void limitRackUplink(LoadScenario grid, int bytesPerSecond) {
    Map<Boolean, List<Address>> addresses =
        grid.getNodes().stream()
            .collect(
                Collectors.partitioningBy(
                    node -> node.getRack().equals("rack-2"),
                    Collectors.mapping(SimulatedNode::getAddress, Collectors.toList())));
    grid.getCluster()
        .getNetwork()
        .setUplinkBandwidth(addresses.get(true), addresses.get(false), bytesPerSecond);
  }

  /** In a grid of nine replica sets. The fsync latency keeps writes in flight at every relay. */
  @Test
  void senderThatHasStoppedReadingReplacesItsSlowRelay() {
    var grid =
        new LoadScenario(
            new SimulatedCluster(1, 27, ClusterSettings.DEFAULT.withMinRelaySetCount(2)), 10);
    long fsyncNanos = MILLISECONDS.toNanos(50);
    grid.getNodes().forEach(node -> node.getDisk().setFsyncLatency(fsyncNanos, fsyncNanos));
    List<SimulatedNode> relayHomes = grid.getNodes().subList(3, 6);
    var keys = new LoadKeys(1_000, grid.selectPartitions(relayHomes.getFirst()).negate());
    LoadStream stream =
        grid.addStream("Other sets", List.of(grid.getNodes().getFirst().getGateway()), keys);
    stream.setWriteRate(1_500);
    stream.setReadRate(200);
    grid.runUntilSecond(2);
    stream.setReadRate(0);
    relayHomes.forEach(home -> grid.limitCapacity(home, Resource.LINK, 100));
    grid.runUntilSecond(END_SECOND);
    grid.drainStreams();

    assertThat(stream.getStatistics(0, END_SECOND).getFailureCount()).isZero();
  }
}
