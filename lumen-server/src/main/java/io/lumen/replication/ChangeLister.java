package io.lumen.replication;

import io.lumen.feed.ChangeRequest;
import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.storage.RecordVisitor;
import java.nio.ByteBuffer;

/**
 * Answers LIST_CHANGES as one home. It keeps nothing for the consumer.
 *
 * <p>Invariant: a reply with status OK is a vote on each listed version, which is durable. Its
 * commit was durable before the scan.
 */
public final class ChangeLister {
  /** It counts whole records, so it also bounds what a read of the listed keys returns. */
  private static final int MAX_RECORD_BYTES = 512 << 10;

  private static final int COMMIT_OFFSET = Long.BYTES;
  private static final int IS_FULL_OFFSET = 2 * Long.BYTES;

  private final NodeContext context;
  private final ListingAdmission admission;

  public ChangeLister(
      NodeContext context, VotingState voting, EpochFence epochFence, long maxQueuedBytes) {
    this.context = context;
    admission = new ListingAdmission(context, voting, epochFence, maxQueuedBytes);
  }

  public void handleListChanges(Call call, Frame frame) {
    ChangeRequest request = ChangeRequest.decode(new ByteSource(frame.body()));
    Status status = admission.checkListing(call, frame, request.from(), request.to());
    if (status != Status.OK) {
      call.replyPaced(status);
      return;
    }
    var reply = new Reply(request);
    long commit = context.store.getPublishedCommit();
    long end =
        context.store.visitChanges(
            request.from(),
            request.to(),
            request.afterCommit(),
            request.maxCount(),
            MAX_RECORD_BYTES,
            reply);
    boolean isFull =
        2 * reply.visitedCount > request.maxCount() || 2 * reply.visitedBytes > MAX_RECORD_BYTES;
    reply
        .sink
        .getBuffer()
        .putLong(0, end)
        .putLong(COMMIT_OFFSET, commit)
        .put(IS_FULL_OFFSET, (byte) (isFull ? 1 : 0));
    context.committer.runWhenDurable(
        reply.requiredCommit,
        reply.sink.getSize(),
        () -> {
          call.replyPaced(Status.OK, reply.sink.toBuffer());
          reply.sink.release();
        });
  }

  private static final class Reply implements RecordVisitor {
    final ByteSink sink = new ByteSink(1 << 10, true).putLong(0).putLong(0).putBoolean(false);
    final boolean hasValues;
    final GlobPattern pattern;
    long requiredCommit;
    int visitedCount;
    long visitedBytes;

    Reply(ChangeRequest request) {
      hasValues = request.hasValues();
      pattern = new GlobPattern(request.pattern());
    }

    @Override
    public void visit(ByteBuffer buffer, int offset, long commit) {
      visitedCount++;
      visitedBytes += Records.getSize(buffer, offset);
      if (!pattern.matchesRecord(buffer, offset)) {
        return;
      } else if (hasValues) {
        Records.appendCopy(sink, buffer, offset);
      } else {
        Records.appendVersion(sink, buffer, offset);
      }
      requireCommit(commit);
    }

    private void requireCommit(long commit) {
      requiredCommit = Math.max(requiredCommit, commit);
    }
  }
}
