package io.lumen.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The bytes of one commit, as they will be on disk. It grows on demand; callers bound it. */
final class CommitBuffer {
  private static final byte[] ZERO_BLOCK = new byte[Disk.BLOCK_BYTES];

  private final Memory memory;
  private final CRC32C checksum = new CRC32C();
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
    addToPayload(copyBytes(source, offset, length), length);
  }

  /**
   * Appends the records {@code [start, end)} of the batch with one copy, and returns the highest of
   * their stored times.
   */
  long appendRecords(RecordBatch batch, int start, int end, int receiveTime) {
    int sourceOffset = batch.getOffset(start);
    int length = batch.getOffset(end) - sourceOffset;
    int targetOffset = copyBytes(batch.getBuffer(), sourceOffset, length);
    long highestTime = 0;
    for (int index = start; index < end; index++) {
      int offset = batch.getOffset(index) + targetOffset - sourceOffset;
      if (receiveTime != RecordTable.KEEP_RECEIVE_TIME) {
        Records.stampArrival(buffer, offset, receiveTime);
      }
      highestTime = Math.max(highestTime, Records.getReceiveTime(buffer, offset));
    }
    addToPayload(targetOffset, length);
    return highestTime;
  }

  /** Copies the bytes to the end of the payload, and returns their offset in the buffer. */
  private int copyBytes(ByteBuffer source, int offset, int length) {
    int start = CommitHeader.BYTES + payloadBytes;
    buffer = memory.ensureCapacity(buffer, start + length, start);
    buffer.put(start, source, offset, length);
    return start;
  }

  /** Checksums the copied bytes while they are in the cache. */
  private void addToPayload(int start, int length) {
    checksum.update(buffer.limit(start + length).position(start));
    buffer.clear();
    payloadBytes += length;
  }

  int getPayloadChecksum() {
    return (int) checksum.getValue();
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
    checksum.reset();
  }

  void close() {
    memory.free(buffer);
    buffer = ByteBuffer.allocate(0);
  }
}
