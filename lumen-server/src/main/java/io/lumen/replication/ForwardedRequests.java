package io.lumen.replication;

import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Status;
import io.lumen.routing.ForwardedAnswer;
import io.lumen.routing.IntervalQuery;
import io.lumen.routing.Router;
import io.lumen.storage.NativeRecordBatch;

/**
 * Hands the reads and writes that other routers forward or relay to this node's router, which
 * merges them with all other traffic for the same homes, and sends the answers back.
 *
 * <p>Invariant: a write's reply with a status other than OK means that nothing was applied or sent.
 */
public final class ForwardedRequests {
  private final NodeContext context;
  private final EpochFence epochFence;
  private final Router router;
  private final long maxQueuedBytes;
  private final RecordBatch batch = new NativeRecordBatch();
  private final RecordLookup lookup;
  private final PartialReplies partialReplies;

  /** The expected size of the answers to the reads in progress. */
  private long readBytes;

  private boolean isDraining;

  public ForwardedRequests(
      NodeContext context, EpochFence epochFence, Router router, long maxQueuedBytes) {
    this.context = context;
    this.epochFence = epochFence;
    this.router = router;
    this.maxQueuedBytes = maxQueuedBytes;
    lookup = new RecordLookup(context, maxQueuedBytes);
    partialReplies = new PartialReplies(context.scheduler, router);
  }

  public void handleWrite(Call call, Frame frame) {
    call.caller().getAudit().observeWrite(frame, batch.wrapRecords(frame.body()));
    if (admit(call, frame, batch, true)) {
      serve(call, frame, batch, 0);
    }
  }

  /** Unless this node is a relay, its own records tell how much memory the answer will take. */
  public void handleRead(Call call, Frame frame) {
    RecordBatch keyBatch = lookup.wrapKeys(frame);
    call.caller().getAudit().observeRead(keyBatch);
    if (readBytes + call.connection().getQueuedBytes() > maxQueuedBytes) {
      call.replyPaced(Status.OVERLOADED);
    } else if (!admit(call, frame, keyBatch, false)) {
      return;
    } else if (frame.type().isRelayed()) {
      serve(call, frame, keyBatch, 0);
    } else if (lookup.tryLookUp(call)) {
      serve(call, frame, keyBatch, lookup.getByteCount());
    }
  }

  /** Asks a quorum for a client that cannot reach one. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage answers the call.
  public void handleQuery(Call call, Frame frame) {
    IntervalQuery<ForwardedQuery> query = ForwardedQuery.decode(frame);
    if (readBytes + call.connection().getQueuedBytes() > maxQueuedBytes) {
      call.replyPaced(Status.OVERLOADED);
      return;
    }
    readBytes += Frame.MAX_BODY_BYTES;
    router
        .queryQuorum(query)
        .whenComplete(
            (replies, failure) -> {
              readBytes -= Frame.MAX_BODY_BYTES;
              if (failure == null) {
                replies.answer(call);
              } else {
                call.replyPaced(Status.UNAVAILABLE);
              }
            });
  }

  private void serve(Call call, Frame frame, RecordBatch records, int expectedReadBytes) {
    readBytes += expectedReadBytes;
    ForwardedAnswer answer =
        router.serveFrame(
            frame,
            records,
            lookup.getMaxBytes(),
            completed -> {
              readBytes -= expectedReadBytes;
              ByteSink body = completed.takeResults();
              call.answer(body.toBuffer());
              body.release();
            });
    partialReplies.addCall(call, answer, frame.type().isRelayed());
  }

  /** Returns whether this node serves the request; if not, it has replied. */
  private boolean admit(Call call, Frame frame, RecordBatch records, boolean isWrite) {
    // The sender's outdated epoch does no harm: this node's own ring chooses the homes.
    Status status =
        frame.type().isRelayed()
            ? Status.OK
            : epochFence.checkBatch(context.currentRing.getEpoch(), frame.requiredEpoch(), records);
    if (status == Status.OK && isDraining) {
      status = Status.NOT_VOTING;
    } else if (status == Status.OK && !router.hasRoom(isWrite, records.getByteCount())) {
      status = Status.OVERLOADED;
    }
    if (status != Status.OK) {
      call.replyPaced(status);
    }
    return status == Status.OK;
  }

  /** Sends new requests to the other homes from now on; those in progress complete. */
  public void drain() {
    isDraining = true;
  }
}
