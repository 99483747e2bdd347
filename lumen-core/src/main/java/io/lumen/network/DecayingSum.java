package io.lumen.network;

/** A sum that decays exponentially. At a steady rate, it is the amount of one time constant. */
public final class DecayingSum {
  /** It decays at most this often in one time constant, so most calls compute no exponential. */
  private static final int STEPS_PER_TIME_CONSTANT = 32;

  private double sum;
  private long decayNanos;

  public DecayingSum(long nowNanos) {
    decayNanos = nowNanos;
  }

  /** Adds {@code amount}, which may be 0, and returns the sum. */
  public long addAndGet(long amount, long nowNanos, long timeConstantNanos) {
    long elapsedNanos = nowNanos - decayNanos;
    if (elapsedNanos >= timeConstantNanos / STEPS_PER_TIME_CONSTANT) {
      sum *= StrictMath.exp((double) -elapsedNanos / (double) timeConstantNanos);
      decayNanos = nowNanos;
    }
    sum += (double) amount;
    return (long) sum;
  }
}
