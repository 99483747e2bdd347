package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.OutcomeCodes;
import io.lumen.protocol.Records;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Encodes the results of another router's frame as {@link ForwardedReply} bodies, each once. */
public final class ForwardedAnswer {
  private final Request request;

  /** The records whose result is in an earlier body, or null before the first body. */
  private @Nullable BitSet takenIndexes;

  private int takenCount;

  ForwardedAnswer(Request request) {
    this.request = request;
  }

  public boolean isComplete() {
    return request.getRemainingCount() == 0;
  }

  public boolean hasNewResults() {
    return takenCount + request.getRemainingCount() < request.recordCount;
  }

  /** Returns a body with the results that no earlier one has. The caller releases it. */
  public ByteSink takeResults() {
    if (takenIndexes == null
        && isComplete()
        && request instanceof Request.Write write
        && write.isAllSaved()) {
      return new ByteSink(0);
    }
    BitSet taken = takenIndexes == null ? new BitSet(request.recordCount) : takenIndexes;
    takenIndexes = taken;
    RecordList records = request instanceof Request.Read read ? read.getResult().records() : null;
    var body =
        new ByteSink(request.recordCount + (records == null ? 0 : records.getByteCount()), true);
    body.reserve(request.recordCount);
    for (int index = 0; index < request.recordCount; index++) {
      Outcome outcome = null;
      if (request.isFinished(index) && !taken.get(index)) {
        taken.set(index);
        takenCount++;
        outcome = request.findForwardedOutcome(index);
      }
      int code = outcome == null ? ForwardedReply.OMITTED : OutcomeCodes.encodeOutcome(outcome);
      boolean isUndecided = outcome == Outcome.TIMEOUT && request.isUndecided(index);
      body.getBuffer().put(index, (byte) (isUndecided ? OutcomeCodes.UNDECIDED : code));
      if (outcome == Outcome.SAVED && records != null) {
        Records.appendCopy(body, records.getBuffer(), records.getOffset(index));
      } else if (outcome == Outcome.SUPERSEDED && request instanceof Request.Write write) {
        body.putInt(write.getSupersedingFingerprint(index));
      }
    }
    if (request instanceof Request.Read read) {
      appendMarkers(body, read.getResult());
      // Otherwise one stalled key would retain them, and no limit counts them at a relay.
      read.releaseRecords();
    }
    return body;
  }

  /** Appends the marker of each key whose byte in {@code body} is CONFLICT. */
  private void appendMarkers(ByteSink body, ReadResult result) {
    for (int index = 0; index < request.recordCount && !result.failures().isEmpty(); index++) {
      if (body.getBuffer().get(index) == OutcomeCodes.encodeOutcome(Outcome.CONFLICT)) {
        Records.appendCopy(body, result.records().getBuffer(), result.records().getOffset(index));
      }
    }
  }
}
