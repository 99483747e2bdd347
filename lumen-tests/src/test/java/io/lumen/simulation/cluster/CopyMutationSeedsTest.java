package io.lumen.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of the copy to a new home. */
class CopyMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(names = {"ONE_COPY_SOURCE", "CONFLICTS_REACH_NEW_HOMES"})
  void randomSeedsDetect(Mutation mutation) {
    MutantSeeds.assertSafetyViolation(mutation);
  }
}
