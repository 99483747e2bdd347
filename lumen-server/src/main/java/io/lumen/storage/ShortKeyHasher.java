package io.lumen.storage;

import static org.agrona.UnsafeApi.getInt;
import static org.agrona.UnsafeApi.getLong;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import java.util.stream.IntStream;

/**
 * Computes {@link Records#hashKey} and {@link Records#computePartition} for a whole batch of keys
 * of 9 to 32 bytes, in a third of the time of one call for each. The loop has XXH3's two cases for
 * these lengths inline, and arranges the keys' words for {@link Partitions#tryComputeAll}. See
 * journal/decisions/replica-write-cost.md.
 */
final class ShortKeyHasher {
  private static final int COLUMN_COUNT = 4;
  private static final int MIN_KEY_BYTES = 9;

  /** Reading this many bytes before the end of the shortest key stays within its record. */
  private static final int MAX_KEY_BYTES = COLUMN_COUNT * Long.BYTES;

  private static final long XXH3_LENGTH_PRIME = 0x9E3779B185EBCA87L;
  private static final long XXH3_AVALANCHE_PRIME = 0x165667919E3779F9L;
  private static final long XXH3_SECRET_0 = 0xBE4BA423396CFEB8L;
  private static final long XXH3_SECRET_1 = 0x1CAD21F72C81017CL;
  private static final long XXH3_SECRET_2 = 0xDB979083E96DD4DEL;
  private static final long XXH3_SECRET_3 = 0x1F67B3B7A4A44072L;
  private static final long XXH3_SECRET_4 = 0x78E5C0CC4EE679CBL;
  private static final long XXH3_SECRET_5 = 0x2172FFCC7DD05A82L;
  private static final long XXH3_SECRET_6 = 0x8E2443F7744608B8L;

  /** Element {@code MAX_KEY_BYTES + n} selects the low {@code n} bytes of a word, from 0 to 8. */
  private static final long[] BYTE_MASKS =
      IntStream.range(-MAX_KEY_BYTES, MAX_KEY_BYTES)
          .mapToLong(count -> count >= Long.BYTES ? -1 : ~(-1L << (Byte.SIZE * Math.max(0, count))))
          .toArray();

  private static final ThreadLocal<long[][]> COLUMNS =
      ThreadLocal.withInitial(() -> new long[COLUMN_COUNT][RecordBatch.MAX_RECORDS]);

  private ShortKeyHasher() {}

  /**
   * Fills both arrays for the validated batch whose buffer is at {@code bufferAddress}. Returns
   * false, with undefined content, if a key has another length or may have a hash tag.
   */
  static boolean tryHashKeys(
      RecordBatch batch, long bufferAddress, int[] partitions, long[] keyHashes) {
    long[][] columns = COLUMNS.get();
    long[] column0 = columns[0];
    long[] column1 = columns[1];
    long[] column2 = columns[2];
    long[] column3 = columns[3];
    int keyCount = batch.getCount();
    int maxLength = 0;
    for (int index = 0; index < keyCount; index++) {
      long record = bufferAddress + batch.getOffset(index);
      int length = Records.decodeKeyLength(getInt(record));
      if (length < MIN_KEY_BYTES || length > MAX_KEY_BYTES) {
        return false;
      }
      long key = record + Records.HEADER_BYTES;
      maxLength = Math.max(maxLength, length);
      long hash = length > 2 * Long.BYTES ? mixFourWords(key, length) : mixTwoWords(key, length);
      hash = (hash ^ hash >>> 37) * XXH3_AVALANCHE_PRIME;
      keyHashes[index] = hash ^ hash >>> 32;
      column0[index] = Long.reverseBytes(getLong(key + length - Long.BYTES));
      column1[index] = readPaddedWord(key, length - Long.BYTES);
      column2[index] = readPaddedWord(key, length - 2 * Long.BYTES);
      column3[index] = readPaddedWord(key, length - 3 * Long.BYTES);
    }
    return keyCount == 0
        || Partitions.tryComputeAll(
            columns, Math.ceilDiv(maxLength, Long.BYTES), keyCount, partitions);
  }

  /** Returns the big-endian word that ends at offset {@code end}, with zeros before the key. */
  private static long readPaddedWord(long key, int end) {
    return Long.reverseBytes(getLong(key + end - Long.BYTES)) & BYTE_MASKS[MAX_KEY_BYTES + end];
  }

  private static long mixTwoWords(long key, int length) {
    long low = getLong(key) ^ XXH3_SECRET_3 ^ XXH3_SECRET_4;
    long high = getLong(key + length - Long.BYTES) ^ XXH3_SECRET_5 ^ XXH3_SECRET_6;
    return length + Long.reverseBytes(low) + high + multiplyAndFold(low, high);
  }

  private static long mixFourWords(long key, int length) {
    long tail = key + length - 2 * Long.BYTES;
    return length * XXH3_LENGTH_PRIME
        + multiplyAndFold(getLong(key) ^ XXH3_SECRET_0, getLong(key + Long.BYTES) ^ XXH3_SECRET_1)
        + multiplyAndFold(
            getLong(tail) ^ XXH3_SECRET_2, getLong(tail + Long.BYTES) ^ XXH3_SECRET_3);
  }

  private static long multiplyAndFold(long left, long right) {
    return left * right ^ Math.unsignedMultiplyHigh(left, right);
  }
}
