package io.lumen.bench;

/** The statistics of one load thread, which another thread collects every second. */
final class StatisticsRecorder implements BatchListener {
  private final LoadSchedule schedule;
  private LoadStatistics warmup = new LoadStatistics();
  private LoadStatistics measured = new LoadStatistics();
  private long overrunNanos;

  StatisticsRecorder(LoadSchedule schedule) {
    this.schedule = schedule;
  }

  @Override
  public synchronized void onCompletion(LoadBatch batch) {
    long timeoutNanos = schedule.timeoutNanos();
    if (batch.scheduledNanos[0] - schedule.measureNanos() < 0) {
      warmup.record(batch, schedule.startNanos(), schedule.measureNanos(), timeoutNanos);
    }
    measured.record(batch, schedule.measureNanos(), batch.completionNanos + 1, timeoutNanos);
    if (batch.getOutcome(0).isAcknowledged()) {
      overrunNanos = Math.max(overrunNanos, batch.completionNanos - schedule.endNanos());
    }
  }

  /** Returns how long after the end of the schedule the last success arrived, or 0. */
  synchronized long getOverrunNanos() {
    return overrunNanos;
  }

  /** Moves what was recorded since the last call to the totals and to {@code interval}. */
  synchronized void collect(
      LoadStatistics warmupTotal, LoadStatistics measuredTotal, LoadStatistics interval) {
    warmupTotal.add(warmup);
    measuredTotal.add(measured);
    interval.add(warmup);
    interval.add(measured);
    warmup = new LoadStatistics();
    measured = new LoadStatistics();
  }
}
