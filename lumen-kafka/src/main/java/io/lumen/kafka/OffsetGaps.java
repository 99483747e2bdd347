package io.lumen.kafka;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Ascending offset ranges of one topic partition that contain every skipped record of one replica
 * set. A range may also contain stored records; writing those again changes nothing.
 */
final class OffsetGaps {
  /** Bounds the memory. Beyond it, the last range grows instead. */
  static final int MAX_RANGE_COUNT = 16;

  private static final class Range {
    long startOffset;

    /** Exclusive. */
    long endOffset;

    Range(long startOffset) {
      this.startOffset = startOffset;
    }
  }

  private final Deque<Range> ranges = new ArrayDeque<>();

  /**
   * Adds an offset above all others.
   *
   * @param isContinuation whether the replica set's previous record was skipped too
   */
  void addOffset(long offset, boolean isContinuation) {
    if (ranges.isEmpty() || (!isContinuation && ranges.size() < MAX_RANGE_COUNT)) {
      ranges.add(new Range(offset));
    }
    ranges.getLast().endOffset = offset + 1;
  }

  /** Adds a range at any position. It absorbs every range that begins before its end. */
  void addRange(long startOffset, long endOffset) {
    var merged = new Range(startOffset);
    merged.endOffset = endOffset;
    while (ranges.size() >= MAX_RANGE_COUNT || getFirstOffset() <= merged.endOffset) {
      Range first = ranges.removeFirst();
      merged.startOffset = Math.min(merged.startOffset, first.startOffset);
      merged.endOffset = Math.max(merged.endOffset, first.endOffset);
    }
    ranges.addFirst(merged);
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns the lowest offset, or {@link Long#MAX_VALUE} if there is none. */
  long getFirstOffset() {
    return ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().startOffset;
  }

  void removeOffsetsBelow(long offset) {
    while (!ranges.isEmpty() && ranges.getFirst().endOffset <= offset) {
      ranges.removeFirst();
    }
    if (getFirstOffset() < offset) {
      ranges.getFirst().startOffset = offset;
    }
  }

  void removeOffsetsFrom(long offset) {
    ranges.removeIf(range -> range.startOffset >= offset);
    ranges.forEach(range -> range.endOffset = Math.min(range.endOffset, offset));
  }
}
