package io.lumen.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Splits the next batch of rows on another thread, while the caller converts the current one.
 *
 * <p>Invariant: a failure is thrown after the rows that precede it. The other thread no longer uses
 * the parser once {@link #readRow} has thrown, or has returned null.
 */
final class RowPrefetcher {
  private static final int MAX_BATCH_ROWS = 2000;
  private static final int MAX_BATCH_CHARS = 256 << 10;

  private record Batch(List<Row> rows, boolean isLast, @Nullable Exception failure) {}

  private final RowParser parser;
  private final LongSupplier readCharCount;
  private Iterator<Row> rows = Collections.emptyIterator();
  private CompletableFuture<Batch> nextBatch;

  /** {@code readCharCount} returns how many characters {@code parser} has consumed. */
  RowPrefetcher(RowParser parser, LongSupplier readCharCount) {
    this.parser = parser;
    this.readCharCount = readCharCount;
    nextBatch = startBatch();
  }

  /** As {@link RowParser#readRow}. */
  @Nullable Row readRow() throws IOException {
    while (!rows.hasNext()) {
      Batch batch = nextBatch.join();
      if (batch.rows().isEmpty()) {
        return switch (batch.failure()) {
          case null -> null;
          case IOException e -> throw e;
          case Exception e -> throw (RuntimeException) e;
        };
      }
      rows = batch.rows().iterator();
      nextBatch =
          batch.isLast()
              ? CompletableFuture.completedFuture(new Batch(List.of(), true, batch.failure()))
              : startBatch();
    }
    return rows.next();
  }

  private CompletableFuture<Batch> startBatch() {
    return CompletableFuture.supplyAsync(this::readBatch, Thread::startVirtualThread);
  }

  private Batch readBatch() {
    List<Row> batchRows = new ArrayList<>();
    long endCharCount = readCharCount.getAsLong() + MAX_BATCH_CHARS;
    try {
      for (Row row = parser.readRow(); row != null; row = parser.readRow()) {
        batchRows.add(row);
        if (batchRows.size() == MAX_BATCH_ROWS || readCharCount.getAsLong() >= endCharCount) {
          return new Batch(batchRows, false, null);
        }
      }
      return new Batch(batchRows, true, null);
    } catch (IOException | RuntimeException e) {
      return new Batch(batchRows, true, e);
    }
  }
}
