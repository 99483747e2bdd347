package io.lumen.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.RecordList;
import java.io.Writer;
import java.math.BigDecimal;

/**
 * Writes each operation as it is sent: scheduled seconds from the start, {@code write} or {@code
 * read}, key, version, value size and client index. Instead of a version, a read has the lowest of
 * the {@link Serials} that it may return, or -1.
 */
public final class TraceWriter implements BatchListener {
  private static final int MICROSECOND_SCALE = 6;

  private final Writer output;
  private final long startNanos;
  private final int valueSize;

  /** The caller closes {@code output}. */
  public TraceWriter(Writer output, LoadSchedule schedule, int valueSize) {
    this.output = output;
    this.valueSize = valueSize;
    startNanos = schedule.startNanos();
  }

  @Override
  public void onSend(LoadBatch batch) {
    RecordList records = batch.records;
    var lines = new StringBuilder();
    for (int index = 0; index < records.size(); index++) {
      long elapsedMicros = (batch.scheduledNanos[index] - startNanos) / 1000;
      lines.append(BigDecimal.valueOf(elapsedMicros, MICROSECOND_SCALE).toPlainString());
      lines.append(batch.isWrite ? "\twrite\t" : "\tread\t");
      lines.append(new String(records.getKey(index), US_ASCII)).append('\t');
      lines.append(
          batch.isWrite ? RespCodec.formatVersion(records, index) : batch.lowerBounds[index]);
      lines.append('\t').append(valueSize).append('\t').append(batch.clientIndex).append('\n');
    }
    BatchListener.writeText(output, lines.toString());
  }
}
