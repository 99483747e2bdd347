package io.lumen.node;

import java.util.EnumSet;
import java.util.Set;

/** The states of one run of a node. {@link NodeLifecycle} moves between them. */
enum NodePhase {
  /** No ring is stored, and none has arrived. */
  AWAITING_RING,
  /** This disk ID is no member: it is new, or it was evicted, or its join was aborted. */
  OUTSIDE_RING,
  /** A member that neither commits nor votes until its witnesses have answered. */
  VERIFYING,
  /** It fetches what it has missed or, if it is joining, copies its partitions. */
  CATCHING_UP,
  /** A joining member whose copy is durable. */
  AWAITING_FINAL_EPOCH,
  /** A full member that votes on all its partitions. Only this phase can be ready. */
  SERVING,
  /** It drains, or the cluster has refused it. */
  STOPPING;

  Set<NodePhase> getSuccessors() {
    return switch (this) {
      case AWAITING_RING -> EnumSet.of(OUTSIDE_RING, VERIFYING, STOPPING);
      case OUTSIDE_RING -> EnumSet.of(VERIFYING, STOPPING);
      case VERIFYING -> EnumSet.of(CATCHING_UP, OUTSIDE_RING, STOPPING);
      case CATCHING_UP -> EnumSet.of(AWAITING_FINAL_EPOCH, SERVING, OUTSIDE_RING, STOPPING);
      // Both return to CATCHING_UP after a long pause, or if the node skips the epochs in which it
      // was outside the ring.
      case AWAITING_FINAL_EPOCH -> EnumSet.of(SERVING, CATCHING_UP, OUTSIDE_RING, STOPPING);
      case SERVING -> EnumSet.of(CATCHING_UP, OUTSIDE_RING, STOPPING);
      case STOPPING -> EnumSet.noneOf(NodePhase.class);
    };
  }
}
