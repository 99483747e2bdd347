package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * The <em>value limit</em> of a key to look up: its reader needs only that many bytes of the value.
 * The value hash field holds it, and 0 means no limit.
 */
public final class ValueLimits {
  private ValueLimits() {}

  /** {@code maxValueLength} must be positive. */
  public static void setLimit(ByteBuffer keys, int offset, int maxValueLength) {
    keys.putLong(offset + Records.VALUE_HASH_OFFSET, maxValueLength);
  }

  /** Returns {@link Limits#MAX_VALUE_BYTES} for a key without a limit. */
  public static int getLimit(ByteBuffer keys, int offset) {
    long limit = Records.getValueHash(keys, offset);
    return limit > 0 && Records.getSequence(keys, offset) == Records.ABSENT
        ? (int) Math.min(limit, Limits.MAX_VALUE_BYTES)
        : Limits.MAX_VALUE_BYTES;
  }

  /** Removes the limit of each key in the remaining bytes. */
  public static void clearLimits(ByteBuffer keys) {
    for (int offset = keys.position();
        offset < keys.limit();
        offset += Records.getSize(keys, offset)) {
      keys.putLong(offset + Records.VALUE_HASH_OFFSET, 0);
    }
  }
}
