package io.lumen.gateway;

import io.lumen.client.LumenException;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import io.lumen.routing.RouterConfig;
import java.util.concurrent.TimeUnit;

/**
 * One connection's total wait for admission. A request has waited for the difference since its
 * arrival, and that time counts toward its deadline. The clock stands still while the connection
 * waits for its client, or for the reply of an earlier command. Event loop only.
 */
public final class AdmissionClock {
  /**
   * A fifth of the timeout remains, or under overload every admitted request would end as TIMEOUT.
   */
  public static final long MAX_WAIT_NANOS = RouterConfig.DEFAULT.timeoutNanos() / 5 * 4;

  private final Scheduler scheduler;
  private Runnable onResume;
  private long totalNanos;
  private long waitStartNanos;
  private boolean isRunning;
  private boolean isTimerScheduled;

  AdmissionClock(Scheduler scheduler, Runnable onResume) {
    this.scheduler = scheduler;
    this.onResume = onResume;
  }

  /** Returns the failure of a request that has waited for {@link #MAX_WAIT_NANOS}. */
  static LumenException createRefusal() {
    return new LumenException(
        Outcome.OVERLOADED,
        "the request was not admitted before its deadline: maxWaitMillis="
            + TimeUnit.NANOSECONDS.toMillis(MAX_WAIT_NANOS));
  }

  public long getNanos() {
    return totalNanos + (isRunning ? scheduler.getNanos() - waitStartNanos : 0);
  }

  /**
   * Runs the clock, and resumes the connection once the request of {@code arrivalNanos} expires.
   */
  public void startWait(long arrivalNanos) {
    if (!isRunning) {
      isRunning = true;
      waitStartNanos = scheduler.getNanos();
    }
    // A pending timer is early enough, because requests wait in the order of their arrival.
    if (!isTimerScheduled) {
      isTimerScheduled = true;
      scheduler.schedule(arrivalNanos + MAX_WAIT_NANOS - getNanos(), this::resumeIfWaiting);
    }
  }

  public void endWait() {
    totalNanos = getNanos();
    isRunning = false;
  }

  private void resumeIfWaiting() {
    isTimerScheduled = false;
    if (isRunning) {
      onResume.run();
    }
  }

  /** A pending timer must not keep the closed connection reachable. */
  void close() {
    onResume = () -> {};
  }
}
