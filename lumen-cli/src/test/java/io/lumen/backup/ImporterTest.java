package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.LumenException;
import io.lumen.protocol.Outcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The batches and retries of an import. */
class ImporterTest {
  private static final String THREE_ROWS = "a,1,v\nb,2,v\nc,3,v\n";
  private static final String HEADER = "key,sequence,value\n";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ReadingParser PARSER =
      new ReadingParser("input", FileFormat.CSV, UTF_8, null);

  private static ImportSummary importRows(ImportTarget target, Duration timeout, String rows)
      throws IOException {
    var importer = new Importer(target, PARSER, false, timeout);
    importer.importFrom(new ByteArrayInputStream((HEADER + rows).getBytes(UTF_8)), _ -> {});
    return importer.getSummary();
  }

  private static ImportTarget createTarget(Function<List<BackupRecord>, List<Outcome>> writer) {
    return new MemoryTarget() {
      @Override
      public List<Outcome> writeRecords(List<BackupRecord> records) {
        return writer.apply(records);
      }
    };
  }

  @Test
  void retriesOnlyTheFailedRecordsAndCountsEachOnce() throws IOException {
    var replies =
        new ArrayDeque<>(
            List.of(
                List.of(Outcome.TIMEOUT, Outcome.CONFLICT, Outcome.OVERLOADED),
                List.of(Outcome.SAVED, Outcome.UNAVAILABLE),
                List.of(Outcome.SUPERSEDED)));
    List<Long> sentSequences = new ArrayList<>();
    ImportTarget target =
        createTarget(
            records -> {
              records.forEach(record -> sentSequences.add(record.reading().sequence()));
              return replies.pop();
            });

    ImportSummary summary = importRows(target, TIMEOUT, THREE_ROWS);

    assertThat(sentSequences).containsExactly(1L, 2L, 3L, 1L, 3L, 3L);
    assertThat(summary.getSavedCount()).isOne();
    assertThat(summary.getSupersededCount()).isOne();
    assertThat(summary.getConflictCount()).isOne();
    assertThat(summary.describeConflicts().getFirst()).contains("lines [3]", "different value");
  }

  /** Every second read fails: before a write, and after STALE_GENERATION. */
  @Test
  void retriesAFailedRead() throws IOException {
    var readCount = new AtomicInteger();
    var target =
        new MemoryTarget() {
          @Override
          public synchronized List<StoredVersion> readVersions(List<BackupRecord> records) {
            if (readCount.getAndIncrement() % 2 == 0) {
              throw new LumenException(Outcome.TIMEOUT);
            }
            return super.readVersions(records);
          }
        };

    ImportSummary summary = importRows(target, TIMEOUT, "a,1:5,v\na,9000,v\n");

    assertThat(readCount).hasValue(4);
    assertThat(summary.getConflictCount()).isOne();
    assertThat(target.listVersions()).isEqualTo(Map.of("a", "1:5"));
  }

  @Test
  void retryDoesNotUndoAReset() throws IOException {
    var store = new MemoryTarget();
    var attemptCount = new AtomicInteger();
    BackupRecord marker = VersionCellsTest.createRecord("a", 1_700_000_000_000L, -1, true);
    ImportTarget target =
        createTarget(
            records -> {
              if (attemptCount.getAndIncrement() > 0) {
                return store.writeRecords(records);
              }
              store.writeRecords(List.of(marker));
              return List.of(Outcome.TIMEOUT);
            });

    assertThat(importRows(target, TIMEOUT, "a,9000,v\n").getSupersededCount()).isOne();
    assertThat(store.listVersions()).isEqualTo(Map.of("a", "1700000000000:none"));
  }

  /** All 16 batches share a slow link, and miss their deadline together. */
  @Test
  void reducesItsParallelismAfterBatchesMissTheirDeadline() throws IOException {
    var firstAttempts = new Phaser(16);
    var retryCount = new AtomicInteger();
    var maxRetryCount = new AtomicInteger();
    ImportTarget target =
        createTarget(
            records -> {
              if (firstAttempts.getPhase() == 0) {
                firstAttempts.arriveAndAwaitAdvance();
                return Collections.nCopies(records.size(), Outcome.TIMEOUT);
              }
              maxRetryCount.accumulateAndGet(retryCount.incrementAndGet(), Math::max);
              LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
              retryCount.decrementAndGet();
              return Collections.nCopies(records.size(), Outcome.SAVED);
            });
    String rows = IntStream.range(0, 32_000).mapToObj(it -> it + ",5,v\n").collect(joining());

    assertThat(importRows(target, TIMEOUT, rows).getSavedCount()).isEqualTo(32_000);
    assertThat(maxRetryCount).hasValueLessThanOrEqualTo(5);
  }

  @Test
  void namesTheLineThatCannotBeWritten() {
    ImportTarget target =
        createTarget(_ -> List.of(Outcome.SAVED, Outcome.SAVED, Outcome.UNAVAILABLE));

    assertThatThrownBy(() -> importRows(target, Duration.ZERO, THREE_ROWS))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("line 4: UNAVAILABLE");
  }
}
