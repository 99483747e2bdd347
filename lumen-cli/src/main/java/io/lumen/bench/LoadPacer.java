package io.lumen.bench;

import io.lumen.protocol.Outcome;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The loop of one load thread. Operation {@code i} is due at {@code i / rate}, after any ramp-up
 * and whatever has been answered; a saturating run instead keeps its window full.
 */
final class LoadPacer {
  /** The most that batching delays an operation at a fixed rate. */
  private static final long TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A saturating run waits longer for full batches, which would otherwise keep fragmenting. */
  private static final long SATURATED_FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A thread that is this far behind at the end counts the remaining operations as misses. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the time between two polls while the thread is behind. */
  private static final int MAX_STEP_OPERATIONS = 4096;

  private final Workload workload;
  private final int workerCount;
  private final LoadWorker worker;
  private final LoadSchedule schedule;
  private final double writeRate;
  private final double readRate;
  private long writeCount;
  private long readCount;

  LoadPacer(Workload workload, int workerCount, LoadWorker worker, LoadSchedule schedule) {
    this.workload = workload;
    this.workerCount = workerCount;
    this.worker = worker;
    this.schedule = schedule;
    writeRate = workload.writeRate / workerCount;
    readRate = workload.getReadRate() / workerCount;
  }

  /** Runs until the end of the schedule or a stop, and returns the operations never sent. */
  LoadStatistics runLoad(BooleanSupplier isStopped) {
    long flushNanos = schedule.startNanos();
    boolean isBehind = false;
    var unsent = new LoadStatistics();
    while (!isStopped.getAsBoolean()) {
      worker.poll();
      long nowNanos = System.nanoTime();
      long overrunNanos = nowNanos - schedule.endNanos();
      double seconds = schedule.toElapsedSeconds(overrunNanos > 0 ? schedule.endNanos() : nowNanos);
      if (overrunNanos > GRACE_NANOS && isBehind) {
        recordMisses(unsent.getWrites(), countDueWrites(seconds));
        recordMisses(unsent.getReads(), countDueReads(seconds));
        break;
      }
      isBehind = addDueOperations(nowNanos, seconds, overrunNanos < 0);
      if (!workload.isSaturating() || nowNanos - flushNanos >= SATURATED_FLUSH_NANOS) {
        worker.flush();
        flushNanos = nowNanos;
      }
      if (!isBehind) {
        if (overrunNanos >= 0) {
          break;
        }
        LockSupport.parkNanos(nowNanos + computeSleepNanos(seconds) - System.nanoTime());
      }
    }
    worker.drain();
    return unsent;
  }

  /** Returns whether more operations are due already. */
  private boolean addDueOperations(long nowNanos, double seconds, boolean isRunning) {
    long dueWrites =
        workload.isSaturating() && isRunning ? worker.getWindowSpace() : countDueWrites(seconds);
    for (int step = 0; step < Math.min(dueWrites, MAX_STEP_OPERATIONS); step++) {
      worker.addWrite(computeDueNanos(writeCount++, writeRate, nowNanos), seconds);
    }
    long dueReads = countDueReads(seconds);
    for (int step = 0; step < Math.min(dueReads, MAX_STEP_OPERATIONS); step++) {
      worker.addRead(computeDueNanos(readCount++, readRate, nowNanos));
    }
    return Math.max(dueWrites, dueReads) > MAX_STEP_OPERATIONS;
  }

  private long countDueWrites(double seconds) {
    return (long) Math.ceil(toFullRateSeconds(seconds) * writeRate) - writeCount;
  }

  private long countDueReads(double seconds) {
    double dueCount = workload.computeDueReads(toFullRateSeconds(seconds), writeCount, workerCount);
    return (long) Math.ceil(dueCount) - readCount;
  }

  /** Returns how long the load that is due by {@code seconds} would take at the full rate. */
  private double toFullRateSeconds(double seconds) {
    double rampSeconds = workload.rampUpSeconds;
    return seconds < rampSeconds
        ? seconds * seconds / (2 * rampSeconds)
        : seconds - rampSeconds / 2;
  }

  /** The inverse of {@link #toFullRateSeconds}. */
  private double toElapsedSeconds(double fullRateSeconds) {
    double rampSeconds = workload.rampUpSeconds;
    return fullRateSeconds < rampSeconds / 2
        ? Math.sqrt(2 * rampSeconds * fullRateSeconds)
        : fullRateSeconds + rampSeconds / 2;
  }

  private long computeDueNanos(long index, double rate, long nowNanos) {
    return rate == 0
        ? nowNanos
        : schedule.startNanos() + Workload.toNanos(toElapsedSeconds(index / rate));
  }

  private long computeSleepNanos(double seconds) {
    if (workload.isSaturating()) {
      return TICK_NANOS;
    }
    double nextRead = readRate == 0 ? Double.MAX_VALUE : readCount / readRate;
    long idleNanos =
        Workload.toNanos(toElapsedSeconds(Math.min(writeCount / writeRate, nextRead)) - seconds);
    return Math.clamp(idleNanos, TICK_NANOS, MAX_SLEEP_NANOS);
  }

  private void recordMisses(LoadStatistics.Operations operations, long count) {
    if (count > 0) {
      operations.record(Outcome.OVERLOADED, schedule.timeoutNanos(), count);
    }
  }
}
