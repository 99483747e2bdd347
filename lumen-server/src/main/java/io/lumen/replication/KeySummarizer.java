package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Status;

/**
 * Answers SUMMARIZE_KEYS as one home, from the stored totals of the partitions.
 *
 * <p>Invariant: a reply with status OK is a vote. It has passed the epoch fence, and what it
 * reports is durable when it is sent.
 */
public final class KeySummarizer {
  private final NodeContext context;
  private final ListingAdmission admission;

  public KeySummarizer(
      NodeContext context, VotingState voting, EpochFence epochFence, long maxQueuedBytes) {
    this.context = context;
    admission = new ListingAdmission(context, voting, epochFence, maxQueuedBytes);
  }

  public void handleSummarizeKeys(Call call, Frame frame) {
    var source = new ByteSource(frame.body());
    long from = source.getLong();
    long to = source.getLong();
    long deadlineNanos = context.scheduler.getNanos() + frame.getRemainingNanos();
    Status status = admission.checkListing(call, frame, from, to, deadlineNanos);
    if (status != Status.OK) {
      call.replyPaced(status);
      return;
    }
    ByteSink reply = new ByteSink().putLong(to);
    int last = Positions.getPartition(to - 1);
    for (int partition = Positions.getPartition(from); partition <= last; partition++) {
      long keyCount = context.store.countReadings(partition);
      if (keyCount > 0) {
        reply.putShort(partition).putLong(keyCount).putLong(context.store.getKeyDigest(partition));
      }
    }
    context.committer.runWhenFlushed(reply, () -> call.replyPaced(Status.OK, reply.toBuffer()));
  }
}
