package io.lumen.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of generations. */
class GenerationMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(names = {"GENERATIONS_ARE_EQUAL", "STALE_IS_SUPERSEDED"})
  void randomSeedsDetect(Mutation mutation) {
    MutantSeeds.assertSafetyViolation(mutation);
  }
}
