package io.lumen.resp;

import static java.util.Objects.requireNonNull;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a read see the earlier writes of its connection although it ran concurrently with them.
 * Replies are written in order, so those writes have their outcomes by the read's reply, which is
 * the newest of the read's result and the acknowledged writes. The result covers all that was
 * acknowledged before the read began, and an acknowledged write is durable on a quorum, so no later
 * read returns less. See journal/resp-hot-keys.md.
 *
 * <p>It also gives two writes with a read between them the outcomes of their order in the pipeline.
 * The second starts after the read has ended, so the read's result is free of it.
 *
 * <p>It holds a value only while its key has a registered read, whose reservation covers that.
 */
final class OverlappedWrites {
  /** The key at {@code index} of {@code run}. */
  private record Read(Run run, int index) {}

  /** The keys of one hash. */
  private static final class Entry {
    /** Each list has one record. It is empty while {@link #reads} is. */
    final Map<ByteBuffer, RecordList> newestWritesByKey = new HashMap<>();

    /** The highest acknowledged sequence of each key. */
    final Map<ByteBuffer, Long> sequencesByKey = new HashMap<>();

    /** The registered reads, in the order of their commands. */
    final ArrayDeque<Read> reads = new ArrayDeque<>(1);

    int writeCount;
  }

  private final Int2ObjectHashMap<Entry> entriesByKeyHash = new Int2ObjectHashMap<>();

  /**
   * Returns whether sequences alone order a read's result and a concurrent write. Otherwise a
   * delete or a reset may have removed that write.
   */
  static boolean isComparable(RecordList result, int index) {
    return result.getSequence(index) != Records.ABSENT
        && Records.getGeneration(result.getBuffer(), result.getOffset(index)) == 0;
  }

  boolean isEmpty() {
    return entriesByKeyHash.isEmpty();
  }

  /** Returns whether the key has a registered read. */
  boolean hasRead(int keyHash) {
    Entry entry = isEmpty() ? null : entriesByKeyHash.get(keyHash);
    return entry != null && !entry.reads.isEmpty();
  }

  /** Registers a read that follows an unanswered write, until {@link #finishRead}. */
  void addRead(int keyHash, Run run, int index) {
    entriesByKeyHash.computeIfAbsent(keyHash, _ -> new Entry()).reads.addLast(new Read(run, index));
  }

  /** Registers a write for which {@link #hasRead} is true, until {@link #finishWrite}. */
  void addWrite(int keyHash) {
    requireNonNull(entriesByKeyHash.get(keyHash)).writeCount++;
  }

  /**
   * Ends a registered write. Returns SUPERSEDED if it overtook a higher one, else {@code outcome}.
   *
   * @param hasMetReset whether the key has been reset, after which a lower sequence can be valid
   */
  Outcome finishWrite(
      int keyHash, RecordList records, int index, Outcome outcome, boolean hasMetReset) {
    Entry entry = requireNonNull(entriesByKeyHash.get(keyHash));
    entry.writeCount--;
    removeIfUnused(keyHash, entry);
    if (hasMetReset || (outcome != Outcome.SAVED && outcome != Outcome.CONFLICT)) {
      return outcome;
    }
    Long newestSequence = entry.sequencesByKey.get(ByteBuffer.wrap(records.getKey(index)));
    return newestSequence != null && newestSequence > records.getSequence(index)
        ? Outcome.SUPERSEDED
        : outcome;
  }

  /**
   * Returns the outcome of a SUPERSEDED write without the writes after the next read of its key.
   */
  Outcome resolveSuperseded(int keyHash, RecordList records, int index) {
    Entry entry = entriesByKeyHash.get(keyHash);
    if (entry == null) {
      return Outcome.SUPERSEDED;
    }
    byte[] key = records.getKey(index);
    for (Read read : entry.reads) {
      if (Arrays.equals(key, read.run().records.getKey(read.index()))) {
        RecordList result = read.run().findComparableResult(read.index());
        if (result == null) {
          return Outcome.SUPERSEDED;
        }
        RecordList newest = entry.newestWritesByKey.get(ByteBuffer.wrap(key));
        return newest != null && newest.getSequence(0) > result.getSequence(read.index())
            ? computeOutcome(records, index, newest, 0)
            : computeOutcome(records, index, result, read.index());
      }
    }
    return Outcome.SUPERSEDED;
  }

  private static Outcome computeOutcome(
      RecordList records, int index, RecordList stored, int storedIndex) {
    int order = Long.compare(records.getSequence(index), stored.getSequence(storedIndex));
    if (order < 0) {
      return Outcome.SUPERSEDED;
    }
    return order > 0 || Arrays.equals(records.getValue(index), stored.getValue(storedIndex))
        ? Outcome.SAVED
        : Outcome.CONFLICT;
  }

  private void removeIfUnused(int keyHash, Entry entry) {
    if (entry.reads.isEmpty() && entry.writeCount == 0) {
      entriesByKeyHash.remove(keyHash);
    }
  }

  /** Copies an acknowledged write if it is the newest of a key that is registered. */
  void recordWrite(int keyHash, RecordList records, int index) {
    Entry entry = entriesByKeyHash.get(keyHash);
    if (entry == null) {
      return;
    }
    ByteBuffer key = ByteBuffer.wrap(records.getKey(index));
    entry.sequencesByKey.merge(key, records.getSequence(index), Math::max);
    if (entry.reads.isEmpty()) {
      return;
    }
    RecordList newest = entry.newestWritesByKey.computeIfAbsent(key, _ -> new RecordList(1, 0));
    if (newest.size() == 0 || newest.getSequence(0) < records.getSequence(index)) {
      newest.clear();
      newest.set(0, records.getBuffer(), records.getOffset(index));
    }
  }

  /**
   * Ends a registered read. Returns the write that is newer than its result at {@code index}, as a
   * list of one record that is valid until the next {@link #recordWrite}, or null.
   */
  @Nullable RecordList finishRead(int keyHash, RecordList result, int index) {
    Entry entry = requireNonNull(entriesByKeyHash.get(keyHash));
    entry.reads.removeFirst();
    removeIfUnused(keyHash, entry);
    RecordList newest = entry.newestWritesByKey.get(ByteBuffer.wrap(result.getKey(index)));
    if (entry.reads.isEmpty()) {
      entry.newestWritesByKey.clear();
    }
    boolean isNewer =
        newest != null
            && isComparable(result, index)
            && newest.getSequence(0) > result.getSequence(index);
    return isNewer ? newest : null;
  }
}
