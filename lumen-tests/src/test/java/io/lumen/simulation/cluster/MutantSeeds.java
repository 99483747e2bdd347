package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Runs the random seeds under a mutation. */
final class MutantSeeds {
  private static final int MAX_SEED = 400;
  private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  private MutantSeeds() {}

  /** Returns the invariant that the first failing seed breaks. That seed must pass unmutated. */
  static Invariant findFirstViolation(Mutation mutation) {
    Optional<SeedRun.Result> detection =
        mutation.applyDuring(
            () ->
                LongStream.rangeClosed(1, MAX_SEED)
                    .boxed()
                    .gather(Gatherers.mapConcurrent(THREAD_COUNT, seed -> SeedRun.run(seed, false)))
                    .filter(result -> result.failure() != null)
                    .findFirst());

    assertThat(detection).isPresent();
    Throwable failure = detection.get().failure();
    System.out.printf(
        "%s is first detected by seed %d: %.20s%n",
        mutation, detection.get().seed(), failure.getMessage());
    assertThat(failure).isInstanceOf(Invariant.Violation.class);
    assertThat(SeedRun.run(detection.get().seed(), false).failure()).isNull();
    return ((Invariant.Violation) failure).getInvariant();
  }
}
