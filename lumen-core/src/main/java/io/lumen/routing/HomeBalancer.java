package io.lumen.routing;

import io.lumen.ring.Ring;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Chooses the home of each replica set that a sender forwards to, and reads from first. Those homes
 * are in one rack: a node's own, or for a client the one with the fewest senders. Senders also
 * leave a single node that is much slower than the others, a few at a time.
 */
final class HomeBalancer {
  /**
   * A home is slow above this share of the median latency, and then loses this share of its senders
   * in each period.
   */
  private static final int SLOW_LATENCY_PERCENT = 140;

  private static final int MOVE_PERCENT = 30;
  private static final int MIN_LATENCY_SAMPLES = 10;
  private static final double MIN_SHARE_RATIO = 1.07;

  private final RandomGenerator random;
  private int rackIndex;

  /** The choice for one replica set. */
  final class Preference {
    /** How many racks after the sender's usual one the preferred home is. */
    private int rackOffset;

    private long latencySumNanos;
    private int latencyCount;

    int getHomeIndex() {
      return getHomeIndex(rackIndex);
    }

    private int getHomeIndex(int usualRackIndex) {
      return (usualRackIndex + rackOffset) % Ring.RACK_COUNT;
    }

    void recordLatency(int route, long latencyNanos) {
      if (route == getHomeIndex()) {
        latencySumNanos += latencyNanos;
        latencyCount++;
      }
    }

    private long getMeanLatencyNanos() {
      return latencyCount < MIN_LATENCY_SAMPLES ? 0 : latencySumNanos / latencyCount;
    }
  }

  HomeBalancer(RandomGenerator random) {
    this.random = random;
    rackIndex = random.nextInt(Ring.RACK_COUNT);
  }

  /** A node forwards within its own rack, so that requests and replies share their packets. */
  void setRackIndex(int index) {
    rackIndex = index;
  }

  /** Judges the latencies since the last call. */
  void leaveSlowHomes(List<Preference> preferences) {
    long[] sortedNanos =
        preferences.stream()
            .mapToLong(Preference::getMeanLatencyNanos)
            .filter(it -> it > 0)
            .sorted()
            .toArray();
    long medianNanos = sortedNanos.length == 0 ? 0 : sortedNanos[sortedNanos.length / 2];
    for (Preference preference : preferences) {
      if (preference.getMeanLatencyNanos() > medianNanos * SLOW_LATENCY_PERCENT / 100
          && random.nextInt(100) < MOVE_PERCENT) {
        preference.rackOffset =
            (preference.rackOffset + random.nextInt(1, Ring.RACK_COUNT)) % Ring.RACK_COUNT;
      }
      preference.latencySumNanos = 0;
      preference.latencyCount = 0;
    }
  }

  /**
   * Moves to the rack in which this sender has the largest share of the nodes.
   *
   * @param senderCounts by home index: the senders that each home has with this one
   */
  void selectRack(Map<Preference, int[]> senderCounts) {
    double[] shares = new double[Ring.RACK_COUNT];
    senderCounts.forEach(
        (preference, counts) ->
            Arrays.setAll(
                shares, rack -> shares[rack] + 1.0 / counts[preference.getHomeIndex(rack)]));
    shares[rackIndex] *= MIN_SHARE_RATIO;
    for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
      rackIndex = shares[rack] > shares[rackIndex] ? rack : rackIndex;
    }
  }
}
