package io.lumen.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.NodeRecord.Status;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;

/** This node's own record: its incarnation, its cluster, and what it concludes from its health. */
final class LocalNode {
  /** How long lag must last, or be absent, before the whole cluster is told. */
  private static final long SUSTAINED_NANOS = SECONDS.toNanos(5);

  private final MembershipConfig config;
  private final LocalHealth health;
  private final LocalProblems problems;
  private final String name;
  private final String rack;
  private final Address address;
  private final AtomicInteger deleteEpoch = new AtomicInteger();
  private volatile LocalState requestedState;
  private LocalState state;
  private NodeRecord record;
  private long clusterId;
  private boolean isLagging;
  private long lagStartNanos;
  private long lastLagNanos;

  LocalNode(
      MembershipConfig config,
      LocalHealth health,
      String name,
      String rack,
      Address address,
      LocalState state) {
    this.config = config;
    this.health = health;
    this.problems = new LocalProblems(name);
    this.name = name;
    this.rack = rack;
    this.address = address;
    this.requestedState = state;
    this.state = state;
    this.record = createRecord(1, Status.ALIVE);
  }

  LocalState getState() {
    return state;
  }

  LocalProblems getProblems() {
    return problems;
  }

  NodeRecord getRecord() {
    return record;
  }

  long getClusterId() {
    return clusterId;
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  boolean isRingMember(long diskId) {
    Ring ring = state.ring();
    return ring != null && ring.findMember(diskId) != null;
  }

  /** Records the state that {@link #applyRequestedState} will apply. Thread-safe. */
  void requestState(LocalState newState) {
    requestedState = newState;
  }

  void applyRequestedState() {
    state = requestedState;
    if (!createRecord(record.incarnation(), record.status()).equals(record)) {
      setStatus(record.status());
    }
  }

  /** Returns the durable commit, or 0 if it may belong to a disk ID that is not applied yet. */
  long readDurableCommit() {
    long commit = health.getDurableCommit();
    return requestedState.isSameRun(state) ? commit : 0;
  }

  LoadReport readLoad() {
    return new LoadReport(
        health.getEventLoopLagNanos(), health.getPendingCommitAgeNanos(), health.getQueuedBytes());
  }

  OptionalLong readVoteCount() {
    return OptionalLong.of(health.getVoteCount());
  }

  /** Thread-safe, as is {@link #raiseDeleteEpoch}. */
  int getDeleteEpoch() {
    return deleteEpoch.get();
  }

  void raiseDeleteEpoch(int epoch) {
    deleteEpoch.accumulateAndGet(epoch, Math::max);
  }

  CopyReport readCopies(Peer peer) {
    return health.getCopyReport(peer.record.diskId());
  }

  /** Takes an incarnation that supersedes {@code other}, a record about this node. */
  void refute(NodeRecord other) {
    record = createRecord(other.incarnation() + 1, record.status());
  }

  void setStatus(Status status) {
    record = createRecord(record.incarnation() + 1, status);
  }

  /**
   * Declares this node LAGGING or STALLED, or withdraws that, and updates its problems.
   *
   * @param nowNanos observer time, so lag that a pause of the whole process caused does not count
   */
  void assessLoad(LoadReport load, long nowNanos) {
    if (load.getLagNanos() >= config.busyLagNanos()) {
      lagStartNanos = isLagging ? lagStartNanos : nowNanos;
      lastLagNanos = nowNanos;
      isLagging = true;
    } else if (nowNanos - lastLagNanos >= SUSTAINED_NANOS) {
      isLagging = false;
    }
    long lagDurationNanos = isLagging ? lastLagNanos - lagStartNanos : 0;
    Status status;
    if (Math.min(load.getLagNanos(), lagDurationNanos) >= config.noProgressNanos()) {
      status = Status.STALLED;
    } else if (record.status() == Status.STALLED) {
      isLagging = false;
      status = Status.ALIVE;
    } else {
      status = lagDurationNanos >= SUSTAINED_NANOS ? Status.LAGGING : Status.ALIVE;
    }
    boolean hasChanged = status != record.status() || problems.getMask() != record.problemMask();
    if (hasChanged && record.status() != Status.STOPPED) {
      setStatus(status);
    }
  }

  private NodeRecord createRecord(long incarnation, Status status) {
    return new NodeRecord(
        state.diskId(),
        state.runId(),
        incarnation,
        status,
        0,
        state.voting(),
        problems.getMask(),
        state.copiedEpoch(),
        state.report(),
        name,
        rack,
        address);
  }
}
