package io.lumen.gateway;

import io.lumen.client.RecordList;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import io.lumen.protocol.ValueLimits;

/**
 * The value limit of one connection's reads, which bounds their memory and so their reservation.
 * The homes truncate longer values, and that read is then repeated with a reservation for the
 * largest records. The limit follows the connection's latest result, so repetitions are rare.
 */
public final class ReadLimit {
  /** The limit that truncates nothing. */
  public static final int NONE = Limits.MAX_VALUE_BYTES + 1;

  private static final int MIN_VALUE_BYTES = 1 << 10;

  private int valueBytes = MIN_VALUE_BYTES;

  ReadLimit() {}

  /** Returns the limit for the next read. */
  public int getValueBytes() {
    return valueBytes;
  }

  /** Returns the size of the largest record in a result with {@code valueLimit}. */
  static int computeRecordBytes(int valueLimit) {
    return Records.MAX_BYTES - Math.max(0, Limits.MAX_VALUE_BYTES - valueLimit);
  }

  /** Makes a read of {@code keys} return at most {@code valueLimit} bytes of each value. */
  public static void applyLimit(RecordList keys, int valueLimit) {
    for (int index = 0; index < keys.size(); index++) {
      ValueLimits.setLimit(keys.getBuffer(), keys.getOffset(index), valueLimit);
    }
  }

  /**
   * Takes the result of a read with {@code valueLimit}, and returns whether it may be truncated.
   */
  public boolean recordResult(RecordList records, int valueLimit) {
    int longestBytes = 0;
    for (int index = 0; index < records.size(); index++) {
      longestBytes =
          Math.max(
              longestBytes, Records.getValueLength(records.getBuffer(), records.getOffset(index)));
    }
    boolean isTruncated = longestBytes >= valueLimit;
    valueBytes = isTruncated ? NONE : Math.clamp(2L * longestBytes, MIN_VALUE_BYTES, NONE);
    return isTruncated;
  }
}
