package io.lumen.routing;

import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the key lists of several homes, with no object per key. */
final class KeyUnion implements IntervalQuery.Collector {
  /** A key list is at most this large in the usual case. */
  private static final int TYPICAL_ENTRY_BYTES = 64;

  /** One home's version entries, which cover the positions before {@code end}. */
  private record KeyList(ByteBuffer versions, long end) {}

  /**
   * The keys of durable lists.
   *
   * @param agreedVersions the versions that every list has, each with its earliest receive time
   * @param disputedKeys the other keys, which only a read can decide
   */
  record Candidates(RecordList agreedVersions, RecordList disputedKeys) {}

  @FunctionalInterface
  private interface EntryVisitor {
    /** {@code keyIndex} is the index of the entry's key in the union. */
    void visit(int keyIndex, ByteBuffer versions, int offset);
  }

  private final List<KeyList> lists = new ArrayList<>();
  private final boolean hasCutoffs;
  private int entryCount;
  private long end;
  private long cutoff = Long.MAX_VALUE;

  private KeyUnion(long requestedEnd, boolean hasCutoffs) {
    end = requestedEnd;
    this.hasCutoffs = hasCutoffs;
  }

  /**
   * Creates the query for about {@code count} keys of the positions {@code [from, to)}.
   *
   * @param filter null to list every key
   * @param pattern null, or the glob of an export
   * @param isExport whether the homes' audit logs show an export instead of a scan
   * @param isStart whether it begins a scan, which the homes' audit logs always show
   */
  static IntervalQuery<KeyUnion> createQuery(
      long from,
      long to,
      int count,
      @Nullable SilenceFilter filter,
      byte @Nullable [] pattern,
      boolean isExport,
      boolean isStart) {
    ByteSink parameters = new ByteSink().putInt(count);
    if (filter != null) {
      filter.encode(parameters);
    }
    if (isExport || isStart) {

      parameters.putBoolean(isExport).putBoolean(isStart);
      if (pattern != null) {
        parameters.putBytes(pattern);
      }
    }
    return new IntervalQuery<>(
        filter == null ? FrameType.LIST_VERSIONS : FrameType.LIST_SILENT,
        from,
        to,
        parameters.toBuffer(),
        count * TYPICAL_ENTRY_BYTES,
        end -> new KeyUnion(end, filter != null));
  }

  /** Copies a list, or throws {@link ProtocolException} if it is malformed. */
  @Override
  public void addReply(long listEnd, ByteSource reply) {
    if (hasCutoffs) {
      cutoff = Math.min(cutoff, reply.getLong());
    }
    ByteBuffer versions = reply.getRemainder();
    ByteBuffer copy = new ByteSink(versions.remaining()).put(versions).toBuffer();
    for (int offset = 0; offset < copy.limit(); entryCount++) {
      offset += Records.checkRecord(copy, offset, copy.limit(), 0);
    }
    lists.add(new KeyList(copy, listEnd));
    end = Math.min(end, listEnd);
  }

  /** Returns the position before which every list is complete. */
  long getEnd() {
    return end;
  }

  /** Returns each key before {@link #getEnd} once, and frees the lists. */
  RecordList takeKeys() {
    return mergeLists((keyIndex, versions, offset) -> {});
  }

  /** Returns the latest receive time that every list counts as silent. */
  long getCutoff() {
    return cutoff;
  }

  /** As {@link #takeKeys}, but separates the keys on which all lists agree. */
  Candidates takeCandidates() {
    int listCount = lists.size();
    int[] agreementCounts = new int[entryCount];
    var firstVersions = new RecordList(entryCount, lists.get(0).versions().limit());
    RecordList keys =
        mergeLists(
            (keyIndex, versions, offset) ->
                agreementCounts[keyIndex] +=
                    mergeVersion(firstVersions, keyIndex, versions, offset) ? 1 : 0);
    IntPredicate isAgreed = index -> isUnanimous(agreementCounts[index], listCount);
    return new Candidates(
        firstVersions.copyRecords(IntStream.range(0, keys.size()).filter(isAgreed).toArray()),
        keys.copyRecords(IntStream.range(0, keys.size()).filter(isAgreed.negate()).toArray()));
  }

  private static boolean isUnanimous(int agreementCount, int listCount) {
    return agreementCount == listCount;
  }

  /**
   * Returns whether the entry is its key's first or equals that, and keeps the earlier received.
   */
  private static boolean mergeVersion(
      RecordList firstVersions, int keyIndex, ByteBuffer versions, int offset) {
    if (keyIndex == firstVersions.size()) {
      firstVersions.set(keyIndex, versions, offset);
      return true;
    }
    int firstOffset = firstVersions.getOffset(keyIndex);
    boolean isEqual =
        Records.compareVersions(versions, offset, firstVersions.getBuffer(), firstOffset) == 0;
    if (isEqual
        && Records.isReceivedEarlier(versions, offset, firstVersions.getBuffer(), firstOffset)) {
      firstVersions.set(keyIndex, versions, offset);
    }
    return isEqual;
  }

  private RecordList mergeLists(EntryVisitor visitor) {
    var keys = new RecordList(entryCount, lists.get(0).versions().limit());
    // Open addressing, at most half full. A slot holds an index of keys plus 1, or 0 when free.
    int[] slots = new int[Integer.highestOneBit(entryCount + 1) << 2];
    for (KeyList list : lists) {
      ByteBuffer versions = list.versions();
      for (int offset = 0; offset < versions.limit(); offset += Records.getSize(versions, offset)) {
        long keyHash = Records.hashKey(versions, offset);
        int slot = findSlot(slots, keys, versions, offset, keyHash);
        if (slots[slot] == 0
            && (list.end() == end
                || Positions.compute(Records.computePartition(versions, offset), keyHash) < end)) {
          keys.addKey(
              versions, offset + Records.HEADER_BYTES, Records.getKeyLength(versions, offset));
          slots[slot] = keys.size();
        }
        if (slots[slot] != 0) {
          visitor.visit(slots[slot] - 1, versions, offset);
        }
      }
    }
    lists.clear();
    return keys;
  }

  /** Returns the slot that holds the entry's key, or the free slot where it belongs. */
  private static int findSlot(
      int[] slots, RecordList keys, ByteBuffer versions, int offset, long keyHash) {
    int mask = slots.length - 1;
    int slot = (int) keyHash & mask;
    while (slots[slot] != 0
        && !Records.haveSameKey(
            keys.getBuffer(), keys.getOffset(slots[slot] - 1), versions, offset)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
