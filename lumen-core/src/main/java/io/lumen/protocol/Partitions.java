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

  private static final int CRC16_POLYNOMIAL = 0x1021;
  private static final int BYTE_VALUES = 256;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long OPEN_BRACES = LOW_BITS * '{';

  /** Row {@code i} holds the CRC of each byte value followed by {@code i} zero bytes. */
  private static final char[] CRC16_TABLE = buildTable();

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
        ? hashWord(remainder) & (COUNT - 1)
        : hashTag(input, start, end, access);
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

  private static int hashWord(long word) {
    int crc = 0;
    for (int row = 0; row < Long.BYTES; row++) {
      crc ^= CRC16_TABLE[row * BYTE_VALUES + ((int) (word >>> (Byte.SIZE * row)) & 0xFF)];
    }
    return crc;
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

  private static char[] buildTable() {
    char[] table = new char[Long.BYTES * BYTE_VALUES];
    for (int value = 0; value < BYTE_VALUES; value++) {
      int crc = value << Byte.SIZE;
      for (int row = 0; row < Long.BYTES; row++) {
        for (int bit = 0; bit < Byte.SIZE; bit++) {
          crc = (crc << 1) ^ ((crc & 0x8000) == 0 ? 0 : CRC16_POLYNOMIAL);
        }
        table[row * BYTE_VALUES + value] = (char) crc;
      }
    }
    return table;
  }
}
