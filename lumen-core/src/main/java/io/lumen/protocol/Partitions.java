package io.lumen.protocol;

import com.dynatrace.hash4j.hashing.ByteAccess;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Maps a key to one of the ring's positions, exactly as Redis Cluster maps it to a slot. A router
 * and a coordinator do this for every record, so keys are processed eight bytes at a time.
 */
public final class Partitions {
  public static final int COUNT = 16_384;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long OPEN_BRACES = LOW_BITS * '{';

  private Partitions() {}

  public static int compute(byte[] key) {
    return compute(ByteBuffer.wrap(key).order(ByteOrder.LITTLE_ENDIAN), 0, key.length);
  }

  /** Hashes a key in a little-endian buffer. */
  public static int compute(ByteBuffer buffer, int keyOffset, int keyLength) {
    return compute(buffer, keyOffset, keyLength, Records.BUFFER_ACCESS);
  }

  /** Hashes a key, or only its hash tag: the non-empty text in its first pair of braces. */
  public static <T> int compute(T input, long keyOffset, int keyLength, ByteAccess<T> access) {
    return hashRange(input, keyOffset, keyOffset + keyLength, HIGH_BITS, access);
  }

  /** {@code braceMask} is {@link #HIGH_BITS} to look for a hash tag, or 0 not to. */
  private static <T> int hashRange(
      T input, long start, long end, long braceMask, ByteAccess<T> access) {
    // The CRC starts at 0, so leading zero bytes do not change it: they pad the first word.
    int headLength = (int) (end - start) & (Long.BYTES - 1);
    long remainder = readHead(input, start, end, headLength, access);
    long braces = markBraces(remainder);
    // addExact keeps the compiler from unrolling the loop, which typically runs once or twice.
    for (long offset = start + headLength;
        offset < end;
        offset = Math.addExact(offset, Long.BYTES)) {
      long word = Long.reverseBytes(access.getLong(input, offset));
      braces |= markBraces(word);
      remainder = appendZeroWord(remainder) ^ word;
    }
    return (braces & braceMask) == 0
        ? (int) hashWord(remainder)
        : hashTag(input, start, end, access);
  }

  /**
   * Hashes the first {@code keyCount} keys of {@code columns}, in loops that the compiler
   * vectorizes. Returns false, with undefined {@code partitions}, if a key may have a hash tag.
   *
   * @param columns column {@code i} has each key's big-endian word that ends {@code 8 * i} bytes
   *     before the key's end, with zeros before its start. The columns are overwritten.
   */
  public static boolean tryComputeAll(
      long[][] columns, int columnCount, int keyCount, int[] partitions) {
    for (int column = 0; column < columnCount; column++) {
      if (hasBrace(columns[column], keyCount)) {
        return false;
      }
    }
    long[] remainders = columns[columnCount - 1];
    for (int column = columnCount - 2; column >= 0; column--) {
      appendWords(remainders, columns[column], keyCount);
    }
    hashWords(remainders, keyCount, partitions);
    return true;
  }

  private static boolean hasBrace(long[] words, int count) {
    long braces = 0;
    for (int index = 0; index < count; index++) {
      braces |= markBraces(words[index]);
    }
    return (braces & HIGH_BITS) != 0;
  }

  private static void appendWords(long[] remainders, long[] words, int count) {
    for (int index = 0; index < count; index++) {
      remainders[index] = appendZeroWord(remainders[index]) ^ words[index];
    }
  }

  private static void hashWords(long[] words, int count, int[] partitions) {
    for (int index = 0; index < count; index++) {
      partitions[index] = (int) hashWord(words[index]);
    }
  }

  /** Returns a value with one of {@link #HIGH_BITS} if {@code word} has an opening brace. */
  private static long markBraces(long word) {
    long difference = word ^ OPEN_BRACES;
    return (difference - LOW_BITS) & ~difference;
  }

  /**
   * Returns 8 bytes with the same CRC as {@code word} followed by 8 zero bytes: the remainder of
   * their division by x^64 + x^48 + x^20 + 1, the fourth power of the CRC's polynomial. That has so
   * few terms that shifts are faster than tables. The first line's are those of its reciprocal.
   */
  private static long appendZeroWord(long word) {
    long quotient = word ^ word >>> 16 ^ word >>> 32 ^ word >>> 44 ^ word >>> 48;
    return quotient << 48 ^ quotient << 20 ^ quotient;
  }

  /** Returns the first {@code length} bytes as the last bytes of a word. */
  private static <T> long readHead(
      T input, long start, long end, int length, ByteAccess<T> access) {
    if (length > 0 && end - start >= Long.BYTES) {
      return Long.reverseBytes(access.getLong(input, start))
          >>> (Byte.SIZE * (Long.BYTES - length));
    }
    long word = 0;
    for (long offset = start; offset < start + length; offset++) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(access.getByte(input, offset));
    }
    return word;
  }

  /**
   * Returns the low bits of the word's CRC. The quotient is the word times the reciprocal of x^16 +
   * x^12 + x^5 + 1, which is the product of the first, second, fourth and eighth power of that.
   */
  private static long hashWord(long word) {
    long quotient = word ^ word >>> 4 ^ word >>> 11 ^ word >>> 16;
    quotient ^= quotient >>> 8 ^ quotient >>> 22 ^ quotient >>> 32;
    quotient ^= quotient >>> 16 ^ quotient >>> 44;
    quotient ^= quotient >>> 32;
    return (quotient << 12 ^ quotient << 5 ^ quotient) & (COUNT - 1);
  }

  private static <T> int hashTag(T input, long start, long end, ByteAccess<T> access) {
    long open = findByte(input, start, end, '{', access);
    long close = findByte(input, open + 1, end, '}', access);
    boolean hasTag = close < end && close > open + 1;
    return hashRange(input, hasTag ? open + 1 : start, hasTag ? close : end, 0, access);
  }

  /** Returns the index of the first {@code expected} byte, or {@code end}. */
  private static <T> long findByte(
      T input, long start, long end, char expected, ByteAccess<T> access) {
    for (long index = start; index < end; index++) {
      if (access.getByte(input, index) == expected) {
        return index;
      }
    }
    return end;
  }
}
