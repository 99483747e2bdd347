package io.lumen.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Link;
import java.util.function.LongSupplier;

/**
 * Sizes and spaces the steps of one background activity: repair, catch-up and copies, or scrubbing.
 *
 * <p>A step waits in the same queues as live traffic: the source's event loop and commit, the link,
 * and the receiver's event loop and commit. So its latency shows whether all of them have capacity
 * left. Steps grow and follow each other at once while that latency is below a target. Otherwise
 * they shrink to the minimum rate. See journal/decisions/background-budget.md.
 *
 * <p>A step's cost is the bytes that it transfers, plus {@link #SCAN_COST_BYTES} for each record
 * that it scans.
 *
 * <p>Invariant: for work with a deadline, the minimum rate covers the remaining cost in the
 * remaining time. So time that is lost for any reason, such as a pause, is made up.
 */
public final class BackgroundBudget {
  /** How much a step may take from a node that has live traffic. An idle node gives everything. */
  public enum Priority {
    /** Only the minimum rate. */
    MINIMUM,
    /** The capacity that live traffic leaves, and at least the minimum rate. */
    SPARE_CAPACITY,
    /** A higher minimum, because the node cannot vote until the work ends. */
    CATCH_UP,
    /** All capacity, because live traffic is waiting for this work. */
    URGENT
  }

  public static final int SCAN_COST_BYTES = 32;

  /** The part of its byte limit that a step aims at, so that few replies are cut short. */
  public static final double TARGET_FRACTION = 0.8;

  static final int MIN_STEP_BYTES = 16 << 10;
  static final int MAX_STEP_BYTES = 1 << 20;

  /** Overlapping steps have at most this cost, which holds a source for about a millisecond. */
  public static final int MAX_OVERLAPPING_STEP_BYTES = 256 << 10;

  /** Carries 250 MB/s between two busy nodes, where a step takes 60 ms. */
  private static final int MAX_WINDOW_BYTES = 16 << 20;

  /** Above the latency of two commits of a loaded disk, and below the queue of a saturated one. */
  private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(40);

  /** A slower step shrinks whatever the minimum rate, because a request would soon time out. */
  public static final long MAX_LATENCY_NANOS = Link.REQUEST_TIMEOUT_NANOS / 5;

  /** Bounds the delay of the first requests that reach an idle node. */
  private static final long URGENT_TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(200);

  /**
   * At the minimum rate, replacing every stored or missed record takes this long, which keeps P8.
   */
  public static final long FULL_REPAIR_NANOS = MINUTES.toNanos(8);

  /** Leaves a minute for the postponement of a repair, which therefore raises no rate. */
  private static final long DEADLINE_NANOS = FULL_REPAIR_NANOS + MINUTES.toNanos(1);

  /** Limits the rate near the deadline, and keeps P8 for a node that runs a fifth of the time. */
  private static final int MAX_DEADLINE_FACTOR = 32;

  /** The cost of scanning a record twice and listing it once, for each of two sources. */
  private static final int COMPARISON_COST_BYTES = 2 * 3 * SCAN_COST_BYTES;

  /** The minimum rate of a node that is still empty, and does not know how much it will copy. */
  private static final double MIN_BYTES_PER_NANO = (64 << 10) / (double) SECONDS.toNanos(1);

  /** Lets a node join an overloaded cluster within about 20 reporting periods. */
  private static final double MIN_FRACTION_OF_LIVE_WRITES = 1.0 / 16;

  /**
   * Fits beside writes at 80% of the capacity, and bounds a catch-up on a machine with high
   * latency.
   */
  private static final double MIN_CATCH_UP_FRACTION = 1.0 / 4;

  /** A single slow step may be noise, and delays the next by at most this many of its latency. */
  private static final int MAX_BACKOFF_FACTOR = 3;

  private final LongSupplier nanoClock;
  private final LiveTraffic liveTraffic;
  private final LongSupplier recordCount;
  private final LongSupplier recordBytes;

  /** The cost of all steps in flight. */
  private int windowBytes = 4 * MIN_STEP_BYTES;

  private long lastFinishNanos;
  private long lastLiveBytes;
  private long missingBytes;
  private boolean isAheadOfSchedule;
  private boolean hasDeadline;
  private long deadlineNanos;

  /** The cost of the steps since {@link #restartDeadline}. */
  private long completedBytes;

  BackgroundBudget(
      LongSupplier nanoClock,
      LiveTraffic liveTraffic,
      LongSupplier recordCount,
      LongSupplier recordBytes) {
    this.nanoClock = nanoClock;
    this.liveTraffic = liveTraffic;
    this.recordCount = recordCount;
    this.recordBytes = recordBytes;
    lastFinishNanos = nanoClock.getAsLong();
    lastLiveBytes = liveTraffic.getWrittenBytes();
  }

  /** Returns the cost at which the next step should end, if steps do not overlap. */
  public int getStepBytes() {
    return getStepBytes(1);
  }

  /** The same, if {@code stepCount} steps overlap. */
  public int getStepBytes(int stepCount) {
    return Math.min(windowBytes / stepCount, MAX_STEP_BYTES);
  }

  /** Returns how many steps should overlap, if the activity allows that. */
  public int getOverlappingStepCount() {
    return Math.ceilDiv(windowBytes, MAX_OVERLAPPING_STEP_BYTES);
  }

  /** Sets the record bytes that the node may have missed, for the minimum rate. */
  public void setMissingBytes(long byteCount) {
    missingBytes = byteCount;
  }

  /** Sets whether the work has progressed so far that it needs no rate for P8 at present. */
  public void setAheadOfSchedule(boolean isAhead) {
    isAheadOfSchedule = isAhead;
    if (isAhead) {
      // The cost that it has saved is not due later.
      double remainingFraction = (double) computeRemainingNanos() / FULL_REPAIR_NANOS;
      completedBytes =
          Math.max(completedBytes, (long) (computeFullRepairBytes() * (1 - remainingFraction)));
    }
  }

  /** Makes a full repair due in {@link #DEADLINE_NANOS}. */
  public void restartDeadline() {
    hasDeadline = true;
    deadlineNanos = nanoClock.getAsLong() + DEADLINE_NANOS;
    completedBytes = 0;
  }

  /** Counts a step toward the deadline. Work that has stalled long past it gets a new one. */
  public void recordProgress(long costBytes) {
    if (hasDeadline && nanoClock.getAsLong() - deadlineNanos > DEADLINE_NANOS) {
      restartDeadline();
    }
    completedBytes += costBytes;
  }

  /** Returns whether a step of this priority must yield to live traffic now. */
  public boolean mustYield(Priority priority) {
    return priority != Priority.URGENT && !liveTraffic.isIdle();
  }

  /** Returns whether a step was slow. The parameters are those of {@link #finishStep}. */
  public boolean exceedsTargetLatency(Priority priority, long latencyNanos, long batchingNanos) {
    return latencyNanos - batchingNanos
        > (mustYield(priority) ? TARGET_LATENCY_NANOS : URGENT_TARGET_LATENCY_NANOS);
  }

  /**
   * Records a completed step, and returns the delay before the next.
   *
   * @param batchingNanos the part of {@code latencyNanos} that commit intervals may have caused
   */
  public long finishStep(Priority priority, long costBytes, long latencyNanos, long batchingNanos) {
    return finishStep(priority, costBytes, latencyNanos, batchingNanos, 1);
  }

  /** The same, for one of {@code stepCount} overlapping steps. */
  public long finishStep(
      Priority priority, long costBytes, long latencyNanos, long batchingNanos, int stepCount) {
    double minBytesPerNano =
        measureMinRate(
            priority == Priority.CATCH_UP ? MIN_CATCH_UP_FRACTION : MIN_FRACTION_OF_LIVE_WRITES);
    windowBytes = Math.min(windowBytes, stepCount * MAX_STEP_BYTES);
    boolean mustYield = mustYield(priority);
    long minRateDelayNanos =
        Math.max(0, (long) (costBytes * stepCount / minBytesPerNano) - latencyNanos);
    double minRateWindowBytes =
        latencyNanos > MAX_LATENCY_NANOS
            ? windowBytes / 2.0
            : Math.max(minBytesPerNano, computeFullRepairRate() / TARGET_FRACTION)
                * Math.max(latencyNanos, TARGET_LATENCY_NANOS);
    if (mustYield && priority == Priority.MINIMUM) {
      setWindowBytes(minRateWindowBytes);
      return minRateDelayNanos;
    }
    int stepBytes = getStepBytes(stepCount);
    if (exceedsTargetLatency(priority, latencyNanos, batchingNanos)) {
      setWindowBytes(
          Math.max(
              windowBytes - stepBytes / 2.0,
              Math.min(minRateWindowBytes, windowBytes + stepBytes)));
      // Overlapping steps mostly wait for each other, which a smaller window corrects.
      return mustYield && stepCount == 1
          ? Math.min(minRateDelayNanos, MAX_BACKOFF_FACTOR * latencyNanos)
          : 0;
    }
    // A step that used little of its budget does not show that a larger one would fit.
    if (2 * costBytes >= stepBytes) {
      setWindowBytes(windowBytes + stepBytes * (mustYield ? 0.25 : 1));
    }
    return 0;
  }

  private void setWindowBytes(double byteCount) {
    windowBytes = Math.clamp((long) byteCount, MIN_STEP_BYTES, MAX_WINDOW_BYTES);
  }

  /** Returns the minimum rate in bytes per nanosecond, for the time since the previous call. */
  private double measureMinRate(double fractionOfLiveWrites) {
    long nowNanos = nanoClock.getAsLong();
    double liveRate =
        (double) (liveTraffic.getWrittenBytes() - lastLiveBytes)
            / Math.max(nowNanos - lastFinishNanos, TARGET_LATENCY_NANOS);
    lastFinishNanos = nowNanos;
    lastLiveBytes = liveTraffic.getWrittenBytes();
    return Math.max(
        Math.max(MIN_BYTES_PER_NANO, liveRate * fractionOfLiveWrites), computeFullRepairRate());
  }

  /**
   * Returns the bytes per nanosecond that P8 needs. The window must allow them in partial steps.
   */
  private double computeFullRepairRate() {
    if (isAheadOfSchedule) {
      return 0;
    }
    long fullRepairBytes = computeFullRepairBytes();
    double fullRepairRate = (double) fullRepairBytes / FULL_REPAIR_NANOS;
    double deadlineRate = (double) (fullRepairBytes - completedBytes) / computeRemainingNanos();
    return hasDeadline
        ? Math.clamp(deadlineRate, fullRepairRate, MAX_DEADLINE_FACTOR * fullRepairRate)
        : fullRepairRate;
  }

  private long computeFullRepairBytes() {
    return Math.max(recordBytes.getAsLong(), missingBytes)
        + COMPARISON_COST_BYTES * recordCount.getAsLong();
  }

  private long computeRemainingNanos() {
    return Math.max(1, deadlineNanos - nanoClock.getAsLong());
  }
}
