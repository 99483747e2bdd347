package io.lumen.cutoff;

import io.lumen.peer.Call;
import io.lumen.peer.NodeContext;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.KeySpace;
import java.util.BitSet;

/**
 * Answers the requests of a {@link Transfer}.
 *
 * <p>Invariant: both sides have the same ring, and that ring and the page are durable when the
 * reply is sent. So no write of an earlier epoch follows a page, and no result is computed again
 * after another home has copied it.
 */
final class PageSource {
  /** Bounds the time for which a page holds the event loop. */
  static final int MAX_REQUESTED_BYTES = 256 << 10;

  /** Only keys that were chosen to share a position exceed this. Three pages fit in a frame. */
  private static final int MAX_OPEN_PAGE_BYTES = 4 * MAX_REQUESTED_BYTES;

  private static final int MAX_RECORDS = 4096;

  private final NodeContext context;
  private final VotingState voting;
  private final LocalCutoffs cutoffs;
  private final ByteSink records = new ByteSink();
  private final ByteSink laterVersions = new ByteSink();

  PageSource(NodeContext context, VotingState voting, LocalCutoffs cutoffs) {
    this.context = context;
    this.voting = voting;
    this.cutoffs = cutoffs;
  }

  void handleFetch(Call call, Frame frame) {
    Page.Request request = Page.Request.decode(new ByteSource(frame.body()));
    if (context.currentRing.getRing() == null || !hasEpoch(frame.epoch())) {
      call.reply(Status.UNKNOWN_EPOCH);
    } else if (!voting.isVerified() || !(request.isResult() || isCaughtUp(request.from()))) {
      call.reply(Status.NOT_VOTING);
    } else if (context.committer.isSaturated() || !(request.isResult() || hasAllOpenEntries())) {
      call.reply(Status.OVERLOADED);
    } else {
      ByteSink page = readPage(request).encode();
      context.committer.runWhenFlushed(page, () -> call.reply(page.toBuffer()));
    }
  }

  private boolean hasAllOpenEntries() {
    return context.store.getSpaces().insertAppendedRecords();
  }

  private boolean hasEpoch(int epoch) {
    return context.currentRing.getEpoch() == epoch;
  }

  private boolean isCaughtUp(long position) {
    ReplicaSet set = context.currentRing.getReplicaSet(Positions.getPartition(position));
    return voting.isCaughtUp(set) && voting.isVoting(set);
  }

  private Page readPage(Page.Request request) {
    LocalCutoff local = cutoffs.findCutoff(request.time());
    BitSet held = new BitSet();
    if (local != null) {
      held = request.isResult() ? local.resultPartitions : local.votingPartitions;
    }
    long end = Math.min(request.to(), PartitionSets.findRunEnd(held, request.from()));
    if (local == null || !held.get(Positions.getPartition(request.from()))) {
      return Page.createMissing(end);
    }
    Page page = readRecords(local, request, end);
    if (!request.isResult() && page.getRecordBytes() > MAX_OPEN_PAGE_BYTES) {
      cutoffs.abstain(local, "has too many large values at the position " + request.from());
      return readPage(request);
    }
    return page;
  }

  /**
   * Returns a page that ends at {@code maxEnd} or before, whatever this home holds there. It is
   * valid until the next call.
   */
  Page readRecords(LocalCutoff local, Page.Request request, long maxEnd) {
    long from = request.from();
    int maxBytes = Math.clamp(request.maxBytes(), 1, MAX_REQUESTED_BYTES);
    records.clear();
    laterVersions.clear();
    if (request.isResult()) {
      long end = limitInterval(local.getResultSpaceId(), from, maxEnd, maxBytes);
      copyRecords(local.getResultSpaceId(), from, end, records);
      return new Page(true, true, end, records.toBuffer(), Frame.EMPTY_BODY, Frame.EMPTY_BODY);
    }
    long end = limitInterval(local.getOpenSpaceId(), from, maxEnd, maxBytes);
    end = limitInterval(local.getConflictSpaceId(), from, end, maxBytes);
    end = alignEnd(from, context.store.limitInterval(from, end, MAX_RECORDS, maxBytes), end);
    var conflicts = new ByteSink();
    copyRecords(local.getOpenSpaceId(), from, end, records);
    copyRecords(local.getConflictSpaceId(), from, end, conflicts);
    context.store.visit(
        from,
        end,
        (buffer, offset, _) -> {
          if (Records.getReceiveTime(buffer, offset) <= request.time()) {
            Records.appendCopy(records, buffer, offset);
          } else {
            LaterVersions.appendEntry(laterVersions, buffer, offset);
          }
        });
    boolean isRefreshed =
        local.mergedPartitions.get(Positions.getPartition(from))
            && PartitionSets.findRunEnd(local.mergedPartitions, from) >= end;
    return new Page(
        true, isRefreshed, end, records.toBuffer(), laterVersions.toBuffer(), conflicts.toBuffer());
  }

  private long limitInterval(int spaceId, long from, long to, int maxBytes) {
    KeySpace space = context.store.getSpaces().findSpace(spaceId);
    return space == null
        ? to
        : alignEnd(from, space.limitInterval(from, to, MAX_RECORDS, maxBytes), to);
  }

  /**
   * Rounds an {@code end} below {@code to} down to the start of a later partition than that of
   * {@code from}, if there is one. Whole partitions have stored totals, so their limit needs no
   * scan.
   */
  private static long alignEnd(long from, long end, long to) {
    long partitionStart = Positions.getStart(Positions.getPartition(end));
    return end < to && partitionStart > from ? partitionStart : end;
  }

  private void copyRecords(int spaceId, long from, long to, ByteSink sink) {
    KeySpace space = context.store.getSpaces().findSpace(spaceId);
    if (space != null) {
      space.visit(from, to, (buffer, offset, _) -> Records.appendCopy(sink, buffer, offset));
    }
  }
}
