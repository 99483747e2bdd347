package io.lumen.transport;

import static io.lumen.protocol.Outcome.CONFLICT;
import static io.lumen.protocol.Outcome.OVERLOADED;
import static io.lumen.protocol.Outcome.SAVED;
import static io.lumen.protocol.Outcome.SUPERSEDED;
import static io.lumen.protocol.Outcome.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlicingWriterTest {
  private static final int RECORD_BYTES = Records.HEADER_BYTES + 2;

  private final List<RecordList> slices = new ArrayList<>();
  private CompletableFuture<Outcome[]> pendingReply = new CompletableFuture<>();

  private CompletableFuture<Outcome[]> startWrite(RecordList records, int maxSliceBytes) {
    var writer =
        new SlicingWriter(
            slice -> {
              slices.add(slice);
              pendingReply = new CompletableFuture<>();
              return pendingReply;
            },
            maxSliceBytes,
            Runnable::run);
    return writer.write(records);
  }

  private static RecordList createRecords(int count) {
    var records = new RecordList();
    for (byte index = 0; index < count; index++) {
      records.add(new byte[] {index}, index, new byte[] {index});
    }
    return records;
  }

  private void completeSlice(Outcome... outcomes) {
    assertThat(slices.getLast().size()).isEqualTo(outcomes.length);
    pendingReply.complete(outcomes);
  }

  @Test
  void passesARequestWithinTheLimitWithoutACopy() {
    RecordList records = createRecords(2);

    assertThat(startWrite(records, 2 * RECORD_BYTES)).isSameAs(pendingReply);
    assertThat(slices).containsExactly(records);
  }

  @Test
  void writesOneSliceAtATimeAndKeepsTheOrder() {
    RecordList records = createRecords(5);
    CompletableFuture<Outcome[]> result = startWrite(records, 2 * RECORD_BYTES);

    assertThat(slices).hasSize(1);
    completeSlice(SAVED, CONFLICT);
    completeSlice(SUPERSEDED, SAVED);
    assertThat(result).isNotDone();
    completeSlice(CONFLICT);

    assertThat(result.getNow(null)).containsExactly(SAVED, CONFLICT, SUPERSEDED, SAVED, CONFLICT);
    assertThat(slices)
        .flatMap(slice -> IntStream.range(0, slice.size()).mapToObj(slice::getReading).toList())
        .isEqualTo(IntStream.range(0, 5).mapToObj(records::getReading).toList());
  }

  @Test
  void retriesOnlyTheOverloadedRecords() {
    CompletableFuture<Outcome[]> result = startWrite(createRecords(3), 2 * RECORD_BYTES);

    completeSlice(OVERLOADED, CONFLICT);
    assertThat(slices.getLast().getSequence(0)).isEqualTo(0);
    assertThat(slices.getLast().getSequence(1)).isEqualTo(2);
    completeSlice(SAVED, SUPERSEDED);

    assertThat(result.getNow(null)).containsExactly(SAVED, CONFLICT, SUPERSEDED);
  }

  private static RecordList createRecordsWithKeys(int... keys) {
    var records = new RecordList();
    for (byte index = 0; index < keys.length; index++) {
      records.add(new byte[] {(byte) keys[index]}, index, new byte[] {index});
    }
    return records;
  }

  private List<Long> getLastSliceSequences() {
    RecordList slice = slices.getLast();
    return IntStream.range(0, slice.size()).mapToObj(slice::getSequence).toList();
  }

  @Test
  void doesNotRetryARecordAfterALaterRecordWithItsKey() {
    CompletableFuture<Outcome[]> result =
        startWrite(createRecordsWithKeys(7, 8, 7, 9), 3 * RECORD_BYTES);

    completeSlice(OVERLOADED, OVERLOADED, SAVED);
    assertThat(getLastSliceSequences()).containsExactly(1L, 3L);
    completeSlice(SAVED, SAVED);

    assertThat(result.getNow(null)).containsExactly(OVERLOADED, SAVED, SAVED, SAVED);
  }

  @Test
  void retriesTheLastRecordsOfAKeyInOrder() {
    CompletableFuture<Outcome[]> result =
        startWrite(createRecordsWithKeys(7, 7, 7, 7), 3 * RECORD_BYTES);

    completeSlice(SAVED, OVERLOADED, OVERLOADED);
    assertThat(getLastSliceSequences()).containsExactly(1L, 2L, 3L);
    completeSlice(SAVED, SAVED, SAVED);

    assertThat(result.getNow(null)).containsExactly(SAVED, SAVED, SAVED, SAVED);
  }

  @Test
  void reportsLastingOverload() {
    CompletableFuture<Outcome[]> result = startWrite(createRecords(2), RECORD_BYTES);

    for (int attempt = 0; attempt <= SlicingWriter.MAX_CONSECUTIVE_RETRIES; attempt++) {
      completeSlice(OVERLOADED);
    }
    completeSlice(OVERLOADED, SAVED);

    assertThat(result.getNow(null)).containsExactly(OVERLOADED, SAVED);
  }

  @Test
  void writesTheRemainderAtOnceAfterAFailure() {
    CompletableFuture<Outcome[]> result = startWrite(createRecords(4), RECORD_BYTES - 1);

    completeSlice(TIMEOUT);
    completeSlice(SAVED, TIMEOUT, SAVED);

    assertThat(result.getNow(null)).containsExactly(TIMEOUT, SAVED, TIMEOUT, SAVED);
  }
}
