package io.lumen.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells whether a process can afford links that no request needs yet. One that is short of CPU sees
 * every node as late, and each link that it opens for that reason makes it later still.
 */
final class HandshakeLoad {
  /** One stalled replica set explains this many slow handshakes. */
  private static final int MAX_STALLED_LINKS = 3;

  /** Optional handshakes are in progress for at most a quarter of the time. */
  private static final int BACKOFF_PER_HANDSHAKE_TIME = 3;

  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(3);

  private final Set<Link> openingLinks = new LinkedHashSet<>();

  /** A ring buffer of the last handshakes' durations. */
  private final long[] durationNanos = new long[MAX_STALLED_LINKS + 1];

  private int nextIndex;
  private long backoffEndNanos;

  HandshakeLoad(long nowNanos) {
    backoffEndNanos = nowNanos;
  }

  /** Counts the link's handshake, unless it repeats one that has failed. */
  void addLink(Link link) {
    if (!link.hasFailed()) {
      openingLinks.add(link);
    }
  }

  boolean isHigh(long nowNanos) {
    removeEndedHandshakes(nowNanos);
    return openingLinks.size() > MAX_STALLED_LINKS || nowNanos - backoffEndNanos < 0;
  }

  void removeEndedHandshakes(long nowNanos) {
    for (var iterator = openingLinks.iterator(); iterator.hasNext(); ) {
      Link link = iterator.next();
      if (link.isEstablished()) {
        recordHandshake(link.getHandshakeNanos(), link.getEstablishedNanos());
      }
      if (link.getConnectingNanos(nowNanos) < 0 || link.hasFailed()) {
        iterator.remove();
      }
    }
  }

  private void recordHandshake(long handshakeNanos, long endNanos) {
    durationNanos[nextIndex] = handshakeNanos;
    nextIndex = (nextIndex + 1) % durationNanos.length;
    long backoffNanos =
        BACKOFF_PER_HANDSHAKE_TIME * Arrays.stream(durationNanos).min().orElseThrow();
    backoffEndNanos = endNanos + Math.min(backoffNanos, MAX_BACKOFF_NANOS);
  }
}
