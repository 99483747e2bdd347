package io.lumen.client;

import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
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
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch of any size as requests of bounded size, called parts. Parts start in order, a few
 * at a time, so the deadline of a part does not run while it waits for those before it.
 *
 * <p>Not thread-safe: call it on the thread of {@code executor}, which also completes the parts.
 */
final class BatchSplitter {
  static final int MAX_PARTS_IN_FLIGHT = 4;
  static final int MAX_PART_BYTES = Limits.MAX_REQUEST_BYTES / MAX_PARTS_IN_FLIGHT;

  /** Writes one part of a batch. */
  interface PartWriter {
    CompletableFuture<Outcome[]> writePart(RecordList part);
  }

  private final Executor executor;

  /** Runs a task on the same thread, after the client's timeout. */
  private final Executor timeoutExecutor;

  private final UnstartedParts unstartedParts = new UnstartedParts();
  private final PartWriter writer;
  private final Function<RecordList, CompletableFuture<ReadResult>> reader;

  BatchSplitter(
      Executor executor,
      Executor timeoutExecutor,
      PartWriter writer,
      Function<RecordList, CompletableFuture<ReadResult>> reader) {
    this.executor = executor;
    this.timeoutExecutor = timeoutExecutor;
    this.writer = writer;
    this.reader = reader;
  }

  /** Returns a splitter for reads of another source. It does not order writes with this one. */
  BatchSplitter withReader(Function<RecordList, CompletableFuture<ReadResult>> otherReader) {
    return new BatchSplitter(executor, timeoutExecutor, writer, otherReader);
  }

  /** Returns whether a write may go to the router as it is, and without waiting. */
  boolean canWriteDirectly(RecordList records) {
    return fitsOnePart(records) && !unstartedParts.containsAnyKey(records);
  }

  CompletableFuture<Outcome[]> writeRecords(RecordList records, @Nullable BatchKeyIndex keyIndex) {
    return writeRecords(records, keyIndex, IntStream.range(0, records.size()).toArray());
  }

  /**
   * Writes the records at the ascending {@code indexes}; the future has an outcome for each of
   * them.
   */
  CompletableFuture<Outcome[]> writeRecords(
      RecordList records, @Nullable BatchKeyIndex keyIndex, int[] indexes) {
    var outcomes = new Outcome[indexes.length];
    Arrays.fill(outcomes, Outcome.OVERLOADED);
    List<UnstartedParts.Part> parts =
        unstartedParts.addParts(
            records, keyIndex, splitIndexes(records, indexes, Limits.MAX_REQUEST_RECORDS));
    Function<UnstartedParts.Part, CompletableFuture<Void>> operation =
        part -> {
          int offset = Arrays.binarySearch(indexes, part.indexes[0]);
          return writeWhenReady(records, part)
              .thenAccept(result -> System.arraycopy(result, 0, outcomes, offset, result.length));
        };
    return runParts(parts, operation)
        .whenComplete((unused, failure) -> parts.forEach(this::removeWhenReady))
        .thenApply(unused -> outcomes);
  }

  /** A call that needs no splitting waits for one timeout at most, and then has no outcomes. */
  private CompletableFuture<Outcome[]> writeWhenReady(
      RecordList records, UnstartedParts.Part part) {
    CompletableFuture<Boolean> readiness = part.createReadyFuture().thenApply(unused -> true);
    if (readiness.isDone()) {
      return writePart(records, part);
    } else if (fitsOnePart(records)) {
      timeoutExecutor.execute(() -> readiness.complete(false));
    }
    return readiness.thenComposeAsync(
        isReady ->
            isReady ? writePart(records, part) : CompletableFuture.completedFuture(new Outcome[0]),
        executor);
  }

  private CompletableFuture<Outcome[]> writePart(RecordList records, UnstartedParts.Part part) {
    unstartedParts.removePart(part);
    return writer
        .writePart(records.copyRecords(part.indexes))
        .exceptionally(
            failure -> RecordLifeCycle.refuseWrites(failure, new Outcome[part.indexes.length]));
  }

  /** The successors of a part that was not written must still wait for its predecessors. */
  @SuppressWarnings("FutureReturnValueIgnored") // A ready future never fails.
  private void removeWhenReady(UnstartedParts.Part part) {
    part.createReadyFuture().thenRunAsync(() -> unstartedParts.removePart(part), executor);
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

  private <P> CompletableFuture<Void> runParts(
      List<P> parts, Function<P, CompletableFuture<Void>> operation) {
    Iterator<P> unsentParts = parts.iterator();
    var workers = new CompletableFuture<?>[MAX_PARTS_IN_FLIGHT];
    Arrays.setAll(workers, index -> runRemainingParts(unsentParts, operation));
    return CompletableFuture.allOf(workers);
  }

  /** Each part starts in a task of its own, which keeps the stack shallow and the tasks short. */
  private <P> CompletableFuture<Void> runRemainingParts(
      Iterator<P> unsentParts, Function<P, CompletableFuture<Void>> operation) {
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
