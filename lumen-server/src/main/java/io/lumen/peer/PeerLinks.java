package io.lumen.peer;

import io.lumen.network.ConnectionHandler;
import io.lumen.network.Link;
import io.lumen.network.LinkOwner;
import io.lumen.network.LinkPool;
import io.lumen.network.Network;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.TrafficClass;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A node's links to other nodes. Those to co-replicas are kept connected; the others are opened on
 * demand and closed when idle. Every handshake and reply passes the witnesses.
 */
public final class PeerLinks implements LinkOwner {

  private final NodeContext context;
  private final Supplier<ConnectionHandler> sessionFactory;
  private final Witnesses witnesses;
  private final PeerListener listener;
  private final LinkPool pool;
  private final RollbackNotifier rollbackNotifier;
  private final Set<Long> coReplicaDiskIds = new LinkedHashSet<>();

  private int highestReplyEpoch;
  private Map<Long, Long> admittedRunIds = Map.of();
  private int admissionCount;

  public PeerLinks(
      NodeContext context,
      Network network,
      Witnesses witnesses,
      PeerListener listener,
      Supplier<ConnectionHandler> sessionFactory) {
    this.context = context;
    this.sessionFactory = sessionFactory;
    this.witnesses = witnesses;
    this.listener = listener;
    pool = new LinkPool(context.scheduler, network, this, context.directory::findAddress);
    rollbackNotifier = new RollbackNotifier(witnesses, pool);
  }

  public LinkPool getPool() {
    return pool;
  }

  /** Returns the link to a disk. A co-replica's link stays the same object. */
  public Link getLink(long diskId) {
    return pool.getLink(diskId);
  }

  /** Returns the admitted run of each co-replica, as the same object while none changes. */
  Map<Long, Long> getAdmittedRunIds() {
    if (admissionCount != witnesses.getAdmissionCount()) {
      updateAdmittedRunIds();
    }
    return admittedRunIds;
  }

  private void updateAdmittedRunIds() {
    admissionCount = witnesses.getAdmissionCount();
    Map<Long, Long> runIds = new LinkedHashMap<>();
    coReplicaDiskIds.forEach(diskId -> runIds.put(diskId, witnesses.getAdmittedRunId(diskId)));
    runIds.values().removeIf(runId -> runId == 0);
    admittedRunIds = runIds.equals(admittedRunIds) ? admittedRunIds : runIds;
  }

  /** Returns whether a peer has replied with a newer epoch than this node's. */
  boolean isRingOutdated() {
    return highestReplyEpoch > context.currentRing.getEpoch();
  }

  public Set<Long> getCoReplicaDiskIds() {
    return coReplicaDiskIds;
  }

  /** Returns whether this disk has answered a handshake on an open connection; if not, connects. */
  public boolean checkReachable(long diskId) {
    return pool.openLink(diskId).isEstablished();
  }

  /** Sends a request, connecting first if necessary; {@code body} must stay unchanged. */
  public void call(long diskId, FrameType type, ByteBuffer body, ReplyHandler handler) {
    pool.call(diskId, type, body, handler);
  }

  public void onRingChanged(Ring ring) {
    coReplicaDiskIds.clear();
    Set<Member> coReplicas = ring.findCoReplicas(context.getDiskId());
    for (Member member : coReplicas) {
      coReplicaDiskIds.add(member.diskId());
    }
    context.clocks.selectClocks(coReplicas);
    updateAdmittedRunIds();
    connectCoReplicas();
  }

  public void connectCoReplicas() {
    coReplicaDiskIds.forEach(this::checkReachable);
  }

  public void tick(long nowNanos) {
    connectCoReplicas();
    rollbackNotifier.connectRolledBackNodes(context.directory.getView());
    pool.expireLinks(nowNanos);
  }

  public void closeAll(String reason) {
    pool.closeAll(reason);
  }

  @Override
  public ConnectionHandler createRequestHandler() {
    return sessionFactory.get();
  }

  @Override
  public Hello getHello() {
    return createHello(false, 0);
  }

  public Hello createHello(boolean isReceiverRolledBack, int votingEpoch) {
    return new Hello(
            context.currentRing.getClusterId(),
            context.getDiskId(),
            context.runId,
            context.store.getRecoveredCommit(),
            isReceiverRolledBack,
            0,
            context.getVersions(),
            votingEpoch)
        .withClock(context.scheduler.getUnixMillis(), context.clocks.getMedianUnixMillis());
  }

  @Override
  public int getEpoch() {
    return context.currentRing.getEpoch();
  }

  /** A coordinator copies the first frames of one sender in one round trip. Co-replicas are few. */
  @Override
  public int getInitialCreditBytes(long diskId, TrafficClass trafficClass) {
    boolean isCopy =
        trafficClass == TrafficClass.REPLICA_WRITE
            && (coReplicaDiskIds.contains(diskId) || diskId == context.getDiskId());
    return (isCopy ? TrafficClass.FORWARDED_WRITE : trafficClass).getInitialCreditBytes();
  }

  @Override
  public long getDurableCommit() {
    return context.store.getPublishedCommit();
  }

  @Override
  public Hello.WitnessedCommit getWitnessedCommit(long diskId) {
    return witnesses.getHighestCommit(diskId);
  }

  @Override
  public void onEstablished(Link link, Hello remote) {
    if (remote.isReceiverRolledBack()) {
      link.close("this disk was rolled back");
      listener.onRollbackWitnessed(remote.diskId());
    } else if (witnesses.isRolledBack(remote)) {
      link.send(FrameType.HELLO, createHello(true, 0).encode(), (unused, reply) -> {});
      link.close("its disk was rolled back");
    } else {
      recordClock(remote.diskId(), remote.unixMillis());
      context.clocks.recordMedianClock(remote.medianUnixMillis());
      listener.onLinkEstablished(link);
    }
  }

  /** Records the clock that a peer has just stated. */
  public void recordClock(long diskId, long unixMillis) {
    context.clocks.recordClock(diskId, unixMillis);
  }

  /** Records that a peer does not repeat its clock after the handshake. */
  public void markClockStale(long diskId) {
    context.clocks.markClockStale(diskId);
  }

  @Override
  public void onReplyReceived(Link link, Frame reply) {
    Hello remote = link.getRemoteHello();
    if (remote != null) {
      witnesses.observe(remote, reply.durableCommit());
    }
    if (reply.epoch() > context.currentRing.getEpoch()) {
      highestReplyEpoch = Math.max(highestReplyEpoch, reply.epoch());
      listener.onNewerEpoch(link.getDiskId());
    }
  }
}
