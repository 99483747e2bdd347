package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the relays that a sender bypasses, because each needs links to a whole column. If all
 * relays are late, as on nodes that have just started, those handshakes would overwhelm the nodes.
 */
final class BypassPermits {
  private static final int MAX_COUNT = 2;
  private static final long LIFETIME_NANOS = SECONDS.toNanos(5);

  /** For each bypassed relay set, when it was last bypassed. */
  private final Map<Integer, Long> lastUseNanos = new HashMap<>();

  private long lastPromptNanos;

  BypassPermits(long nowNanos) {
    lastPromptNanos = nowNanos - LIFETIME_NANOS;
  }

  /** A relay has answered a whole frame without delay, so the cluster is not late in general. */
  void recordPromptRelay(long nowNanos) {
    lastPromptNanos = nowNanos;
  }

  boolean tryAcquire(int relaySetIndex, long nowNanos) {
    lastUseNanos.values().removeIf(nanos -> nowNanos - nanos >= LIFETIME_NANOS);
    boolean isGranted =
        lastUseNanos.containsKey(relaySetIndex)
            || (lastUseNanos.size() < MAX_COUNT && nowNanos - lastPromptNanos < LIFETIME_NANOS);
    if (isGranted) {
      lastUseNanos.put(relaySetIndex, nowNanos);
    }
    return isGranted;
  }
}
