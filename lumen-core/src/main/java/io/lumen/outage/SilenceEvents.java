package io.lumen.outage;

import io.lumen.client.RecordList;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.ValueLimits;
import io.lumen.ring.PartitionRange;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One consumer's position in a {@link SilentSet}. Its events are the difference between the keys
 * that it was told are silent and that set, so a slow consumer needs no queue.
 *
 * <p>Invariant: a key's events alternate between {@link Listener#onSilent} and one of the other
 * two. It returns or is removed only by a quorum read, so a range without a quorum has no event for
 * its keys. It returns only with another version.
 */
public final class SilenceEvents {
  /** Bounds a step's time and events, also within one partition. */
  private static final int STEP_KEY_COUNT = 2000;

  /** The objects and array headers of one {@link RecordList}. */
  static final int SNAPSHOT_OVERHEAD_BYTES = 160;

  /** The heap of {@link #reportedVersions}, and of the other fields. */
  static final int POSITION_BYTES = Partitions.COUNT * Integer.BYTES + (4 << 10);

  /** A key's array, buffer, version and hash entry, with a key of typical length. */
  private static final int UNLISTED_KEY_BYTES = 192;

  /** Receives events, on the router's thread. The lists are valid only during a call. */
  public interface Listener {
    void onSilent(RecordList versions, int index);

    void onReturned(RecordList versions, int index);

    void onRemoved(RecordList versions, int index);

    /** It is called in every round in which the range has no quorum. */
    void onUnknown(PartitionRange partitions);
  }

  /**
   * What the consumer was told of one partition: the keys of {@code target} before {@code
   * targetIndex}, and those of {@code source} from {@code sourceIndex} on.
   */
  private record Merge(RecordList source, int sourceIndex, RecordList target, int targetIndex) {
    boolean isEnded() {
      return sourceIndex == source.size() && targetIndex == target.size();
    }
  }

  /**
   * One step's part of a partition. Its keys to read are {@code [firstKey, endKey)}, of which the
   * first were listed with {@code departedVersions}.
   */
  private record Slice(
      int partition,
      Merge next,
      RecordList arrived,
      List<KeyVersion> departedVersions,
      int firstKey,
      int endKey) {}

  private final SilentSet set;

  /** For each partition, the snapshot that the consumer was told, unless it has a merge. */
  private final RecordList[] reportedVersions = new RecordList[Partitions.COUNT];

  private final Map<Integer, Merge> mergesByPartition = new HashMap<>();

  /**
   * The other keys whose last event was SILENT, with their silent versions. Each round reads them.
   */
  private final Map<Integer, Map<ByteBuffer, KeyVersion>> unlistedKeysByPartition = new HashMap<>();

  private final BitSet unknownPartitions = new BitSet();
  private int nextPartition;
  private int stepKeyCount;
  private long stepBytes;

  /** {@code silentKeys} are those whose last event in an earlier watch was SILENT. */
  public SilenceEvents(SilentSet set, Collection<byte[]> silentKeys) {
    this.set = set;
    Arrays.fill(reportedVersions, SilentSet.Snapshot.EMPTY.versions());
    for (byte[] key : silentKeys) {
      Limits.checkKeyLength(key.length);
      unlistedKeysByPartition
          .computeIfAbsent(Partitions.compute(key), unused -> new LinkedHashMap<>())
          .put(ByteBuffer.wrap(key.clone()), KeyVersion.NEVER_WRITTEN);
    }
  }

  /**
   * Reports the next events. One step runs at a time, and the first round follows a refresh.
   *
   * @return whether the step has ended a round over all partitions
   */
  @SuppressWarnings("ReferenceEquality") // A snapshot is replaced when it changes.
  public CompletableFuture<Boolean> runStep(Router router, Listener listener) {
    List<Slice> slices = new ArrayList<>();
    var keys = new RecordList();
    for (stepKeyCount = 0; nextPartition < Partitions.COUNT && stepKeyCount < STEP_KEY_COUNT; ) {
      int partition = nextPartition++;
      RecordList current = set.getSnapshot(partition).versions();
      Merge merge = mergesByPartition.get(partition);
      if (!set.isKnown(partition)) {
        unknownPartitions.set(partition);
      } else if (merge != null
          || reportedVersions[partition] != current
          || unlistedKeysByPartition.containsKey(partition)) {
        Slice slice =
            takeSlice(
                partition,
                merge != null ? merge : new Merge(reportedVersions[partition], 0, current, 0),
                keys);
        slices.add(slice);
        if (!slice.next().isEnded() || slice.next().target() != current) {
          nextPartition--;
          break;
        }
      }
    }
    // Each key is in a list that has been doubled, and in the read's result or an event.
    stepBytes = 4L * keys.getByteCount();
    for (Slice slice : slices) {
      stepBytes += 4L * slice.arrived().getByteCount() + 2 * SNAPSHOT_OVERHEAD_BYTES;
    }
    return router
        .readEach(keys)
        .thenApply(
            read -> {
              slices.forEach(slice -> reportSlice(slice, read, listener));
              return tryEndRound(listener);
            });
  }

  /** Returns about how much heap the latest step takes until it has ended. */
  long getStepBytes() {
    return stepBytes;
  }

  /**
   * Returns the memory that this position retains besides the set and the snapshots in {@code
   * countedSnapshots}, an identity set to which it adds its outdated ones.
   */
  long countRetainedBytes(Set<RecordList> countedSnapshots) {
    long byteCount = 0;
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      byteCount += countOutdatedBytes(partition, reportedVersions[partition], countedSnapshots);
    }
    for (Map.Entry<Integer, Merge> merge : mergesByPartition.entrySet()) {
      byteCount += countOutdatedBytes(merge.getKey(), merge.getValue().target(), countedSnapshots);
    }
    for (Map<ByteBuffer, KeyVersion> keys : unlistedKeysByPartition.values()) {
      byteCount += (long) keys.size() * UNLISTED_KEY_BYTES;
    }
    return byteCount;
  }

  @SuppressWarnings("ReferenceEquality") // A snapshot is replaced when it changes.
  private long countOutdatedBytes(
      int partition, RecordList versions, Set<RecordList> countedSnapshots) {
    return versions != set.getSnapshot(partition).versions()
            && versions.size() > 0
            && countedSnapshots.add(versions)
        ? versions.getByteCount() + SNAPSHOT_OVERHEAD_BYTES
        : 0;
  }

  /** Adds the keys that only a read can decide to {@code keys}. */
  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
  private Slice takeSlice(int partition, Merge merge, RecordList keys) {
    RecordList source = merge.source();
    RecordList target = merge.target();
    int sourceIndex = merge.sourceIndex();
    int targetIndex = merge.targetIndex();
    var arrived = new RecordList(0, 0);
    List<KeyVersion> departedVersions = new ArrayList<>();
    int firstKey = keys.size();
    for (;
        stepKeyCount < STEP_KEY_COUNT
            && (sourceIndex < source.size() || targetIndex < target.size());
        stepKeyCount++) {
      int order =
          sourceIndex == source.size()
              ? 1
              : targetIndex == target.size()
                  ? -1
                  : KeySort.compareKeys(source, sourceIndex, target, targetIndex);
      if (order < 0) {
        addKeyWithoutValue(keys, source.getKey(sourceIndex));
        departedVersions.add(source.getVersion(sourceIndex));
      } else if (order > 0) {
        arrived.addRecord(target.getBuffer(), target.getOffset(targetIndex));
      }
      sourceIndex += order <= 0 ? 1 : 0;
      targetIndex += order >= 0 ? 1 : 0;
    }
    var next = new Merge(source, sourceIndex, target, targetIndex);
    int departedEnd = keys.size();
    if (next.isEnded()) {
      unlistedKeysByPartition
          .getOrDefault(partition, Map.of())
          .keySet()
          .forEach(key -> addKeyWithoutValue(keys, key.array()));
      stepKeyCount += keys.size() - departedEnd;
    }
    return new Slice(partition, next, arrived, departedVersions, firstKey, keys.size());
  }

  private static void addKeyWithoutValue(RecordList keys, byte[] key) {
    keys.addKey(key);
    ValueLimits.setLimit(keys.getBuffer(), keys.getOffset(keys.size() - 1), 1);
  }

  private void reportSlice(Slice slice, ReadResult read, Listener listener) {
    int partition = slice.partition();
    if (read.findVersionFailure(slice.firstKey(), slice.endKey()) != null) {
      unknownPartitions.set(partition);
      nextPartition = Math.max(nextPartition, partition + 1);
      return;
    }
    Map<ByteBuffer, KeyVersion> unlistedKeys =
        Objects.requireNonNullElseGet(
            unlistedKeysByPartition.remove(partition), LinkedHashMap::new);
    for (int index = 0; index < slice.arrived().size(); index++) {
      if (unlistedKeys.isEmpty()
          || unlistedKeys.remove(ByteBuffer.wrap(slice.arrived().getKey(index))) == null) {
        listener.onSilent(slice.arrived(), index);
      }
    }
    RecordList stored = read.records();
    for (int index = slice.firstKey(); index < slice.endKey(); index++) {
      ByteBuffer key = ByteBuffer.wrap(stored.getKey(index));
      int offset = index - slice.firstKey();
      KeyVersion silentVersion =
          offset < slice.departedVersions().size()
              ? slice.departedVersions().get(offset)
              : unlistedKeys.remove(key);
      if (silentVersion == null) {
        continue;
      }
      if (stored.getSequence(index) == Records.ABSENT) {
        listener.onRemoved(stored, index);
      } else if (!stored.getVersion(index).equals(silentVersion)
          && isRecent(stored.getReceiveTime(index), set.getCutoff(partition))) {
        listener.onReturned(stored, index);
      } else {
        unlistedKeys.put(key, silentVersion);
      }
    }
    if (!unlistedKeys.isEmpty()) {
      unlistedKeysByPartition.put(partition, unlistedKeys);
    }
    if (slice.next().isEnded()) {
      mergesByPartition.remove(partition);
      reportedVersions[partition] = slice.next().target();
    } else {
      mergesByPartition.put(partition, slice.next());
    }
  }

  private static boolean isRecent(long time, long cutoff) {
    return time > cutoff;
  }

  private boolean tryEndRound(Listener listener) {
    if (nextPartition < Partitions.COUNT) {
      return false;
    }
    PartitionRuns.findRuns(PartitionRange.ALL, unknownPartitions::get).forEach(listener::onUnknown);
    unknownPartitions.clear();
    nextPartition = 0;
    return true;
  }
}
