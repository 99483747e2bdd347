package io.lumen.client;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.ReadResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends a batch of any size as requests of bounded size, called parts. Parts start in order, a few
 * at a time, so the deadline of a part does not run while it waits for those before it.
 *
 * <p>Not thread-safe: call it on the thread of {@code executor}, which also completes the parts.
 */
final class BatchSplitter {
  static final int MAX_PARTS_IN_FLIGHT = 4;
  static final int MAX_PART_BYTES = Limits.MAX_REQUEST_BYTES / MAX_PARTS_IN_FLIGHT;

  /** Writes one part of a batch that the caller submitted at {@code arrivalNanos}. */
  interface PartWriter {
    CompletableFuture<Outcome[]> writePart(RecordList part, long arrivalNanos);
  }

  private final Executor executor;
  private final PartWriter writer;
  private final Function<RecordList, CompletableFuture<ReadResult>> reader;

  BatchSplitter(
      Executor executor,
      PartWriter writer,
      Function<RecordList, CompletableFuture<ReadResult>> reader) {
    this.executor = executor;
    this.writer = writer;
    this.reader = reader;
  }

  CompletableFuture<Outcome[]> writeRecords(RecordList records, long arrivalNanos) {
    if (fitsOnePart(records)) {
      return writer.writePart(records, arrivalNanos);
    }
    var outcomes = new Outcome[records.size()];
    return runParts(
            splitAll(records), indexes -> writePart(records, indexes, outcomes, arrivalNanos))
        .thenApply(unused -> outcomes);
  }

  private CompletableFuture<Void> writePart(
      RecordList records, int[] indexes, Outcome[] outcomes, long arrivalNanos) {
    return writer
        .writePart(records.copyRecords(indexes), arrivalNanos)
        .thenAccept(part -> System.arraycopy(part, 0, outcomes, indexes[0], indexes.length));
  }

  CompletableFuture<ReadResult> readKeys(RecordList keys) {
    if (fitsOnePart(keys)) {
      return reader.apply(keys).thenCompose(result -> readOmittedKeys(keys, result));
    }
    var result = new ReadResult(new RecordList(keys.size(), keys.getByteCount()), new HashMap<>());
    return readParts(keys, splitAll(keys), result);
  }

  /** Once a result exceeds its size limit, the remaining keys fail as OVERLOADED. */
  CompletableFuture<ReadResult> readOmittedKeys(RecordList keys, ReadResult result) {
    if (result.records().getByteCount() <= ReadResult.MAX_BYTES) {
      return CompletableFuture.completedFuture(result);
    }
    int[] omittedIndexes =
        result.failures().entrySet().stream()
            .filter(failure -> failure.getValue().getOutcome() == Outcome.OVERLOADED)
            .mapToInt(Map.Entry::getKey)
            .toArray();
    int answeredCount = keys.size() - result.failures().size();
    return readParts(keys, splitIndexes(keys, omittedIndexes, answeredCount / 2), result);
  }

  private CompletableFuture<ReadResult> readParts(
      RecordList keys, List<int[]> parts, ReadResult result) {
    Function<int[], CompletableFuture<Void>> readPart =
        indexes ->
            readKeys(keys.copyRecords(indexes))
                .thenAccept(part -> mergePart(part, indexes, result));
    return runParts(parts, readPart).thenApply(unused -> result);
  }

  private static void mergePart(ReadResult part, int[] indexes, ReadResult result) {
    RecordList records = part.records();
    for (int partIndex = 0; partIndex < indexes.length; partIndex++) {
      result.records().set(indexes[partIndex], records.getBuffer(), records.getOffset(partIndex));
      result.failures().remove(indexes[partIndex]);
    }
    part.failures()
        .forEach((partIndex, failure) -> result.failures().put(indexes[partIndex], failure));
    records.release();
  }

  private CompletableFuture<Void> runParts(
      List<int[]> parts, Function<int[], CompletableFuture<Void>> operation) {
    Iterator<int[]> unsentParts = parts.iterator();
    var workers = new CompletableFuture<?>[MAX_PARTS_IN_FLIGHT];
    Arrays.setAll(workers, index -> runRemainingParts(unsentParts, operation));
    return CompletableFuture.allOf(workers);
  }

  /** Each part starts in a task of its own, which keeps the stack shallow and the tasks short. */
  private CompletableFuture<Void> runRemainingParts(
      Iterator<int[]> unsentParts, Function<int[], CompletableFuture<Void>> operation) {
    if (!unsentParts.hasNext()) {
      return CompletableFuture.allOf();
    }
    return operation
        .apply(unsentParts.next())
        .thenComposeAsync(unused -> runRemainingParts(unsentParts, operation), executor);
  }

  static boolean fitsOnePart(RecordList records) {
    return records.size() <= Limits.MAX_REQUEST_RECORDS && records.getByteCount() <= MAX_PART_BYTES;
  }

  private static List<int[]> splitAll(RecordList records) {
    int[] indexes = IntStream.range(0, records.size()).toArray();
    return splitIndexes(records, indexes, Limits.MAX_REQUEST_RECORDS);
  }

  /** Returns consecutive runs of {@code indexes}, each with at least one element. */
  private static List<int[]> splitIndexes(RecordList records, int[] indexes, int maxRecordCount) {
    List<int[]> parts = new ArrayList<>();
    for (int start = 0, end = 0; start < indexes.length; start = end) {
      int byteCount = 0;
      do {
        byteCount += Records.getSize(records.getBuffer(), records.getOffset(indexes[end++]));
      } while (end < indexes.length
          && end - start < maxRecordCount
          && byteCount + Records.MAX_BYTES <= MAX_PART_BYTES);
      parts.add(Arrays.copyOfRange(indexes, start, end));
    }
    return parts;
  }
}
