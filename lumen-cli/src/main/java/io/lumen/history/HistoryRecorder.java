package io.lumen.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.bench.BatchListener;
import io.lumen.bench.LoadBatch;
import io.lumen.client.RecordList;
import io.lumen.history.Operation.Kind;
import io.lumen.protocol.Outcome;
import java.io.Writer;
import java.util.zip.CRC32;

/**
 * Writes every attempt of a load run to a history file. Times are those of {@link System#nanoTime},
 * which all processes of one Linux machine share. Thread-safe.
 */
public final class HistoryRecorder implements BatchListener {
  private final Writer output;

  /** The caller closes {@code output}. */
  public HistoryRecorder(Writer output) {
    this.output = output;
    BatchListener.writeText(
        output, "# start_ns\tend_ns\tclient\tkind\tkey\tversion\tvalue_hash\toutcome\n");
  }

  @Override
  public void onCompletion(LoadBatch batch) {
    for (int index = 0; index < batch.getRecords().size(); index++) {
      Outcome outcome = batch.getOutcome(index);
      RecordList versions =
          !batch.isWrite() && outcome.isAcknowledged() ? batch.getAnswers() : batch.getRecords();
      var valueHash = new CRC32();
      valueHash.update(versions.getValue(index));
      record(
          new Operation(
              batch.getSendNanos(),
              batch.getCompletionNanos(),
              Integer.toString(batch.getClientIndex()),
              batch.isWrite() ? Kind.WRITE : Kind.READ,
              new String(batch.getRecords().getKey(index), ISO_8859_1),
              batch.isWrite()
                  ? versions.getVersion(index)
                  : Operation.createSequenceAnswer(versions.getSequence(index)),
              (int) valueHash.getValue(),
              outcome));
    }
  }

  /** Appends one operation. */
  public void record(Operation operation) {
    BatchListener.writeText(output, operation.format() + "\n");
  }
}
