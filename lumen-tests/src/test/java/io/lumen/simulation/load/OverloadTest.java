package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Outcome;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three equally limited nodes keep their goodput and their reads under any write load. */
class OverloadTest {
  /** The replica writes a second of each node of the fleet. */
  private static final double FLEET_WRITE_RATE = 27_000;

  private static final double READS_PER_WRITE = 4.0 / 27;
  private static final double CAPACITY = 10_000;
  private static final int CLUSTER_SIZE = 3;
  private static final int START_SECOND = 3;
  private static final int END_SECOND = 21;

  /** Goodput is checked in each window of this length, from the start of the overload. */
  private static final int WINDOW_SECONDS = 3;

  private final LoadScenario scenario = new LoadScenario(1, CLUSTER_SIZE, 50);
  private final LoadKeys keys = new LoadKeys(50_000, _ -> true);

  @RegisterExtension final TablePrinter tablePrinter = new TablePrinter(scenario);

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

  @ParameterizedTest(name = "resource={0}, loadFactor={1}, clientCount={2}, capacity={3}")
  @CsvSource({
    "DISK, 2, 8, 10000",
    "DISK, 10, 8, 10000",
    "CPU, 2, 8, 10000",
    "CPU, 10, 8, 10000",
    "DISK, 2, 200, 10000",
    "DISK, 10, 200, 10000",
    "CPU, 2, 200, 10000",
    "CPU, 10, 200, 10000",
    "DISK, 2, 200, 40000",
    "DISK, 10, 200, 40000",
    "CPU, 2, 200, 40000"
  })
  void clientsShareTheCapacityFairly(
      Resource resource, int loadFactor, int clientCount, double capacity) {
    LoadStream writers = addWriters(clientCount);
    limitAllNodes(resource, capacity);
    scenario.runUntilSecond(START_SECOND);
    writers.setWriteRate(loadFactor * capacity);
    scenario.runUntilSecond(END_SECOND);
    scenario.drainStreams();

    // Idle clients refresh their rings, which takes a visible part of so small a CPU share.
    double idleCpuLoad =
        scenario.getCount(NodeCounter.BUSY_MS, 0, START_SECOND)
            / (1e3 * START_SECOND * CLUSTER_SIZE);
    assertGoodputAndFewTimeouts(writers, (1 - idleCpuLoad) * capacity);
    DoubleSummaryStatistics shares = writers.getStatistics(START_SECOND, END_SECOND).getShares();
    assertThat(shares.getMin()).as("lowest share").isGreaterThan(0.8);
    assertThat(shares.getMax()).as("highest share").isLessThan(1.2);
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
  void metricsReportsOfManyClientsLeaveTheCpuToTheirWrites() {
    double capacity = 4 * CAPACITY;
    LoadStream writers = addWriters(200);
    limitAllNodes(Resource.CPU, capacity);
    scenario.runUntilSecond(START_SECOND);
    writers.setWriteRate(10 * capacity);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.95 * capacity);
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

  /** The two CPU-limited homes also serve reads, and coordinate until the senders leave them. */
  @Test
  void eightForwardingNodesGetMostOfTheCapacityOfSlowHomes() {
    double capacity = 0.2 * CAPACITY;

    assertThat(measureMeanGoodputOfEightNodes(2, capacity)).isGreaterThanOrEqualTo(0.8 * capacity);
  }

  /** With three copies and the coordinator's work, these homes could deliver about 75%. */
  @Test
  void eightForwardingNodesGetUnderHalfOfTheCapacityOfThreeSlowHomes() {
    double capacity = 0.2 * CAPACITY;

    double meanGoodput = measureMeanGoodputOfEightNodes(3, capacity);

    assertThat(meanGoodput).isGreaterThanOrEqualTo(0.3 * capacity);
    assertThat(meanGoodput)
        .as(
            "expected failure: if the mean now reaches 60%, require that, and remove the known issue")
        .isLessThan(0.6 * capacity);
  }

  private static double measureMeanGoodputOfEightNodes(int slowHomeCount, double capacity) {
    return LongStream.rangeClosed(1, 10)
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

  /** One call of each client takes the disks longer than a quarter of the timeout. */
  @Test
  void writesOfManyClientsDoNotExpireInFlight() {
    double capacity = 0.4 * CAPACITY;
    LoadStream writers = addWriters(200);
    writers.setWriteRate(5 * capacity);
    scenario.runUntilSecond(START_SECOND);
    limitAllNodes(Resource.DISK, capacity);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.9 * capacity);
  }

  /** With a packet for each read, the reads alone would take 94% of the CPU. */
  @Test
  void singleKeyReadsOfManyClientsLeaveHalfOfTheCpuToTheirWrites() {
    double capacity = 4 * CAPACITY;
    List<Gateway> clients = scenario.addClients(200);
    LoadStream writers = scenario.addStream("Writers", clients, keys);
    scenario.addStream("Readers", clients, keys, 1).setReadRate(5_000);
    writers.setWriteRate(2 * capacity);
    scenario.runUntilSecond(START_SECOND);
    limitAllNodes(Resource.CPU, capacity);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.5 * capacity);
  }

  /** With a packet for each call, the reads alone would exceed the CPU. */
  @Test
  void smallReadsOfManyClientsDoNotStarveTheirSmallWrites() {
    double writeRate = 5_000;
    List<Gateway> clients = scenario.addClients(200);
    LoadStream writers = scenario.addStream("Writers", clients, keys, 10);
    scenario.addStream("Readers", clients, keys, 2).setReadRate(2_222);
    writers.setWriteRate(writeRate);
    scenario.runUntilSecond(START_SECOND);
    scenario.getNodes().forEach(node -> node.setCpuShare(0.01));
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.6 * writeRate);
  }

  private LoadStream addWriters(int clientCount) {
    return scenario.addStream("Writers", scenario.addClients(clientCount), keys);
  }

  private void limitAllNodes(Resource resource, double capacity) {
    scenario.getNodes().forEach(node -> scenario.limitCapacity(node, resource, capacity));
  }

  private static void assertGoodputAndFewTimeouts(LoadStream writers, double capacity) {
    for (int second = START_SECOND; second < END_SECOND; second += WINDOW_SECONDS) {
      assertThat(writers.getStatistics(second, second + WINDOW_SECONDS).getGoodput())
          .as("goodput from second %d", second)
          .isGreaterThanOrEqualTo(0.9 * capacity);
    }
    LoadStatistics total = writers.getStatistics(START_SECOND, END_SECOND);
    assertThat(total.getWriteCount(Outcome.TIMEOUT))
        .as("timeouts")
        .isLessThan(total.getWriteCount() / 1000);
  }
}
