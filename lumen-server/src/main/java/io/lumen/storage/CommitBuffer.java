package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.BufferUtil;

/** The bytes of one commit, as they will be on disk. It grows on demand; callers bound it. */
final class CommitBuffer {
  private static final byte[] ZERO_BLOCK = new byte[Disk.BLOCK_BYTES];

  private final Memory memory;
  private final CRC32C checksum = new CRC32C();

  /** The checksum of the first {@link #prefixBytes}; {@link #checksum} covers those after them. */
  private int prefixChecksum;

  private int prefixBytes;
  private ByteBuffer buffer;
  private int payloadBytes;

  /** Mapped memory is reserved at once, because only the pages in use become resident. */
  CommitBuffer(StorageConfig config) {
    memory = Memory.select(config);
    int reservedBytes = 2 * config.commitBufferBytes() + config.pageBytes();
    boolean useHugePages = config.pageBytes() == Memory.HUGE_PAGE_BYTES;
    buffer = memory.allocate(config.isOffHeap() ? reservedBytes : Disk.BLOCK_BYTES, useHugePages);
  }

  int getPayloadBytes() {
    return payloadBytes;
  }

  void append(ByteBuffer source, int offset, int length) {
    int targetOffset = ensureCapacity(length);
    buffer.put(targetOffset, source, offset, length);
    addToPayload(targetOffset, length);
  }

  /**
   * Appends the records of the batch that are not in {@code skippedIndexes}, and returns the
   * highest of their stored times, or 0.
   */
  long appendRecords(RecordBatch batch, BitSet skippedIndexes, int receiveTime) {
    int length = countBytes(batch, skippedIndexes);
    int targetOffset = ensureCapacity(length);
    long highestTime = copyRuns(batch, skippedIndexes, receiveTime, targetOffset);
    addToPayload(targetOffset, length);
    return highestTime;
  }

  static int countBytes(RecordBatch batch, BitSet skippedIndexes) {
    int length = batch.getByteCount();
    for (int index = -1; (index = skippedIndexes.nextSetBit(index + 1)) >= 0; ) {
      length -= batch.getSize(index);
    }
    return length;
  }

  /** Makes one copy for each run between two skipped records, and returns the highest time. */
  private long copyRuns(
      RecordBatch batch, BitSet skippedIndexes, int receiveTime, int targetOffset) {
    long highestTime = 0;
    int offset = targetOffset;
    for (int start = skippedIndexes.nextClearBit(0); start < batch.getCount(); ) {
      int skippedIndex = skippedIndexes.nextSetBit(start);
      int end = skippedIndex < 0 ? batch.getCount() : skippedIndex;
      highestTime = Math.max(highestTime, copyRecords(batch, start, end, receiveTime, offset));
      offset += batch.getOffset(end) - batch.getOffset(start);
      start = skippedIndexes.nextClearBit(end);
    }
    return highestTime;
  }

  /** Returns the highest of the stored times. */
  private long copyRecords(
      RecordBatch batch, int start, int end, int receiveTime, int targetOffset) {
    if (buffer.isDirect() && batch.getBuffer().isDirect()) {
      return copyNativeRecords(batch, start, end, receiveTime, targetOffset);
    }
    int sourceOffset = batch.getOffset(start);
    buffer.put(targetOffset, batch.getBuffer(), sourceOffset, batch.getOffset(end) - sourceOffset);
    long highestTime = 0;
    for (int index = start; index < end; index++) {
      int offset = batch.getOffset(index) + targetOffset - sourceOffset;
      if (receiveTime != RecordTable.KEEP_RECEIVE_TIME) {
        Records.stampArrival(buffer, offset, receiveTime);
      }
      highestTime = Math.max(highestTime, Records.getReceiveTime(buffer, offset));
    }
    return highestTime;
  }

  private long copyNativeRecords(
      RecordBatch batch, int start, int end, int receiveTime, int targetOffset) {
    int length = batch.getOffset(end) - batch.getOffset(start);
    Objects.checkFromIndexSize(targetOffset, length, buffer.capacity());
    long batchAddress = BufferUtil.address(batch.getBuffer());
    long source = batchAddress + batch.getOffset(start);
    long target = BufferUtil.address(buffer) + targetOffset;
    BulkCopy.copyMemory(source, target, length);
    long highestTime = 0;
    for (int index = start; index < end; index++) {
      long record = batchAddress + batch.getOffset(index);
      long time = NativeRecords.stampArrival(record, record + target - source, receiveTime);
      highestTime = Math.max(highestTime, time);
    }
    return highestTime;
  }

  /** Makes {@code length} more bytes fit, and returns the offset of the payload's end. */
  private int ensureCapacity(int length) {
    int start = CommitHeader.BYTES + payloadBytes;
    buffer = memory.ensureCapacity(buffer, CommitHeader.computeSize(payloadBytes + length), start);
    return start;
  }

  /** Checksums the copied bytes while they are in the cache. */
  private void addToPayload(int start, int length) {
    checksum.update(buffer.limit(start + length).position(start));
    buffer.clear();
    payloadBytes += length;
  }

  int getPayloadChecksum() {
    return Crc32cMath.combineChecksums(
        prefixChecksum, (int) checksum.getValue(), payloadBytes - prefixBytes);
  }

  /** Lets several threads append up to {@code maxBytes}. No other method may run meanwhile. */
  ConcurrentAppend startConcurrentAppend(int maxBytes) {
    return new ConcurrentAppend(ensureCapacity(maxBytes));
  }

  /** Divides the free part of the buffer into ranges, which their threads fill without a lock. */
  final class ConcurrentAppend {
    private final List<Range> ranges = new ArrayList<>();
    private int endOffset;

    private ConcurrentAppend(int startOffset) {
      endOffset = startOffset;
    }

    /**
     * Returns the next {@code length} bytes, which the caller must fill. Calls must not overlap.
     */
    Range reserveRange(int length) {
      ranges.add(new Range(endOffset));
      endOffset += length;
      return ranges.getLast();
    }

    /** Returns the highest stored time of the appended records, or 0. */
    long getHighestTime() {
      return ranges.stream().mapToLong(range -> range.highestTime).max().orElse(0);
    }

    /** Adds the ranges to the payload, after every thread has ended, and returns their size. */
    int finishAppend() {
      int previousBytes = payloadBytes;
      prefixChecksum = getPayloadChecksum();
      for (Range range : ranges) {
        prefixChecksum =
            Crc32cMath.combineChecksums(
                prefixChecksum, (int) range.rangeChecksum.getValue(), range.length);
        payloadBytes += range.length;
      }
      prefixBytes = payloadBytes;
      checksum.reset();
      return payloadBytes - previousBytes;
    }
  }

  /** One thread's part of a {@link ConcurrentAppend}. */
  final class Range {
    private final int offset;
    private final CRC32C rangeChecksum = new CRC32C();
    private int length;
    private long highestTime;

    private Range(int offset) {
      this.offset = offset;
    }

    /** As {@link CommitBuffer#appendRecords}. */
    void appendRecords(RecordBatch batch, BitSet skippedIndexes, int receiveTime) {
      int addedBytes = countBytes(batch, skippedIndexes);
      highestTime =
          Math.max(highestTime, copyRuns(batch, skippedIndexes, receiveTime, offset + length));
      rangeChecksum.update(buffer.slice(offset + length, addedBytes));
      length += addedBytes;
    }
  }

  /** Adds the header and the padding, and returns a view that is valid until {@link #clear}. */
  ByteBuffer seal(CommitHeader header) {
    int end = CommitHeader.BYTES + payloadBytes;
    header.encode(buffer);
    buffer.put(end, ZERO_BLOCK, 0, header.getSize() - end);
    return buffer.slice(0, header.getSize());
  }

  void clear() {
    payloadBytes = 0;
    prefixBytes = 0;
    prefixChecksum = 0;
    checksum.reset();
  }

  void close() {
    memory.free(buffer);
    buffer = ByteBuffer.allocate(0);
  }
}
