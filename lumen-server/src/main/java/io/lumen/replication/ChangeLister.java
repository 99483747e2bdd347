package io.lumen.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lumen.feed.ChangeRequest;
import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Status;
import io.lumen.storage.ChangePage;

/**
 * Answers LIST_CHANGES as one home. It keeps nothing for the consumer.
 *
 * <p>Invariant: a reply with status OK is a vote on each listed version, which is durable. Every
 * step has passed the epoch fence. Its commit was durable before the scan.
 */
public final class ChangeLister {
  /** It counts whole records, so it also bounds what a read of the listed keys returns. */
  private static final int MAX_RECORD_BYTES = 512 << 10;

  /**
   * A step takes about 0.5 ms. It covers as many whole partitions as should have this many changes,
   * because an end within a partition takes a sort and a second scan.
   */
  private static final int TARGET_STEP_RECORDS = 1024;

  private static final int MAX_STEP_RECORDS = 2 * TARGET_STEP_RECORDS;
  private static final int MAX_STEP_GROWTH_FACTOR = 16;
  private static final int MAX_STEPS_PER_LISTING = 10;

  /**
   * A timer lets the event loop read its sockets first. With a longer one, the loop would sleep.
   */
  private static final long STEP_DELAY_NANOS = MICROSECONDS.toNanos(1);

  private static final int COMMIT_OFFSET = Long.BYTES;
  private static final int IS_FULL_OFFSET = 2 * Long.BYTES;

  private final NodeContext context;
  private final ListingAdmission admission;
  private final ListingQueue listings;

  public ChangeLister(
      NodeContext context, VotingState voting, EpochFence epochFence, long maxQueuedBytes) {
    this.context = context;
    admission = new ListingAdmission(context, voting, epochFence, maxQueuedBytes);
    listings = new ListingQueue(context.scheduler, STEP_DELAY_NANOS, STEP_DELAY_NANOS);
  }

  public void handleListChanges(Call call, Frame frame) {
    listings.addListing(call, new Reply(call, frame.copy()));
  }

  private final class Reply implements ListingQueue.Listing {
    private final Call call;
    private final Frame frame;
    private final ChangeRequest request;
    private final GlobPattern pattern;
    private final long deadlineNanos;
    private final ByteSink sink =
        new ByteSink(1 << 10, true).putLong(0).putLong(0).putBoolean(false);
    private long end;
    private int stepCount;
    private int stepPartitionCount = 1;
    private long requiredCommit;
    private int visitedCount;
    private int visitedBytes;

    Reply(Call call, Frame frame) {
      this.call = call;
      this.frame = frame;
      request = ChangeRequest.decode(new ByteSource(frame.body()));
      pattern = new GlobPattern(request.pattern());
      deadlineNanos = context.scheduler.getNanos() + frame.getRemainingNanos();
      end = request.from();
    }

    @Override
    public boolean runStep() {
      Status status =
          admission.checkListing(call, frame, request.from(), request.to(), deadlineNanos);
      if (status != Status.OK) {
        call.replyPaced(status);
        sink.release();
        return true;
      }
      if (stepCount++ == 0) {
        sink.getBuffer().putLong(COMMIT_OFFSET, context.store.getPublishedCommit());
      }
      visitNextPartitions();
      boolean isComplete =
          end == request.to()
              || stepCount == MAX_STEPS_PER_LISTING
              || visitedCount >= request.maxCount()
              || visitedBytes > MAX_RECORD_BYTES * 3 / 4;
      if (isComplete) {
        sendReply();
      }
      return isComplete;
    }

    private void visitNextPartitions() {
      int firstPartition = Positions.getPartition(end);
      ChangePage page =
          context.store.collectChanges(
              end,
              Math.min(
                  request.to(),
                  Positions.getStart(
                      Math.min(Partitions.COUNT, firstPartition + stepPartitionCount))),
              request.afterCommit(),
              Long.MAX_VALUE,
              Math.min(MAX_STEP_RECORDS, request.maxCount() - visitedCount),
              MAX_RECORD_BYTES - visitedBytes);
      end = page.getEnd();
      int pageBytes = Math.toIntExact(page.computeMaxBytes());
      visitedCount += page.getCount();
      visitedBytes += pageBytes;
      sink.ensureSpace(request.hasValues() ? pageBytes : 0);
      page.visitIndexes(request.hasValues(), index -> appendEntry(page, index));
      int partitionCount = Positions.getPartition(end) - firstPartition;
      int recordCount = Math.max(page.getCount(), TARGET_STEP_RECORDS / MAX_STEP_GROWTH_FACTOR);
      stepPartitionCount = Math.max(1, partitionCount * TARGET_STEP_RECORDS / recordCount);
    }

    private void sendReply() {
      boolean isFull = 2 * visitedCount > request.maxCount() || 2 * visitedBytes > MAX_RECORD_BYTES;
      sink.getBuffer().putLong(0, end).put(IS_FULL_OFFSET, (byte) (isFull ? 1 : 0));
      context.committer.runWhenDurable(requiredCommit, sink, createSender(call, sink));
    }

    /** Is static, so that a waiting reply does not retain its request and its pattern. */
    private static Runnable createSender(Call call, ByteSink body) {
      return () -> {
        call.replyPaced(Status.OK, body.toBuffer());
        body.release();
      };
    }

    private void appendEntry(ChangePage page, int index) {
      int offset = sink.getSize();
      if (request.hasValues()) {
        page.appendRecord(index, sink);
      } else {
        page.appendVersion(index, sink);
      }
      if (pattern.matchesRecord(sink.getBuffer(), offset)) {
        requireCommit(page.getRequiredCommit(index));
      } else {
        sink.truncate(offset);
      }
    }

    private void requireCommit(long commit) {
      requiredCommit = Math.max(requiredCommit, commit);
    }
  }
}
