package io.lumen.membership;

/**
 * Converts a silence into phi: -log10 of the probability that a live sender is silent for so long.
 *
 * <p>The model is an exponential tail that begins at the mean heartbeat interval, with the standard
 * deviation as its scale. Phi is then linear in the silence, so it cannot overflow or lose
 * precision. journal/decisions/failure-detection-phi.md compares the model with others on recorded
 * traces.
 */
public final class PhiAccrual {
  private static final double LN_10 = Math.log(10);

  /** The weight of a new sample: the estimates follow about the last 100 heartbeats. */
  private static final double SAMPLE_WEIGHT = 0.01;

  // The following are multiples of the nominal interval. A shorter sample is a queued burst and a
  // longer one an outage; neither says anything about the next interval.
  private static final double MIN_SAMPLE = 0.5;
  private static final double MAX_SAMPLE = 3.5;
  // The lower bound tolerates one lost heartbeat; the upper one bounds the detection time.
  private static final double MIN_SCALE = 0.2;
  private static final double MAX_SCALE = 0.5;

  private final double nominalIntervalNanos;
  private double mean = 1;
  private double variance;

  public PhiAccrual(long nominalIntervalNanos) {
    this.nominalIntervalNanos = (double) nominalIntervalNanos;
  }

  public void addInterval(long intervalNanos) {
    double sample = intervalNanos / nominalIntervalNanos;
    if (sample >= MIN_SAMPLE && sample <= MAX_SAMPLE) {
      double deviation = sample - mean;
      mean += SAMPLE_WEIGHT * deviation;
      variance = (1 - SAMPLE_WEIGHT) * (variance + SAMPLE_WEIGHT * deviation * deviation);
    }
  }

  public double computePhi(long silenceNanos) {
    double scale = Math.clamp(Math.sqrt(variance), MIN_SCALE, MAX_SCALE);
    return Math.max(0, silenceNanos / nominalIntervalNanos - mean) / (scale * LN_10);
  }
}
