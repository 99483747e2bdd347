package io.lumen.resp;

import static java.util.Objects.requireNonNull;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a read see the earlier writes of its connection although it ran concurrently with them.
 * Replies are written in order, so those writes have their outcomes by the read's reply, which is
 * the highest version among the read's result, which may be a tombstone, and the SAVED writes. The
 * result covers all that was acknowledged before the read began, and a SAVED write is durable on a
 * quorum, so no later read returns less. See journal/decisions/resp-hot-keys.md.
 *
 * <p>An earlier read's result counts as a SAVED write, so a connection's reads of a key never fall.
 * If its value exceeds the later read's value limit, it counts as a rejected one.
 *
 * <p>A rejected write may never have been stored. It only gives a lower bound on the reply's
 * version, below which the key needs a {@link RepeatedRead}.
 *
 * <p>It holds a value only while its key has a registered read, whose reservation covers a write.
 * An earlier result is no longer than that read's own may be, so it at most doubles that
 * reservation.
 */
final class OverlappedWrites {
  /** The keys of one hash. */
  private static final class Entry {
    /** Each list has one record. */
    final Map<ByteBuffer, RecordList> newestWritesByKey = new HashMap<>();

    final Map<ByteBuffer, KeyVersion> minVersionsByKey = new HashMap<>();

    int readCount;

    /** That of the last registered read. */
    int valueLimit;

    void raiseMinVersion(byte[] key, KeyVersion version) {
      minVersionsByKey.merge(
          ByteBuffer.wrap(key), version, (left, right) -> left.isAbove(right) ? left : right);
    }
  }

  private final Int2ObjectHashMap<Entry> entriesByKeyHash = new Int2ObjectHashMap<>();

  boolean isEmpty() {
    return entriesByKeyHash.isEmpty();
  }

  /** Registers a read that follows an unanswered access, until {@link #finishRead}. */
  void addRead(int keyHash, int valueLimit) {
    Entry entry = entriesByKeyHash.computeIfAbsent(keyHash, _ -> new Entry());
    entry.readCount++;
    entry.valueLimit = valueLimit;
  }

  /** Takes account of a read's result if its key is registered. */
  void recordResult(int keyHash, RecordList result, int index) {
    Entry entry = entriesByKeyHash.get(keyHash);
    if (entry == null) {
      return;
    } else if (Records.getValueLength(result.getBuffer(), result.getOffset(index))
        < entry.valueLimit) {
      recordWrite(keyHash, result, index);
    } else {
      entry.raiseMinVersion(result.getKey(index), result.getVersion(index));
    }
  }

  /** Takes account of a write's outcome if its key is registered. */
  void recordOutcome(int keyHash, RecordList records, int index, Outcome outcome) {
    if (outcome == Outcome.SAVED) {
      recordWrite(keyHash, records, index);
      return;
    }
    Entry entry = entriesByKeyHash.get(keyHash);
    if (entry != null && outcome != Outcome.TIMEOUT && !outcome.isRefusal()) {
      entry.raiseMinVersion(
          records.getKey(index), outcome.computeMinStoredVersion(records.getVersion(index)));
    }
  }

  /** Returns whether a registered read would reply with less than an outcome has reported. */
  boolean isOutdated(int keyHash, RecordList result, int index) {
    Entry entry = requireNonNull(entriesByKeyHash.get(keyHash));
    if (entry.minVersionsByKey.isEmpty()) {
      return false;
    }
    ByteBuffer key = ByteBuffer.wrap(result.getKey(index));
    KeyVersion minVersion = entry.minVersionsByKey.getOrDefault(key, KeyVersion.NEVER_WRITTEN);
    RecordList newest = entry.newestWritesByKey.get(key);
    return minVersion.isAbove(result.getVersion(index))
        && (newest == null || minVersion.isAbove(newest.getVersion(0)));
  }

  /** Copies a record that a quorum has stored if it is the newest of a key that is registered. */
  void recordWrite(int keyHash, RecordList records, int index) {
    Entry entry = entriesByKeyHash.get(keyHash);
    if (entry == null) {
      return;
    }

    ByteBuffer key = ByteBuffer.wrap(records.getKey(index));
    RecordList newest = entry.newestWritesByKey.computeIfAbsent(key, _ -> new RecordList(1, 0));
    if (newest.size() == 0 || compareVersions(newest, records, index) < 0) {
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
    if (--entry.readCount == 0) {
      entriesByKeyHash.remove(keyHash);
    }
    RecordList newest = entry.newestWritesByKey.get(ByteBuffer.wrap(result.getKey(index)));
    return newest != null && compareVersions(newest, result, index) > 0 ? newest : null;
  }

  private static int compareVersions(RecordList newest, RecordList records, int index) {
    return Records.compareIgnoringValues(
        newest.getBuffer(), newest.getOffset(0), records.getBuffer(), records.getOffset(index));
  }
}
