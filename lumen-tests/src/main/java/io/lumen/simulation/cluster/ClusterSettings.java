package io.lumen.simulation.cluster;

import io.lumen.node.NodeConfig;
import java.time.Duration;

/**
 * What all nodes of a simulated cluster share.
 *
 * @param isTraced whether faults, requests and frames are printed
 */
public record ClusterSettings(Duration evictionDelay, Mutation mutation, boolean isTraced) {
  public static final ClusterSettings DEFAULT =
      new ClusterSettings(NodeConfig.DEFAULT_EVICTION_DELAY, Mutation.NONE, false);

  public ClusterSettings withMutation(Mutation newMutation) {
    return new ClusterSettings(evictionDelay, newMutation, isTraced);
  }
}
