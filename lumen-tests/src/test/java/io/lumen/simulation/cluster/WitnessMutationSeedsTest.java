package io.lumen.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of detecting rollbacks. */
class WitnessMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(names = "ONLY_CO_REPLICA_WITNESSES")
  void randomSeedsDetect(Mutation mutation) {
    MutantSeeds.assertSafetyViolation(mutation);
  }
}
