package io.lumen.routing;

import io.lumen.quorum.HomeGroup;
import io.lumen.ring.ReplicaSet;

/** Decides how long the operations of one queue wait for a route, and stay on the relayed path. */
final class HoldPolicy {
  /** A relayed record that has no route after this part of its timeout is sent to its homes. */
  private static final int RELAY_TIMEOUT_PERCENT = 40;

  private final HomeGroup homes;
  private final RouteSelector routes;
  private final BypassPermits bypassPermits;

  HoldPolicy(HomeGroup homes, RouteSelector routes, BypassPermits bypassPermits) {
    this.homes = homes;
    this.routes = routes;
    this.bypassPermits = bypassPermits;
  }

  /**
   * Returns whether an operation with no route waits for one. Suspicion alone refuses nothing: it
   * waits until the probes have failed, and to its deadline if it can no longer be refused.
   */
  boolean tryHold(Operation operation, long nowNanos) {
    if (mustHandBack(operation, nowNanos) || tryBypassRelay(operation, nowNanos)) {
      return false;
    } else if (routes.isRoutePending(operation, nowNanos)) {
      return true;
    } else if (operation.mayHaveApplied() || operation.getState() == OperationState.RETRYABLE) {
      operation.forgetRefusals();
      return true;
    }
    return !haveProbesFailed(operation, nowNanos);
  }

  /** One home's refusal can arrive before the others have reconnected and answered a probe. */
  private boolean haveProbesFailed(Operation operation, long nowNanos) {
    int triedMask = operation.getTriedMask();
    return triedMask == ReplicaSet.OLD_HOME_MASK
        || (nowNanos - operation.startNanos >= HomeGroup.PROBE_ROUND_NANOS
            && (triedMask != 0 || routes.hasHoldExpired(nowNanos)));
  }

  /** Returns whether this relay must fail records, while their sender still has time for them. */
  static boolean mustHandBack(Operation operation, long nowNanos) {
    return hasRelayTimedOut(operation, nowNanos) && operation.hasRelayedRecords();
  }

  /**
   * Returns whether this sender passes over a relay that has not answered the operation in time.
   */
  boolean tryBypassRelay(Operation operation, long nowNanos) {
    return operation.kind.isRelayed()
        && hasRelayTimedOut(operation, nowNanos)
        && tryAcquireBypass(nowNanos);
  }

  static boolean hasRelayTimedOut(Operation operation, long nowNanos) {
    return nowNanos - operation.startNanos
        > operation.getTimeoutNanos() * RELAY_TIMEOUT_PERCENT / 100;
  }

  boolean tryAcquireBypass(long nowNanos) {
    return bypassPermits.tryAcquire(homes.getReplicaSet().index(), nowNanos);
  }
}
