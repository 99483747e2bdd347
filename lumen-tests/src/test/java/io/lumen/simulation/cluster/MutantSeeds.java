package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Runs the random seeds under a mutation. */
final class MutantSeeds {
  private static final int MAX_SEED = 400;
  private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  private MutantSeeds() {}

  /** Returns the invariant that the first failing seed breaks. That seed must pass unmutated. */
  static Invariant findFirstViolation(Mutation mutation) {
    return findFirstViolation(mutation, _ -> true);
  }

  /**
   * Skips seeds that break only liveness, which a removed safety rule can do as well. Those must
   * pass unmutated too.
   */
  static void assertSafetyViolation(Mutation mutation) {
    findFirstViolation(
        mutation,
        failure ->
            !(failure instanceof Invariant.Violation violation
                && violation.getInvariant() == Invariant.LIVENESS));
  }

  private static Invariant findFirstViolation(Mutation mutation, Predicate<Throwable> isCounted) {
    List<Long> failedSeeds = new ArrayList<>();
    Optional<SeedRun.Result> detection =
        mutation.applyDuring(
            () ->
                LongStream.rangeClosed(1, MAX_SEED)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(THREAD_COUNT, seed -> SeedRun.run(seed, false)))
                    .filter(result -> result.failure() != null)
                    .peek(result -> failedSeeds.add(result.seed()))
                    .filter(result -> isCounted.test(result.failure()))
                    .findFirst());

    assertThat(detection).isPresent();
    Throwable failure = detection.get().failure();
    System.out.printf(
        "%s is first detected by seed %d: %.20s%n",
        mutation, detection.get().seed(), failure.getMessage());
    assertThat(failure).isInstanceOf(Invariant.Violation.class);
    failedSeeds.forEach(
        seed ->
            assertThat(SeedRun.run(seed, false).failure()).as("unmutated seed %d", seed).isNull());
    return ((Invariant.Violation) failure).getInvariant();
  }
}
