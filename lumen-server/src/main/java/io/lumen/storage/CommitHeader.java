package io.lumen.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a commit, which records and then metadata follow. See lumen-server/FORMATS.md.
 *
 * @param logId a random number that no client knows, so that no value can pass for a header
 * @param position the commit's byte position in the log. Positions are never reused by a recycled
 *     segment, so this is also the segment's generation.
 * @param startPosition the position of the oldest commit that recovery needs; earlier ones are
 *     retired once this commit is durable
 */
record CommitHeader(
    int formatVersion,
    long logId,
    long position,
    long commit,
    long startPosition,
    int recordBytes,
    int metadataBytes,
    int payloadChecksum) {
  static final int BYTES = 56;

  static final int UNCONVERTED_FORMAT = 2;

  /** Has the layout of format 2; see {@link RecordStore#isConverted}. */
  static final int CONVERTED_FORMAT = 3;

  private static final int MAGIC = 0x474F4C4C; // "LLOG"
  private static final int CHECKSUM_OFFSET = BYTES - Integer.BYTES;

  /** Returns the log space of a commit: whole blocks, so that commits never share one. */
  static int computeSize(int payloadBytes) {
    return Math.ceilDiv(BYTES + payloadBytes, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
  }

  static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, length));
    return (int) checksum.getValue();
  }

  /** Returns the header at {@code offset}, or null if the bytes are not an undamaged header. */
  static @Nullable CommitHeader decode(ByteBuffer buffer, int offset) {
    if (buffer.getInt(offset) != MAGIC
        || buffer.getInt(offset + CHECKSUM_OFFSET)
            != computeChecksum(buffer, offset, CHECKSUM_OFFSET)) {
      return null;
    }
    ByteBuffer fields = buffer.slice(offset + Integer.BYTES, BYTES).order(buffer.order());
    return new CommitHeader(
        fields.getInt(),
        fields.getLong(),
        fields.getLong(),
        fields.getLong(),
        fields.getLong(),
        fields.getInt(),
        fields.getInt(),
        fields.getInt());
  }

  /** Writes the header to the start of {@code buffer}. */
  void encode(ByteBuffer buffer) {
    ByteBuffer fields = buffer.slice(0, BYTES).order(buffer.order());
    fields.putInt(MAGIC).putInt(formatVersion).putLong(logId).putLong(position).putLong(commit);
    fields.putLong(startPosition).putInt(recordBytes).putInt(metadataBytes).putInt(payloadChecksum);
    fields.putInt(computeChecksum(buffer, 0, CHECKSUM_OFFSET));
  }

  int getPayloadBytes() {
    return recordBytes + metadataBytes;
  }

  int getSize() {
    return computeSize(getPayloadBytes());
  }

  long getEndPosition() {
    return position + getSize();
  }
}
