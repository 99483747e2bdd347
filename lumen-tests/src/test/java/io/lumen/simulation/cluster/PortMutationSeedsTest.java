package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The random seeds detect the removal of a rule of RESP pipelines. */
class PortMutationSeedsTest {
  @Test
  void randomSeedsDetectAReadThatMissesAnEarlierWrite() {
    assertThat(MutantSeeds.findFirstViolation(Mutation.RESP_READ_MISSES_EARLIER_WRITE))
        .isEqualTo(Invariant.PORT_READ);
  }
}
