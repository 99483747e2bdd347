package io.lumen.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.DecayingSum;
import io.lumen.network.Link;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Hello;
import io.lumen.protocol.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * All that a sender knows about one home of a replica set. Its {@link HomeGroup} updates it.
 *
 * <p>It only decides whether and where to send. It never changes a quorum.
 */
public final class PeerState {
  /** Whether the home would vote on a request. */
  public enum Status {
    /** Its last reply on the present connection was a vote. */
    VOTING,
    /** A handshake, a probe or a newer ring will soon tell. */
    PENDING,
    /** It is unconnected or unresponsive, or has said that it does not vote. */
    UNAVAILABLE
  }

  /** What the last probe reply said that the home can store. */
  enum Capacity {
    ANY_RECORD,
    NO_NEW_KEYS,
    NO_GROWTH
  }

  static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** A home that owes a reply and sends nothing for this long is unavailable. */
  static final long UNRESPONSIVE_NANOS = SECONDS.toNanos(2);

  /** The time constant with which a sender forgets that a home was late, and so returns to it. */
  private static final long LATENESS_MEMORY_NANOS = SECONDS.toNanos(5);

  /** A shorter send interval is worth no other route. */
  private static final long TOLERATED_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  Link link;
  Capacity capacity = Capacity.ANY_RECORD;

  /** Whether it keeps up with its input, but its last probe was delayed on the way. */
  boolean isPathCongested;

  /** The copies that it has missed, and has not been told of yet. */
  long missedCopyCount;

  boolean isProbeRequested;
  boolean isProbing;
  long probeNanos;

  private Status status = Status.PENDING;

  /** Identifies the connection that {@link #status} describes. */
  private int connectionNumber;

  private boolean isSuspected;
  private long lastReplyNanos;
  private long lastAvailableNanos;
  private long avoidanceEndNanos;
  private final DecayingSum latenessNanos;
  private long lastLateNanos;

  PeerState(Link link, long nowNanos) {
    this.link = link;
    probeNanos = nowNanos - PROBE_INTERVAL_NANOS;
    lastAvailableNanos = nowNanos;
    avoidanceEndNanos = nowNanos;
    latenessNanos = new DecayingSum(nowNanos);
    lastLateNanos = nowNanos;
  }

  public Link getLink() {
    return link;
  }

  public Status getStatus() {
    return status;
  }

  public boolean isVoting() {
    return status == Status.VOTING;
  }

  /** Returns whether the directory reports that it has failed or does not vote. */
  public boolean isSuspected() {
    return isSuspected;
  }

  public void setSuspected(boolean isSuspected) {
    this.isSuspected = isSuspected;
  }

  /** Returns whether it has missed copies since its last probe. */
  public boolean hasMissedCopies() {
    return missedCopyCount > 0;
  }

  /** Returns for how long it has been needed, and has not been {@link Status#VOTING}. */
  public long getOutageNanos(long nowNanos) {
    return nowNanos - lastAvailableNanos;
  }

  /**
   * Returns for how long it has owed a reply of {@code trafficClass}, or an acknowledgement: a home
   * with late copies is slow, and may lack versions.
   */
  public long getLagNanos(TrafficClass trafficClass, long nowNanos) {
    return Math.max(
        link.getSilenceNanos(nowNanos),
        Math.max(
            link.getOldestRequestAgeNanos(trafficClass, nowNanos),
            link.getOldestRequestAgeNanos(TrafficClass.REPLICA_WRITE, nowNanos)));
  }

  /**
   * Returns whether it is late now, and adds that time to its lateness. It is late while it has
   * owed a reply for over {@code lateNanos}, and during a send interval that its co-replicas would
   * not impose: pacing keeps the replies of a CPU-bound home prompt.
   */
  public boolean checkLateness(TrafficClass trafficClass, long lateNanos, long nowNanos) {
    long excessNanos = link.getOldestRequestAgeNanos(trafficClass, nowNanos) - lateNanos;
    long intervalNanos = link.getAvoidableIntervalNanos();
    if (nowNanos - link.getLastReceiveNanos() < intervalNanos) {
      excessNanos = Math.max(excessNanos, intervalNanos - TOLERATED_INTERVAL_NANOS);
    }
    if (excessNanos <= 0) {
      return false;
    }
    long addedNanos = Math.min(excessNanos, nowNanos - lastLateNanos);
    latenessNanos.addAndGet(addedNanos, nowNanos, LATENESS_MEMORY_NANOS);
    lastLateNanos = nowNanos;
    return true;
  }

  /** Returns for how long it has recently been late. */
  public long getLatenessNanos(long nowNanos) {
    return latenessNanos.addAndGet(0, nowNanos, LATENESS_MEMORY_NANOS);
  }

  /** Makes the other homes preferable for at least {@code durationNanos}. */
  public void avoidFor(long durationNanos, long nowNanos) {
    avoidanceEndNanos = nowNanos + Math.max(durationNanos, avoidanceEndNanos - nowNanos);
  }

  /** Returns the time until it is preferable again: 0 if it is, and the maximum while suspected. */
  public long getAvoidanceNanos(long nowNanos) {
    return isSuspected ? Long.MAX_VALUE : Math.max(0, avoidanceEndNanos - nowNanos);
  }

  /**
   * Returns whether a handshake or a probe may be about to show that it accepts new keys. After a
   * failed attempt to connect, only a group that was idle or has just changed waits for the next.
   */
  boolean isCapacityPending(long maxAgeNanos, boolean isGroupNew, long nowNanos) {
    if (link.isEstablished()) {
      return isGroupNew && isProbing && (!isVoting() || isFull());
    }
    long connectingNanos = link.getConnectingNanos(nowNanos);
    return (status == Status.PENDING || (isGroupNew && connectingNanos >= 0))
        && connectingNanos < maxAgeNanos;
  }

  boolean isUnresponsive(long nowNanos) {
    return link.getSilenceNanos(nowNanos) > UNRESPONSIVE_NANOS;
  }

  boolean isFull() {
    return capacity != Capacity.ANY_RECORD;
  }

  /** Derives the status from the link. {@code epoch} is that of the sender's ring. */
  void refresh(int epoch, boolean isNeeded, long nowNanos) {
    if (!link.isEstablished()) {
      connectionNumber = 0;
      status = link.isOpening(nowNanos) ? Status.PENDING : Status.UNAVAILABLE;
    } else if (isUnresponsive(nowNanos)) {
      status = Status.UNAVAILABLE;
    } else if (connectionNumber != link.getConnectionNumber()) {
      status = Status.PENDING;
      if (isConfirmedByHandshake(epoch, nowNanos)) {
        capacity = Capacity.ANY_RECORD;
        setRepliedStatus(Status.VOTING, nowNanos);
      }
    } else if (isVoting() && isSuspected && nowNanos - lastReplyNanos > UNRESPONSIVE_NANOS) {
      // An idle link is never silent. A write on it could end only as TIMEOUT, so a probe is first.
      status = Status.PENDING;
    }
    if (isVoting() || !isNeeded) {
      lastAvailableNanos = nowNanos;
    }
  }

  /** Returns whether the handshake has just said all that a probe would. */
  private boolean isConfirmedByHandshake(int epoch, long nowNanos) {
    Hello hello = link.getRemoteHello();
    return hello != null
        && hello.votingEpoch() == epoch
        && nowNanos - link.getEstablishedNanos() < HomeGroup.PROBE_ROUND_NANOS;
  }

  /** Learns from its reply as a replica, which is null if the connection has failed. */
  void recordReply(@Nullable Frame reply, long nowNanos) {
    if (reply == null) {
      status = Status.UNAVAILABLE;
      return;
    }
    setRepliedStatus(
        switch (reply.status()) {
          case UNKNOWN_EPOCH, STALE_EPOCH -> Status.PENDING;
          case UNAVAILABLE, NOT_VOTING -> Status.UNAVAILABLE;
          default -> Status.VOTING;
        },
        nowNanos);
  }

  private void setRepliedStatus(Status newStatus, long nowNanos) {
    status = newStatus;
    connectionNumber = link.getConnectionNumber();
    lastReplyNanos = nowNanos;
  }
}
