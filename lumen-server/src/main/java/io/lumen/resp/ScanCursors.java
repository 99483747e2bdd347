package io.lumen.resp;

import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.routing.ReadResult;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Gives a scan cursors that a client may convert to a double and back, as node-redis 4 does.
 *
 * <p>A position has 62 bits, so the conversion changes a multiple of 512 by at most 256. A page
 * therefore ends at the start of a block of 1,024 positions, and its cursor is the middle of that
 * block. Cursors stay positions, like the exact ones of HTTP and the Java client.
 */
final class ScanCursors {
  private static final long BLOCK_SIZE = 1 << 10;

  private final LongFunction<CompletableFuture<ScanPage>> pageReader;
  private final int maxResultBytes;
  private final long start;

  private ScanCursors(
      LongFunction<CompletableFuture<ScanPage>> pageReader, int maxResultBytes, long start) {
    this.pageReader = pageReader;
    this.maxResultBytes = maxResultBytes;
    this.start = start;
  }

  /** Reads the page at a client's {@code cursor}. {@code pageReader} takes an exact position. */
  static CompletableFuture<ScanPage> readPage(
      long cursor, int maxResultBytes, LongFunction<CompletableFuture<ScanPage>> pageReader) {
    long start = getBlockStart(cursor);
    return pageReader
        .apply(start)
        .thenCompose(new ScanCursors(pageReader, maxResultBytes, start)::alignPage);
  }

  private static long getBlockStart(long position) {
    return position & -BLOCK_SIZE;
  }

  private CompletableFuture<ScanPage> alignPage(ScanPage page) {
    long next = page.cursor();
    if (next == 0) {
      return CompletableFuture.completedFuture(page);
    }
    // Within a partition, a key lies at next, which the cursor must not pass as an exact position.
    boolean isPartitionStart = next == Positions.getStart(Positions.getPartition(next));
    long end = isPartitionStart ? next : getBlockStart(next - BLOCK_SIZE / 2);
    if (end > start) {
      return CompletableFuture.completedFuture(
          new ScanPage(takeRecordsBefore(page.records(), end), end + BLOCK_SIZE / 2));
    }
    if (page.records().getByteCount() > maxResultBytes) {
      return CompletableFuture.failedFuture(ReadResult.createSizeFailure(maxResultBytes));
    }
    return pageReader.apply(next).thenCompose(rest -> alignPage(joinPages(page, rest)));
  }

  private static ScanPage joinPages(ScanPage first, ScanPage second) {
    RecordList records = first.records();
    RecordList added = second.records();
    var joined =
        new RecordList(
            records.size() + added.size(), records.getByteCount() + added.getByteCount());
    for (RecordList part : new RecordList[] {records, added}) {
      for (int index = 0; index < part.size(); index++) {
        joined.set(joined.size(), part.getBuffer(), part.getOffset(index));
      }
      part.release();
    }
    return new ScanPage(joined, second.cursor());
  }

  private static RecordList takeRecordsBefore(RecordList records, long end) {
    int[] indexes =
        IntStream.range(0, records.size())
            .filter(index -> computePosition(records, index) < end)
            .toArray();
    return indexes.length == records.size() ? records : records.copyRecords(indexes);
  }

  static long computePosition(RecordList records, int index) {
    ByteBuffer buffer = records.getBuffer();
    int offset = records.getOffset(index);
    return Positions.compute(
        Records.computePartition(buffer, offset), Records.hashKey(buffer, offset));
  }
}
