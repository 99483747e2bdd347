package io.lumen.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * Decides where a task reads one topic partition, and which of the records it writes. The records
 * of a full replica set are skipped, so that they delay no others and take no heap: Kafka still has
 * them. Once that set has room, the consumer seeks back and <em>replays</em> them, in time slices
 * that alternate with new records (journal/decisions/kafka-isolation.md).
 *
 * <p>Invariant: the consumer has delivered every record from the start of the replay to {@code
 * position}, and no set in {@code replayedSets} had a gap before that start.
 */
final class PartitionCursor {
  static final long REPLAY_SLICE_NANOS = MILLISECONDS.toNanos(250);
  static final long NEW_RECORDS_SLICE_NANOS = 2 * REPLAY_SLICE_NANOS;

  /** Reading this many records costs about as much as a seek, which discards a fetch. */
  static final long MIN_SEEK_DISTANCE = 10_000;

  private final Map<Integer, OffsetGaps> gapsBySet = new HashMap<>();

  /** The offsets of each replica set's evicted records. They are not yet in its gaps. */
  private final Map<Integer, LongSummaryStatistics> evictedOffsetsBySet = new HashMap<>();

  /** The same for records whose last attempt may have failed because the replica set stalled. */
  private final Map<Integer, LongSummaryStatistics> stalledOffsetsBySet = new HashMap<>();

  /** The same for records that are ahead of the clock. */
  private final Map<Integer, LongSummaryStatistics> earlyOffsetsBySet = new HashMap<>();

  /** The Unix time at which the first of each replica set's early records can be written. */
  private final Map<Integer, Long> requeueMillisBySet = new HashMap<>();

  private final List<Map<Integer, LongSummaryStatistics>> evictionMaps =
      List.of(evictedOffsetsBySet, stalledOffsetsBySet, earlyOffsetsBySet);

  /** The replica sets that have records in this topic partition. */
  private final BitSet knownSets = new BitSet();

  /** The replica sets whose latest record was skipped. */
  private final BitSet skippingSets = new BitSet();

  private final BitSet replayedSets = new BitSet();

  /** The lowest offset that the consumer can deliver next. */
  private long position;

  /** The offset after the highest delivered one. */
  private long endOffset;

  private boolean isReplaying;
  private long replayStartOffset;
  private long sliceStartNanos;

  /**
   * Call it before {@link #advanceTo} for the consecutive records of one poll. Returns whether any
   * of them is delivered for the first time.
   */
  boolean beginRun(long firstOffset, long lastOffset) {
    if (firstOffset < position) {
      // Connect or the consumer has rewound, so the records from here on count as new.
      gapsBySet.values().forEach(gaps -> gaps.removeOffsetsFrom(firstOffset));
      replayedSets.clear();
      endOffset = firstOffset;
    }
    return lastOffset >= endOffset;
  }

  /** Notes a delivered record, and returns whether this is its first delivery. */
  boolean advanceTo(long offset) {
    position = offset + 1;
    if (offset < endOffset) {
      return false;
    }
    if (!replayedSets.isEmpty()) {
      removeReplayedOffsets();
      replayedSets.clear();
    }
    endOffset = position;
    return true;
  }

  /** Returns whether to write a record at its first delivery. If not, it is added to the gaps. */
  boolean admitNewRecord(int setIndex, long offset, BitSet fullSets) {
    knownSets.set(setIndex);
    boolean isFull = fullSets.get(setIndex);
    if (isFull) {
      gapsBySet
          .computeIfAbsent(setIndex, unused -> new OffsetGaps())
          .addOffset(offset, skippingSets.get(setIndex));
    }
    skippingSets.set(setIndex, isFull);
    return !isFull;
  }

  /** Returns whether to write a record that was delivered before. */
  boolean admitReplayedRecord(int setIndex, long offset) {
    if (!replayedSets.get(setIndex)) {
      return false;
    }
    OffsetGaps gaps = getGaps(setIndex);
    gaps.removeOffsetsBelow(offset);
    return gaps.getFirstOffset() == offset;
  }

  /** Notes a record that was refused and has left the heap. */
  void addEvictedOffset(int setIndex, long offset, boolean isPromptRefusal) {
    (isPromptRefusal ? evictedOffsetsBySet : stalledOffsetsBySet)
        .computeIfAbsent(setIndex, unused -> new LongSummaryStatistics())
        .accept(offset);
  }

  /** Notes a record that has left the heap, because it is ahead of the clock. */
  void addEarlyOffset(int setIndex, long offset, long requeueMillis) {
    earlyOffsetsBySet
        .computeIfAbsent(setIndex, unused -> new LongSummaryStatistics())
        .accept(offset);
    requeueMillisBySet.merge(setIndex, requeueMillis, Math::min);
  }

  /** Adds early records to the gaps once one of them is due. That interrupts no replay. */
  void requeueEarlyOffsets(long unixMillis) {
    requeueOffsets(
        earlyOffsetsBySet,
        set ->
            unixMillis >= requireNonNull(requeueMillisBySet.get(set))
                && !gapsBySet.containsKey(set));
    requeueMillisBySet.keySet().retainAll(earlyOffsetsBySet.keySet());
  }

  /**
   * Adds evicted records to the gaps of each replica set that has no blocked batch. An earlier
   * replay would only fill the set with refused records again, unless the set is in {@code
   * acceptingSets}; that starts a replay, but does not interrupt one. Records that a stall may have
   * caused include overwrites, so they are also added once the set is in {@code recoveredSets}.
   */
  void requeueEvictedOffsets(
      IntPredicate isSetBlocked, BitSet acceptingSets, BitSet recoveredSets) {
    IntPredicate isSetReady =
        isSetBlocked.negate().or(set -> acceptingSets.get(set) && !gapsBySet.containsKey(set));
    requeueOffsets(evictedOffsetsBySet, isSetReady);
    requeueOffsets(stalledOffsetsBySet, isSetReady.or(recoveredSets::get));
  }

  private void requeueOffsets(
      Map<Integer, LongSummaryStatistics> offsetsBySet, IntPredicate isSetReady) {
    for (int setIndex : List.copyOf(offsetsBySet.keySet())) {
      if (!isSetReady.test(setIndex)) {
        continue;
      }
      LongSummaryStatistics offsets = requireNonNull(offsetsBySet.remove(setIndex));
      // After a rewind of the consumer, the records from endOffset on are delivered as new.
      if (offsets.getMin() < endOffset) {
        removeReplayedOffsets();
        replayedSets.clear(setIndex);
        gapsBySet
            .computeIfAbsent(setIndex, unused -> new OffsetGaps())
            .addRange(offsets.getMin(), Math.min(offsets.getMax() + 1, endOffset));
      }
    }
  }

  /** Forgets the skipped and evicted records below {@code offset}. */
  void removeGapsBelow(long offset) {
    gapsBySet.values().forEach(gaps -> gaps.removeOffsetsBelow(offset));
    for (var offsetsBySet : evictionMaps) {
      offsetsBySet.values().removeIf(offsets -> offsets.getMax() < offset);
      offsetsBySet.replaceAll(
          (setIndex, offsets) ->
              LongStream.of(Math.max(offset, offsets.getMin()), offsets.getMax())
                  .summaryStatistics());
    }
  }

  boolean hasGaps() {
    return !gapsBySet.isEmpty() || evictionMaps.stream().anyMatch(it -> !it.isEmpty());
  }

  /** Returns {@link Long#MAX_VALUE} if no record is skipped or evicted. */
  long getFirstSkippedOffset() {
    return LongStream.concat(
            gapsBySet.values().stream().mapToLong(OffsetGaps::getFirstOffset),
            evictionMaps.stream()
                .flatMap(it -> it.values().stream())
                .mapToLong(LongSummaryStatistics::getMin))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Call it after each poll. The consumer must seek to the result before the next one. */
  OptionalLong planSeek(long nowNanos, BitSet fullSets) {
    if (gapsBySet.isEmpty()) {
      sliceStartNanos = nowNanos;
      return OptionalLong.empty();
    }
    removeReplayedOffsets();
    gapsBySet.values().removeIf(OffsetGaps::isEmpty);
    var readySets = new BitSet();
    gapsBySet.keySet().forEach(readySets::set);
    readySets.andNot(fullSets);
    replayedSets.and(readySets);
    if (isReplaying) {
      if (position == replayStartOffset) {
        // The slice begins with the first fetch, which may wait for a long poll.
        sliceStartNanos = nowNanos;
      }
      return canContinueReplay(nowNanos, fullSets) ? OptionalLong.empty() : stopReplay(nowNanos);
    }
    return readySets.isEmpty() || nowNanos - sliceStartNanos < NEW_RECORDS_SLICE_NANOS
        ? OptionalLong.empty()
        : startReplay(nowNanos, readySets);
  }

  private boolean canContinueReplay(long nowNanos, BitSet fullSets) {
    boolean isDelayingOthers =
        nowNanos - sliceStartNanos >= REPLAY_SLICE_NANOS
            && knownSets.stream().anyMatch(set -> !replayedSets.get(set) && !fullSets.get(set));
    return !isDelayingOthers
        && getFirstOffsets(replayedSets).anyMatch(offset -> offset < position + MIN_SEEK_DISTANCE);
  }

  /** The latest gaps go first, so that a set that is far behind does not starve the others. */
  private OptionalLong startReplay(long nowNanos, BitSet readySets) {
    long[] offsets = getFirstOffsets(readySets).sorted().toArray();
    int index = offsets.length - 1;
    while (index > 0 && offsets[index] - offsets[index - 1] < MIN_SEEK_DISTANCE) {
      index--;
    }
    position = offsets[index];
    readySets.stream()
        .filter(set -> getGaps(set).getFirstOffset() >= position)
        .forEach(replayedSets::set);
    isReplaying = true;
    replayStartOffset = position;
    sliceStartNanos = nowNanos;
    return OptionalLong.of(position);
  }

  private OptionalLong stopReplay(long nowNanos) {
    isReplaying = false;
    replayedSets.clear();
    sliceStartNanos = nowNanos;
    if (endOffset - position < MIN_SEEK_DISTANCE) {
      return OptionalLong.empty();
    }
    // Connect takes a seek's offset as committed, and so would not commit endOffset on an idle
    // topic.
    position = endOffset - 1;
    return OptionalLong.of(position);
  }

  private void removeReplayedOffsets() {
    replayedSets.stream().forEach(set -> getGaps(set).removeOffsetsBelow(position));
  }

  private LongStream getFirstOffsets(BitSet sets) {
    return sets.stream().mapToLong(set -> getGaps(set).getFirstOffset());
  }

  private OffsetGaps getGaps(int setIndex) {
    return requireNonNull(gapsBySet.get(setIndex));
  }
}
