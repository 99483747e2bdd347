package io.lumen.simulation.cluster;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of durability and quorums. */
class QuorumMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(
      names = {"NO_FSYNC", "NO_READ_WRITE_BACK", "NO_DURABLE_ONLY_READS", "VOTE_WITHOUT_CAPACITY"})
  void randomSeedsDetect(Mutation mutation) {
    MutantSeeds.assertSafetyViolation(mutation);
  }
}
