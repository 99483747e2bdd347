package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.LinkPool;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets a sender begin to bypass only one relay at a time, because each needs links to a whole
 * column. If all relays are late, as on nodes that have just started, those handshakes would
 * overwhelm the nodes.
 */
final class BypassPermits {
  private static final long MIN_GRANT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long LIFETIME_NANOS = SECONDS.toNanos(5);

  /** For each bypassed relay set, when it was last bypassed. */
  private final Map<Integer, Long> lastUseNanos = new HashMap<>();

  private final LinkPool links;
  private long lastGrantNanos;

  BypassPermits(LinkPool links, long nowNanos) {
    this.links = links;
    lastGrantNanos = nowNanos - MIN_GRANT_INTERVAL_NANOS;
  }

  boolean tryAcquire(int relaySetIndex, long nowNanos) {
    lastUseNanos.values().removeIf(nanos -> nowNanos - nanos >= LIFETIME_NANOS);
    if (!lastUseNanos.containsKey(relaySetIndex)) {
      if (nowNanos - lastGrantNanos < MIN_GRANT_INTERVAL_NANOS
          || !links.tryAdmitOptionalLinks(nowNanos)) {
        return false;
      }
      lastGrantNanos = nowNanos;
    }
    lastUseNanos.put(relaySetIndex, nowNanos);
    return true;
  }
}
