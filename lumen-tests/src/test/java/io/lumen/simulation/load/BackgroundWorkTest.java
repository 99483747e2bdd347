package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Repair and catch-up beside live traffic, on three nodes that also hold silent keys. */
class BackgroundWorkTest {
  private static final int SILENT_KEY_COUNT = 100_000;
  private static final int FILL_SECONDS = 3;
  private static final int WRITE_RATE = 6_000;
  private static final IntPredicate SILENT_PARTITIONS = partition -> partition % 4 == 0;

  private final LoadScenario scenario = new LoadScenario(1, 3, 50);
  private final List<SimulatedNode> nodes = scenario.getNodes();
  private final SimulatedNode receiver = nodes.getLast();
  private final List<Gateway> importers = scenario.addClients(1);
  private final List<Gateway> clients = scenario.addClients(4);
  private final LoadStream silent =
      scenario.addStream("silent", importers, new LoadKeys(SILENT_KEY_COUNT, SILENT_PARTITIONS));
  private final LoadStream live =
      scenario.addStream(
          "live", clients, new LoadKeys(15 * WRITE_RATE, SILENT_PARTITIONS.negate()));
  private int second;

  @Test
  void idleNodeIsRepairedAtTheSpeedOfItsDisk() {
    writeSilentKeys();
    writeSilentKeysWithoutReceiver();
    scenario.limitCapacity(receiver, Resource.DISK, 1.2 * SILENT_KEY_COUNT);
    long staleDigest = getDigest(receiver);

    runUntil(() -> getDigest(receiver) != staleDigest, 60);
    runFor(1);

    assertThat(getDigest(receiver)).isEqualTo(getDigest(nodes.getFirst()));
  }

  @Test
  void repairTakesAtMostOneTenthOfASaturatedDisk() {
    writeSilentKeysWithoutReceiver();
    scenario.limitCapacity(receiver, Resource.DISK, WRITE_RATE);
    nodes.getFirst().kill();
    live.setWriteRate(1.05 * WRITE_RATE);

    runUntil(() -> countSilentKeys() > 0, 90);
    long startCount = countSilentKeys();
    runFor(20);

    assertThat(countSilentKeys() - startCount).isBetween(1L, 20L * WRITE_RATE / 10);
    assertThat(live.getStatistics(second - 20, second).getGoodput())
        .isGreaterThan(0.9 * WRITE_RATE);
  }

  @ParameterizedTest
  @EnumSource
  void repairUsesTheCapacityThatLiveTrafficLeaves(Resource resource) {
    writeSilentKeysWithoutReceiver();
    scenario.limitCapacity(receiver, resource, WRITE_RATE / 0.6);
    nodes.getFirst().kill();
    live.setWriteRate(WRITE_RATE);

    runUntil(() -> countSilentKeys() > 0, 60);
    int startSecond = second;
    // All of the spare capacity would take 25 s, and the minimum rate over 180 s.
    runUntil(() -> countSilentKeys() == SILENT_KEY_COUNT, 100);

    LoadStatistics statistics = live.getStatistics(startSecond, second);
    assertThat(statistics.getFailureCount()).isZero();
    assertThat(statistics.getWriteLatencyMillis(99)).isLessThan(150);
  }

  @Test
  void homeThatKeepsLosingCopiesGetsTheSilentKeysWithin10Minutes() {
    writeSilentKeys();
    writeSilentKeysWithoutReceiver();
    scenario.limitCapacity(receiver, Resource.DISK, 0.6 * WRITE_RATE);
    live.setWriteRate(WRITE_RATE);
    List<Long> expectedDigests = listSilentDigests(nodes.getFirst());

    runUntil(() -> listSilentDigests(receiver).equals(expectedDigests), 600);

    assertThat(receiver.getContext().statistics.missedCopyCount).isGreaterThan(SILENT_KEY_COUNT);
    assertThat(live.getStatistics(0, second).getFailureCount()).isZero();
  }

  @Test
  void saturatedHomeBesideADeadOneGetsTheSilentKeysWithin10Minutes() {
    writeSilentKeysWithoutReceiver();
    scenario.limitCapacity(receiver, Resource.DISK, WRITE_RATE / 4.0);
    nodes.getFirst().kill();
    live.setWriteRate(WRITE_RATE / 3.0);

    runUntil(() -> countSilentKeys() == SILENT_KEY_COUNT, 600);
  }

  @Test
  void rollingRestartAt60PercentOfTheBandwidthLeavesNoBacklog() {
    nodes.forEach(node -> scenario.limitCapacity(node, Resource.DISK, WRITE_RATE / 0.6));
    live.setWriteRate(WRITE_RATE);
    runFor(15);

    for (SimulatedNode node : nodes) {
      node.kill();
      runFor(10);
      node.start();
      runUntil(node::isVoting, 30);
    }
    scenario.drainStreams();

    LoadStatistics statistics = live.getStatistics(0, second);
    assertThat(statistics.getFailureCount()).isZero();
    assertThat(statistics.getWriteLatencyMillis(99)).isLessThan(150);
  }

  private void writeSilentKeysWithoutReceiver() {
    Gateway importer = importers.getFirst();
    var network = scenario.getCluster().getNetwork();
    network.partition(
        List.of(receiver.getAddress()),
        List.of(importer.getAddress(), nodes.get(0).getAddress(), nodes.get(1).getAddress()));
    long staleDigest = getDigest(receiver);
    writeSilentKeys();
    importer.thread().getProcess().powerOff();
    nodes.subList(0, 2).forEach(node -> node.getProcess().resetConnections(receiver.getAddress()));
    network.heal();
    runFor(2);
    assertThat(getDigest(receiver)).isEqualTo(staleDigest);
  }

  private void writeSilentKeys() {
    silent.setWriteRate(1.1 * SILENT_KEY_COUNT / FILL_SECONDS);
    runFor(FILL_SECONDS);
    silent.setWriteRate(0);
    runFor(1);
  }

  private static long getDigest(SimulatedNode node) {
    return node.getContext().store.getDigest(0, Positions.END);
  }

  private long countSilentKeys() {
    return querySilentPartitions(receiver.getContext().store::countRecords).sum();
  }

  private static List<Long> listSilentDigests(SimulatedNode node) {
    return querySilentPartitions(node.getContext().store::getDigest).boxed().toList();
  }

  private static LongStream querySilentPartitions(LongBinaryOperator intervalQuery) {
    return IntStream.range(0, Partitions.COUNT)
        .filter(SILENT_PARTITIONS)
        .mapToLong(
            it -> intervalQuery.applyAsLong(Positions.getStart(it), Positions.getStart(it + 1)));
  }

  private void runFor(int secondCount) {
    second += secondCount;
    scenario.runUntilSecond(second);
  }

  private void runUntil(BooleanSupplier condition, int timeoutSeconds) {
    for (int elapsed = 0; !condition.getAsBoolean(); elapsed++) {
      assertThat(elapsed).as(() -> scenario.formatTables(5)).isLessThan(timeoutSeconds);
      runFor(1);
    }
  }
}
