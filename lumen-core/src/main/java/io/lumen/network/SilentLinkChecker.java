package io.lumen.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Closes a silent link whose node answers on a second connection. {@link DeadConnectionDetector}
 * misses such a link on JDK sockets, and behind a proxy whose kernel still acknowledges. A paused
 * node answers on neither connection, and so keeps its link.
 *
 * <p>Each check costs the node a handshake. So a period has one check, unless that finds a dead
 * link; it then has at most one for each link.
 */
final class SilentLinkChecker {
  /** With a call each second, a link is replaced before its requests are refused as UNAVAILABLE. */
  private static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(1500);

  /** A node whose handshake was slow is distant or CPU-bound, and may be silent for longer. */
  private static final int SILENCE_PER_HANDSHAKE_TIME = 4;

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
      if ((checkedDiskIds.isEmpty() || hasFoundDeadLink)
          && isSilent(link, nowNanos)
          && checkedDiskIds.add(link.getDiskId())) {
        lastCheckNanos = nowNanos;
        checkLink(link, nowNanos);
      }
    }
  }

  private static boolean isSilent(Link link, long nowNanos) {
    return link.getSilenceNanos(nowNanos)
        > Math.max(MIN_SILENCE_NANOS, SILENCE_PER_HANDSHAKE_TIME * link.getHandshakeNanos());
  }

  /** Sends GET_ROLE on both connections, because its reply waits for no disk and no other node. */
  private void checkLink(Link link, long startNanos) {
    Address address = addresses.findAddress(link.getDiskId());
    if (address == null) {
      return;
    }
    link.send(FrameType.GET_ROLE, Frame.EMPTY_BODY, (unused, reply) -> {});
    ReplyHandler handler =
        (unused, reply) -> {
          if (reply != null) {
            // A node that is busy, or has just resumed, may serve the second connection first.
            long graceNanos = MIN_GRACE_NANOS + 2 * (scheduler.getNanos() - startNanos);
            scheduler.schedule(graceNanos, () -> closeIfSilentSince(link, startNanos));
          }
        };
    new Link(scheduler, network, LinkOwner.ANONYMOUS, link.getDiskId())
        .callOnce(address, FrameType.GET_ROLE, Frame.EMPTY_BODY, CHECK_TIMEOUT_NANOS, handler);
  }

  private void closeIfSilentSince(Link link, long startNanos) {
    if (link.isEstablished() && link.getLastReceiveNanos() - startNanos < 0) {
      link.close("no reply, although the node answers on a new connection");
      hasFoundDeadLink = true;
      checkLinks(scheduler.getNanos());
    }
  }
}
