package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The random seeds detect the removal of a rule of {@code DBSIZE}. */
class KeyCountMutationSeedsTest {
  @Test
  void randomSeedsDetectACountOfHomesThatDiffer() {
    assertThat(MutantSeeds.findFirstViolation(Mutation.KEY_COUNT_WITHOUT_AGREEMENT))
        .isEqualTo(Invariant.OUTAGE);
  }
}
