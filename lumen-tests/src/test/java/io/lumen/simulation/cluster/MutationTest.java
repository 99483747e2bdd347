package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The simulator must detect the removal of each rule that the promises rest on. */
class MutationTest {
  private static final int MAX_SEED = 400;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void randomSeedsDetect(Mutation mutation) {
    Optional<SeedRun.Result> detection =
        LongStream.rangeClosed(1, MAX_SEED)
            .mapToObj(seed -> SeedRun.run(seed, mutation, false))
            .filter(result -> result.failure() != null)
            .findFirst();

    assertThat(detection).isPresent();
    System.out.printf(
        "%s is first detected by seed %d: %.20s%n",
        mutation, detection.get().seed(), detection.get().failure().getMessage());
    assertThat(detection.get().failure())
        .isInstanceOfSatisfying(
            Invariant.Violation.class,
            violation -> assertThat(violation.getInvariant()).isNotEqualTo(Invariant.LIVENESS));
    assertThat(SeedRun.run(detection.get().seed(), Mutation.NONE, false).failure()).isNull();
  }

  @Test
  void scriptDetectsCopyFromOneSource() {
    assertViolation(Invariant.P2, Mutation.ONE_COPY_SOURCE, ExecutionsTest::crashWhileCopying);
  }

  @Test
  void scriptDetectsMissingEpochFence() {
    assertViolation(Invariant.P1, Mutation.NO_EPOCH_FENCE, ExecutionsTest::writeUnderOutdatedRing);
  }

  @Test
  void scriptDetectsMissingJointQuorum() {
    assertViolation(Invariant.P2, Mutation.NO_JOINT_QUORUM, ExecutionsTest::writeToOldQuorum);
  }

  private static void assertViolation(
      Invariant expected, Mutation mutation, Consumer<Script> execution) {
    assertThatThrownBy(() -> execution.accept(new Script(mutation)))
        .isInstanceOfSatisfying(
            Invariant.Violation.class,
            violation -> assertThat(violation.getInvariant()).isEqualTo(expected));
  }
}
