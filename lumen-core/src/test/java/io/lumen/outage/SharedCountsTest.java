package io.lumen.outage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.outage.SharedCounts.State;
import io.lumen.protocol.ByteSource;
import org.junit.jupiter.api.Test;

class SharedCountsTest {
  @Test
  void onlyTheSizeFailureIsReportedAsTooManyPrefixes() {
    assertThat(encodeState(PrefixCounts.createSizeFailure())).isEqualTo(State.TOO_MANY_PREFIXES);
    assertThat(encodeState(new IllegalArgumentException("a bug"))).isEqualTo(State.FAILED);
  }

  private static State encodeState(Throwable failure) {
    return new ByteSource(SharedCounts.encodeFailure(failure).toBuffer()).getEnum(State.values());
  }
}
