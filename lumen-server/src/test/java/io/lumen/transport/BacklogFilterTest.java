package io.lumen.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogFilterTest {
  private static final long HANDSHAKE_NANOS = MILLISECONDS.toNanos(1);
  private static final long LOGIN_NANOS = MILLISECONDS.toNanos(100);
  private static final int OVERLOAD_FACTOR = 4;
  private static final int ARRIVAL_COUNT = 120_000;

  private final BacklogFilter filter = new BacklogFilter();

  /** Models a backlog at four times its capacity; returns the logins that met their timeout. */
  private int countLogins(long timeoutNanos) {
    long nowNanos = 0;
    int loginCount = 0;
    for (int index = 0; index < ARRIVAL_COUNT; index++) {
      long arrivalNanos = index * HANDSHAKE_NANOS / OVERLOAD_FACTOR;
      nowNanos = Math.max(nowNanos, arrivalNanos);
      long waitNanos = nowNanos - arrivalNanos;
      if (!filter.shouldSkip(waitNanos >= timeoutNanos, waitNanos, nowNanos)) {
        nowNanos += HANDSHAKE_NANOS;
        loginCount += waitNanos + LOGIN_NANOS < timeoutNanos ? 1 : 0;
      }
    }
    return loginCount;
  }

  @Test
  void keepsMostOfTheCapacityWhenClientsTimeOut() {
    assertThat(countLogins(SECONDS.toNanos(2)))
        .isGreaterThan(ARRIVAL_COUNT / OVERLOAD_FACTOR * 3 / 4);
  }

  @Test
  void skipsNothingWhileClientsKeepWaiting() {
    assertThat(countLogins(SECONDS.toNanos(1_000))).isEqualTo(ARRIVAL_COUNT);
  }

  @Test
  void healthChecksDuringPauseSkipNoWaitingClient() {
    long resumeNanos = SECONDS.toNanos(30);
    for (long waitMillis = 30_000; waitMillis > 0; waitMillis -= 50) {
      boolean isHealthCheck = waitMillis % 200 == 0;
      boolean isSkipped =
          filter.shouldSkip(isHealthCheck, MILLISECONDS.toNanos(waitMillis), resumeNanos);
      assertThat(isSkipped && !isHealthCheck).as("waitMillis=%d", waitMillis).isFalse();
    }
  }

  @Test
  void earlyCloseIsNoTimeout() {
    assertThat(filter.shouldSkip(true, MILLISECONDS.toNanos(400), 0)).isFalse();
    assertThat(filter.shouldSkip(false, MILLISECONDS.toNanos(399), 0)).isFalse();
  }
}
