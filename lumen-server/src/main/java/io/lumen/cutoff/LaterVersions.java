package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;

/**
 * The encoding of a {@link Page}'s live records after the cut-off's time: the hashes of each one's
 * key, version and value. A collision of the first two only makes a value need two voters.
 */
final class LaterVersions {
  static final int ENTRY_BYTES = 3 * Long.BYTES;

  private LaterVersions() {}

  static void appendEntry(ByteSink sink, ByteBuffer buffer, int offset) {
    sink.putLong(Records.hashKey(buffer, offset))
        .putLong(hashVersion(buffer, offset))
        .putLong(Records.getValueHash(buffer, offset));
  }

  static long getKeyHash(ByteBuffer entries, int entryOffset) {
    return entries.getLong(entryOffset);
  }

  /** Returns whether the entry has the version of the record, and another value. */
  static boolean hasOtherValue(ByteBuffer entries, int entryOffset, ByteBuffer buffer, int offset) {
    return entries.getLong(entryOffset + Long.BYTES) == hashVersion(buffer, offset)
        && entries.getLong(entryOffset + 2 * Long.BYTES) != Records.getValueHash(buffer, offset);
  }

  private static long hashVersion(ByteBuffer buffer, int offset) {
    long lifeCycle =
        2 * Records.getGeneration(buffer, offset) + (Records.isTombstone(buffer, offset) ? 1 : 0);
    return lifeCycle * 0x9E3779B97F4A7C15L + Records.getSequence(buffer, offset);
  }
}
