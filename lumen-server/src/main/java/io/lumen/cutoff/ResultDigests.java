package io.lumen.cutoff;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;
import io.lumen.storage.KeySpace;
import io.lumen.storage.RecordStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stored digests of final results, which show what a damaged or copied log still has of them.
 *
 * <p>Invariant: each digest was computed from complete partitions whose attempts were final.
 */
final class ResultDigests {
  private static final String METADATA_KEY = "cutoff-digests";

  /** Consecutive partitions share a digest, because a damaged commit has consecutive ones. */
  private static final int GROUP_COUNT = 128;

  private static final int GROUP_SIZE = Partitions.COUNT / GROUP_COUNT;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final RecordStore store;
  private Map<Integer, long[]> digestsBySpaceId = new HashMap<>();

  /** The partitions of each digest that this run has computed. */
  private Map<Integer, BitSet> partitionsBySpaceId = new HashMap<>();

  ResultDigests(RecordStore store) {
    this.store = store;
    byte[] stored = store.getMetadata(METADATA_KEY);
    var source = new ByteSource(stored == null ? new byte[0] : stored);
    while (source.hasRemaining()) {
      long[] digests = new long[GROUP_COUNT];
      digestsBySpaceId.put(source.getInt(), digests);
      Arrays.setAll(digests, _ -> source.getLong());
    }
  }

  /** Returns the result partitions whose records match the stored digests. */
  BitSet findIntactPartitions(LocalCutoff local) {
    long[] expected = digestsBySpaceId.get(local.getResultSpaceId());
    if (expected == null || !local.cutoff.hasResult()) {
      return new BitSet();
    }
    long[] actual = computeDigests(local);
    return PartitionSets.filter(
        local.resultPartitions, it -> actual[it / GROUP_SIZE] == expected[it / GROUP_SIZE]);
  }

  /** Adds changed digests to the open commit. The result partitions must be intact. */
  void storeDigests(List<LocalCutoff> cutoffs) {
    Map<Integer, long[]> nextDigests = new HashMap<>();
    Map<Integer, BitSet> nextPartitions = new HashMap<>();
    var sink = new ByteSink();
    for (LocalCutoff local : cutoffs) {
      if (local.cutoff.hasResult()) {
        int spaceId = local.getResultSpaceId();
        long[] digests = digestsBySpaceId.get(spaceId);
        if (digests == null || !local.resultPartitions.equals(partitionsBySpaceId.get(spaceId))) {
          digests = computeDigests(local);
        }
        nextDigests.put(spaceId, digests);
        nextPartitions.put(spaceId, (BitSet) local.resultPartitions.clone());
        sink.putInt(spaceId);
        Arrays.stream(digests).forEach(sink::putLong);
      }
    }
    digestsBySpaceId = nextDigests;
    partitionsBySpaceId = nextPartitions;
    byte[] stored = store.getMetadata(METADATA_KEY);
    byte[] encoded = sink.toArray();
    if (stored == null ? encoded.length > 0 : !Arrays.equals(stored, encoded)) {
      store.putMetadata(METADATA_KEY, encoded);
    }
  }

  /** A digest also depends on which partitions of its group are complete. */
  private long[] computeDigests(LocalCutoff local) {
    KeySpace space = store.getSpaces().findSpace(local.getResultSpaceId());
    long[] digests = new long[GROUP_COUNT];
    for (int partition : local.resultPartitions.stream().toArray()) {
      long digest = space == null ? 0 : space.getDigest(partition);
      int group = partition / GROUP_SIZE;
      digests[group] = (digests[group] + digest + partition + 1) * MULTIPLIER;
    }
    return digests;
  }
}
