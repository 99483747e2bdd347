package io.lumen.quorum;

import io.lumen.network.Link;
import io.lumen.network.RemoteRun;
import io.lumen.network.ReplyHandler;
import io.lumen.protocol.Fence;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Status;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One request to several homes, and the count of their votes.
 *
 * <p>Invariants: all copies whose votes count, but {@link DeferredCopies}, are sent in one step.
 * All are sent on established connections, with the fence of the ring that chose the homes. No vote
 * is carried into another round. A vote does not count if another voter has admitted a different
 * run of that disk, because the disk may have been rolled back and have caught up from that voter
 * before the request arrived there.
 */
public abstract class Round implements ReplyHandler {
  /** How a round ended, from the best to the worst. */
  public enum Result {
    /** The listener has an answer for everything. */
    COMPLETE,
    /**
     * The homes differ on the remaining keys: a read needs a node that writes back or resolves a
     * conflict, and an OVERWRITE must be repeated as REPLICATE.
     */
    DISPUTED,
    /** Every copy was answered with "nothing applied", for a cause that may pass. */
    REJECTED,
    /** The same, and a home was over capacity. */
    OVERLOADED,
    /** There is no quorum, and a copy may have been applied. */
    INDETERMINATE
  }

  /** Receives the answers of a round, never from within the call that starts it. */
  public interface Listener {
    /** Called exactly once, and last. */
    void onEnd(Result result);

    /** A home has refused the request for lack of a role. */
    void onForbidden(String reason);
  }

  final HomeGroup homes;
  final Fence fence;
  private final Listener listener;
  private final RemoteRun[] voters;
  private int pendingMask;
  private int voteMask;
  private int discardedMask;
  private boolean hasOverloadedHome;
  private boolean isDone;

  Round(HomeGroup homes, Fence fence, Listener listener) {
    this.homes = homes;
    this.fence = fence;
    this.listener = listener;
    voters = new RemoteRun[homes.getHomeCount()];
  }

  /** Takes the body of a vote, or throws {@link io.lumen.protocol.ProtocolException}. */
  abstract void acceptVote(int homeIndex, ByteBuffer body);

  /** Called after each reply while the votes in {@code mask} form a quorum. */
  abstract void onQuorum(int mask);

  /** Sees each reply that is no vote, or null for a failed connection, also after the end. */
  void onNoVote(int homeIndex, @Nullable Frame reply) {}

  /** Called after each reply before the end, with the votes that count. */
  void onProgress(int mask) {}

  /** Returns whether the request may have changed a home. */
  boolean mayHaveApplied() {
    return false;
  }

  /** Returns the homes that have voted or still may. */
  public final int getPossibleMask() {
    return (voteMask | pendingMask) & ~discardedMask;
  }

  /** Returns whether the homes that are known to vote could complete it. */
  public boolean canSucceed() {
    return homes.isQuorum(getPossibleMask() & homes.getVotingMask());
  }

  /** Returns the homes that have been asked, and have not replied. */
  public final int getPendingMask() {
    return pendingMask;
  }

  /** Returns the homes whose votes have arrived before the end. */
  public final int getVoteMask() {
    return voteMask;
  }

  final void markSent(int homeIndex) {
    pendingMask |= 1 << homeIndex;
  }

  final void discardVote(int homeIndex) {
    discardedMask |= 1 << homeIndex;
  }

  /** Expects no reply from the homes of {@code homeMask}. */
  final void clearPending(int homeMask) {
    pendingMask &= ~homeMask;
  }

  @Override
  public final void onReply(Link link, @Nullable Frame reply) {
    int homeIndex = homes.getReplicaSet().findHome(link.getDiskId());
    homes.observe(homeIndex, reply);
    if (reply == null || reply.status() != Status.OK) {
      onNoVote(homeIndex, reply);
      hasOverloadedHome |= reply != null && reply.status() == Status.OVERLOADED;
      if (reply != null && reply.status() == Status.REFUSED && !isDone) {
        listener.onForbidden(reply.decodeText());
      }
    } else if (!isDone) {
      acceptVote(homeIndex, reply.body());
      voters[homeIndex] = link.getRemoteRun();
      discardVotesOfOtherRuns(homeIndex);
      voteMask |= 1 << homeIndex;
    }
    clearPending(1 << homeIndex);
    if (!isDone) {
      onProgress(voteMask & ~discardedMask);
    }
    if (!isDone) {
      countVotes();
    }
  }

  private void discardVotesOfOtherRuns(int newIndex) {
    for (int mask = voteMask; mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      discardedMask |= voters[newIndex].hasAdmittedOtherRunOf(voters[index]) ? 1 << index : 0;
      discardedMask |= voters[index].hasAdmittedOtherRunOf(voters[newIndex]) ? 1 << newIndex : 0;
    }
  }

  private void countVotes() {
    if (homes.isQuorum(voteMask & ~discardedMask)) {
      onQuorum(voteMask & ~discardedMask);
    } else if (pendingMask == 0) {
      endWithoutQuorum();
    }
  }

  final void endWithoutQuorum() {
    Result refusal = hasOverloadedHome ? Result.OVERLOADED : Result.REJECTED;
    end(mayHaveApplied() ? Result.INDETERMINATE : refusal);
  }

  final boolean isDone() {
    return isDone;
  }

  /** Ignores all later votes. The listener's {@code onEnd} is still to be called. */
  final void stopCounting() {
    isDone = true;
  }

  final void end(Result result) {
    stopCounting();
    listener.onEnd(result);
  }
}
