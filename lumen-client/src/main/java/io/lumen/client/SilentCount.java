package io.lumen.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The number of silent keys that begin with a prefix. Equality compares the prefix's content.
 *
 * @param prefix the first bytes of the keys, or the whole of a shorter key
 * @param count the number of keys
 */
@SuppressWarnings("ArrayRecordComponent")
public record SilentCount(byte[] prefix, long count) {
  @Override
  public boolean equals(Object other) {
    return other instanceof SilentCount that
        && count == that.count
        && Arrays.equals(prefix, that.prefix);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(prefix) + Long.hashCode(count);
  }

  @Override
  public String toString() {
    return "SilentCount[prefix=%s, count=%d]".formatted(new String(prefix, UTF_8), count);
  }
}
