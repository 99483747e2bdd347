package io.lumen.cluster;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Polls an operation that reports what it is waiting for, and shows that when it changes. */
public final class ProgressPoller {
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Duration interval;
  private final Duration timeout;
  private final Consumer<String> progress;

  /** Creates a poller that fails when the state has not changed for {@code timeout}. */
  public ProgressPoller(Duration interval, Duration timeout, Consumer<String> progress) {
    this.interval = interval;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Calls {@code operation} until it returns an empty state; throws {@link ClusterException}. */
  public void pollUntilDone(Supplier<String> operation) {
    long changeNanos = System.nanoTime();
    long reportNanos = changeNanos;
    String previousState = "";
    String reportedState = "";
    for (String state = operation.get(); !state.isEmpty(); state = operation.get()) {
      long nowNanos = System.nanoTime();
      if (!state.equals(previousState)) {
        previousState = state;
        changeNanos = nowNanos;
      } else if (nowNanos - changeNanos > timeout.toNanos()) {
        throw new ClusterException(
            "no progress for %d s: %s".formatted(timeout.toSeconds(), state));
      }
      if (!state.equals(reportedState) && nowNanos - reportNanos > REPORT_INTERVAL_NANOS) {
        progress.accept(state);
        reportedState = state;
        reportNanos = nowNanos;
      }
      try {
        Thread.sleep(interval);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new ClusterException("interrupted: " + state);
      }
    }
  }
}
