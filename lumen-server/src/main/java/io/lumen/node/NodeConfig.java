package io.lumen.node;

import io.lumen.network.Address;
import java.time.Duration;
import java.util.List;

/**
 * The settings of one node.
 *
 * @param address the host, and the peer port
 * @param isMovedDirectory the operator's declaration that the data directory was moved after a
 *     clean stop, and is not a copy
 * @param discardsSuspectRecords the operator's permission to drop the {@link
 *     io.lumen.topology.SuspectRecords}
 * @param evictionDelay how long a node stays DOWN before its partitions move to others
 * @param memoryLimitBytes the limit on the record table, or 0 for the profile's default
 */
public record NodeConfig(
    String name,
    String rack,
    Address address,
    List<Address> seeds,
    Profile profile,
    boolean isMovedDirectory,
    boolean discardsSuspectRecords,
    Duration evictionDelay,
    long memoryLimitBytes) {
  public static final Duration DEFAULT_EVICTION_DELAY = Duration.ofMinutes(5);
}
