package io.lumen.quorum;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import java.util.BitSet;

/**
 * The keys of one read for which a home has not reported a whole record. A vote lists them after
 * its records: an int16 index, and a boolean that is true if the home abstains, and false if it has
 * truncated the value.
 */
public final class ReadExceptions {
  private final byte[] abstentionMasks;
  private final BitSet truncatedIndexes = new BitSet();

  ReadExceptions(int keyCount) {
    abstentionMasks = new byte[keyCount];
  }

  public static void appendAbstention(ByteSink sink, int index) {
    sink.putShort(index).putBoolean(true);
  }

  public static void appendTruncation(ByteSink sink, int index) {
    sink.putShort(index).putBoolean(false);
  }

  void decodeEntries(int homeIndex, ByteSource source) {
    while (source.hasRemaining()) {
      int index = source.getUnsignedShort();
      if (index >= abstentionMasks.length) {
        throw new ProtocolException(
            "Invalid read exception: index=%d, keyCount=%d"
                .formatted(index, abstentionMasks.length));
      } else if (source.getBoolean()) {
        abstentionMasks[index] |= (byte) (1 << homeIndex);
      } else {
        truncatedIndexes.set(index);
      }
    }
  }

  /** Returns the homes whose record at {@code index} is no vote. */
  int getAbstentionMask(int index) {
    return abstentionMasks[index];
  }

  boolean isTruncated(int index) {
    return truncatedIndexes.get(index);
  }
}
