package io.lumen.simulation.load;

import io.lumen.metrics.NodeStatistics;
import io.lumen.simulation.cluster.SimulatedNode;

/** The counters of a node whose sum over all nodes a {@link LoadScenario} samples every second. */
public enum NodeCounter {
  /** Records that homes received: three for each attempt whose copies all arrive. */
  COPIES,
  /** Records and keys that routers sent again. A client reports them to a node with a delay. */
  RESENT,
  /** Copies that coordinators did not send, or that homes did not store. */
  DROPPED,
  /** Records that repair and catch-up sent. */
  REPAIRED,
  /** Kilobytes of commits. */
  DISK_KB,
  /** Milliseconds in which an event loop with a limited CPU share was busy. */
  BUSY_MS;

  long getCount(SimulatedNode node) {
    NodeStatistics statistics = node.getNode().getStatistics();
    return switch (this) {
      case COPIES -> statistics.replicaWriteCount;
      case RESENT -> statistics.resentCount;
      case DROPPED -> statistics.droppedReplicaWriteCount;
      case REPAIRED -> statistics.repairRecordsSent;
      case DISK_KB -> node.getDisk().getCommittedBytes() / 1000;
      case BUSY_MS -> node.getGateway().thread().getBusyNanos() / 1_000_000;
    };
  }
}
