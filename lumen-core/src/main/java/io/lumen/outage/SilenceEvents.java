package io.lumen.outage;

import io.lumen.client.RecordList;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One consumer's position in a {@link SilentSet}. Its events are the difference between the keys
 * that it was told are silent and that set, so a slow consumer needs no queue.
 *
 * <p>Invariant: a key's events alternate between {@link Listener#onSilent} and one of the other
 * two. It returns or is removed only by a quorum read, so a range without a quorum has no event for
 * its keys.
 */
public final class SilenceEvents {
  /** A step ends with the partition in which it has compared this many keys. */
  private static final int STEP_KEY_COUNT = 2000;

  /** Receives events, on the router's thread. The lists are valid only during a call. */
  public interface Listener {
    void onSilent(RecordList versions, int index);

    void onReturned(RecordList versions, int index);

    void onRemoved(RecordList versions, int index);

    /** It is called in every round in which the range has no quorum. */
    void onUnknown(PartitionRange partitions);
  }

  private record Change(int partition, SilentSet.Snapshot current, RecordList departedVersions) {}

  private final SilentSet set;

  /** The keys of each partition whose last event was SILENT. */
  private final RecordList[] reportedVersions = new RecordList[Partitions.COUNT];

  private final BitSet unknownPartitions = new BitSet();
  private int nextPartition;

  /** {@code silentKeys} are those whose last event in an earlier watch was SILENT. */
  public SilenceEvents(SilentSet set, Collection<byte[]> silentKeys) {
    this.set = set;
    Arrays.fill(reportedVersions, SilentSet.Snapshot.EMPTY.versions());
    Map<Integer, RecordList> keysByPartition = new HashMap<>();
    silentKeys.stream()
        .map(ByteBuffer::wrap)
        .distinct()
        .forEach(
            key ->
                keysByPartition
                    .computeIfAbsent(Partitions.compute(key.array()), unused -> new RecordList())
                    .addKey(key.array()));
    keysByPartition.forEach((partition, keys) -> reportedVersions[partition] = keys);
  }

  /**
   * Reports the events of the next partitions. One step runs at a time, and the first round follows
   * a refresh.
   *
   * @return whether the step has ended a round over all partitions
   */
  public CompletableFuture<Boolean> runStep(Router router, Listener listener) {
    List<Change> changes = new ArrayList<>();
    var departedKeys = new RecordList();
    for (int keyCount = 0;
        nextPartition < Partitions.COUNT && keyCount < STEP_KEY_COUNT;
        nextPartition++) {
      SilentSet.Snapshot current = set.getSnapshot(nextPartition);
      RecordList reported = reportedVersions[nextPartition];
      if (!set.isKnown(nextPartition)) {
        unknownPartitions.set(nextPartition);
      } else if (reported != current.versions()) {
        RecordList departed = subtractKeys(reported, current.versions());
        changes.add(new Change(nextPartition, current, departed));
        addKeysWithoutValues(departed, departedKeys);
        keyCount += reported.size() + current.versions().size();
      }
    }
    return router
        .readEach(departedKeys)
        .thenApply(
            read -> {
              int firstIndex = 0;
              for (Change change : changes) {
                reportChange(change, read, firstIndex, listener);
                firstIndex += change.departedVersions().size();
              }
              return tryEndRound(listener);
            });
  }

  private static void addKeysWithoutValues(RecordList versions, RecordList keys) {
    for (int index = 0; index < versions.size(); index++) {
      keys.addKey(versions.getKey(index));
      ValueLimits.setLimit(keys.getBuffer(), keys.getOffset(keys.size() - 1), 1);
    }
  }

  private void reportChange(Change change, ReadResult read, int firstIndex, Listener listener) {
    int partition = change.partition();
    RecordList departed = change.departedVersions();
    if (read.findFailure(firstIndex, firstIndex + departed.size()) != null) {
      unknownPartitions.set(partition);
      return;
    }
    RecordList current = change.current().versions();
    RecordList arrived = subtractKeys(current, reportedVersions[partition]);
    for (int index = 0; index < arrived.size(); index++) {
      listener.onSilent(arrived, index);
    }
    RecordList stored = read.records();
    var stillSilent = new RecordList(0, 0);
    for (int index = firstIndex; index < firstIndex + departed.size(); index++) {
      if (stored.getSequence(index) == Records.ABSENT) {
        listener.onRemoved(stored, index);
      } else if (isRecent(stored.getReceiveTime(index), set.getCutoff(partition))) {
        listener.onReturned(stored, index);
      } else {
        stillSilent.addVersion(stored.getBuffer(), stored.getOffset(index));
      }
    }
    for (int index = 0; stillSilent.size() > 0 && index < current.size(); index++) {
      stillSilent.addVersion(current.getBuffer(), current.getOffset(index));
    }
    reportedVersions[partition] = stillSilent.size() == 0 ? current : stillSilent;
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

  /** Returns the entries of {@code left} whose keys {@code right} lacks. */
  private static RecordList subtractKeys(RecordList left, RecordList right) {
    if (left.size() == 0 || right.size() == 0) {
      return left;
    }
    Set<ByteBuffer> rightKeys =
        IntStream.range(0, right.size())
            .mapToObj(index -> ByteBuffer.wrap(right.getKey(index)))
            .collect(Collectors.toSet());
    return left.copyRecords(
        IntStream.range(0, left.size())
            .filter(index -> !rightKeys.contains(ByteBuffer.wrap(left.getKey(index))))
            .toArray());
  }
}
