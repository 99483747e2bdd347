package io.lumen.mirror;

import io.lumen.client.LumenException;
import java.time.Duration;

/**
 * Decides when a mirror asks its target to erase overwritten values. The feed skips a delete that a
 * later reading follows, so any merged record may have replaced a deleted value.
 *
 * <p>Invariant: a successful request follows each merged record. The first request covers the
 * records of earlier runs, so the schedule stores nothing.
 */
final class ErasureSchedule {
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  private final Duration interval;
  private final Runnable erasureRequest;
  private final Warnings warnings;
  private long coveredRecordCount = -1;
  private Duration nextRequestTime = Duration.ZERO;

  /** {@code erasureRequest} throws {@link LumenException} unless the request is durable. */
  ErasureSchedule(Duration interval, Runnable erasureRequest, Warnings warnings) {
    this.interval = interval;
    this.erasureRequest = erasureRequest;
    this.warnings = warnings;
  }

  /** The mirror has run for {@code elapsedTime}, and has merged {@code recordCount} records. */
  void requestErasureIfDue(Duration elapsedTime, long recordCount) {
    if (recordCount == coveredRecordCount || elapsedTime.compareTo(nextRequestTime) < 0) {
      return;
    }
    try {
      erasureRequest.run();
      coveredRecordCount = recordCount;
      nextRequestTime = elapsedTime.plus(interval);
    } catch (LumenException e) {
      warnings.printRetry("Retrying the erasure request to the target: " + e.getOutcome());
      nextRequestTime =
          elapsedTime.plus(interval.compareTo(MAX_RETRY_DELAY) < 0 ? interval : MAX_RETRY_DELAY);
    }
  }
}
