package io.lumen.peer;

import io.lumen.audit.FrameAudit;
import io.lumen.network.Connection;
import io.lumen.network.RemoteRun;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import io.lumen.protocol.Versions;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * The way back to the client or node that sends requests on one connection. Every reply carries the
 * epoch, the durable commit, the credit of its traffic class and the send interval.
 *
 * <p>Invariant: the runs of its co-replicas that this node has admitted are announced before its
 * next vote, because a coordinator need not be a witness itself.
 */
public final class Caller {
  private final NodeContext context;
  private final PeerLinks links;
  private final Connection connection;
  private final Credits.Accounts creditAccounts;
  private long unpacedReplyNanos;
  private Map<Long, Long> announcedRunIds = Map.of();
  private long diskId;

  /** When the last awaited write arrived on this connection, or long before it was opened. */
  long awaitedWriteNanos;

  private FrameAudit audit = FrameAudit.createUnlogged();

  public Caller(NodeContext context, PeerLinks links, Connection connection) {
    this.context = context;
    this.links = links;
    this.connection = connection;
    creditAccounts = context.credits.new Accounts();
    unpacedReplyNanos = context.scheduler.getNanos();
    awaitedWriteNanos = unpacedReplyNanos - Committer.EXPEDITED_PERIOD_NANOS;
  }

  public Connection getConnection() {
    return connection;
  }

  public Credits.Accounts getCreditAccounts() {
    return creditAccounts;
  }

  /** Returns the disk ID in the caller's handshake, or 0 for a client. */
  public long getDiskId() {
    return diskId;
  }

  public void setDiskId(long diskId) {
    this.diskId = diskId;
  }

  /** Returns the observer of this caller's requests. */
  public FrameAudit getAudit() {
    return audit;
  }

  public void setAudit(FrameAudit audit) {
    this.audit = audit;
  }

  /** Returns the allowance of a reply that has served {@code byteCount}. */
  int grantCredit(TrafficClass trafficClass, int byteCount) {
    return trafficClass == TrafficClass.CONTROL
        ? Frame.encodeClientCount(context.credits.getClientCount())
        : Frame.encodeCredit(creditAccounts.grantCredit(trafficClass, byteCount, isCoordinator()));
  }

  /** Returns whether the caller is this node or one of its co-replicas. */
  private boolean isCoordinator() {
    return diskId != 0
        && (diskId == context.getDiskId() || links.getCoReplicaDiskIds().contains(diskId));
  }

  /** A client's link that was idle for an interval has nothing that the answer could wait for. */
  void sendAnswer(Frame answer) {
    long nowNanos = context.scheduler.getNanos();
    if (diskId != 0 || nowNanos - unpacedReplyNanos < context.pacer.getIntervalNanos()) {
      sendPaced(answer);
    } else {
      unpacedReplyNanos = nowNanos;
      connection.send(answer);
    }
  }

  void sendPaced(Frame reply) {
    announceAdmittedRuns();
    context.pacer.send(connection, reply);
  }

  @SuppressWarnings("ReferenceEquality") // The map is replaced only when its content changes.
  private void announceAdmittedRuns() {
    Map<Long, Long> admittedRunIds = links.getAdmittedRunIds();
    if (admittedRunIds != announcedRunIds) {
      announcedRunIds = admittedRunIds;
      ByteBuffer body = RemoteRun.encodeAnnouncement(admittedRunIds);
      context.pacer.send(connection, createFrame(FrameType.ANNOUNCE_RUNS, Status.OK, 0, 0, body));
    }
  }

  Frame createFrame(FrameType type, Status status, long requestId, int allowance, ByteBuffer body) {
    long durableCommit = context.store.getPublishedCommit();
    int epoch = context.currentRing.getEpoch();
    // A co-replica's packets carry the requests of all its senders, which are paced already.
    long budgetNanos =
        diskId != 0 && links.getCoReplicaDiskIds().contains(diskId)
            ? 0
            : creditAccounts.getSendIntervalNanos();
    int intervalMicros =
        Frame.encodeSendInterval(
            Math.max(budgetNanos, context.committer.getSendIntervalNanos(this)));
    int pacing =
        context.currentRing.getFeatureLevel() < Versions.LEVEL_5
            ? intervalMicros
            : intervalMicros | context.credits.packetBudget.encodeLoad(links);
    var reply = new Frame(type, status, requestId, epoch, pacing, durableCommit, allowance, body);
    audit.observeReply(reply);
    return reply;
  }
}
