package io.lumen.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The size limits of keys, values and requests, and the checks that enforce them. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 256;
  public static final int MAX_VALUE_BYTES = 65_536;

  /** Listings and scan pages cannot end within one of the {@link Positions}, so it is bounded. */
  public static final int MAX_KEYS_PER_POSITION = 128;

  public static final int MAX_REQUEST_RECORDS = 10_000;

  /** The limit on the sum of the key and value bytes of one request. */
  public static final int MAX_REQUEST_BYTES = 16 << 20;

  private Limits() {}

  /**
   * Returns the UTF-8 bytes of {@code text}, or throws {@link IllegalArgumentException}. The JDK
   * encodes an unpaired surrogate as '?', which would name another key.
   */
  public static byte[] encodeText(String name, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException(
          name + " has an unpaired surrogate, which UTF-8 cannot encode");
    }
    return bytes;
  }

  /** Throws {@link IllegalArgumentException} unless the key length is within the limit. */
  public static void checkKeyLength(long keyLength) {
    if (keyLength < 1 || keyLength > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "key must be 1 to %d bytes, but is %d bytes".formatted(MAX_KEY_BYTES, keyLength));
    }
  }

  /** Throws {@link IllegalArgumentException} unless the value length is within the limit. */
  public static void checkValueLength(long valueLength) {
    if (valueLength < 0 || valueLength > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "value must be 0 to %d bytes, but is %d bytes".formatted(MAX_VALUE_BYTES, valueLength));
    }
  }

  /** Throws {@link IllegalArgumentException} if the sequence is negative. */
  public static void checkSequence(long sequence) {
    if (sequence < 0) {
      throw new IllegalArgumentException(
          "sequence must be 0 to %d, but is %d".formatted(Long.MAX_VALUE, sequence));
    }
  }

  /** Throws {@link IllegalArgumentException} unless a request of this size is within the limits. */
  public static void checkRequestSize(long recordCount, long byteCount) {
    if (recordCount > MAX_REQUEST_RECORDS) {
      throw new IllegalArgumentException(
          "request must have at most %d records, but has %d"
              .formatted(MAX_REQUEST_RECORDS, recordCount));
    }
    if (byteCount > MAX_REQUEST_BYTES) {
      throw new IllegalArgumentException(
          "request must be at most %d bytes, but is %d bytes"
              .formatted(MAX_REQUEST_BYTES, byteCount));
    }
  }
}
