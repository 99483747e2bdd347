package io.lumen.peer;

import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * What a node may vote on.
 *
 * <p>Invariant: the node neither commits nor votes until its disk is <em>verified</em>, which means
 * that its witnesses found no rollback; only {@link #enableCommits} is an exception. An old home of
 * a partition votes only once it has also caught up in this run. A new home votes at once, because
 * the old quorum is still required. A long pause, or the expiry of the lease on the ring, ends the
 * verification. Only a wall-clock step also ends the catch-up, as a restart does.
 */
public final class VotingState {
  private final NodeContext context;
  private final PauseDetector pauseDetector;
  private final LongPredicate isLeaseHeldAt;
  private final BitSet caughtUpPartitions = new BitSet(Partitions.COUNT);

  /** Indexed by replica set. */
  private final BitSet votingSets = new BitSet();

  private final Set<Long> indirectSourceDiskIds = new HashSet<>();
  private final AtomicLong voteCount = new AtomicLong();
  private boolean isVerified;

  /** {@code isLeaseHeldAt} takes a time of the monotonic clock. */
  public VotingState(
      NodeContext context, PauseDetector pauseDetector, LongPredicate isLeaseHeldAt) {
    this.isLeaseHeldAt = isLeaseHeldAt;
    this.context = context;
    this.pauseDetector = pauseDetector;
  }

  /** Call it before anything else uses the new ring. */
  public void onRingChanged() {
    var ownPartitions = new BitSet(Partitions.COUNT);
    context.currentRing.getOwnSets().forEach(set -> addPartitions(ownPartitions, set));
    caughtUpPartitions.and(ownPartitions);
    updateVotingSets();
  }

  public boolean isVerified() {
    return isVerified;
  }

  public void setVerified(boolean verified) {
    if (verified && context.store.findOriginalDiskId().isPresent()) {
      context.store.disableLateMove();
    }
    isVerified = verified;
    context.committer.setEnabled(verified);
    updateVotingSets();
  }

  /** Returns to the state of a start. */
  public void reset() {
    caughtUpPartitions.clear();
    setVerified(false);
  }

  public boolean hasLease() {
    return isLeaseHeldAt.test(context.scheduler.getNanos());
  }

  /** Lets a disk outside the ring erase its files. It is still verified before it votes. */
  public void enableCommits() {
    context.committer.setEnabled(true);
  }

  public boolean isCaughtUp(ReplicaSet set) {
    return set.ranges().stream()
        .allMatch(range -> caughtUpPartitions.nextClearBit(range.first()) > range.last());
  }

  public void markCaughtUp(ReplicaSet set) {
    addPartitions(caughtUpPartitions, set);
    updateVotingSets();
  }

  public void addIndirectSource(long diskId) {
    indirectSourceDiskIds.add(diskId);
  }

  /** Returns the homes whose live records a catch-up of this run has got through a third home. */
  public Set<Long> getIndirectSourceDiskIds() {
    return Set.copyOf(indirectSourceDiskIds);
  }

  /** Returns whether this node votes on a replica set of the present ring. */
  public boolean isVoting(ReplicaSet set) {
    // After a pause, the requests in the sockets can run before the tick that ends the
    // verification.
    return !pauseDetector.checkPause(context.scheduler)
        && hasLease()
        && votingSets.get(set.index());
  }

  /** As {@link #isVoting}, and counts the vote. Call it before each reply that a quorum may use. */
  public boolean tryVote(ReplicaSet set) {
    if (!isVoting(set)) {
      return false;
    }
    voteCount.incrementAndGet();
    return true;
  }

  /** Returns the votes of this run, for {@link InactiveHomes}. Callable from any thread. */
  public long getVoteCount() {
    return voteCount.get();
  }

  /** Returns whether this node is a full member and votes on all its partitions. */
  public boolean isVotingEverywhere() {
    Member self = context.currentRing.findSelf();
    return self != null
        && !self.isJoining()
        && isVerified
        && votingSets.cardinality() == context.currentRing.getOwnSets().size();
  }

  private void updateVotingSets() {
    votingSets.clear();
    for (ReplicaSet set : context.currentRing.getOwnSets()) {
      boolean isOldHome = ReplicaSet.isOldHome(set.findHome(context.getDiskId()));
      votingSets.set(set.index(), isVerified && (!isOldHome || isCaughtUp(set)));
    }
  }

  private static void addPartitions(BitSet partitions, ReplicaSet set) {
    set.ranges().forEach(range -> partitions.set(range.first(), range.last() + 1));
  }
}
