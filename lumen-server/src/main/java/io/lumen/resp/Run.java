package io.lumen.resp;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.gateway.Backend;
import io.lumen.gateway.Failures;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.ReadResult;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of several commands that go to the Router as one request, and their replies. */
final class Run {
  final RecordList records = RecordList.createPooled(1, 0);

  /** The run's group, level and direction; see {@link KeyOrder}. */
  long tag;

  /** What the run holds of the gateway's quota for writes or for reads. */
  long reservedByteCount;

  boolean isStarted;
  boolean isDone;
  private Outcome[] outcomes = {};
  private @Nullable ReadResult result;
  private int repliedCount;

  /** Sends the request. {@code onDone} may run before this returns. */
  void start(Backend backend, Runnable onDone) {
    isStarted = true;
    if (KeyOrder.isWrite(tag)) {
      if (outcomes.length < records.size()) {
        outcomes = new Outcome[2 * Integer.highestOneBit(records.size())];
      }
      Failures.requireSuccess(backend.write(records, outcomes).thenRun(() -> finish(onDone)));
    } else {
      Failures.requireSuccess(
          backend
              .readEach(records)
              .thenAccept(
                  read -> {
                    result = read;
                    finish(onDone);
                  }));
    }
  }

  private void finish(Runnable onDone) {
    isDone = true;
    onDone.run();
  }

  /** Writes the reply of the run's next command; returns whether it was the last one. */
  boolean writeReply(Command command, int recordCount, ReplyWriter writer) {
    int first = repliedCount;
    repliedCount += recordCount;
    if (command == Command.METER_PUT) {
      for (int index = first; index < repliedCount; index++) {
        writeOutcome(outcomes[index], writer);
      }
    } else if (command == Command.METER_MPUT) {
      // Failures are simple strings too: a nested error makes Lettuce drop the other elements.
      writer.writeArrayHeader(recordCount);
      for (int index = first; index < repliedCount; index++) {
        if (outcomes[index] == Outcome.SAVED) {
          writer.writeSaved();
        } else {
          writer.writeSimple(outcomes[index].name());
        }
      }
    } else {
      writeReadReply(command, first, repliedCount, writer);
    }
    return repliedCount == records.size();
  }

  private static void writeOutcome(Outcome outcome, ReplyWriter writer) {
    if (outcome == Outcome.SAVED) {
      writer.writeSaved();
    } else if (outcome.isAcknowledged()) {
      writer.writeSimple(outcome.name());
    } else {
      writer.writeError(outcome + " " + outcome.getDescription());
    }
  }

  private void writeReadReply(Command command, int first, int end, ReplyWriter writer) {
    ReadResult read = Objects.requireNonNull(result);
    LumenException failure = read.findFailure(first, end);
    if (failure != null) {
      writer.writeFailure(failure);
      return;
    }
    RecordList found = read.records();
    if (command == Command.EXISTS) {
      int existingCount = 0;
      for (int index = first; index < end; index++) {
        existingCount += found.getSequence(index) == Records.ABSENT ? 0 : 1;
      }
      writer.writeInteger(existingCount);
      return;
    }
    if (command == Command.MGET || command == Command.METER_MGET) {
      writer.writeArrayHeader(end - first);
    }
    boolean hasSequence = command == Command.METER_GET || command == Command.METER_MGET;
    for (int index = first; index < end; index++) {
      long sequence = found.getSequence(index);
      if (sequence == Records.ABSENT) {
        writer.writeNull(hasSequence ? '*' : '$');
      } else if (hasSequence) {
        writer.writeArrayHeader(2).writeDecimal(sequence).writeValue(found, index);
      } else {
        writer.writeValue(found, index);
      }
    }
  }

  /** Empties the run and recycles the buffers of its records and its result. */
  void clear() {
    records.release();
    if (result != null) {
      result.records().release();
    }
    reservedByteCount = 0;
    isStarted = false;
    isDone = false;
    result = null;
    repliedCount = 0;
  }
}
