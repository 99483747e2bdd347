package io.lumen.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of merging copies. */
class MergeMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(names = {"EARLIER_VALUE_WINS", "NO_WRITE_BACK_AFTER_RECOVERY"})
  void randomSeedsDetect(Mutation mutation) {
    MutantSeeds.assertSafetyViolation(mutation);
  }
}
