package io.lumen.replication;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.peer.Call;
import io.lumen.peer.EpochFence;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Hands the reads and writes that other routers forward to this node's router, which merges them
 * with all other traffic for the same homes, and sends the answers back.
 *
 * <p>Invariant: a write's reply with a status other than OK means that nothing was applied or sent.
 */
public final class ForwardedRequests {
  private final NodeContext context;
  private final EpochFence epochFence;
  private final Router router;
  private final long maxQueuedBytes;
  private final RecordBatch batch = new RecordBatch();
  private final RecordLookup lookup;

  /** The expected size of the answers to the reads in progress. */
  private long readBytes;

  private boolean isDraining;

  public ForwardedRequests(
      NodeContext context, EpochFence epochFence, Router router, long maxQueuedBytes) {
    this.context = context;
    this.epochFence = epochFence;
    this.router = router;
    this.maxQueuedBytes = maxQueuedBytes;
    lookup = new RecordLookup(context.store, maxQueuedBytes);
  }

  public void handleWrite(Call call, Frame frame) {
    batch.wrapRecords(frame.body()).checkClientWrite();
    if (!admit(call, frame, batch)) {
      return;
    }
    RecordList records = RecordList.copyOf(batch);
    router.writeForwarded(
        records,
        frame.getRemainingNanos(),
        outcomes -> {
          records.release();
          call.answer(encodeOutcomes(outcomes));
        });
  }

  private static ByteBuffer encodeOutcomes(Outcome[] outcomes) {
    for (Outcome candidate : outcomes) {
      if (candidate != Outcome.SAVED) {
        var sink = new ByteSink(outcomes.length);
        Arrays.stream(outcomes).forEach(outcome -> sink.putByte(outcome.ordinal()));
        return sink.toBuffer();
      }
    }
    return Frame.EMPTY_BODY;
  }

  /** Unless this node is a relay, its own records tell how much memory the answer will take. */
  public void handleRead(Call call, Frame frame) {
    RecordBatch keyBatch = lookup.wrapKeys(frame);
    if (readBytes + call.connection().getQueuedBytes() > maxQueuedBytes) {
      call.replyPaced(Status.OVERLOADED);
    } else if (admit(call, frame, keyBatch) && lookup.tryLookUp(call)) {
      int expectedBytes = lookup.getRecords().remaining();
      RecordList keys = RecordList.copyOf(keyBatch);
      readBytes += expectedBytes;
      router.readForwarded(
          keys,
          frame.getRemainingNanos(),
          result -> {
            readBytes -= expectedBytes;
            answerRead(call, result);
            result.records().release();
            keys.release();
          });
    }
  }

  private static void answerRead(Call call, ReadResult result) {
    RecordList records = result.records();
    LumenException failure = result.findFailure(0, records.size());
    if (failure != null || records.getByteCount() > Frame.MAX_BODY_BYTES) {
      call.replyPaced(
          switch (failure == null ? Outcome.OVERLOADED : failure.getOutcome()) {
            case UNAVAILABLE -> Status.UNAVAILABLE;
            case OVERLOADED -> Status.OVERLOADED;
            default -> Status.INDETERMINATE;
          });
      return;
    }
    var body = new ByteSink(records.getByteCount(), true);
    for (int index = 0; index < records.size(); index++) {
      Records.appendCopy(body, records.getBuffer(), records.getOffset(index));
    }
    call.answer(body.toBuffer());
    body.release();
  }

  /** Returns whether this node coordinates the request; if not, it has replied. */
  private boolean admit(Call call, Frame frame, RecordBatch records) {
    // The sender's outdated epoch does no harm: this node's own ring chooses the homes.
    Status status =
        epochFence.checkBatch(context.currentRing.getEpoch(), frame.requiredEpoch(), records);
    if (status == Status.STALE_EPOCH && call.caller().getDiskId() != 0) {
      // Another node may use this one as a relay to the homes.
      status = Status.OK;
    }
    if (status == Status.OK && isDraining) {
      status = Status.NOT_VOTING;
    } else if (status == Status.OK && !router.hasRoom(records.getByteCount())) {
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
