package io.lumen.ring;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import java.util.List;
import java.util.stream.Stream;

/** The consecutive partitions from {@code first} to {@code last}, inclusive. */
public record PartitionRange(int first, int last) {
  /** Every partition. */
  public static final PartitionRange ALL = new PartitionRange(0, Partitions.COUNT - 1);

  /** Throws {@link IllegalArgumentException} unless it has partitions, all of which exist. */
  public void checkBounds() {
    if (first < 0 || getSize() < 1 || last >= Partitions.COUNT) {
      throw new IllegalArgumentException(
          "partitions must satisfy 0 <= first <= last <= %d, but first=%d, last=%d"
              .formatted(Partitions.COUNT - 1, first, last));
    }
  }

  public int getSize() {
    return last - first + 1;
  }

  /** Returns at most {@code partCount} ranges that cover this one, in order. */
  public List<PartitionRange> split(int partCount) {
    int size = (getSize() + partCount - 1) / partCount;
    return Stream.iterate(first, start -> start <= last, start -> start + size)
        .map(start -> new PartitionRange(start, Math.min(last, start + size - 1)))
        .toList();
  }

  public long getStartPosition() {
    return Positions.getStart(first);
  }

  /** Returns the position after the last one of the range. */
  public long getEndPosition() {
    return Positions.getStart(last + 1);
  }

  public static ByteSink encodeRanges(ByteSink sink, List<PartitionRange> ranges) {
    sink.putInt(ranges.size());
    ranges.forEach(range -> sink.putShort(range.first()).putShort(range.last()));
    return sink;
  }

  public static List<PartitionRange> decodeRanges(ByteSource source) {
    List<PartitionRange> ranges =
        Stream.generate(
                () -> new PartitionRange(source.getUnsignedShort(), source.getUnsignedShort()))
            .limit(source.getCount())
            .toList();
    ranges.forEach(it -> Positions.checkInterval(it.getStartPosition(), it.getEndPosition()));
    return ranges;
  }
}
