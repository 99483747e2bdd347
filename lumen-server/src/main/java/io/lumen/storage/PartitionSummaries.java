package io.lumen.storage;

import io.lumen.protocol.Partitions;

/**
 * What every write needs of its partition, side by side in one array that stays in the cache: where
 * the slots are, and the digest. The {@link PartitionIndex} objects are four times as large.
 */
final class PartitionSummaries {
  private static final int SLOT_BITS_SHIFT = 56;
  private static final long ADDRESS_MASK = (1L << SLOT_BITS_SHIFT) - 1;

  /** For each partition, its slots and then its digest. */
  private final long[] words = new long[2 * Partitions.COUNT];

  /** Returns the slots' native address and size in one word, or 0 if they have no address. */
  long getSlots(int partition) {
    return words[2 * partition];
  }

  void setSlots(int partition, long nativeAddress, int slotBits) {
    words[2 * partition] =
        nativeAddress == 0 ? 0 : nativeAddress | (long) slotBits << SLOT_BITS_SHIFT;
  }

  /** Returns the native address of the slot {@code distance} after the key's home slot. */
  static long getSlotAddress(long slots, long keyHash, int distance) {
    int slotBits = (int) (slots >>> SLOT_BITS_SHIFT);
    long slot = ((keyHash >>> (Long.SIZE - slotBits)) + distance) & ((1L << slotBits) - 1);
    return (slots & ADDRESS_MASK) + slot * PartitionIndex.SLOT_BYTES;
  }

  long getDigest(int partition) {
    return words[2 * partition + 1];
  }

  void changeDigest(int partition, long change) {
    words[2 * partition + 1] ^= change;
  }

  void clear(int partition) {
    words[2 * partition] = 0;
    words[2 * partition + 1] = 0;
  }
}
