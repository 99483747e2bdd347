package io.lumen.protocol;

import java.nio.ByteBuffer;

/**
 * A <em>conflict marker</em> stands for a version with two values, of which the saved one is
 * unknown. It is a live record with no value bytes and a reserved value hash, which an empty value
 * does not have. A read returns one at any feature level; storing one needs {@link
 * Versions#LEVEL_5}.
 */
public final class ConflictMarkers {
  /** Explains the CONFLICT of a read. */
  public static final String DESCRIPTION =
      "the key's version has two values, and the saved one is unknown; write a higher version";

  /** "CONFLICT" in ASCII. */
  public static final long VALUE_HASH = 0x5443_494C_464E_4F43L;

  private ConflictMarkers() {}

  /** Appends the marker with the key, version and times of a live record. */
  public static void append(ByteSink sink, ByteBuffer buffer, int offset) {
    int start = sink.getSize();
    Records.appendVersion(sink, buffer, offset);
    sink.getBuffer().putLong(start + Records.VALUE_HASH_OFFSET, VALUE_HASH);
  }

  /** Returns whether a record or a version entry that is not keyed is a marker. */
  public static boolean isMarker(ByteBuffer buffer, int offset) {
    return Records.getValueHash(buffer, offset) == VALUE_HASH
        && Records.getValueLength(buffer, offset) == 0;
  }
}
