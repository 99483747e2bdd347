package io.lumen.outage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** The numbers of keys by prefix, in the order of the prefixes' unsigned bytes. */
public final class PrefixCounts {
  public static final int MAX_PREFIX_COUNT = 50_000;
  private static final int MAX_PREFIX_BYTES = 2 << 20;

  private final SortedMap<byte[], Long> countsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
  private int prefixBytes;

  static PrefixCounts decode(ByteSource source) {
    var counts = new PrefixCounts();
    while (source.hasRemaining()) {
      counts.add(source.getBytes(), source.getLong());
    }
    return counts;
  }

  ByteSink encode(ByteSink sink) {
    countsByPrefix.forEach((prefix, count) -> sink.putBytes(prefix).putLong(count));
    return sink;
  }

  /** Throws {@link IllegalArgumentException} if there are too many prefixes. */
  public void add(byte[] prefix, long count) {
    int previousSize = countsByPrefix.size();
    countsByPrefix.merge(prefix, count, Long::sum);
    prefixBytes += countsByPrefix.size() > previousSize ? prefix.length : 0;
    if (countsByPrefix.size() > MAX_PREFIX_COUNT || prefixBytes > MAX_PREFIX_BYTES) {
      throw createSizeFailure();
    }
  }

  /** The query's keys have too many prefixes. */
  static final class TooManyPrefixesException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private TooManyPrefixesException(String message) {
      super(message);
    }
  }

  static IllegalArgumentException createSizeFailure() {
    return new TooManyPrefixesException(
        "the silent keys have over %d prefixes, or over %d bytes of them; use a shorter prefix, or a pattern"
            .formatted(MAX_PREFIX_COUNT, MAX_PREFIX_BYTES));
  }

  public SortedMap<byte[], Long> getCountsByPrefix() {
    return Collections.unmodifiableSortedMap(countsByPrefix);
  }

  public long sumCounts() {
    return countsByPrefix.values().stream().mapToLong(Long::longValue).sum();
  }
}
