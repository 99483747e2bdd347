package io.lumen.bench;

import io.lumen.protocol.Outcome;

/** The statistics of some load threads, which another thread collects every second. */
final class StatisticsRecorder implements BatchListener {
  private final LoadSchedule schedule;
  private final long[] writeCountByClient;
  private LatencyLog log = new LatencyLog();
  private long overrunNanos;

  /** Adds each client's acknowledged writes of the measured interval to its element. */
  StatisticsRecorder(LoadSchedule schedule, long[] writeCountByClient) {
    this.schedule = schedule;
    this.writeCountByClient = writeCountByClient;
  }

  @Override
  public synchronized void onCompletion(LoadBatch batch) {
    LoadStatistics answered =
        log.answered.getInterval(schedule.toUnixMillis(batch.completionNanos));
    int successCount = 0;
    for (int index = 0; index < batch.records.size(); index++) {
      answered.record(batch, index, schedule.timeoutNanos());
      getDueInterval(batch.scheduledNanos[index]).record(batch, index, schedule.timeoutNanos());
      if (!isInWarmup(batch.scheduledNanos[index]) && batch.getOutcome(index).isAcknowledged()) {
        successCount++;
      }
    }
    writeCountByClient[batch.clientIndex] += batch.isWrite ? successCount : 0;
    if (batch.getOutcome(0).isAcknowledged()) {
      overrunNanos = Math.max(overrunNanos, batch.completionNanos - schedule.endNanos());
    }
  }

  /** Records operations that were due but never sent, as misses. */
  synchronized void recordUnsent(boolean isWrite, long dueNanos, long count) {
    log.errorCauses.addLocal("never_sent", Outcome.OVERLOADED, count);
    getDueInterval(dueNanos)
        .getOperations(isWrite)
        .record(Outcome.OVERLOADED, schedule.timeoutNanos(), count);
  }

  private boolean isInWarmup(long dueNanos) {
    return dueNanos - schedule.measureNanos() < 0;
  }

  private LoadStatistics getDueInterval(long dueNanos) {
    IntervalSeries series = isInWarmup(dueNanos) ? log.warmup : log.measured;
    return series.getInterval(schedule.toUnixMillis(dueNanos));
  }

  /** Returns what was recorded since the last call. */
  synchronized LatencyLog takeLog() {
    LatencyLog taken = log;
    log = new LatencyLog();
    // Successes that arrive over a second late lengthen the interval, or they would inflate rates.
    taken.measuredSeconds = schedule.getDurationSeconds() + Math.max(0, overrunNanos / 1e9 - 1);
    return taken;
  }
}
