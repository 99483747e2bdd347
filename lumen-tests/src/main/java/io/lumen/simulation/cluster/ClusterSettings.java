package io.lumen.simulation.cluster;

import io.lumen.node.NodeConfig;
import io.lumen.routing.RouterConfig;
import io.lumen.storage.StorageConfig;
import java.time.Duration;

/**
 * What all nodes of a simulated cluster share.
 *
 * @param isTraced whether faults, requests and frames are printed
 * @param storage the sizes of each node's store, until {@link SimulatedNode#setStorageConfig}
 * @param minRelaySetCount see {@link RouterConfig}; for the clients too
 * @param maxClockSkew by how much a fault may set a node's wall clock ahead or back
 */
public record ClusterSettings(
    Duration evictionDelay,
    boolean isTraced,
    StorageConfig storage,
    int minRelaySetCount,
    Duration maxClockSkew) {
  /** The minRelaySetCount that leaves the routers their own rule. */
  private static final int UNCHANGED_RELAYS = Integer.MAX_VALUE;

  public static final ClusterSettings DEFAULT =
      new ClusterSettings(NodeConfig.DEFAULT_EVICTION_DELAY, false);

  /** A real node's commit buffer and log segments, which megabytes a second need, on the heap. */
  public static final ClusterSettings FOR_LOAD =
      new ClusterSettings(
          NodeConfig.DEFAULT_EVICTION_DELAY,
          false,
          new StorageConfig(
              StorageConfig.SMALL.memoryLimitBytes(),
              StorageConfig.SMALL.pageBytes(),
              false,
              StorageConfig.DEFAULT.commitBufferBytes(),
              StorageConfig.DEFAULT.minSegmentBytes(),
              StorageConfig.DEFAULT.maxSegmentBytes(),
              false),
          UNCHANGED_RELAYS);

  /** Gives every node the right time. */
  public ClusterSettings(
      Duration evictionDelay, boolean isTraced, StorageConfig storage, int minRelaySetCount) {
    this(evictionDelay, isTraced, storage, minRelaySetCount, Duration.ZERO);
  }

  /** Gives each node a tiny store. */
  public ClusterSettings(Duration evictionDelay, boolean isTraced) {
    this(evictionDelay, isTraced, StorageConfig.TINY, UNCHANGED_RELAYS);
  }

  public ClusterSettings withMinRelaySetCount(int setCount) {
    return new ClusterSettings(evictionDelay, isTraced, storage, setCount, maxClockSkew);
  }

  RouterConfig applyTo(RouterConfig config) {
    return minRelaySetCount == UNCHANGED_RELAYS
        ? config
        : config.withMinRelaySetCount(minRelaySetCount);
  }

  ClusterSettings withMaxClockSkew(Duration skew) {
    return new ClusterSettings(evictionDelay, isTraced, storage, minRelaySetCount, skew);
  }

  /** The owner of such a cluster must call {@link SimulatedCluster#releaseMemory}. */
  ClusterSettings withOffHeapStorage() {
    return new ClusterSettings(
        evictionDelay, isTraced, moveOffHeap(storage), minRelaySetCount, maxClockSkew);
  }

  /** A parallel phase takes writes only if the commit buffer has at least 512 KiB. */
  static StorageConfig moveOffHeap(StorageConfig config) {
    return new StorageConfig(
        config.memoryLimitBytes(),
        config.pageBytes(),
        true,
        StorageConfig.SMALL.commitBufferBytes(),
        config.minSegmentBytes(),
        config.maxSegmentBytes(),
        config.isMovedDirectory());
  }
}
