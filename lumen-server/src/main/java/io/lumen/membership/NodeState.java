package io.lumen.membership;

/** How a node appears to this one. */
public enum NodeState {
  ALIVE,
  /** It reports lag, or its heartbeats are late but its kernel accepts connections. */
  BUSY,
  /** It misses copies while its co-replicas keep up, and still votes. Gossiped, with the cause. */
  SLOW,
  /** Its heartbeats are late at this node, or it was never heard of. Never gossiped. */
  SUSPECT,
  /** Observers in two racks agree that it is gone, or it said so itself. Gossiped, refutable. */
  DOWN
}
