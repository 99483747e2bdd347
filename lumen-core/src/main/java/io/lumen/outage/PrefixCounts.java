package io.lumen.outage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The numbers of keys by prefix, in the order of the prefixes' unsigned bytes. */
public final class PrefixCounts {
  public static final int MAX_PREFIX_COUNT = 50_000;
  private static final int MAX_PREFIX_BYTES = 2 << 20;

  /** A tree node, an array's header and a count. */
  private static final int ENTRY_BYTES = 76;

  private SortedMap<byte[], Long> countsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
  private int prefixBytes;

  /**
   * Set for a decoded result, whose viewers may wait for memory. Its tree is five times as large.
   */
  private @Nullable ByteBuffer encodedCounts;

  private volatile SoftReference<SortedMap<byte[], Long>> decodedCounts = new SoftReference<>(null);

  /** Returns the most heap of the counts for this prefix length. */
  static long computeMaxHeapBytes(int prefixLength) {
    long prefixCount = Math.min(MAX_PREFIX_COUNT, 1L << (Byte.SIZE * Math.min(prefixLength, 2)));
    return prefixCount * ENTRY_BYTES + Math.min(MAX_PREFIX_BYTES, prefixCount * prefixLength);
  }

  /** Returns counts that cannot be changed. */
  static PrefixCounts decode(ByteSource source) {
    ByteBuffer remainder = source.getRemainder();
    var counts = new PrefixCounts();
    counts.countsByPrefix = Collections.emptySortedMap();
    counts.encodedCounts = new ByteSink(remainder.remaining()).put(remainder).toBuffer();
    counts.decodedCounts = new SoftReference<>(decodeTree(counts.encodedCounts));
    return counts;
  }

  private static SortedMap<byte[], Long> decodeTree(ByteBuffer encoded) {
    var source = new ByteSource(encoded.duplicate().order(encoded.order()));
    var counts = new PrefixCounts();
    while (source.hasRemaining()) {
      counts.add(source.getBytes(), source.getLong());
    }
    return counts.countsByPrefix;
  }

  ByteSink encode(ByteSink sink) {
    getCountsByPrefix().forEach((prefix, count) -> sink.putBytes(prefix).putLong(count));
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
    if (encodedCounts == null) {
      return Collections.unmodifiableSortedMap(countsByPrefix);
    }
    SortedMap<byte[], Long> tree = decodedCounts.get();
    if (tree == null) {
      tree = decodeTree(encodedCounts);
      decodedCounts = new SoftReference<>(tree);
    }
    return Collections.unmodifiableSortedMap(tree);
  }

  public long sumCounts() {
    return getCountsByPrefix().values().stream().mapToLong(Long::longValue).sum();
  }
}
