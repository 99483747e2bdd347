package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * The <em>value limit</em> of a key to look up: its reader needs only that many bytes of the value.
 * The value hash field holds it, and 0 means no limit.
 *
 * <p>A key with a limit may also have the <em>cover</em> flag: the homes answer from memory without
 * waiting for a commit, and the coordinator returns the highest version without a write-back. That
 * result is an upper bound on the acknowledged versions, but may be lost, so no caller sees it.
 *
 * <p>A key with the <em>time</em> flag is returned only with a receive time that a quorum holds. A
 * node of release 0.4.0 takes that flag for no limit.
 */
public final class ValueLimits {
  private static final long COVER_FLAG = 1L << 62;
  private static final long TIME_FLAG = 1L << 61;

  private ValueLimits() {}

  /** Sets the time flag of a key that has no limit. */
  public static void setTimeFlag(ByteBuffer keys, int offset) {
    keys.putLong(offset + Records.VALUE_HASH_OFFSET, TIME_FLAG);
  }

  public static boolean hasTimeFlag(ByteBuffer keys, int offset) {
    return Records.getValueHash(keys, offset) == TIME_FLAG
        && Records.getSequence(keys, offset) == Records.ABSENT;
  }

  /** Sets the cover flag of a key that has a limit. */
  public static void setCoverFlag(ByteBuffer keys, int offset) {
    keys.putLong(
        offset + Records.VALUE_HASH_OFFSET, Records.getValueHash(keys, offset) | COVER_FLAG);
  }

  public static boolean hasCoverFlag(ByteBuffer keys, int offset) {
    return (Records.getValueHash(keys, offset) & COVER_FLAG) != 0
        && Records.getSequence(keys, offset) == Records.ABSENT;
  }

  /** {@code maxValueLength} must be positive. */
  public static void setLimit(ByteBuffer keys, int offset, int maxValueLength) {
    keys.putLong(offset + Records.VALUE_HASH_OFFSET, maxValueLength);
  }

  /** Returns {@link Limits#MAX_VALUE_BYTES} for a key without a limit. */
  public static int getLimit(ByteBuffer keys, int offset) {
    long limit = Records.getValueHash(keys, offset) & ~COVER_FLAG;
    return limit > 0 && Records.getSequence(keys, offset) == Records.ABSENT
        ? (int) Math.min(limit, Limits.MAX_VALUE_BYTES)
        : Limits.MAX_VALUE_BYTES;
  }

  /** Removes the limit and the cover flag of each key in the remaining bytes. */
  public static void clearLimits(ByteBuffer keys) {
    for (int offset = keys.position();
        offset < keys.limit();
        offset += Records.getSize(keys, offset)) {
      keys.putLong(offset + Records.VALUE_HASH_OFFSET, 0);
    }
  }
}
