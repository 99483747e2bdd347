package io.lumen.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Maps a key to one of the ring's positions, exactly as Redis Cluster maps it to a slot. */
public final class Partitions {
  public static final int COUNT = 16_384;

  private static final int CRC16_POLYNOMIAL = 0x1021;
  private static final char[] CRC16_TABLE = buildTable();

  private Partitions() {}

  public static int compute(byte[] key) {
    return compute(ByteBuffer.wrap(key).order(ByteOrder.LITTLE_ENDIAN), 0, key.length);
  }

  /** Hashes the key, or only its hash tag: the non-empty text in its first pair of braces. */
  public static int compute(ByteBuffer buffer, int keyOffset, int keyLength) {
    int end = keyOffset + keyLength;
    int open = findByte(buffer, keyOffset, end, '{');
    int close = findByte(buffer, open + 1, end, '}');
    boolean hasTag = close < end && close > open + 1;
    return computeCrc16(buffer, hasTag ? open + 1 : keyOffset, hasTag ? close : end) % COUNT;
  }

  /** Returns the index of the first {@code expected} byte, or {@code end}. */
  private static int findByte(ByteBuffer buffer, int start, int end, char expected) {
    for (int index = start; index < end; index++) {
      if (buffer.get(index) == expected) {
        return index;
      }
    }
    return end;
  }

  private static int computeCrc16(ByteBuffer buffer, int start, int end) {
    int crc = 0;
    for (int index = start; index < end; index++) {
      crc = ((crc << 8) & 0xFFFF) ^ CRC16_TABLE[((crc >>> 8) ^ buffer.get(index)) & 0xFF];
    }
    return crc;
  }

  private static char[] buildTable() {
    char[] table = new char[256];
    for (int value = 0; value < table.length; value++) {
      int crc = value << 8;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc << 1) ^ ((crc & 0x8000) == 0 ? 0 : CRC16_POLYNOMIAL);
      }
      table[value] = (char) crc;
    }
    return table;
  }
}
