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
    } else if (context.committer.isSaturated()) {
      call.reply(Status.OVERLOADED);
    } else {
      ByteSink page = encodePage(request);
      context.committer.runWhenFlushed(page.getSize(), () -> call.reply(page.toBuffer()));
    }
  }

  private boolean hasEpoch(int epoch) {
    return context.currentRing.getEpoch() == epoch;
  }

  private boolean isCaughtUp(long position) {
    ReplicaSet set = context.currentRing.getReplicaSet(Positions.getPartition(position));
    return voting.isCaughtUp(set) && voting.isVoting(set);
  }

  private ByteSink encodePage(Page.Request request) {
    LocalCutoff local = cutoffs.findCutoff(request.time());
    BitSet held = new BitSet();
    if (local != null) {
      held = request.isResult() ? local.resultPartitions : local.votingPartitions;
    }
    long end = Math.min(request.to(), PartitionSets.findRunEnd(held, request.from()));
    if (local == null || !held.get(Positions.getPartition(request.from()))) {
      return Page.encodeHeader(new ByteSink(), false, end);
    }
    ByteSink page = encodeRecords(local, request, end);
    if (!request.isResult() && page.getSize() > MAX_OPEN_PAGE_BYTES) {
      cutoffs.abstain(local, "has too many large values at the position " + request.from());
      return encodePage(request);
    }
    return page;
  }

  /** Returns a page that ends at {@code maxEnd} or before, whatever this home holds there. */
  ByteSink encodeRecords(LocalCutoff local, Page.Request request, long maxEnd) {
    long from = request.from();
    int maxBytes = Math.clamp(request.maxBytes(), 1, MAX_REQUESTED_BYTES);
    KeySpace space =
        context
            .store
            .getSpaces()
            .findSpace(request.isResult() ? local.getResultSpaceId() : local.getOpenSpaceId());
    long end = space == null ? maxEnd : space.limitInterval(from, maxEnd, MAX_RECORDS, maxBytes);
    if (!request.isResult()) {
      end = context.store.limitInterval(from, end, MAX_RECORDS, maxBytes);
    }
    ByteSink page = Page.encodeHeader(new ByteSink(maxBytes + Records.HEADER_BYTES), true, end);
    if (space != null) {
      space.visit(from, end, (buffer, offset, _) -> Records.appendCopy(page, buffer, offset));
    }
    if (!request.isResult()) {
      context.store.visit(
          from,
          end,
          (buffer, offset, _) -> {
            if (Records.getReceiveTime(buffer, offset) <= request.time()) {
              Records.appendCopy(page, buffer, offset);
            }
          });
    }
    return page;
  }
}
