package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random seeds detect the removal of each rule of progress. */
class LivenessMutationSeedsTest {
  @ParameterizedTest
  @EnumSource(names = {"NO_RECOVERY_RESERVE", "NO_PROGRESS_TIMEOUT"})
  void randomSeedsDetect(Mutation mutation) {
    assertThat(MutantSeeds.findFirstViolation(mutation)).isEqualTo(Invariant.LIVENESS);
  }
}
