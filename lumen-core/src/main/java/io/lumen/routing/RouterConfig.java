package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The settings of a {@link Router}.
 *
 * @param timeoutNanos the deadline of every request
 * @param lingerNanos the shortest interval between the packets of a busy link
 * @param maxPendingBytes the limit on unanswered writes, and that on unanswered reads. A node
 *     refuses requests beyond it; a client delays them before they reach its router.
 * @param maxQueuedBytes the bound on the output of each link, and on the requests that are held for
 *     each replica set without a quorum
 * @param maxResultBytes once a read's result exceeds this, its remaining keys get OVERLOADED
 * @param maxDirectLinks the most nodes to which it sends directly, besides a node's co-replicas
 * @param minRelaySetCount with fewer replica sets, the links that a relay saves cost less than its
 *     hop
 */
public record RouterConfig(
    long timeoutNanos,
    long lingerNanos,
    long maxPendingBytes,
    long maxQueuedBytes,
    int maxResultBytes,
    int maxDirectLinks,
    int minRelaySetCount) {
  /**
   * The default minRelaySetCount. Relays save a node packets only if it has hundreds of senders,
   * and otherwise concentrate the traffic on a few nodes. Use 25 if they win the comparison on 300
   * machines; see journal/decisions/relays.md.
   */
  private static final int NO_RELAYS = Integer.MAX_VALUE;

  public static final RouterConfig DEFAULT =
      new RouterConfig(
          SECONDS.toNanos(5),
          MILLISECONDS.toNanos(1),
          64 << 20,
          32 << 20,
          ReadResult.MAX_BYTES,
          32,
          NO_RELAYS);

  /** A longer linger would leave a request too little of its timeout. */
  private static final int MIN_TIMEOUT_PER_LINGER = 10;

  /** Returns the settings of a client. */
  public static RouterConfig forClient(long timeoutNanos, long lingerNanos, long maxPendingBytes) {
    return new RouterConfig(
        timeoutNanos,
        Math.min(lingerNanos, timeoutNanos / MIN_TIMEOUT_PER_LINGER),
        maxPendingBytes,
        DEFAULT.maxQueuedBytes,
        DEFAULT.maxResultBytes,
        DEFAULT.maxDirectLinks,
        DEFAULT.minRelaySetCount);
  }

  public RouterConfig withMaxDirectLinks(int linkCount) {
    return new RouterConfig(
        timeoutNanos,
        lingerNanos,
        maxPendingBytes,
        maxQueuedBytes,
        maxResultBytes,
        linkCount,
        minRelaySetCount);
  }

  public RouterConfig withMinRelaySetCount(int setCount) {
    return new RouterConfig(
        timeoutNanos,
        lingerNanos,
        maxPendingBytes,
        maxQueuedBytes,
        maxResultBytes,
        maxDirectLinks,
        setCount);
  }
}
