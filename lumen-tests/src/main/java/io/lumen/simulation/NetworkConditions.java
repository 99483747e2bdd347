package io.lumen.simulation;

/**
 * The random behaviour of every link.
 *
 * @param minDelayNanos the lowest one-way delay
 * @param maxDelayNanos the highest one-way delay; datagrams reorder within this range
 * @param lossProbability the probability that a datagram or a connection attempt is lost, and that
 *     a frame stalls its connection for a retransmission timeout
 * @param duplicationProbability the probability that a datagram is delivered twice
 * @param resetProbability the probability that a frame resets its connection instead of arriving
 */
public record NetworkConditions(
    long minDelayNanos,
    long maxDelayNanos,
    double lossProbability,
    double duplicationProbability,
    double resetProbability) {
  /** A healthy data centre network. */
  public static final NetworkConditions HEALTHY = new NetworkConditions(50_000, 500_000, 0, 0, 0);

  public NetworkConditions withDelay(long minNanos, long maxNanos) {
    return new NetworkConditions(
        minNanos, maxNanos, lossProbability, duplicationProbability, resetProbability);
  }

  public NetworkConditions withLoss(double probability) {
    return new NetworkConditions(
        minDelayNanos, maxDelayNanos, probability, duplicationProbability, resetProbability);
  }

  public NetworkConditions withDuplication(double probability) {
    return new NetworkConditions(
        minDelayNanos, maxDelayNanos, lossProbability, probability, resetProbability);
  }

  public NetworkConditions withResets(double probability) {
    return new NetworkConditions(
        minDelayNanos, maxDelayNanos, lossProbability, duplicationProbability, probability);
  }
}
