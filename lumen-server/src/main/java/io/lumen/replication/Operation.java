package io.lumen.replication;

import io.lumen.network.Link;
import io.lumen.network.ReplyHandler;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.Status;

/**
 * Counts the votes of one batch at its coordinator.
 *
 * <p>Invariant: an operation succeeds only with a quorum of distinct homes, all of which passed the
 * epoch fence while the replica set was unchanged; the coordinator aborts it on any change.
 */
abstract class Operation implements ReplyHandler {
  final NodeContext context;
  final HomeGroup group;
  final long startNanos;

  /** The homes that have voted or still may. */
  private int possibleMask;

  private int voteMask;
  private boolean isDone;

  Operation(NodeContext context, HomeGroup group) {
    this.context = context;
    this.group = group;
    startNanos = context.scheduler.getNanos();
    possibleMask = (1 << group.getHomeCount()) - 1;
  }

  /** Called once, when the votes form a quorum. */
  abstract void onQuorum();

  /** Called once, if the operation ends without success. */
  abstract void onFailure(Status status);

  /** Called periodically until the operation is done. */
  void onTick(long nowNanos) {}

  final boolean isDone() {
    return isDone;
  }

  final boolean hasQuorum() {
    return group.isQuorum(voteMask);
  }

  final void markDone() {
    isDone = true;
  }

  final void abort(Status status) {
    if (!isDone) {
      isDone = true;
      onFailure(status);
    }
  }

  final int findHome(Link link) {
    return group.replicaSet.findHome(link.getDiskId());
  }

  final void addVote(int homeIndex) {
    boolean hadQuorum = hasQuorum();
    voteMask |= 1 << homeIndex;
    if (!isDone && !hadQuorum && hasQuorum()) {
      onQuorum();
    }
  }

  /** Records that a home will not vote, and fails if no quorum is possible without it. */
  final void excludeHome(int homeIndex) {
    possibleMask &= ~(1 << homeIndex);
    if (!group.isQuorum(possibleMask)) {
      abort(Status.INDETERMINATE);
    }
  }
}
