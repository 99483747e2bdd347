package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs one range of the seeds. Each range has a class, so that it can have a JVM of its own. */
abstract class SeedRangeFixture {
  private static final int SEED_COUNT = 40;
  private static final int THREAD_COUNT = 2;
  private static final int MAX_EXTRA_SEED_COUNT = 400;
  private static final List<String> REQUIRED_COUNTERS =
      List.of(
          "epoch RECOVERY",
          "member EVICTING",
          "member LOST",
          "member REMOVING",
          "upgrades",
          "returned directories",
          "racing values",
          "swaps",
          "resets",
          "deletes",
          "late resends",
          "imports",
          "life cycle RESET");

  private final long firstSeed;
  private final Map<String, Long> totals = new TreeMap<>();

  SeedRangeFixture(long firstSeed) {
    this.firstSeed = firstSeed;
  }

  @Test
  void seedsKeepEveryInvariantAndReachEveryFault() {
    runSeeds(firstSeed, SEED_COUNT);
    // Any commit changes what a seed executes, so further seeds run until the rare events occur.
    for (int extraCount = 0; !findZeroCounters().isEmpty(); extraCount += THREAD_COUNT) {
      assertThat(extraCount).as("%s", findZeroCounters()).isLessThan(MAX_EXTRA_SEED_COUNT);
      runSeeds(firstSeed + SEED_COUNT + extraCount, THREAD_COUNT);
    }

    // About 1 seed in 10,000 has such a client. More suggests that clients lose addresses.
    assertThat(totals.getOrDefault("clients with no live address", 0L)).isLessThanOrEqualTo(1);
  }

  private void runSeeds(long first, int count) {
    SeedCommand.runSeeds(
        LongStream.range(first, first + count),
        THREAD_COUNT,
        seed -> SeedRun.run(seed, false),
        result -> {
          assertThat(result.failure())
              .as("scripts/simulate --first %d --trace", result.seed())
              .isNull();
          result.counters().forEach((name, value) -> totals.merge(name, value, Long::sum));
        });
  }

  private List<String> findZeroCounters() {
    return Stream.of(
            Arrays.stream(Fault.values()).map(fault -> "fault " + fault),
            REQUIRED_COUNTERS.stream(),
            totals.keySet().stream())
        .flatMap(names -> names)
        .filter(name -> totals.getOrDefault(name, 0L) == 0)
        .toList();
  }
}
