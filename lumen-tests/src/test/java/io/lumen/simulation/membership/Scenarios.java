package io.lumen.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;

/** The size and seed of the membership scenarios, and the reporting of what they measure. */
final class Scenarios {
  /** {@code -Dlumen.nodeCount=1000} runs the same scenarios at full size. */
  static final int CLUSTER_SIZE = Integer.getInteger("lumen.nodeCount", 30);

  static final long SEED = Long.getLong("lumen.seed", 1);

  static {
    // Every simulated node logs every state change: a million lines per scenario at full size.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.io.lumen.membership", "off");
  }

  private Scenarios() {}

  static MembershipCluster createCluster() {
    return MembershipCluster.createRunning(SEED, CLUSTER_SIZE);
  }

  /** Prints a simulated duration, and asserts that it is within the limit. */
  static void assertWithin(String measurement, Duration actual, int limitSeconds) {
    report(measurement + ", ms", actual.toMillis());
    assertThat(actual)
        .as("%s (nodeCount=%d, seed=%d)", measurement, CLUSTER_SIZE, SEED)
        .isLessThanOrEqualTo(Duration.ofSeconds(limitSeconds));
  }

  static void report(String measurement, long value) {
    System.out.println(
        "nodeCount=%d seed=%d %s: %d".formatted(CLUSTER_SIZE, SEED, measurement, value));
  }
}
