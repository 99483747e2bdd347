package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VotingViewTest {
  @ParameterizedTest
  @CsvSource({"true, true, true", "false, true, false", "true, false, false"})
  void seedMustVoteBesideAMajority(boolean isSeedVoting, boolean isPeerVoting, boolean expected) {
    String status =
        """
        {"name": "a", "nodes": [
          {"name": "a", "in_ring": true, "voting": %s},
          {"name": "b", "in_ring": true, "voting": %s},
          {"name": "c", "in_ring": true, "voting": %s},
          {"name": "d", "in_ring": false, "voting": true}]}
        """
            .formatted(isSeedVoting, isPeerVoting, isPeerVoting);

    assertThat(VotingView.parseStatus(status).isSeedInMajority()).isEqualTo(expected);
  }
}
