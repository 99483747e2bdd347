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
  private static final int TOTAL_SEED_COUNT = 200;
  private static final String ORPHAN_COUNTER = "clients with no live address";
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
          "life cycle RESET",
          "records replayed in shards",
          "workers of Java clients",
          "exits with suspect records",
          "parallel REPLICATE",
          "parallel READ_RECORDS",
          "tasks during half-complete catch-ups",
          "mirrored keys",
          "RESP reads",
          "HTTP writes",
          "faults at GET_WATERMARK",
          "faults at QUERY",
          "faults at LIST_CHANGES");

  private final long firstSeed;
  private final Map<String, Long> totals = new TreeMap<>();

  SeedRangeFixture(long firstSeed) {
    this.firstSeed = firstSeed;
  }

  @Test
  void seedsKeepEveryInvariantAndReachEveryFault() {
    runSeeds(firstSeed, SEED_COUNT);
    // Both limits are for all ranges together, so the others run until they are decided.
    for (int count = SEED_COUNT;
        count < TOTAL_SEED_COUNT
            && (!findZeroCounters().isEmpty() || totals.containsKey(ORPHAN_COUNTER));
        count += THREAD_COUNT) {
      runSeeds((firstSeed - 1 + count) % TOTAL_SEED_COUNT + 1, THREAD_COUNT);
    }

    assertThat(findZeroCounters()).isEmpty();
    // About 1 seed in 10,000 has such a client. More suggests that clients lose addresses.
    assertThat(totals.getOrDefault(ORPHAN_COUNTER, 0L)).isLessThanOrEqualTo(1);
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
