package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The records of the listed keys of a {@link Selection}, which it reads from a running cluster. */
public final class KeyListSource extends ExportSource {
  private static final int MAX_BATCH_KEYS = 5000;

  /**
   * A result is on the heap as replies, as a list that is being doubled, and as rows. Any key may
   * have the largest value, whatever the earlier ones had.
   */
  private static final int HEAP_BYTES_PER_KEY = 8 * Records.MAX_BYTES;

  private static final Duration DECLARATION_INTERVAL = Duration.ofMinutes(1);

  private final LumenClient client;
  private final Selection selection;
  private final List<String> keys;
  private final TransferWindow window;
  private final List<String> absentKeys = new ArrayList<>();
  private long nextDeclarationNanos = System.nanoTime();
  private volatile int finishedCount;

  /** A batch that keeps failing for {@code retryTimeout} ends the export. */
  public KeyListSource(LumenClient client, Selection selection, Duration retryTimeout) {
    this.client = client;
    this.selection = selection;
    keys = selection.findListedKeys();
    long fittingKeyCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_KEY;
    window = new TransferWindow(1, Math.clamp(fittingKeyCount, 1, MAX_BATCH_KEYS), retryTimeout);
  }

  @Override
  public double getFinishedFraction() {
    return (double) finishedCount / Math.max(1, keys.size());
  }

  /** Returns the listed keys that have no reading, once the export has ended. */
  public List<String> getAbsentKeys() {
    return absentKeys;
  }

  @Override
  void writeRecords(ExportWriter writer) throws IOException {
    if (keys.isEmpty()) {
      readKeys(List.of("-")); // A cut-off that is not closed is an error also without keys.
    }
    for (int start = 0; start < keys.size(); finishedCount = start) {
      List<String> remaining = keys.subList(start, keys.size());
      RecordList records = readBatch(remaining);
      start += records.size();
      for (int index = 0; index < records.size(); index++) {
        if (records.getSequence(index) == Records.ABSENT) {
          absentKeys.add(remaining.get(index));
        }
      }
      records.removeUnstored();
      writeRecordList(records, selection, writer);
    }
    if (!keys.isEmpty() && absentKeys.size() == keys.size() && writer.getRecordCount() == 0) {
      String key = keys.get(keys.size() / 2); // Neither a header nor a totals row.
      throw new BackupException(
          "No listed key has a reading, and %s %s"
              .formatted(
                  Row.quote(key),
                  key.matches("(?s).*[,;\t].*")
                      ? "looks like several columns; the file must have only the keys"
                      : "is one of them; check that a spreadsheet has not changed the keys"));
    }
  }

  private RecordList readBatch(List<String> remaining) throws InterruptedIOException {
    try {
      return window.runRequest(
          "read the keys from " + Row.quote(remaining.getFirst()) + " on",
          count -> readKeys(remaining.subList(0, Math.min(count, remaining.size()))));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private RecordList readKeys(List<String> batch) {
    var list = new RecordList();
    batch.forEach(key -> list.addKey(key.getBytes(UTF_8)));
    Instant time = selection.cutoffTime;
    RecordList records = time == null ? client.getAll(list) : client.getCutoff(time).getAll(list);
    if (System.nanoTime() - nextDeclarationNanos >= 0) {
      declareExport(Partitions.compute(list.getKey(0)));
      nextDeclarationNanos = System.nanoTime() + DECLARATION_INTERVAL.toNanos();
    }
    return records;
  }

  /** Reads are only counted, so one page of an export puts this one into the audit logs. */
  private void declareExport(int partition) {
    var range = new PartitionRange(partition, partition);
    client.callRouter(router -> selection.requestPage(router, 0, range, 1));
  }
}
