package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import java.util.BitSet;

/**
 * The keys of one read for which a home has truncated the value. A vote lists them after its
 * records, each as an int16 index and a boolean that is false.
 */
public final class ReadExceptions {
  private final int keyCount;
  private final BitSet truncatedIndexes = new BitSet();

  ReadExceptions(int keyCount) {
    this.keyCount = keyCount;
  }

  public static void appendTruncation(ByteSink sink, int index) {
    sink.putShort(index).putBoolean(false);
  }

  /**
   * Returns false if the reply is no vote. A home of release 0.4.0 sets the boolean for a key that
   * a pending reset may erase.
   */
  boolean decodeEntries(ByteSource source) {
    while (source.hasRemaining()) {
      int index = source.getUnsignedShort();
      if (index >= keyCount) {
        throw new ProtocolException(
            "Invalid read exception: index=%d, keyCount=%d".formatted(index, keyCount));
      } else if (source.getBoolean()) {
        return false;
      }
      truncatedIndexes.set(index);
    }
    return true;
  }

  boolean isTruncated(int index) {
    return truncatedIndexes.get(index);
  }
}
