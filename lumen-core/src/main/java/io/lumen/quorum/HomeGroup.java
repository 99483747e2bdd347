package io.lumen.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.network.Pacer;
import io.lumen.network.RemoteRun;
import io.lumen.network.Scheduler;
import io.lumen.network.SendWindow;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.TrafficClass;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PeerState} of each home of one replica set, and the probes that keep them current.
 * Sets of homes are bit masks.
 */
public final class HomeGroup {
  /** How often a home is told that it misses copies. */
  public static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Within this time, each connected home answers a new probe. */
  public static final long PROBE_ROUND_NANOS = 2 * PeerState.PROBE_INTERVAL_NANOS;

  /** A link with this much unanswered for a probe round has a queue, on the way or at the home. */
  private static final long CONGESTED_BYTES = 64 << 10;

  /** A shorter delay of a home, or of this process, may be only a brief interruption. */
  private static final long MIN_LAG_NANOS = MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final LinkPool links;
  private final PeerState[] peers;
  private final int localIndex;
  private final Pacer pacer;
  private ReplicaSet replicaSet;

  /** When a write last waited for the credit of a quorum. */
  private long quorumWaitNanos;

  private long refreshNanos;
  private int refreshedVotingMask;
  private long stableSinceNanos;

  /** {@code localDiskId} is the disk of the node in this process, or 0 in a client. */
  public HomeGroup(
      Scheduler scheduler, LinkPool links, ReplicaSet replicaSet, long localDiskId, Pacer pacer) {
    this.pacer = pacer;
    this.scheduler = scheduler;
    this.links = links;
    this.replicaSet = replicaSet;
    stableSinceNanos = scheduler.getNanos();
    refreshNanos = stableSinceNanos;
    quorumWaitNanos = stableSinceNanos - MIN_LAG_NANOS;
    localIndex = replicaSet.findHome(localDiskId);
    peers =
        replicaSet.homes().stream()
            .map(it -> new PeerState(links.getLink(it.diskId()), scheduler.getNanos()))
            .toArray(PeerState[]::new);
  }

  public ReplicaSet getReplicaSet() {
    return replicaSet;
  }

  /** Moves on to a later ring and returns true, unless it changes anything about this group. */
  public boolean tryAdopt(Ring ring, long localDiskId) {
    ReplicaSet next = ring.getReplicaSet(replicaSet.ranges().get(0).first());
    boolean isUnchanged =
        next.changeEpoch() == replicaSet.changeEpoch()
            && next.ranges().equals(replicaSet.ranges())
            && listDiskIds(next).equals(listDiskIds(replicaSet))
            && next.findHome(localDiskId) == localIndex;
    replicaSet = isUnchanged ? next : replicaSet;
    return isUnchanged;
  }

  private static List<Long> listDiskIds(ReplicaSet set) {
    return set.homes().stream().map(Member::diskId).toList();
  }

  public int getHomeCount() {
    return peers.length;
  }

  public int getAllMask() {
    return (1 << peers.length) - 1;
  }

  /** Returns the index of the node in this process among the homes, or -1. */
  public int getLocalIndex() {
    return localIndex;
  }

  public PeerState getPeer(int homeIndex) {
    return peers[homeIndex];
  }

  public Link getLink(int homeIndex) {
    return peers[homeIndex].link;
  }

  /** See {@link LinkPool#deferCall}. */
  void deferCall(int homeIndex, int bodyBytes, Consumer<Boolean> call) {
    links.deferCall(getLink(homeIndex), bodyBytes, call);
  }

  public boolean isQuorum(int mask) {
    return replicaSet.isQuorum(mask);
  }

  public int findMask(Predicate<PeerState> predicate) {
    int mask = 0;
    for (int index = 0; index < peers.length; index++) {
      mask |= predicate.test(peers[index]) ? 1 << index : 0;
    }
    return mask;
  }

  /** Returns the homes that vote. As of {@link #refresh}, their links are established. */
  public int getVotingMask() {
    return findMask(PeerState::isVoting);
  }

  /** Returns the homes that vote, or may do so once their handshake or probe has ended. */
  public int getCandidateMask() {
    return findMask(peer -> peer.getStatus() != PeerState.Status.UNAVAILABLE);
  }

  public int findConnectedMask() {
    return findMask(peer -> peer.link.isEstablished());
  }

  /** Returns the homes that were unresponsive at the last {@link #refresh}, and still are. */
  int findUnresponsiveMask() {
    return findMask(peer -> peer.isUnresponsive(refreshNanos));
  }

  /** The same for the homes that have owed a reply for over {@code limitNanos}. */
  int findLaggingMask(long limitNanos) {
    return findMask(peer -> peer.getLink().getOldestRequestAgeNanos(refreshNanos) > limitNanos);
  }

  long getRefreshNanos() {
    return refreshNanos;
  }

  private int getFullMask() {
    return findMask(PeerState::isFull);
  }

  /** Returns for how long continuous refreshes have found the same voting homes. */
  public long getStableNanos(long nowNanos) {
    return nowNanos - stableSinceNanos;
  }

  /** Returns whether one of these connected homes has admitted a different run of another. */
  public boolean hasDisputedRun(int homeMask) {
    for (int witnesses = homeMask; witnesses != 0; witnesses &= witnesses - 1) {
      RemoteRun witness = getLink(Integer.numberOfTrailingZeros(witnesses)).getRemoteRun();
      for (int voters = homeMask; voters != 0; voters &= voters - 1) {
        RemoteRun voter = getLink(Integer.numberOfTrailingZeros(voters)).getRemoteRun();
        if (witness.hasAdmittedOtherRunOf(voter)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the paths to a quorum are congested, which points to the sender's own link. */
  public boolean isUplinkCongested() {
    return isQuorum(findMask(peer -> peer.isVoting() && peer.isPathCongested));
  }

  /** Returns whether a quorum of {@code writableMask} is expected to accept new keys. */
  public boolean hasCapacity(int writableMask) {
    int fullMask = getFullMask();
    return fullMask == 0 || isQuorum(writableMask & getCandidateMask() & ~fullMask);
  }

  /**
   * Returns {@code homeMask} without its unresponsive homes if the others may refuse records. A
   * refusal is certain only once every home with a copy has refused it, which those cannot do.
   */
  public int removeUnresponsiveHomesIfFull(int homeMask) {
    if (hasCapacity(homeMask)) {
      return homeMask;
    }
    int responsiveMask = homeMask & ~findUnresponsiveMask();
    return isQuorum(responsiveMask) ? responsiveMask : homeMask;
  }

  /** Returns whether new keys would be refused, but a handshake or probe may be about to end. */
  public boolean isCapacityPending(long nowNanos) {
    boolean isNew = getStableNanos(nowNanos) < MIN_LAG_NANOS;
    return !hasCapacity(findConnectedMask())
        && findMask(peer -> peer.isCapacityPending(MIN_LAG_NANOS, isNew, nowNanos)) != 0;
  }

  /**
   * Returns the old homes of {@code homeMask} that accept larger values, if they are no quorum and
   * another may refuse those. Otherwise returns 0.
   */
  int findMinorityWithCapacity(int homeMask) {
    int oldMask = homeMask & ReplicaSet.OLD_HOME_MASK;
    int acceptingMask = oldMask & findMask(peer -> peer.capacity != PeerState.Capacity.NO_GROWTH);
    return acceptingMask == oldMask || ReplicaSet.isOldQuorum(acceptingMask) ? 0 : acceptingMask;
  }

  /** Returns whether the node in this process is full, and a quorum of other homes may not be. */
  public boolean mayHaveCapacityOnlyRemotely() {
    return localIndex >= 0 && peers[localIndex].isFull() && isQuorum(~getFullMask());
  }

  /** Returns the most bytes for which a quorum of these homes votes and has credit. */
  public int findQuorumCredit(
      int homeMask, TrafficClass trafficClass, long waitingBytes, long nowNanos) {
    int quorumMask = 0;
    int bestBytes = 0;
    while (!isQuorum(quorumMask)) {
      int bestIndex = 0;
      bestBytes = 0;
      for (int mask = homeMask & getVotingMask() & ~quorumMask; mask != 0; mask &= mask - 1) {
        int index = Integer.numberOfTrailingZeros(mask);
        int byteCount =
            getLink(index).getWindow(trafficClass).getAvailableBytes(waitingBytes, nowNanos);
        bestIndex = byteCount > bestBytes ? index : bestIndex;
        bestBytes = Math.max(bestBytes, byteCount);
      }
      if (bestBytes == 0) {
        return 0;
      }
      quorumMask |= 1 << bestIndex;
    }
    return bestBytes;
  }

  /**
   * Returns the homes that get a copy. One that lags the others loses it instead of queueing it, so
   * that it votes promptly once it is needed.
   */
  public int removeLaggingHomes(int homeMask, long nowNanos) {
    int promptMask = homeMask;
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      promptMask &=
          isLagging(getLink(Integer.numberOfTrailingZeros(mask)), nowNanos)
              ? ~Integer.lowestOneBit(mask)
              : ~0;
    }
    return nowNanos - quorumWaitNanos < MIN_LAG_NANOS
        ? promptMask
        : removeAwaitedHome(promptMask, nowNanos);
  }

  /**
   * Replica sets that share a home also share its credit. One that is not waiting itself leaves
   * that credit to those that are, or else its third copies would take all of it.
   */
  private int removeAwaitedHome(int homeMask, long nowNanos) {
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      int otherMask = homeMask & ~Integer.lowestOneBit(mask);
      if (getWriteWindow(Integer.numberOfTrailingZeros(mask))
              .wasAwaitedSince(nowNanos - MIN_LAG_NANOS)
          && isQuorum(otherMask & getVotingMask() & ~getFullMask())) {
        return otherMask;
      }
    }
    return homeMask;
  }

  /** Records that a write waits for those of the voting homes that are late and have no credit. */
  public void recordQuorumCreditWait(long waitingBytes, long nowNanos) {
    quorumWaitNanos = nowNanos;
    for (int mask = getVotingMask(); mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      SendWindow window = getWriteWindow(index);
      // A burst also exhausts the credit of a prompt home, which must not lose copies for that.
      if (window.getAvailableBytes(waitingBytes, nowNanos) == 0
          && getLink(index).getOldestRequestAgeNanos(TrafficClass.REPLICA_WRITE, nowNanos)
              > MIN_LAG_NANOS) {
        window.recordWait(nowNanos);
      }
    }
  }

  private SendWindow getWriteWindow(int homeIndex) {
    return getLink(homeIndex).getWindow(TrafficClass.REPLICA_WRITE);
  }

  private static boolean isLagging(Link link, long nowNanos) {
    long ageNanos = link.getOldestRequestAgeNanos(TrafficClass.REPLICA_WRITE, nowNanos);
    return link.getWindow(TrafficClass.REPLICA_WRITE).checkLag(ageNanos > MIN_LAG_NANOS, nowNanos);
  }

  /** A saturated home may miss copies without being slower than the others, so it must know. */
  public void recordCreditWait(int homeMask, TrafficClass trafficClass) {
    for (int mask = homeMask & findConnectedMask(); mask != 0; mask &= mask - 1) {
      getLink(Integer.numberOfTrailingZeros(mask)).getWindow(trafficClass).requestWaitReport();
    }
  }

  /** Updates each status, connects to the homes of {@code neededMask}, and sends due probes. */
  public void refresh(long nowNanos, int neededMask) {
    for (int index = 0; index < peers.length; index++) {
      PeerState peer = peers[index];
      boolean isNeeded = (neededMask & 1 << index) != 0;
      if (isNeeded && !peer.link.isEstablished()) {
        peer.link = links.openLink(peer.link.getDiskId());
      }
      peer.link.markUsed(nowNanos);
      peer.refresh(replicaSet.fence().epoch(), isNeeded, nowNanos);
      boolean isBacklogged = isBacklogged(peer.link, nowNanos);
      peer.isPathCongested &= isBacklogged;
      if (isBacklogged || !peer.isVoting() || peer.isFull() || peer.isProbeRequested) {
        probe(peer, nowNanos);
      }
    }
    int votingMask = getVotingMask();
    if (votingMask != refreshedVotingMask || nowNanos - refreshNanos > MIN_LAG_NANOS) {
      stableSinceNanos = nowNanos;
    }
    refreshedVotingMask = votingMask;
    refreshNanos = nowNanos;
  }

  private static boolean isBacklogged(Link link, long nowNanos) {
    return link.isEstablished()
        && link.getWindow(TrafficClass.REPLICA_WRITE).getPendingBytes() > CONGESTED_BYTES
        && link.getOldestRequestAgeNanos(nowNanos) > PROBE_ROUND_NANOS;
  }

  /** Tells each of these homes of its missed copies, if its last probe is that old. */
  public void reportMissedCopies(int homeMask, long minAgeNanos, long nowNanos) {
    for (int mask = homeMask; mask != 0; mask &= mask - 1) {
      PeerState peer = peers[Integer.numberOfTrailingZeros(mask)];
      if (peer.missedCopyCount > 0 && nowNanos - peer.probeNanos >= minAgeNanos) {
        probe(peer, nowNanos);
      }
    }
  }

  /** Asks a connected home whether it votes, unless it was just asked. */
  private void probe(PeerState peer, long nowNanos) {
    long intervalNanos =
        peer.isProbing ? PeerState.UNRESPONSIVE_NANOS / 2 : PeerState.PROBE_INTERVAL_NANOS;
    if (!peer.link.isEstablished()
        || nowNanos - peer.probeNanos < Math.max(intervalNanos, peer.link.getSendIntervalNanos())) {
      return;
    }
    peer.isProbing = true;
    peer.isProbeRequested = false;
    peer.probeNanos = nowNanos;
    long reportedCount = peer.missedCopyCount;
    peer.missedCopyCount = 0;
    var body = new ByteSink().putShort(replicaSet.ranges().get(0).first()).putLong(reportedCount);

    peer.link.sendPaced(
        pacer,
        FrameType.PROBE,
        replicaSet.fence(),
        nowNanos + PeerState.UNRESPONSIVE_NANOS,
        body.toBuffer(),
        (link, reply) -> {
          peer.missedCopyCount += reply == null ? reportedCount : 0;
          handleProbeReply(peer, reply);
        });
  }

  private void handleProbeReply(PeerState peer, @Nullable Frame reply) {
    long nowNanos = scheduler.getNanos();
    if (reply != null && reply.status() == Status.OK) {
      ProbeReply state = ProbeReply.decode(reply.body());
      peer.capacity = state.getCapacity();
      // A home that lacks CPU is late also without a backlog on this connection.
      peer.isPathCongested =
          !state.hasInputBacklog()
              && !peer.link.isPaced()
              && nowNanos - peer.probeNanos > PROBE_ROUND_NANOS;
    }
    peer.isProbing = false;
    boolean wasVoting = peer.isVoting();
    peer.recordReply(reply, nowNanos);
    if (peer.isVoting() && !wasVoting) {
      pacer.expediteFlush();
    }
  }

  /** Learns from a home's reply as a replica. */
  void observe(int homeIndex, @Nullable Frame reply) {
    peers[homeIndex].recordReply(reply, scheduler.getNanos());
  }

  /**
   * A home is full only if it says so: it may have refused a record for its size, or on request.
   */
  void requestProbe(int homeIndex) {
    peers[homeIndex].isProbeRequested = true;
    probe(peers[homeIndex], scheduler.getNanos());
  }

  /** The next probe tells the home that it has missed copies, so that its repair starts. */
  void recordMissedCopies(int homeIndex, int recordCount) {
    peers[homeIndex].missedCopyCount += recordCount;
  }
}
