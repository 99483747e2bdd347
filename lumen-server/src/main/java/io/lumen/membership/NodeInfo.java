package io.lumen.membership;

import io.lumen.network.Address;
import java.util.List;

/**
 * What this node knows about one data directory and the process that serves it.
 *
 * @param address {@link #UNKNOWN_ADDRESS} for a ring member that was not heard of since this start
 * @param copiedEpoch the last joint epoch for which the node reported a durable copy
 * @param stateSinceNanos when {@code state} began, on the local monotonic clock
 * @param detectionNanos if it is DOWN, the least time by which the fault preceded that verdict
 * @param evidence why the node is in this state
 * @param isSilent whether its heartbeats are late at this node
 * @param problems what the node last reported about itself
 */
public record NodeInfo(
    String name,
    String rack,
    long diskId,
    long runId,
    Address address,
    NodeState state,
    boolean voting,
    int copiedEpoch,
    TopologyReport report,
    long stateSinceNanos,
    long detectionNanos,
    String evidence,
    boolean isSilent,
    List<Problem> problems) {
  public static final Address UNKNOWN_ADDRESS = new Address("0.0.0.0", 0);

  public boolean hasAddress() {
    return !address.equals(UNKNOWN_ADDRESS);
  }
}
