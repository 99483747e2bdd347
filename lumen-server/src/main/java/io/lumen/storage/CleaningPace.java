package io.lumen.storage;

/**
 * Decides how far the {@link LogCleaner} sweeps and how much it copies for each written byte.
 *
 * <p>Copies are a small, steady fraction of the writes. If that is too slow the log grows, so fewer
 * records outlive it, and only near its bound of about 3.5 times the live bytes does the fraction
 * rise. A saturated disk trades more space for fewer copies. The <em>backlog</em> is the cleanable
 * part of the log, in passes. See journal/decisions/storage-cleaning.md.
 */
final class CleaningPace {
  private static final double STEADY_COPY_RATIO = 1.0 / 8;
  private static final double MAX_STEADY_BACKLOG = 3.6;

  /** Each further backlog of this size doubles the ratio. */
  private static final double DOUBLING_BACKLOG = 0.75;

  private static final double MAX_COPY_RATIO = 8;

  /** Leaves over 90% of the bandwidth to writes. The log grows to about 4.5 times the data. */
  private static final double SATURATED_COPY_RATIO = 1.0 / 32;

  private static final double MAX_SATURATED_BACKLOG = 5.4;

  /** A pass also retires the backlog beyond this, as the removal of live data leaves it. */
  private static final int MAX_BACKLOG = 6;

  /**
   * Keys that fell silent together, such as imported ones, are copied at up to this ratio from the
   * start, or the log would reach its bound with most of them left. It fits beside writes at 60% of
   * the disk's bandwidth.
   */
  private static final double FIRST_COPY_RATIO = 0.6;

  /** A sweep is spread over at least and at most this many times the bytes that it retires. */
  private static final double MIN_SWEEP_LENGTH = 1.0 / 32;

  private static final double MAX_SWEEP_LENGTH = 1.5;

  /** Unused credit lasts for this fraction of a pass, which evens out a few sub-tables. */
  private static final double CREDIT_LIFETIME = 1.0 / 32;

  /** The bytes that may be copied at the steady ratio; negative after first copies beyond it. */
  private double steadyCreditBytes;

  private double peakCreditBytes;
  private double sweepFraction;

  /**
   * Returns how much of the log the next pass should retire, which is normally {@code passBytes}.
   */
  static long computeTargetBytes(long cleanableBytes, long passBytes) {
    return Math.max(1, cleanableBytes / passBytes - MAX_BACKLOG) * passBytes;
  }

  /** Begins the step that follows {@code writtenBytes}. One pass retires {@code passBytes}. */
  void startStep(int writtenBytes, long cleanableBytes, long passBytes, boolean isDiskSaturated) {
    double backlog = (double) cleanableBytes / passBytes;
    double ratio =
        isDiskSaturated
            ? computeCopyRatio(SATURATED_COPY_RATIO, backlog - MAX_SATURATED_BACKLOG)
            : computeCopyRatio(STEADY_COPY_RATIO, backlog - MAX_STEADY_BACKLOG);
    double peakRatio = isDiskSaturated ? ratio : Math.max(ratio, FIRST_COPY_RATIO);
    double maxCreditBytes = passBytes * CREDIT_LIFETIME * STEADY_COPY_RATIO;
    steadyCreditBytes =
        Math.clamp(steadyCreditBytes, -maxCreditBytes, maxCreditBytes) + ratio * writtenBytes;
    peakCreditBytes = Math.min(peakCreditBytes, 0) + peakRatio * writtenBytes;
    boolean isWithinRatio = steadyCreditBytes > 0 || ratio >= peakRatio;
    double sweepLength =
        isWithinRatio ? Math.clamp(2 - backlog, MIN_SWEEP_LENGTH, 1) : MAX_SWEEP_LENGTH;
    sweepFraction = writtenBytes / (sweepLength * passBytes);
  }

  private static double computeCopyRatio(double baseRatio, double excessBacklog) {
    double factor = StrictMath.pow(2, Math.max(0, excessBacklog) / DOUBLING_BACKLOG);
    return Math.min(baseRatio * factor, MAX_COPY_RATIO);
  }

  /** Returns the fraction of the table that this step may sweep. */
  double getSweepFraction() {
    return sweepFraction;
  }

  /** Returns whether this step may copy the record, and if so, counts it. */
  boolean tryCopy(int recordBytes, boolean wasCopiedBefore) {
    if (peakCreditBytes <= 0 || (wasCopiedBefore && steadyCreditBytes <= 0)) {
      return false;
    }
    steadyCreditBytes -= recordBytes;
    peakCreditBytes -= recordBytes;
    return true;
  }
}
