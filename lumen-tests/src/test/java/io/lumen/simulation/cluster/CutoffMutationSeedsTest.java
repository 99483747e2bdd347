package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The random seeds detect the removal of a rule of the cut-offs. */
class CutoffMutationSeedsTest {
  @Test
  void randomSeedsDetectAnIgnoredBackfill() {
    assertThat(MutantSeeds.findFirstViolation(Mutation.CUTOFF_IGNORES_SUPERSEDED_WRITE))
        .isEqualTo(Invariant.C2);
  }
}
