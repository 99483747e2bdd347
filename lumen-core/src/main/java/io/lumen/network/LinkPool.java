package io.lumen.network;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.FrameType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The links of one client or node, by disk ID. They open on demand, and close when unused. */
public final class LinkPool {
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final Network network;
  private final LinkOwner owner;
  private final AddressBook addresses;
  private final HandshakeLoad handshakeLoad;
  private final SilentLinkChecker silentLinkChecker;
  private final Map<Long, Link> links = new LinkedHashMap<>();

  /** Tells where a disk is. */
  public interface AddressBook {
    @Nullable Address findAddress(long diskId);
  }

  public LinkPool(Scheduler scheduler, Network network, LinkOwner owner, AddressBook addresses) {
    this.scheduler = scheduler;
    this.network = network;
    this.owner = owner;
    this.addresses = addresses;
    handshakeLoad = new HandshakeLoad(scheduler.getNanos());
    silentLinkChecker = new SilentLinkChecker(scheduler, network, addresses, links.values());
  }

  /** Returns the link to a disk. It stays the same object while it is established. */
  public Link getLink(long diskId) {
    return links.computeIfAbsent(diskId, unused -> new Link(scheduler, network, owner, diskId));
  }

  /** Returns the link to a disk if a request on it needs no further handshake, or else null. */
  public @Nullable Link findOpenLink(long diskId) {
    Link link = links.get(diskId);
    return link != null
            && (link.isEstablished()
                || (!link.hasFailed() && link.getConnectingNanos(scheduler.getNanos()) >= 0))
        ? link
        : null;
  }

  /**
   * Takes over a client's established link to {@link Link#ANY_DISK}, which saves a handshake,
   * unless the pool has a link to that node. The caller must have checked the node's cluster ID.
   */
  public void adoptLink(Link link) {
    long diskId = Objects.requireNonNull(link.getRemoteHello()).diskId();
    if (links.putIfAbsent(diskId, link) == null) {
      link.bindToRemoteDisk(owner);
    }
  }

  /** Returns the link to a disk, counts it as used, and starts to connect it if necessary. */
  public Link openLink(long diskId) {
    Link link = getLink(diskId);
    link.markUsed(scheduler.getNanos());
    Address address = link.isEstablished() ? null : addresses.findAddress(diskId);
    if (address != null) {
      link.connect(address);
      handshakeLoad.addLink(link, scheduler.getNanos());
    }
    return link;
  }

  /** Sends a request, connecting first if necessary; {@code body} must stay unchanged. */
  public void call(long diskId, FrameType type, ByteBuffer body, ReplyHandler handler) {
    getLink(diskId).call(addresses.findAddress(diskId), type, body, handler);
  }

  /**
   * Tells {@code call}, in a later task, whether the present or the next attempt to connect {@code
   * link} has succeeded. The link must not be established. It connects once its backoff allows.
   *
   * @param bodyBytes counts in {@link Link#getQueuedBytes} until then
   */
  public void deferCall(Link link, int bodyBytes, Consumer<Boolean> call) {
    if (!link.hasDeferredCalls()) {
      scheduler.schedule(
          link.getBackoffNanos(scheduler.getNanos()), () -> connectForDeferredCalls(link));
    }
    link.deferCall(bodyBytes, call);
  }

  private void connectForDeferredCalls(Link link) {
    if (!link.hasDeferredCalls() || link.getConnectingNanos(scheduler.getNanos()) >= 0) {
      return;
    }
    Address address = addresses.findAddress(link.getDiskId());
    if (address == null) {
      link.close("the node has no known address");
    } else {
      link.connect(address);
    }
  }

  /** Returns whether a request waits for a node that does not appear to be stalled. */
  public boolean isAwaitingResponsiveNode() {
    long nowNanos = scheduler.getNanos();
    return links.values().stream().anyMatch(it -> it.isAwaitingResponsiveNode(nowNanos));
  }

  /** Returns the established links whose node does not appear to be stalled. */
  public List<Link> findResponsiveLinks() {
    long nowNanos = scheduler.getNanos();
    return links.values().stream().filter(it -> it.isResponsive(nowNanos)).toList();
  }

  /** Returns the longest {@link Link#getSendIntervalNanos} of the links. */
  public long findMaxSendIntervalNanos() {
    return links.values().stream().mapToLong(Link::getSendIntervalNanos).max().orElse(0);
  }

  /** Returns whether links that no request needs yet may be opened; see {@link HandshakeLoad}. */
  public boolean tryAdmitOptionalLinks(long nowNanos) {
    return handshakeLoad.tryAdmitOptionalLinks(nowNanos);
  }

  /** The same, for links that only prepare for a later failure. */
  public boolean tryAdmitSpareLinks(long nowNanos) {
    return handshakeLoad.tryAdmitSpareLinks(nowNanos);
  }

  /** Closes the links that have timed out or are unused. Call it periodically. */
  public void expireLinks(long nowNanos) {
    handshakeLoad.removeEndedHandshakes(nowNanos);
    silentLinkChecker.checkLinks(nowNanos);
    for (Link link : new ArrayList<>(links.values())) {
      link.expire(nowNanos);
      if (link.getIdleNanos(nowNanos) > IDLE_TIMEOUT_NANOS) {
        links.remove(link.getDiskId());
        link.close("idle");
      }
    }
  }

  public void closeAll(String reason) {
    new ArrayList<>(links.values()).forEach(link -> link.close(reason));
  }
}
