package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A home with a slow disk misses 70% of its copies, until another home dies. */
class SlowDiskBesideDeadHomeTest {
  private static final int KEY_COUNT = 200_000;
  private static final double WRITE_RATE = 13_500;
  private static final double CAPACITY = 4_000;
  private static final int KILL_SECOND = 20;

  /** The clients' queues have filled by then. */
  private static final int START_SECOND = KILL_SECOND + 15;

  private static final int END_SECOND = START_SECOND + 20;

  private final LoadScenario scenario = new LoadScenario(1, 3, 50);
  private final SimulatedNode slowHome = scenario.getNodes().getLast();
  private final LoadStream stream =
      scenario.addStream("Meters", scenario.addClients(8), new LoadKeys(KEY_COUNT, _ -> true));

  /** Log cleaning and the commits' padding take another 4% of the disk. */
  @Test
  void repairLeavesTheDiskToLiveWrites() {
    runUntilStartSecond();
    long startBytes = getRepairedBytes();

    scenario.runUntilSecond(END_SECOND);

    double repairRate =
        (double) (getRepairedBytes() - startBytes)
            / LoadKeys.RECORD_BYTES
            / (END_SECOND - START_SECOND);
    assertThat(repairRate).isBetween(0.01 * CAPACITY, 0.08 * CAPACITY);
    assertThat(getGoodput()).isGreaterThan(0.87 * CAPACITY);
  }

  /** An open bug: a read of a key that the slow home has missed must first store it there. */
  @Test
  void writeBacksOfReadsTakeTheDiskFromLiveWrites() {
    stream.setReadRate(CAPACITY / 2);
    runUntilStartSecond();
    long startCount = slowHome.getContext().statistics.replicaWriteCount;

    scenario.runUntilSecond(END_SECOND);

    long copyCount = slowHome.getContext().statistics.replicaWriteCount - startCount;
    assertThat(getGoodput()).isLessThan(0.8 * CAPACITY);
    assertThat((double) copyCount / (END_SECOND - START_SECOND))
        .as("the rate of writes and write-backs")
        .isGreaterThan(0.87 * CAPACITY);
  }

  private void runUntilStartSecond() {
    scenario.limitCapacity(slowHome, Resource.DISK, CAPACITY);
    stream.setWriteRate(WRITE_RATE);
    scenario.runUntilSecond(KILL_SECOND);
    scenario.getNodes().getFirst().kill();
    scenario.runUntilSecond(START_SECOND);
  }

  private long getRepairedBytes() {
    var store = slowHome.getContext().store;
    return store.getAppliedBytes() - store.getLiveTraffic().getWrittenBytes();
  }

  private double getGoodput() {
    return stream.getStatistics(START_SECOND, END_SECOND).getGoodput();
  }
}
