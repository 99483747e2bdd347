package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells whether a process can afford links that no request needs yet. One that is short of CPU sees
 * every node as late, and each link that it opens for that reason makes it later still.
 *
 * <p>While no handshake ends, the cause may instead be a paused rack. So one trial is allowed, and
 * if it ends quickly, the much older handshakes no longer count.
 */
final class HandshakeLoad {
  /** One stalled replica set explains this many slow handshakes. */
  private static final int MAX_STALLED_LINKS = 3;

  /** Optional handshakes are in progress for at most a quarter of the time. */
  private static final int BACKOFF_PER_HANDSHAKE_TIME = 3;

  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(3);

  /**
   * Spare links wait far longer after slow handshakes, because hundreds of clients may share the
   * CPU that is short.
   */
  private static final int SPARE_BACKOFF_PER_EXCESS_TIME = 30;

  private static final long MAX_SPARE_BACKOFF_NANOS = SECONDS.toNanos(60);

  private static final long MIN_TRIAL_DELAY_NANOS = SECONDS.toNanos(1);

  /** A handshake is stalled at its node if it exceeds another's duration and backoff by this. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(250);

  private final Set<Link> openingLinks = new LinkedHashSet<>();

  /** A ring buffer of the last handshakes' durations. */
  private final long[] durationNanos = new long[MAX_STALLED_LINKS + 1];

  private int nextIndex;
  private long backoffEndNanos;
  private long spareBackoffEndNanos;
  private long nextTrialNanos;

  HandshakeLoad(long nowNanos) {
    backoffEndNanos = nowNanos;
    spareBackoffEndNanos = nowNanos;
  }

  /** Counts a handshake that has just begun, unless it repeats one that has failed. */
  void addLink(Link link, long nowNanos) {
    if (openingLinks.isEmpty()) {
      nextTrialNanos = nowNanos + MIN_TRIAL_DELAY_NANOS;
    }
    if (!link.hasFailed() && link.getConnectingNanos(nowNanos) < MIN_STALL_NANOS) {
      openingLinks.add(link);
    }
  }

  boolean tryAdmitOptionalLinks(long nowNanos) {
    removeEndedHandshakes(nowNanos);
    if (nowNanos - backoffEndNanos < 0) {
      return false;
    } else if (openingLinks.size() <= MAX_STALLED_LINKS) {
      return true;
    }
    boolean isTrialDue = nowNanos - nextTrialNanos >= 0;
    nextTrialNanos = isTrialDue ? nowNanos + MAX_BACKOFF_NANOS : nextTrialNanos;
    return isTrialDue;
  }

  /** The same, for links that no late or failed request suggests. */
  boolean tryAdmitSpareLinks(long nowNanos) {
    removeEndedHandshakes(nowNanos);
    return nowNanos - spareBackoffEndNanos >= 0
        && openingLinks.stream().allMatch(it -> it.getConnectingNanos(nowNanos) < MIN_STALL_NANOS)
        && tryAdmitOptionalLinks(nowNanos);
  }

  void removeEndedHandshakes(long nowNanos) {
    for (Link link : List.copyOf(openingLinks)) {
      if (link.isEstablished()) {
        recordHandshake(link.getHandshakeNanos(), link.getEstablishedNanos());
      }
      if (link.getConnectingNanos(nowNanos) < 0 || link.hasFailed()) {
        openingLinks.remove(link);
      }
    }
  }

  private void recordHandshake(long handshakeNanos, long endNanos) {
    durationNanos[nextIndex] = handshakeNanos;
    nextIndex = (nextIndex + 1) % durationNanos.length;
    long minNanos = Arrays.stream(durationNanos).min().orElseThrow();
    backoffEndNanos = endNanos + Math.min(BACKOFF_PER_HANDSHAKE_TIME * minNanos, MAX_BACKOFF_NANOS);
    long spareBackoffNanos = SPARE_BACKOFF_PER_EXCESS_TIME * (minNanos - MIN_STALL_NANOS);
    spareBackoffEndNanos = endNanos + Math.min(spareBackoffNanos, MAX_SPARE_BACKOFF_NANOS);
    long cycleNanos = (1 + BACKOFF_PER_HANDSHAKE_TIME) * handshakeNanos;
    nextTrialNanos = endNanos + Math.max(MIN_TRIAL_DELAY_NANOS, cycleNanos);
    openingLinks.removeIf(it -> it.getConnectingNanos(endNanos) > cycleNanos + MIN_STALL_NANOS);
  }
}
