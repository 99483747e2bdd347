package io.lumen.outage;

import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers the key prefixes of one summary from 0. A lookup allocates nothing, and its probes are
 * bounded, whatever the keys.
 */
final class PrefixTable {
  static final int CAPACITY = 8 << 10;
  static final int NO_ID = -1;

  private static final int SLOT_BITS = Integer.numberOfTrailingZeros(4 * CAPACITY);
  private static final int MAX_PROBE_COUNT = 32;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Open addressing. A slot holds an ID plus 1, or 0 when it is free. */
  private final char[] slots = new char[1 << SLOT_BITS];

  private final List<byte[]> prefixes = new ArrayList<>();
  private final byte[] candidate;

  PrefixTable(int prefixLength) {
    candidate = new byte[prefixLength];
  }

  /** Returns the ID of the prefix of a record's key, or {@link #NO_ID} if it does not fit. */
  int findOrAddPrefix(ByteBuffer buffer, int offset) {
    int length = Math.min(candidate.length, Records.getKeyLength(buffer, offset));
    long hash = length;
    for (int index = 0; index < length; index++) {
      candidate[index] = buffer.get(offset + Records.HEADER_BYTES + index);
      hash = (Long.rotateLeft(hash, Integer.SIZE) ^ candidate[index]) * HASH_MULTIPLIER;
    }
    int homeSlot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    for (int distance = 0; distance < MAX_PROBE_COUNT; distance++) {
      int slot = (homeSlot + distance) & (slots.length - 1);
      if (slots[slot] == 0) {
        return addPrefix(slot, length);
      }
      byte[] prefix = prefixes.get(slots[slot] - 1);
      if (Arrays.equals(prefix, 0, prefix.length, candidate, 0, length)) {
        return slots[slot] - 1;
      }
    }
    return NO_ID;
  }

  private int addPrefix(int slot, int length) {
    if (prefixes.size() == CAPACITY) {
      return NO_ID;
    }
    prefixes.add(Arrays.copyOf(candidate, length));
    slots[slot] = (char) prefixes.size();
    return prefixes.size() - 1;
  }

  byte[] getPrefix(int id) {
    return prefixes.get(id);
  }

  int getSize() {
    return prefixes.size();
  }
}
