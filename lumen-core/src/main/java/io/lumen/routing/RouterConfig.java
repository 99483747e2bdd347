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
 * @param minRelayClientCount a sender uses relays only once a node has reported this many clients.
 *     The relays of fewer clients would be a small part of the nodes, and get all the traffic.
 * @param minDeferralClientCount while a home has this many clients, a {@link LinkPlan} defers the
 *     links to the others. That is for TLS, because other handshakes cost less than forwarding.
 */
public record RouterConfig(
    long timeoutNanos,
    long lingerNanos,
    long maxPendingBytes,
    long maxQueuedBytes,
    int maxResultBytes,
    int maxDirectLinks,
    int minRelaySetCount,
    int minRelayClientCount,
    int minDeferralClientCount) {
  /** The handshakes and packets of fewer clients overload no node. */
  public static final int MANY_CLIENTS = 12;

  public static final RouterConfig DEFAULT =
      new RouterConfig(
          SECONDS.toNanos(5),
          MILLISECONDS.toNanos(1),
          64 << 20,
          32 << 20,
          ReadResult.MAX_BYTES,
          32,
          25,
          MANY_CLIENTS,
          Integer.MAX_VALUE);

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
        DEFAULT.minRelaySetCount,
        DEFAULT.minRelayClientCount,
        DEFAULT.minDeferralClientCount);
  }

  public RouterConfig withMaxDirectLinks(int linkCount) {
    return withPaths(linkCount, minRelaySetCount, minRelayClientCount, minDeferralClientCount);
  }

  /** Returns settings that relay from {@code setCount} replica sets on, also for a lone client. */
  public RouterConfig withMinRelaySetCount(int setCount) {
    return withPaths(maxDirectLinks, setCount, 0, minDeferralClientCount);
  }

  public RouterConfig withMinDeferralClientCount(int clientCount) {
    return withPaths(maxDirectLinks, minRelaySetCount, minRelayClientCount, clientCount);
  }

  private RouterConfig withPaths(
      int linkCount, int relaySetCount, int relayClientCount, int deferralClientCount) {
    return new RouterConfig(
        timeoutNanos,
        lingerNanos,
        maxPendingBytes,
        maxQueuedBytes,
        maxResultBytes,
        linkCount,
        relaySetCount,
        relayClientCount,
        deferralClientCount);
  }
}
