package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lumen.protocol.Limits;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;

/**
 * One version of one meter. The arrays are not copied; equality compares their content, and ignores
 * the receive time.
 *
 * @param key 1 to 256 opaque bytes
 * @param sequence 0 to 2^63-1; a higher sequence replaces a lower one
 * @param value up to 65,536 opaque bytes
 * @param receivedAt the time that the writer stated, or else when a home first stored this version,
 *     in whole seconds by that node's clock; {@link Instant#EPOCH} if release 0.1.0 stored it. A
 *     write ignores it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Reading(byte[] key, long sequence, byte[] value, Instant receivedAt) {
  /** Creates a reading to write. */
  public Reading(byte[] key, long sequence, byte[] value) {
    this(key, sequence, value, Instant.EPOCH);
  }

  /** Creates a reading whose key is the UTF-8 encoding of {@code key}. */
  public Reading(String key, long sequence, byte[] value) {
    this(Limits.encodeText("key", key), sequence, value);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Reading reading
        && sequence == reading.sequence
        && Arrays.equals(key, reading.key)
        && Arrays.equals(value, reading.value);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(key), sequence, Arrays.hashCode(value));
  }

  @Override
  public String toString() {
    return "Reading[key=%s, sequence=%d, valueLength=%d]"
        .formatted(new String(key, UTF_8), sequence, value.length);
  }
}
