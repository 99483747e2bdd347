package io.lumen.protocol;

/**
 * The requests of a connection that share one credit. Reads never wait for the credit of writes,
 * and a request never uses up the credit that its own next hop needs.
 */
public enum TrafficClass {
  REPLICA_WRITE,
  REPLICA_READ,
  FORWARDED_WRITE,
  FORWARDED_READ,
  RELAYED_WRITE,
  RELAYED_READ,
  /** Needs no credit. */
  CONTROL;

  private static final int INITIAL_REPLICA_CREDIT_BYTES = 8 << 10;

  /** Larger, because a coordinator can still refuse what it has no credit for itself. */
  private static final int INITIAL_FORWARDED_CREDIT_BYTES = 64 << 10;

  /** Returns whether the receiver must ask other nodes before it can answer. */
  public boolean isForwarded() {
    return this != REPLICA_WRITE && this != REPLICA_READ && this != CONTROL;
  }

  /** Returns the credit of a new or idle connection. */
  public int getInitialCreditBytes() {
    if (this == CONTROL) {
      return Integer.MAX_VALUE;
    }
    return isForwarded() ? INITIAL_FORWARDED_CREDIT_BYTES : INITIAL_REPLICA_CREDIT_BYTES;
  }
}
