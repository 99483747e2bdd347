package io.lumen.simulation.cluster;

import io.lumen.protocol.Limits;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.storage.RecordStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Records when each node was short of memory or disk space, by the simulated disk and the table's
 * size. The checkers use it instead of a node's own verdict that it is full.
 */
final class CapacityObserver implements NodeListener {
  /** The lack of capacity that may justify one kind of refusal. */
  enum Shortage {
    /** The table is within one record of its limit. */
    TABLE_MEMORY,
    /** The table is within one page of the 7/8 of its limit that cut-offs may use. */
    CUTOFF_MEMORY,
    /** The disk has no space for two commits and segments. */
    DISK_SPACE
  }

  private static final long MAX_GROWTH_BYTES = 2 * Limits.MAX_VALUE_BYTES;
  private static final long CUTOFF_MARGIN_BYTES = 1 << 20;

  private record NodeShortage(SimulatedNode node, Shortage shortage) {}

  private final SimulatedCluster cluster;
  private final Map<NodeShortage, Long> latestNanos = new HashMap<>();

  CapacityObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onTask(SimulatedNode node) {
    RecordStore store = node.getNode().getStore();
    long limitBytes = store.getMemoryLimitBytes();
    if (store.getMemoryBytes() + MAX_GROWTH_BYTES > limitBytes) {
      recordShortage(node, Shortage.TABLE_MEMORY);
    }
    if (store.getMemoryBytes() + CUTOFF_MARGIN_BYTES > limitBytes / 8 * 7) {
      recordShortage(node, Shortage.CUTOFF_MEMORY);
    }
    SimulatedDisk disk = node.getDisk();
    long requiredBytes =
        2L * (2L * store.getCommitBufferBytes() + node.getStorageConfig().maxSegmentBytes());
    if (disk.hasLessFreeSpace(requiredBytes)) {
      recordShortage(node, Shortage.DISK_SPACE);
    }
  }

  private void recordShortage(SimulatedNode node, Shortage shortage) {
    latestNanos.put(new NodeShortage(node, shortage), cluster.getSimulation().getNanos());
  }

  boolean hadShortageSince(SimulatedNode node, Shortage shortage, long sinceNanos) {
    return latestNanos.getOrDefault(new NodeShortage(node, shortage), Long.MIN_VALUE) >= sinceNanos;
  }
}
