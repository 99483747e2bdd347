package io.lumen.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.client.RecordList;
import io.lumen.outage.SilentQuery;
import io.lumen.outage.SummaryEncoder;
import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.SilenceFilter;
import io.lumen.protocol.Status;
import io.lumen.storage.RecordVisitor;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * Answers LIST_SILENT and SUMMARIZE_SILENT as one home: finds the keys at the start of an interval
 * whose version is old by this node's clock, or is a tombstone.
 *
 * <p>That reads every record's header. So listings run one after another, in short steps with a
 * delay between them, and no number of dashboards can stall the event loop.
 *
 * <p>Invariant: a reply with status OK is a vote on each key of its interval. Every step has passed
 * the epoch fence, and all versions that it has seen are durable when the reply is sent.
 */
public final class SilentLister {
  /** A node with live traffic spreads a listing of its whole table over this time, if it can. */
  private static final long TABLE_PASS_NANOS = MILLISECONDS.toNanos(400);

  /** The listings that one client keeps in flight at a node. Further ones raise the pace. */
  private static final int LISTINGS_PER_CLIENT = 2;

  private static final int STEPS_PER_PASS = 512;
  private static final int MIN_STEP_RECORDS = 512;

  /** The cost of a step, in headers read. It takes about 0.8 ms. */
  private static final int MAX_STEP_COST = 32 << 10;

  /** The further cost of a record that is silent or a tombstone, without its pattern. */
  private static final int MATCH_COST = 4;

  private static final long MIN_STEP_DELAY_NANOS = MICROSECONDS.toNanos(100);
  private static final long MAX_STEP_DELAY_NANOS = MILLISECONDS.toNanos(4);
  private static final int MAX_STEPS_PER_LISTING = 32;
  private static final int MAX_LISTED_RECORDS = 4096;

  /** Matching a key against this many bytes of a pattern adds {@link #MATCH_COST} again. */
  private static final int PATTERN_BYTES_PER_MATCH = 16;

  private final NodeContext context;
  private final ListingAdmission admission;
  private final ListingQueue listings;

  public SilentLister(
      NodeContext context, VotingState voting, EpochFence epochFence, long maxQueuedBytes) {
    this.context = context;
    admission = new ListingAdmission(context, voting, epochFence, maxQueuedBytes);
    listings = new ListingQueue(context.scheduler, MIN_STEP_DELAY_NANOS, MAX_STEP_DELAY_NANOS);
  }

  public void handleListSilent(Call call, Frame frame) {
    listings.addListing(call, new Listing(call, frame.copy()));
  }

  private final class Listing implements ListingQueue.Listing, RecordVisitor {
    private final Call call;
    private final Frame request;
    private final long from;
    private final long to;

    private final SilenceFilter filter;
    private final long cutoff;
    private final long deadlineNanos;
    private final SilentReply reply;

    /** The reply covers {@code [from, end)}. */
    private long end;

    private long requiredCommit;
    private int stepCount;
    private long stepRecordCount;
    private long stepMatchCount;

    Listing(Call call, Frame request) {
      this.call = call;
      this.request = request;
      var source = new ByteSource(request.body());
      from = source.getLong();
      to = source.getLong();
      Positions.checkInterval(from, to);
      if (request.type() == FrameType.SUMMARIZE_SILENT) {
        SilentQuery query = SilentQuery.decode(source);
        filter = query.filter();
        reply = new SilentReply.Summary(new SummaryEncoder(query));
      } else {
        reply =
            new SilentReply.Versions(
                new RecordList(), Math.clamp(source.getInt(), 1, MAX_LISTED_RECORDS));
        filter = SilenceFilter.decode(source);
      }
      cutoff = filter.computeCutoff(context.scheduler.getUnixMillis());
      deadlineNanos = context.scheduler.getNanos() + request.getRemainingNanos();
      end = from;
    }

    @Override
    public long computeStepPeriodNanos(int listingCount) {
      long passCount = Math.ceilDiv(listingCount, LISTINGS_PER_CLIENT);
      return context.store.getLiveTraffic().isIdle()
          ? 0
          : TABLE_PASS_NANOS
              * stepRecordCount
              / Math.max(1, passCount * context.store.getRecordCount());
    }

    @Override
    public boolean runStep() {
      Status status = admission.checkListing(call, request, from, to, deadlineNanos);
      if (status != Status.OK) {
        call.replyPaced(status);
        return true;
      }
      runScanStep();
      requireCommit();
      boolean isComplete =
          end == to
              || ((++stepCount >= MAX_STEPS_PER_LISTING || reply.isFull()) && reply.canEndAt(end));
      if (isComplete) {
        ByteBuffer body = reply.encode(end, cutoff);
        Call waitingCall = call; // The action must not retain this listing and its versions.
        context.committer.runWhenDurable(
            requiredCommit, body.remaining(), () -> waitingCall.replyPaced(Status.OK, body));
      }
      return isComplete;
    }

    /**
     * Plans parts for the share of matches in the previous step. It ends within a partition only if
     * that is too large, because such an end takes a sort.
     */
    private void runScanStep() {
      int matchCost = MATCH_COST * (1 + filter.getPatternLength() / PATTERN_BYTES_PER_MATCH);
      int maxPartRecords = MAX_STEP_COST / matchCost;
      double matchShare =
          stepCount == 0 ? 1 : (double) stepMatchCount / (double) Math.max(1, stepRecordCount);
      double recordCost = 1.0 / context.store.getScanThreadCount() + matchShare * matchCost;
      long targetRecords =
          Math.min(
              Math.max(MIN_STEP_RECORDS, context.store.getRecordCount() / STEPS_PER_PASS),
              (long) (MAX_STEP_COST / recordCost));
      LongStream.Builder bounds = LongStream.builder().add(end);
      stepRecordCount = 0;
      stepMatchCount = 0;
      for (long position = end; position < to && stepRecordCount < targetRecords; ) {
        long partEnd = Math.min(to, Positions.getStart(Positions.getPartition(position) + 1));
        long recordCount = context.store.countRecords(position, partEnd);
        if (recordCount > maxPartRecords) {
          partEnd =
              context.store.limitInterval(position, partEnd, maxPartRecords, Integer.MAX_VALUE);
          recordCount = maxPartRecords;
        }
        bounds.add(partEnd);
        stepRecordCount += recordCount;
        position = partEnd;
      }
      visitParts(bounds.build().toArray(), matchCost);
    }

    private void visitParts(long[] bounds, int matchCost) {
      context.store.visitSilent(
          bounds,
          stepRecordCount,
          cutoff,
          this,
          index -> {
            int partition = Positions.getPartition(end);
            end = bounds[index + 1];
            if (end == Positions.getStart(partition + 1)) {
              reply.endPartition(partition);
            }
            return !reply.isFull() && stepMatchCount * matchCost < MAX_STEP_COST;
          });
    }

    @Override
    public void visit(ByteBuffer buffer, int offset, long commit) {
      stepMatchCount++;
      if (filter.matchesKey(buffer, offset)) {
        reply.addVersion(buffer, offset);
      }
    }

    /** A version that is not listed may have replaced a silent one, so it must be durable too. */
    private void requireCommit() {
      requiredCommit = context.store.getPendingCommit();
    }
  }
}
