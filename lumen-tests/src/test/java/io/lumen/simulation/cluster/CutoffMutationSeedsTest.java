package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of a rule of the cut-offs. */
class CutoffMutationSeedsTest {
  @Test
  void randomSeedsDetectAnIgnoredBackfill() {
    assertThat(MutantSeeds.findFirstViolation(Mutation.CUTOFF_IGNORES_SUPERSEDED_WRITE))
        .isEqualTo(Invariant.C2);
  }

  @ParameterizedTest
  @EnumSource(names = {"CUTOFF_ALWAYS_HAS_LATER_TIME", "CUTOFF_NEVER_FITS"})
  void randomSeedsDetectAnAbstentionWithoutItsCause(Mutation mutation) {
    assertThat(MutantSeeds.findFirstViolation(mutation)).isEqualTo(Invariant.C4);
  }
}
