package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Closes a silent link whose node answers on a second connection. {@link DeadConnectionDetector}
 * misses such a link on JDK sockets, and behind a proxy whose kernel still acknowledges. A paused
 * node answers on neither connection, and so keeps its link.
 *
 * <p>A slow link is not closed. Any received byte ends the silence. The progress of an upload is
 * unknown behind a proxy, so the second connection must carry a request of the same size.
 *
 * <p>Each check costs the node a handshake. So a period has one check, unless that finds a dead
 * link; it then has at most one for each link.
 */
final class SilentLinkChecker {
  /** With a call each second, a link is replaced before its requests are refused as UNAVAILABLE. */
  private static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(1500);

  /** A node whose handshake was slow is distant or CPU-bound, and may be silent for longer. */
  private static final int SILENCE_PER_HANDSHAKE_TIME = 4;

  /** So may a node that grants a long send interval, which shows that it lacks CPU. */
  private static final int SILENCE_PER_SEND_INTERVAL = 16;

  private static final long PERIOD_NANOS = SECONDS.toNanos(30);
  private static final long CHECK_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long MIN_GRACE_NANOS = MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final Network network;
  private final LinkPool.AddressBook addresses;
  private final Collection<Link> links;
  private final Set<Long> checkedDiskIds = new HashSet<>();
  private long lastCheckNanos;
  private boolean hasFoundDeadLink;

  /** {@code links} is a live view of the pool. */
  SilentLinkChecker(
      Scheduler scheduler,
      Network network,
      LinkPool.AddressBook addresses,
      Collection<Link> links) {
    this.scheduler = scheduler;
    this.network = network;
    this.addresses = addresses;
    this.links = links;
  }

  void checkLinks(long nowNanos) {
    if (nowNanos - lastCheckNanos > PERIOD_NANOS) {
      checkedDiskIds.clear();
      hasFoundDeadLink = false;
    }
    for (Link link : List.copyOf(links)) {
      LinkSession session = link.getEstablishedSession();
      if (session != null
          && (checkedDiskIds.isEmpty() || hasFoundDeadLink)
          && isSilent(link, session, nowNanos)
          && checkedDiskIds.add(link.getDiskId())) {
        lastCheckNanos = nowNanos;
        checkLink(link, session, nowNanos);
      }
    }
  }

  private static boolean isSilent(Link link, LinkSession session, long nowNanos) {
    long expectedNanos =
        Math.max(
            SILENCE_PER_HANDSHAKE_TIME * link.getHandshakeNanos(),
            SILENCE_PER_SEND_INTERVAL * link.getSendIntervalNanos());
    return Math.min(link.getSilenceNanos(nowNanos), getInputIdleNanos(session))
        > Math.max(MIN_SILENCE_NANOS, expectedNanos);
  }

  /** Sends the request of the link's unanswered keepalive on a second connection. */
  private void checkLink(Link link, LinkSession session, long startNanos) {
    Address address = addresses.findAddress(link.getDiskId());
    if (address == null) {
      return;
    }
    var secondLink = new Link(scheduler, network, LinkOwner.ANONYMOUS, link.getDiskId());
    ReplyHandler paddedHandler =
        (unused, reply) -> {
          if (reply != null) {
            // A node that is busy, or has just resumed, may serve the second connection first.
            long graceNanos = MIN_GRACE_NANOS + 2 * (scheduler.getNanos() - startNanos);
            scheduler.schedule(graceNanos, () -> closeIfSilentSince(link, session, startNanos));
          }
        };
    secondLink.call(
        address,
        FrameType.GET_ROLE,
        Frame.EMPTY_BODY,
        (unused, reply) -> {
          if (reply != null && isSilentSince(link, session, startNanos)) {
            ByteBuffer padding = ByteBuffer.allocate(session.pending.getOldestBodyBytes());
            secondLink.send(FrameType.GET_ROLE, padding, paddedHandler);
          }
        });
    scheduler.schedule(CHECK_TIMEOUT_NANOS, () -> secondLink.close("the check has ended"));
  }

  private void closeIfSilentSince(Link link, LinkSession session, long startNanos) {
    if (isSilentSince(link, session, startNanos)) {
      link.close("no reply, although the node answers on a new connection");
      hasFoundDeadLink = true;
      checkLinks(scheduler.getNanos());
    }
  }

  private boolean isSilentSince(Link link, LinkSession session, long startNanos) {
    return session == link.getEstablishedSession()
        && getInputIdleNanos(session) > scheduler.getNanos() - startNanos;
  }

  private static long getInputIdleNanos(LinkSession session) {
    return Objects.requireNonNull(session.getConnection()).getInputIdleNanos();
  }
}
