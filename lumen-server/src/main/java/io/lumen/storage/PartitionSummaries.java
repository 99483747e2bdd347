package io.lumen.storage;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import java.util.Arrays;

/**
 * What every write needs of its {@link SubTable}, as a pair of words in an array that stays in the
 * cache: where the slots are, and the digest. The objects are several times as large.
 *
 * <p>Each partition has a pair, with the digest of all its keys. A partition of several sub-tables
 * also has a directory with a pair for each hash prefix. All pairs of one sub-table name its slots,
 * and the XOR of their digests is its digest, if {@link SubTable#hasTotals}. Intervals are always
 * those of a sub-table.
 */
final class PartitionSummaries {
  private static final int SLOT_BITS_SHIFT = 56;

  /** In a partition's slots word: a record was stored since {@link #pollLastChangeCommit}. */
  private static final long CHANGED_FLAG = 1;

  private static final long ADDRESS_MASK = (1L << SLOT_BITS_SHIFT) - 1;
  private static final long[] NO_DIRECTORY = {};

  /** The slots word of a partition with a directory is -2 times the number of prefix bits. */
  private final long[] words = new long[2 * Partitions.COUNT];

  private final long[][] directories = new long[Partitions.COUNT][];
  private final long[] lastChangeCommits = new long[Partitions.COUNT];

  PartitionSummaries() {
    Arrays.fill(directories, NO_DIRECTORY);
  }

  /** Loads the pairs of the records {@code [start, end)} into the cache, in a loop of its own. */
  void prefetchPairs(RecordBatch batch, int start, int end) {
    long sum = 0;
    for (int index = start; index < end; index++) {
      sum += words[2 * batch.getPartition(index)];
    }
    Prefetcher.consume((int) sum);
  }

  /** Returns the slots' native address and size in one word, or 0 if they have no address. */
  long getSlots(int partition, long keyHash) {
    long slots = words[2 * partition];
    return slots >= 0
        ? slots & ~CHANGED_FLAG
        : directories[partition][getPairIndex(slots, keyHash)];
  }

  /** Returns the native address of the cache line {@code distance} after the key's home line. */
  static long getLineAddress(long slots, long keyHash, int distance) {
    long slot =
        ((keyHash + distance) * SubTable.SLOTS_PER_LINE)
            & ((1L << (slots >>> SLOT_BITS_SHIFT)) - 1);
    return (slots & ADDRESS_MASK) + slot * SubTable.SLOT_BYTES;
  }

  /** Reports each stored record, also if {@code change} is 0. */
  void changeDigest(int partition, long keyHash, long change) {
    words[2 * partition + 1] ^= change;
    long slots = words[2 * partition];
    words[2 * partition] = slots | CHANGED_FLAG;
    if (slots < 0) {
      directories[partition][getPairIndex(slots, keyHash) + 1] ^= change;
    }
  }

  /**
   * Returns an upper bound of the last commit that stored a record of the partition, which {@code
   * pendingCommit} also is. An exact number would cost each write another cache miss. Concurrent
   * scans call it.
   */
  synchronized long pollLastChangeCommit(int partition, long pendingCommit) {
    if ((words[2 * partition] & CHANGED_FLAG) != 0) {
      words[2 * partition] &= ~CHANGED_FLAG;
      lastChangeCommits[partition] = pendingCommit;
    }
    return lastChangeCommits[partition];
  }

  void setSlots(long start, long end, long nativeAddress, int slotBits) {
    long slots = nativeAddress == 0 ? 0 : nativeAddress | (long) slotBits << SLOT_BITS_SHIFT;
    int partition = Positions.getPartition(start);
    if (words[2 * partition] >= 0) {
      words[2 * partition] = slots | CHANGED_FLAG;
      return;
    }
    for (int index = findPair(start), last = findPair(end - 1); index <= last; index += 2) {
      directories[partition][index] = slots;
    }
  }

  long getDigest(int partition) {
    return words[2 * partition + 1];
  }

  long getDigest(long start, long end) {
    int partition = Positions.getPartition(start);
    if (words[2 * partition] >= 0) {
      return getDigest(partition);
    }
    long digest = 0;
    for (int index = findPair(start), last = findPair(end - 1); index <= last; index += 2) {
      digest ^= directories[partition][index + 1];
    }
    return digest;
  }

  /** Sets the digest of a sub-table. That of the partition stays. */
  void setDigest(long start, long end, long digest) {
    long change = digest ^ getDigest(start, end);
    if (change != 0) {
      directories[Positions.getPartition(start)][findPair(start) + 1] ^= change;
    }
  }

  /** Adds one bit to the prefixes of the partition's directory. */
  void doubleDirectory(int partition) {
    long[] pairs =
        words[2 * partition] < 0
            ? directories[partition]
            : Arrays.copyOfRange(words, 2 * partition, 2 * partition + 2);
    long[] doubled = new long[2 * pairs.length];
    for (int index = 0; index < pairs.length; index += 2) {
      doubled[2 * index] = pairs[index] & ~CHANGED_FLAG;
      doubled[2 * index + 1] = pairs[index + 1];
      doubled[2 * index + 2] = doubled[2 * index];
    }
    directories[partition] = doubled;
    words[2 * partition] = -2L * Integer.numberOfTrailingZeros(pairs.length) | CHANGED_FLAG;
  }

  void clear(int partition) {
    words[2 * partition] = 0;
    words[2 * partition + 1] = 0;
    directories[partition] = NO_DIRECTORY;
  }

  private int findPair(long position) {
    long keyHash = position << (Long.SIZE - Positions.HASH_BITS);
    return getPairIndex(words[2 * Positions.getPartition(position)], keyHash);
  }

  private static int getPairIndex(long slotsWord, long keyHash) {
    return 2 * (int) (keyHash >>> (Long.SIZE + (slotsWord >> 1)));
  }
}
