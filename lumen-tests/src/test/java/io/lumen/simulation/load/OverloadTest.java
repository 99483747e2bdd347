package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overloaded nodes keep their goodput and their reads, with direct and forwarded writes. */
class OverloadTest extends OverloadFixture {
  /** The replica writes a second of each node of the fleet. */
  private static final double FLEET_WRITE_RATE = 27_000;

  @ParameterizedTest(name = "fractionOfLoad={0}")
  @ValueSource(doubles = {0.75, 0.25})
  void slowDisksStoreWhatTheyCanAndRecoverAtOnce(double fractionOfLoad) {
    List<Gateway> readerClients = scenario.addClients(1);
    LoadStream writers = addWriters(8);
    LoadStream reader = scenario.addStream("Reader", readerClients, keys);
    double capacity = fractionOfLoad * FLEET_WRITE_RATE;
    writers.setWriteRate(FLEET_WRITE_RATE);
    reader.setReadRate(READS_PER_WRITE * FLEET_WRITE_RATE);
    scenario.runUntilSecond(START_SECOND);
    limitAllNodes(Resource.DISK, capacity);
    scenario.runUntilSecond(END_SECOND);
    scenario.getNodes().forEach(SimulatedNode::removeResourceLimits);
    scenario.runUntilSecond(END_SECOND + 4);
    scenario.drainStreams();

    assertGoodputAndFewTimeouts(writers, capacity);
    assertThat(reader.getStatistics(0, END_SECOND + 4).getFailureCount())
        .as("failed reads")
        .isZero();
    assertThat(writers.getStatistics(END_SECOND + 2, END_SECOND + 4).getFailureCount())
        .as("failed writes from 2 s after the limit was lifted")
        .isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK", "CPU"})
  void writingClientsStillRead(Resource resource) {
    LoadStream writers = addWriters(8);
    limitAllNodes(resource, CAPACITY);
    writers.setWriteRate(2 * CAPACITY);
    writers.setReadRate(READS_PER_WRITE * CAPACITY);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    LoadStatistics statistics = writers.getStatistics(0, END_SECOND);
    assertThat(statistics.getFailedReadCount()).as("failed reads").isZero();
    assertThat(statistics.getWriteCount(Outcome.OVERLOADED)).as("refused writes").isPositive();
  }

  @Test
  void forwardedWritesAreNotHedgedOntoSaturatedLinks() {
    double capacity = 0.4 * CAPACITY;
    List<Gateway> clients =
        Stream.generate(scenario.getCluster()::addForwardingClient).limit(4).toList();
    LoadStream writers = scenario.addStream("Writers", clients, keys);
    writers.setWriteRate(CAPACITY);
    scenario.runUntilSecond(START_SECOND - 1);
    scenario.getNodes().stream()
        .skip(1)
        .forEach(node -> scenario.limitCapacity(node, Resource.LINK, capacity));
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.9 * capacity);
  }

  /**
   * A coordinator also sends two copies, which the capacity of a home does not allow for. The order
   * of events moves one run's goodput by several percent, so the test has ten runs.
   */
  @Test
  void newForwardingClientsGetMostOfVerySmallCapacity() {
    double capacity = 0.2 * CAPACITY;
    double[] goodputs =
        LongStream.rangeClosed(1, 10)
            .mapToDouble(seed -> measureForwardedGoodput(seed, capacity))
            .toArray();

    assertThat(DoubleStream.of(goodputs).min().orElseThrow())
        .as("minimum of %s", Arrays.toString(goodputs))
        .isGreaterThanOrEqualTo(0.7 * capacity);
  }

  /**
   * The two CPU-limited homes also serve reads, and coordinate until the senders leave them. One
   * run varies by 7%, and the mean of 80 by under 1%.
   */
  @Test
  void eightForwardingNodesGetMostOfTheCapacityOfSlowHomes() {
    double capacity = 0.2 * CAPACITY;

    assertThat(measureMeanGoodputOfEightNodes(2, capacity, 80))
        .isGreaterThanOrEqualTo(0.8 * capacity);
  }

  /** The measurement includes the seconds in which the senders still leave their coordinators. */
  @Test
  void eightForwardingNodesGetOverHalfOfTheCapacityOfThreeSlowHomes() {
    double capacity = 0.2 * CAPACITY;

    assertThat(measureMeanGoodputOfEightNodes(3, capacity, 10))
        .isGreaterThanOrEqualTo(0.6 * capacity);
  }

  private static double measureMeanGoodputOfEightNodes(
      int slowHomeCount, double capacity, int seedCount) {
    return LongStream.rangeClosed(1, seedCount)
        .mapToDouble(seed -> measureGoodputOfEightNodes(seed, slowHomeCount, capacity))
        .average()
        .orElseThrow();
  }

  private static double measureGoodputOfEightNodes(long seed, int slowHomeCount, double capacity) {
    var run = new LoadScenario(seed, 12, 100);
    List<SimulatedNode> nodes = run.getNodes();
    List<Gateway> gateways =
        nodes.stream().skip(3).limit(8).map(SimulatedNode::getGateway).toList();
    LoadStream writers =
        run.addStream(
            "Writers", gateways, new LoadKeys(1000, run.selectPartitions(nodes.getFirst())));
    writers.setWriteRate(4 * capacity);
    writers.setReadRate(0.08 * capacity);
    run.runUntilSecond(1);
    nodes
        .subList(0, slowHomeCount)
        .forEach(home -> run.limitCapacity(home, Resource.CPU, capacity));
    run.runUntilSecond(12);
    return writers.getStatistics(4, 12).getGoodput();
  }

  private static double measureForwardedGoodput(long seed, double capacity) {
    var run = new LoadScenario(seed, CLUSTER_SIZE, 50);
    List<Gateway> clients =
        Stream.generate(run.getCluster()::addForwardingClient).limit(8).toList();
    LoadStream writers = run.addStream("Writers", clients, new LoadKeys(50_000, _ -> true));
    run.getNodes().forEach(node -> run.limitCapacity(node, Resource.CPU, capacity));
    writers.setWriteRate(3 * capacity);
    run.runUntilSecond(END_SECOND);
    return writers.getStatistics(0, END_SECOND).getGoodput();
  }
}
