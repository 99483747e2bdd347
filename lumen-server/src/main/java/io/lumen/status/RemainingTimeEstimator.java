package io.lumen.status;

import io.lumen.membership.TimingReport;
import java.util.ArrayDeque;
import java.util.Deque;

/** Extrapolates the end of a catch-up or copy from its recent rate, with a sample per second. */
final class RemainingTimeEstimator {
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 20;

  /** A larger rise of the remaining work, as a fraction of all work, is a new beginning. */
  private static final double MAX_RISE_FRACTION = 0.01;

  private record Sample(long nanos, CatchUpProgress progress) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  void recordSample(CatchUpProgress progress, long nowNanos) {
    if (!continuesSamples(progress)) {
      samples.clear();
    }
    samples.addLast(new Sample(nowNanos, progress));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  /** Returns {@link TimingReport#UNKNOWN_SECONDS} without remaining work, or without progress. */
  int estimateRemainingSeconds(CatchUpProgress progress, long nowNanos) {
    if (samples.size() < MIN_SAMPLE_COUNT || !continuesSamples(progress)) {
      return TimingReport.UNKNOWN_SECONDS;
    }
    Sample first = samples.getFirst();
    double completed = first.progress().pendingPartitions() - progress.pendingPartitions();
    double elapsedSeconds = (nowNanos - first.nanos()) / 1e9;
    return completed > 0
        ? (int) Math.ceil(progress.pendingPartitions() / completed * elapsedSeconds)
        : TimingReport.UNKNOWN_SECONDS;
  }

  private boolean continuesSamples(CatchUpProgress progress) {
    if (samples.isEmpty() || progress.pendingPartitions() == 0) {
      return false;
    }
    CatchUpProgress last = samples.getLast().progress();
    return last.plannedPartitionCount() == progress.plannedPartitionCount()
        && progress.pendingPartitions() - last.pendingPartitions()
            <= MAX_RISE_FRACTION * progress.plannedPartitionCount();
  }
}
