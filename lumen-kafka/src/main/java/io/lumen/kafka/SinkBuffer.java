package io.lumen.kafka;

import io.lumen.client.LumenClient;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Divides a task's heap for unacknowledged records. New writes share a window. A write that failed
 * or is late is <em>stalled</em>, and counts against its replica set instead.
 *
 * <p>Both limits are fractions of what stalled writes leave free. The total therefore stays within
 * the capacity, plus one poll, and healthy replica sets keep a window however many others stall.
 */
final class SinkBuffer {
  private static final int WINDOW_DIVISOR = 2;

  /** A replica set is full from this fraction of the free bytes, until it is under half of that. */
  private static final int REPLICA_SET_DIVISOR = 4;

  private final long capacityBytes;
  private final long[] stalledBytesByPartition = new long[LumenClient.PARTITION_COUNT];
  private final long[] blockedCountByPartition = new long[LumenClient.PARTITION_COUNT];
  private final Set<PendingBatch> blockedBatches = new LinkedHashSet<>();
  private final BitSet fullSets = new BitSet();
  private final BitSet recoveredSets = new BitSet();
  private final BitSet acceptingSets = new BitSet();

  /** For each replica set, the start of the latest attempt that had an acknowledged record. */
  private final Map<Integer, Long> acknowledgedAttemptNanosBySet = new HashMap<>();

  private int[] setIndexes = new int[LumenClient.PARTITION_COUNT];
  private long[] stalledBytesBySet = new long[1];
  private long[] blockedCountBySet = new long[1];
  private long stalledBytes;
  private long windowBytes;

  /** The unfinished batches whose records were delivered before the task had to fail. */
  private int requiredBatchCount;

  SinkBuffer(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void setReplicaSetIndexes(int[] newSetIndexes) {
    if (Arrays.equals(setIndexes, newSetIndexes)) {
      return;
    }
    setIndexes = newSetIndexes;
    stalledBytesBySet = new long[Arrays.stream(setIndexes).max().orElseThrow() + 1];
    blockedCountBySet = new long[stalledBytesBySet.length];
    for (int partition = 0; partition < setIndexes.length; partition++) {
      blockedCountBySet[setIndexes[partition]] += blockedCountByPartition[partition];
      stalledBytesBySet[setIndexes[partition]] += stalledBytesByPartition[partition];
    }
    fullSets.clear();
    acknowledgedAttemptNanosBySet.clear();
  }

  int findSetIndex(byte[] key) {
    return getSetIndex(LumenClient.computePartition(key));
  }

  int getSetIndex(int ringPartition) {
    return setIndexes[ringPartition];
  }

  int getSetCount() {
    return stalledBytesBySet.length;
  }

  void addWindowBytes(long byteCount) {
    windowBytes += byteCount;
  }

  void addStalledBytes(int ringPartition, long byteCount) {
    stalledBytes += byteCount;
    stalledBytesByPartition[ringPartition] += byteCount;
    stalledBytesBySet[setIndexes[ringPartition]] += byteCount;
  }

  void addBlockedBatch(PendingBatch batch) {
    blockedBatches.add(batch);
    addBlockedCount(batch.getRingPartition(), 1);
  }

  void removeBlockedBatch(PendingBatch batch) {
    blockedBatches.remove(batch);
    addBlockedCount(batch.getRingPartition(), -1);
  }

  /** Returns whether {@code batch} has been blocked for longer than any other of its set. */
  boolean isOldestBlockedBatch(PendingBatch batch) {
    int setIndex = getSetIndex(batch.getRingPartition());
    return blockedBatches.stream()
        .filter(it -> getSetIndex(it.getRingPartition()) == setIndex)
        .findFirst()
        .equals(Optional.of(batch));
  }

  private void addBlockedCount(int ringPartition, int batchCount) {
    blockedCountByPartition[ringPartition] += batchCount;
    blockedCountBySet[setIndexes[ringPartition]] += batchCount;
  }

  /** Returns how many batches have failed so often that they have the maximum backoff. */
  long getBlockedBatchCount(int setIndex) {
    return blockedCountBySet[setIndex];
  }

  boolean hasBlockedBatches() {
    return !blockedBatches.isEmpty();
  }

  void addRequiredBatchCount(int batchCount) {
    requiredBatchCount += batchCount;
  }

  boolean hasRequiredBatches() {
    return requiredBatchCount > 0;
  }

  /** Notes an acknowledged record of the attempt that began at {@code startNanos}. */
  void recordAcknowledgement(int ringPartition, long startNanos) {
    if (!hasAcknowledgedSince(ringPartition, startNanos)) {
      acknowledgedAttemptNanosBySet.put(setIndexes[ringPartition], startNanos);
    }
  }

  /** Returns whether the replica set has acknowledged a record sent at or after {@code nanos}. */
  boolean hasAcknowledgedSince(int ringPartition, long nanos) {
    Long attemptNanos = acknowledgedAttemptNanosBySet.get(setIndexes[ringPartition]);
    return attemptNanos != null && attemptNanos - nanos >= 0;
  }

  /** Notes that a stall of the replica set has ended. */
  void markRecovered(int ringPartition) {
    recoveredSets.set(setIndexes[ringPartition]);
  }

  /** Returns the replica sets that have recovered since the previous call. */
  BitSet takeRecoveredSets() {
    return takeSets(recoveredSets);
  }

  /** Notes that the replica set has accepted a record of a blocked batch. */
  void markAccepting(int ringPartition) {
    acceptingSets.set(setIndexes[ringPartition]);
  }

  /** Returns the replica sets that have accepted such a record since the previous call. */
  BitSet takeAcceptingSets() {
    return takeSets(acceptingSets);
  }

  private static BitSet takeSets(BitSet source) {
    var sets = (BitSet) source.clone();
    source.clear();
    return sets;
  }

  long getStalledBytes(int setIndex) {
    return stalledBytesBySet[setIndex];
  }

  /** Returns the stalled bytes that a replica set may keep in refused records: far from full. */
  long getRefusedBytesLimit() {
    return getFreeBytes() / REPLICA_SET_DIVISOR / 4;
  }

  long getUsedBytes() {
    return windowBytes + stalledBytes;
  }

  boolean isWindowFull() {
    return windowBytes > getFreeBytes() / WINDOW_DIVISOR;
  }

  /** Returns the replica sets that take no records, as of the last {@link #updateFullSets}. */
  BitSet getFullSets() {
    return fullSets;
  }

  void updateFullSets() {
    long limitBytes = getFreeBytes() / REPLICA_SET_DIVISOR;
    for (int index = 0; index < stalledBytesBySet.length; index++) {
      long thresholdBytes = fullSets.get(index) ? limitBytes / 2 : limitBytes;
      fullSets.set(index, stalledBytesBySet[index] > thresholdBytes);
    }
  }

  private long getFreeBytes() {
    return Math.max(0, capacityBytes - stalledBytes);
  }
}
