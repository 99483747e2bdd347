package io.lumen.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollWatchdogTest {
  private final List<Long> wakeupSeconds = new ArrayList<>();
  private long nowSeconds;
  private final PollWatchdog watchdog =
      new PollWatchdog(() -> wakeupSeconds.add(nowSeconds), () -> SECONDS.toNanos(nowSeconds));

  @Test
  void interruptsALongPollWithADoublingTimeoutUntilTheNextCall() {
    watchdog.startTimer();
    advanceClock(15);
    watchdog.startTimer();
    advanceClock(2);

    assertThat(wakeupSeconds).containsExactly(2L, 6L, 14L, 17L);
  }

  @Test
  void interruptsNeitherShortPollsNorALongCall() {
    for (int poll = 0; poll < 5; poll++) {
      watchdog.startTimer();
      advanceClock(1);
      watchdog.stopTimer();
      advanceClock(10);
    }

    assertThat(wakeupSeconds).isEmpty();
  }

  private void advanceClock(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowSeconds++;
      watchdog.checkDeadline();
    }
  }
}
