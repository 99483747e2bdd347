package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Status;

/** Decides whether this home may vote on the versions of an interval now. */
record ListingAdmission(
    NodeContext context, VotingState voting, EpochFence epochFence, long maxQueuedBytes) {
  Status checkListing(Call call, Frame request, long from, long to, long deadlineNanos) {
    Status status = epochFence.checkInterval(request, from, to);
    if (status != Status.OK) {
      return status;
    } else if (!voting.tryVote(context.currentRing.getReplicaSet(Positions.getPartition(from)))) {
      return Status.NOT_VOTING;
    }
    boolean isOverloaded =
        context.scheduler.getNanos() - deadlineNanos >= 0
            || context.committer.isSaturated()
            || call.connection().getQueuedBytes() > maxQueuedBytes;
    return isOverloaded ? Status.OVERLOADED : Status.OK;
  }
}
