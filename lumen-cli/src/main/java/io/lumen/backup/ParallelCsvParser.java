package io.lumen.backup;

import io.lumen.backup.CsvChunker.Chunk;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits and converts chunks of a CSV file on several threads. Each chunk is assumed to end with a
 * row, and to have the latest known header.
 *
 * <p>Invariant: rows, line numbers and failures are those of one {@link CsvRowParser}. A chunk that
 * ends within a quoted cell fails, and from the first chunk that fails, one parser reads the rest.
 */
final class ParallelCsvParser implements RowParser {
  /** The rows in flight survive garbage collections, so there are few. */
  static final int CHUNK_CHARS = 64 << 10;

  private static final int MAX_PENDING_CHUNKS =
      Math.min(12, 2 * Runtime.getRuntime().availableProcessors());

  /** {@code parser} has reached the end of the chunk. */
  private record ParsedChunk(List<Row> rows, CsvRowParser parser) {}

  private record PendingChunk(
      Chunk chunk, CsvRowParser predecessor, CompletableFuture<@Nullable ParsedChunk> result) {}

  private final CsvChunker chunker;
  private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();
  private Iterator<Row> rows = Collections.emptyIterator();

  /** The parser of the current chunk, or of the remainder. */
  private CsvRowParser parser;

  private boolean isInRemainder;
  private int previousExportHeaderCount;

  ParallelCsvParser(BufferedReader reader, Consumer<String> notices, int chunkChars)
      throws IOException {
    parser = new CsvRowParser(reader, notices);
    chunker = new CsvChunker(reader, parser.getSkippedLineCount(), chunkChars);
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (!rows.hasNext() && !isInRemainder) {
      previousExportHeaderCount = getExportHeaderCount();
      startChunks();
      takeChunk();
    }
    return isInRemainder ? parser.readRow() : rows.next();
  }

  private void startChunks() throws IOException {
    while (pendingChunks.isEmpty()
        || (pendingChunks.size() < MAX_PENDING_CHUNKS && chunker.isReady())) {
      Chunk chunk = chunker.readChunk();
      if (chunk == null) {
        return;
      }
      CsvRowParser predecessor = parser;
      pendingChunks.add(
          new PendingChunk(
              chunk,
              predecessor,
              CompletableFuture.supplyAsync(
                  () -> tryParseChunk(chunk, predecessor), Thread::startVirtualThread)));
    }
  }

  private void takeChunk() throws IOException {
    PendingChunk next = pendingChunks.peek();
    ParsedChunk parsed = null;
    if (next != null) {
      parsed =
          next.predecessor().hasSameColumns(parser)
              ? next.result().join()
              : tryParseChunk(next.chunk(), parser);
    }
    if (parsed != null) {
      pendingChunks.remove();
      rows = parsed.rows().iterator();
      parser = parsed.parser();
    } else {
      isInRemainder = true;
      parser =
          parser.createSuccessor(
              chunker.openRemainder(pendingChunks.stream().map(PendingChunk::chunk).toList()),
              next == null ? chunker.getLineCount() : next.chunk().precedingLineCount());
      pendingChunks.clear();
    }
  }

  /** Returns null if the chunk is malformed. */
  private static @Nullable ParsedChunk tryParseChunk(Chunk chunk, CsvRowParser predecessor) {
    try {
      CsvRowParser chunkParser =
          predecessor.createSuccessor(chunk.openReader(), chunk.precedingLineCount());
      List<Row> chunkRows = new ArrayList<>();
      for (Row row = chunkParser.readRow(); row != null; row = chunkParser.readRow()) {
        row.tryConvertCells();
        chunkRows.add(row);
      }
      return new ParsedChunk(chunkRows, chunkParser);
    } catch (IOException | IllegalArgumentException e) {
      return null;
    }
  }

  @Override
  public boolean hasHeaderColumn(Column column) {
    return parser.hasHeaderColumn(column);
  }

  /** Only the parser of the remainder can fail, so a chunk's rows do not advance this number. */
  @Override
  public long getLineNumber() {
    return parser.getLineNumber();
  }

  @Override
  public int getExportHeaderCount() {
    return previousExportHeaderCount + parser.getExportHeaderCount();
  }
}
