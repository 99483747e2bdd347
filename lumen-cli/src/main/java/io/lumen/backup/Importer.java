package io.lumen.backup;

import io.lumen.client.Reading;
import io.lumen.protocol.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Writes the records of a file in parallel batches. A write never lowers a sequence, so failed
 * writes are retried, and the whole import can be repeated.
 */
public final class Importer {
  private static final int PARALLELISM = 16;
  private static final int MAX_BATCH_RECORDS = 2000;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_REPORTED_CONFLICTS = 10;

  /**
   * What happened to the records so far.
   *
   * @param firstConflictLines the lowest line numbers among the conflicts
   */
  public record Summary(
      long savedCount, long supersededCount, long conflictCount, List<Long> firstConflictLines) {
    public long getRecordCount() {
      return savedCount + supersededCount + conflictCount;
    }
  }

  private record Entry(BackupRecord record, long lineNumber) {}

  private final Function<List<BackupRecord>, List<Outcome>> writer;
  private final Predicate<BackupRecord> isApplicable;
  private final TransferWindow window;
  private final KeyLocks keyLocks = new KeyLocks();

  /** One for each row in flight that may need a reset, of which the client runs few at once. */
  private final Semaphore resetPermits = new Semaphore(MAX_BATCH_RECORDS);

  private final TreeSet<Long> firstConflictLines = new TreeSet<>();
  private final long[] countsByOutcome = new long[Outcome.values().length];
  private final Map<ByteBuffer, Long> latestResetRankByKey = new HashMap<>();
  private List<Entry> batch = new ArrayList<>();
  private int batchByteCount;
  private long skippedCount;
  private boolean hasImportedResetKeys;

  /** A record that {@code writer} keeps failing for {@code retryTimeout} ends the import. */
  public Importer(
      Function<List<BackupRecord>, List<Outcome>> writer,
      Predicate<BackupRecord> isApplicable,
      Duration retryTimeout) {
    this.isApplicable = isApplicable;
    this.writer = writer;
    window = new TransferWindow(PARALLELISM, MAX_BATCH_RECORDS, retryTimeout);
  }

  /** Callable from any thread. */
  public synchronized Summary getSummary() {
    return new Summary(
        countsByOutcome[Outcome.SAVED.ordinal()],
        countsByOutcome[Outcome.SUPERSEDED.ordinal()],
        countsByOutcome[Outcome.CONFLICT.ordinal()],
        List.copyOf(firstConflictLines));
  }

  /** Returns once every record has a final outcome, or throws {@link BackupException}. */
  public void importFrom(InputStream input, ReadingParser parser, Consumer<String> notices)
      throws IOException {
    writeRows(input, parser, notices, record -> !hasImportedResetKeys || !showsLatestReset(record));
    if (skippedCount > 0) {
      notices.accept(
          "Skipped %,d reset rows, which apply only with the admin role.".formatted(skippedCount));
    }
  }

  /** To be called with every row of the file before {@link #importResetKeys}. */
  public void registerReset(BackupRecord record) {
    if (record.generation() > 0) {
      latestResetRankByKey.merge(
          ByteBuffer.wrap(record.reading().key()), record.getResetRank(), Math::max);
    }
  }

  /**
   * Writes only the rows that show the latest reset of their key, which {@link #importFrom} then
   * skips. A row from before that reset is thus superseded wherever it is in the file.
   */
  public void importResetKeys(InputStream input, ReadingParser parser) throws IOException {
    writeRows(input, parser, notice -> {}, this::showsLatestReset);
    hasImportedResetKeys = true;
  }

  private boolean showsLatestReset(BackupRecord record) {
    return record.generation() > 0
        && record.getResetRank()
            >= latestResetRankByKey.getOrDefault(ByteBuffer.wrap(record.reading().key()), 0L);
  }

  private void writeRows(
      InputStream input,
      ReadingParser parser,
      Consumer<String> notices,
      Predicate<BackupRecord> isSelected)
      throws IOException {
    try (var workers = new Workers(PARALLELISM)) {
      parser.parse(
          input,
          notices,
          (record, line) -> {
            if (isSelected.test(record)) {
              addEntry(new Entry(record, line), workers);
            }
          });
      submitBatch(workers);
      workers.awaitAll();
    }
  }

  private void addEntry(Entry entry, Workers workers) {
    if (!isApplicable.test(entry.record())) {
      skippedCount++;
      return;
    }
    batch.add(entry);
    Reading reading = entry.record().reading();
    batchByteCount += reading.key().length + reading.value().length;
    if (batch.size() == MAX_BATCH_RECORDS || batchByteCount >= MAX_BATCH_BYTES) {
      submitBatch(workers);
    }
  }

  private void submitBatch(Workers workers) {
    List<Entry> entries = batch;
    batch = new ArrayList<>();
    batchByteCount = 0;
    workers.submit(() -> writeExclusively(entries));
  }

  /** A row that another batch writes during the reset of its key would cancel that reset. */
  private void writeExclusively(List<Entry> entries) throws InterruptedException {
    List<ByteBuffer> keys =
        entries.stream().map(entry -> ByteBuffer.wrap(entry.record().reading().key())).toList();
    keyLocks.lockKeys(keys);
    try {
      writeWithResetPermits(entries);
    } finally {
      keyLocks.unlockKeys(keys);
    }
  }

  /** The wait for the resets of other batches does not count toward {@code retryTimeout}. */
  private void writeWithResetPermits(List<Entry> entries) throws InterruptedException {
    int permitCount =
        (int) entries.stream().filter(entry -> entry.record().generation() > 0).count();
    resetPermits.acquire(permitCount);
    try {
      writeBatch(entries);
    } finally {
      resetPermits.release(permitCount);
    }
  }

  private void writeBatch(List<Entry> entries) throws InterruptedException {
    try (var request = window.openRequest()) {
      for (List<Entry> remaining = entries; !remaining.isEmpty(); ) {
        // A batch is not split: the rows of one key are planned together.
        request.awaitAttempt();
        List<Outcome> outcomes = writer.apply(remaining.stream().map(Entry::record).toList());
        List<Entry> failed = recordOutcomes(remaining, outcomes);
        if (!failed.isEmpty()) {
          Outcome outcome = outcomes.get(remaining.indexOf(failed.getFirst()));
          request.awaitRetry(
              new BackupException(
                  "Cannot write the record on line %d: %s %s"
                      .formatted(
                          failed.getFirst().lineNumber(), outcome, outcome.getDescription())));
        }
        remaining = failed;
      }
      request.recordSuccess();
    }
  }

  /** Counts the final outcomes, and returns the entries to retry. */
  private synchronized List<Entry> recordOutcomes(List<Entry> entries, List<Outcome> outcomes) {
    List<Entry> failed = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Outcome outcome = outcomes.get(index);
      countsByOutcome[outcome.ordinal()]++;
      if (outcome == Outcome.CONFLICT) {
        firstConflictLines.add(entries.get(index).lineNumber());
        if (firstConflictLines.size() > MAX_REPORTED_CONFLICTS) {
          firstConflictLines.removeLast();
        }
      } else if (!outcome.isAcknowledged()) {
        failed.add(entries.get(index));
      }
    }
    return failed;
  }
}
