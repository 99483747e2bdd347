package io.lumen.cluster;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Polls an operation that reports what it is waiting for, and shows that when it changes. */
public final class ProgressPoller {
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_SEEN_STATE_COUNT = 1000;

  private final Duration interval;
  private final Duration timeout;
  private final Consumer<String> progress;

  /** Creates a poller that fails when no new state has appeared for {@code timeout}. */
  public ProgressPoller(Duration interval, Duration timeout, Consumer<String> progress) {
    this.interval = interval;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Calls {@code operation} until it returns an empty state; throws {@link ClusterException}. */
  public void pollUntilDone(Supplier<String> operation) {
    long changeNanos = System.nanoTime();
    long reportNanos = changeNanos;
    // A return to an earlier state is no progress: a blocked operation may alternate between two.
    SequencedSet<String> seenStates = new LinkedHashSet<>();
    String reportedState = "";
    for (String state = operation.get(); !state.isEmpty(); state = operation.get()) {
      long nowNanos = System.nanoTime();
      if (seenStates.add(state)) {
        changeNanos = nowNanos;
        if (seenStates.size() > MAX_SEEN_STATE_COUNT) {
          seenStates.removeFirst();
        }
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
