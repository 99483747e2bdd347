package io.lumen.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.membership.Problem;
import org.jspecify.annotations.Nullable;

/**
 * The time for which this home's disk and event loop made writes late.
 *
 * <p>A sender drops copies only while the home is late. So a resource explains a window's missed
 * fraction only if it made writes late for a similar fraction of that window. A latency that the
 * senders' credit covers explains nothing.
 */
final class DelayEvidence {
  /** Half of the delay from which a sender drops copies, as a write waits for two turns. */
  private static final long MIN_LAG_NANOS = MILLISECONDS.toNanos(125);

  /** A loop with short turns has its queue in the sockets. Only its utilization shows that. */
  private static final double MIN_SATURATED_UTILIZATION = 0.8;

  /** A loop that keeps up is also saturated now and then. */
  private static final double MIN_SATURATED_TIME_FRACTION = 0.5;

  /** Well below 1, because at the start of a burst a home has little credit, and short commits. */
  private static final double MIN_LATE_PER_MISSED_FRACTION = 0.25;

  /** A home with fewer such windows keeps up in the others, unless a sender's path prevents it. */
  private static final double MIN_EXPLAINED_FRACTION = 2.0 / 3;

  /** A starved event loop also sees its commits complete late, by up to this many of its lags. */
  private static final int COMMIT_AGE_PER_LAG = 4;

  private long sampleCount;
  private long lagSumNanos;
  private long commitAgeSumNanos;

  // These three cover the current window.
  private long laggingNanos;
  private long saturatedNanos;
  private long diskDelayNanos;

  // These three are the time with writes in the windows with a deficit, and the parts of each
  // cause.
  private long deficitNanos;
  private long diskDeficitNanos;
  private long cpuDeficitNanos;

  /** The state of the event loop and the disk at one instant. */
  record Sample(
      long lagNanos, double utilization, long commitAgeNanos, boolean isDiskDelayingWrites) {
    boolean isLagging() {
      return lagNanos >= MIN_LAG_NANOS;
    }

    boolean isSaturated() {
      return utilization >= MIN_SATURATED_UTILIZATION;
    }
  }

  /** {@code durationNanos} is the time since the previous sample. */
  void recordSample(Sample sample, long durationNanos) {
    sampleCount++;
    lagSumNanos += sample.lagNanos();
    commitAgeSumNanos += sample.commitAgeNanos();
    laggingNanos += sample.isLagging() ? durationNanos : 0;
    saturatedNanos += sample.isSaturated() ? durationNanos : 0;
    diskDelayNanos += sample.isDiskDelayingWrites() ? durationNanos : 0;
  }

  /** Attributes the deficit of the window that the samples since the previous call belong to. */
  void recordWindow(CopyWindow window) {
    if (window.hasMissedCopies()) {
      long activeNanos = window.activeNanos();
      double minLateNanos =
          MIN_LATE_PER_MISSED_FRACTION * window.computeMissedFraction() * activeNanos;
      deficitNanos += activeNanos;
      if (diskDelayNanos > minLateNanos && commitAgeSumNanos > COMMIT_AGE_PER_LAG * lagSumNanos) {
        diskDeficitNanos += activeNanos;
      } else if (Math.max(diskDelayNanos, laggingNanos) > minLateNanos
          || saturatedNanos > MIN_SATURATED_TIME_FRACTION * activeNanos) {
        cpuDeficitNanos += activeNanos;
      }
    }
    laggingNanos = 0;
    saturatedNanos = 0;
    diskDelayNanos = 0;
  }

  /** Returns the resource that explains the deficit, or null if none of this home does. */
  @Nullable Problem findCause(boolean hasPassedProbes) {
    double minExplainedNanos = MIN_EXPLAINED_FRACTION * deficitNanos;
    if (diskDeficitNanos + cpuDeficitNanos > minExplainedNanos) {
      return diskDeficitNanos > cpuDeficitNanos ? Problem.SLOW_DISK : Problem.SLOW_CPU;
    } else if (hasPassedProbes) {
      return null;
    }
    // A late event loop fails the probes too.
    return 2 * cpuDeficitNanos > minExplainedNanos ? Problem.SLOW_CPU : Problem.SLOW_NETWORK;
  }

  String formatMeasurements() {
    return "meanEventLoopLagMillis=%d, meanPendingCommitAgeMillis=%d, explainedByDiskPercent=%d, explainedByCpuPercent=%d"
        .formatted(
            NANOSECONDS.toMillis(lagSumNanos / sampleCount),
            NANOSECONDS.toMillis(commitAgeSumNanos / sampleCount),
            100 * diskDeficitNanos / Math.max(1, deficitNanos),
            100 * cpuDeficitNanos / Math.max(1, deficitNanos));
  }
}
