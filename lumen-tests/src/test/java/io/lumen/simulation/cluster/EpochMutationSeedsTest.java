package io.lumen.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of joint epochs. */
class EpochMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(names = {"NO_EPOCH_FENCE", "NO_PARALLEL_EPOCH_FENCE", "NO_JOINT_QUORUM"})
  void randomSeedsDetect(Mutation mutation) {
    MutantSeeds.assertSafetyViolation(mutation);
  }
}
