package io.lumen.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Generates keys and values. A value is a pseudorandom, incompressible function of its meter and
 * sequence, so an answer is checked without storing what was written. Not thread-safe.
 */
final class MeterData {
  /** Runs number their readings from the time of day, so lower sequences are not from a run. */
  static final long MIN_GENERATED_SEQUENCE = 1L << 60;

  /** Reserved for generated load: its sequences would supersede all writes of a real meter. */
  private static final byte[] KEY_PREFIX = "lumen-bench:".getBytes(US_ASCII);

  private static final int MIN_DIGITS = 8;
  private static final int MAX_DIGITS = 10;
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private final byte[] keyBytes = new byte[KEY_PREFIX.length + MAX_DIGITS];
  private final ByteBuffer key = ByteBuffer.wrap(keyBytes).order(ByteOrder.LITTLE_ENDIAN);
  private final ByteBuffer value;

  MeterData(int maxValueSize) {
    System.arraycopy(KEY_PREFIX, 0, keyBytes, 0, KEY_PREFIX.length);
    value = ByteBuffer.allocate(maxValueSize + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  static String formatKey(int meter) {
    var data = new MeterData(0);
    return new String(data.keyBytes, 0, data.encodeKey(meter), US_ASCII);
  }

  /**
   * Writes the key, such as {@code lumen-bench:00001234}, to {@link #getKey}, and returns its
   * length.
   */
  int encodeKey(int meter) {
    int digitCount = meter < 100_000_000 ? MIN_DIGITS : Integer.toString(meter).length();
    int remainder = meter;
    for (int index = KEY_PREFIX.length + digitCount - 1; index >= KEY_PREFIX.length; index--) {
      keyBytes[index] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    }
    return KEY_PREFIX.length + digitCount;
  }

  ByteBuffer getKey() {
    return key;
  }

  /** Returns a reused buffer that starts with the value. A shorter value is a prefix. */
  ByteBuffer encodeValue(int meter, long sequence, int size) {
    long state = mix(sequence) ^ mix(meter + GOLDEN_GAMMA);
    for (int offset = 0; offset < size; offset += Long.BYTES) {
      state += GOLDEN_GAMMA;
      value.putLong(offset, mix(state));
    }
    return value;
  }

  /** Returns whether the record has this meter's key. */
  boolean hasKey(ByteBuffer buffer, int offset, int meter) {
    ByteBuffer actual =
        buffer.slice(offset + Records.HEADER_BYTES, Records.getKeyLength(buffer, offset));
    return actual.equals(key.slice(0, encodeKey(meter)));
  }

  /** Returns whether every value byte of the record is the one generated for its sequence. */
  boolean hasValue(ByteBuffer buffer, int offset, int meter) {
    int size = Records.getValueLength(buffer, offset);
    int valueOffset = offset + Records.HEADER_BYTES + Records.getKeyLength(buffer, offset);
    ByteBuffer expected = encodeValue(meter, Records.getSequence(buffer, offset), size);
    return buffer.slice(valueOffset, size).equals(expected.slice(0, size));
  }

  /** A bijective 64-bit finalizer. */
  static long mix(long input) {
    long bits = (input ^ (input >>> 32)) * 0xD6E8FEB86659FD93L;
    bits = (bits ^ (bits >>> 32)) * 0xD6E8FEB86659FD93L;
    return bits ^ (bits >>> 32);
  }
}
