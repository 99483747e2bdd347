package io.lumen.repair;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapDelayTest {
  private static final int RECORD_BYTES = 1000;

  private final GapDelay delay = new GapDelay();
  private long nowNanos;
  private long liveBytes;

  /** At 50 bytes per second, the meters report every 20 s; at 10, too rarely to wait for. */
  @ParameterizedTest
  @CsvSource({"0, 2", "10, 2", "50, 23", "500, 3"})
  void oneGapPostponesRepairUntilLiveWritesHaveClosedIt(int liveRate, int expectedSeconds) {
    delay.onGap(nowNanos, liveBytes);

    assertThat(countPostponedSeconds(liveRate, false)).isEqualTo(expectedSeconds);
    assertThat(delay.isGapRecent()).isFalse();
  }

  @Test
  void permanentGapsPostponeEachRoundByOneMinute() {
    assertThat(countPostponedSeconds(50, true)).isEqualTo(60);
    assertThat(delay.isGapRecent()).isTrue();

    delay.onRoundCompleted();

    assertThat(countPostponedSeconds(50, true)).isEqualTo(60);
  }

  @Test
  void gapIsRepairedOnlyByAWholeRoundThatBeganAfterIt() {
    delay.onRoundStarted();
    delay.onGap(nowNanos, liveBytes);
    delay.onRoundCompleted();
    assertThat(delay.hasUnrepairedGap()).isTrue();

    delay.onRoundStarted();
    delay.onPullOmitted();
    delay.onRoundCompleted();
    assertThat(delay.hasUnrepairedGap()).isTrue();

    delay.onRoundStarted();
    delay.onRoundCompleted();
    assertThat(delay.hasUnrepairedGap()).isFalse();
  }

  private int countPostponedSeconds(int liveRate, boolean hasPermanentGaps) {
    int postponedSeconds = 0;
    for (int second = 0; second < 600; second++) {
      if (hasPermanentGaps) {
        delay.onGap(nowNanos, liveBytes);
      }
      postponedSeconds += delay.isRepairPostponed() ? 1 : 0;
      nowNanos += SECONDS.toNanos(1);
      liveBytes += liveRate;
      delay.updateProgress(nowNanos, liveBytes, RECORD_BYTES);
    }
    return postponedSeconds;
  }
}
