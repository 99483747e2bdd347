package io.lumen.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Outcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ImporterTest {
  private static void importThreeRecords(Importer importer) throws IOException {
    importer.importFrom(
        new ByteArrayInputStream("key,sequence,value\na,1,v\nb,2,v\nc,3,v\n".getBytes(UTF_8)),
        new ReadingParser("input", FileFormat.CSV, UTF_8, null),
        notice -> {});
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
    var importer =
        new Importer(
            readings -> {
              readings.forEach(record -> sentSequences.add(record.reading().sequence()));
              return replies.pop();
            },
            _ -> true,
            Duration.ofMinutes(1));

    importThreeRecords(importer);

    assertThat(sentSequences).containsExactly(1L, 2L, 3L, 1L, 3L, 3L);
    assertThat(importer.getSummary()).isEqualTo(new Importer.Summary(1, 1, 1, List.of(3L)));
  }

  /** A row that is written during the reset of its key would cancel that reset. */
  @Test
  void neverWritesOneKeyInTwoBatchesAtOnce() throws IOException {
    var writerCount = new AtomicInteger();
    var maxWriterCount = new AtomicInteger();
    var importer =
        new Importer(
            records -> {
              maxWriterCount.accumulateAndGet(writerCount.incrementAndGet(), Math::max);
              LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
              writerCount.decrementAndGet();
              return Collections.nCopies(records.size(), Outcome.SAVED);
            },
            _ -> true,
            Duration.ZERO);

    importer.importFrom(
        new ByteArrayInputStream(
            ("key,sequence,value\n" + "a,1,v\n".repeat(10_000)).getBytes(UTF_8)),
        new ReadingParser("input", FileFormat.CSV, UTF_8, null),
        notice -> {});

    assertThat(importer.getSummary().savedCount()).isEqualTo(10_000);
    assertThat(maxWriterCount).hasValue(1);
  }

  /** The resets of further batches would expire in the client's queue. */
  @Test
  void writesOneFullBatchOfResetKeysAtATime() throws IOException {
    var rowCount = new AtomicInteger();
    var importer =
        new Importer(
            records -> {
              boolean isOverloaded = rowCount.addAndGet(records.size()) > 2000;
              LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
              rowCount.addAndGet(-records.size());
              return Collections.nCopies(
                  records.size(), isOverloaded ? Outcome.OVERLOADED : Outcome.SAVED);
            },
            _ -> true,
            Duration.ZERO);
    var text = new StringBuilder("key,sequence,value,lumen_received_at,lumen_generation\n");
    for (int index = 0; index < 10_000; index++) {
      text.append(index).append(",5,v,1000,1:00000000000000aa\n");
    }

    importer.importResetKeys(
        new ByteArrayInputStream(text.toString().getBytes(UTF_8)),
        new ReadingParser("input", FileFormat.CSV, UTF_8, null));

    assertThat(importer.getSummary().savedCount()).isEqualTo(10_000);
  }

  /** All 16 batches share a slow link, and miss their deadline together. */
  @Test
  void reducesItsParallelismAfterBatchesMissTheirDeadline() throws IOException {
    var firstAttempts = new Phaser(16);
    var retryCount = new AtomicInteger();
    var maxRetryCount = new AtomicInteger();
    var importer =
        new Importer(
            records -> {
              if (firstAttempts.getPhase() == 0) {
                firstAttempts.arriveAndAwaitAdvance();
                return Collections.nCopies(records.size(), Outcome.TIMEOUT);
              }
              maxRetryCount.accumulateAndGet(retryCount.incrementAndGet(), Math::max);
              LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
              retryCount.decrementAndGet();
              return Collections.nCopies(records.size(), Outcome.SAVED);
            },
            _ -> true,
            Duration.ofMinutes(1));
    var text = new StringBuilder("key,sequence,value\n");
    for (int index = 0; index < 32_000; index++) {
      text.append(index).append(",5,v\n");
    }

    importer.importFrom(
        new ByteArrayInputStream(text.toString().getBytes(UTF_8)),
        new ReadingParser("input", FileFormat.CSV, UTF_8, null),
        notice -> {});

    assertThat(importer.getSummary().savedCount()).isEqualTo(32_000);
    assertThat(maxRetryCount).hasValueLessThanOrEqualTo(5);
  }

  @Test
  void namesTheLineThatCannotBeWritten() {
    var importer =
        new Importer(
            readings -> List.of(Outcome.SAVED, Outcome.SAVED, Outcome.UNAVAILABLE),
            _ -> true,
            Duration.ZERO);

    assertThatThrownBy(() -> importThreeRecords(importer))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("line 4: UNAVAILABLE");
  }
}
