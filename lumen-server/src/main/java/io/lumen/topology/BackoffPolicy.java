package io.lumen.topology;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeInfo;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.ChangeBackoff.Run;
import io.lumen.ring.ChangeBackoff.Scope;
import io.lumen.ring.Member.Transition;
import io.lumen.ring.Ring;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Creates the ring's {@link ChangeBackoff} entries, and times them on this node's monotonic clock.
 *
 * <p>Invariant: after a stalled copy, the ring stays stable for as long as the stall kept it joint,
 * however many changes are due. A restart ends that period. Exempt are the first attempt to replace
 * a lost disk, and a joiner whose copy was complete.
 */
final class BackoffPolicy {
  private static final int GROWTH_FACTOR = 4;
  private static final int MIN_STALL_DELAY_SECONDS = 2 * CopyProgress.TIMEOUT_SECONDS;
  private static final int MAX_ABORT_DELAY_SECONDS = 3600;
  private static final int MIN_REJOIN_DELAY_SECONDS = 1800;
  private static final int MAX_REJOIN_DELAY_SECONDS = 24 * 3600;

  /** Outlasts the stable period, so that the changes which have not stalled begin first. */
  static final int REPLACEMENT_RETRY_SECONDS = CopyProgress.TIMEOUT_SECONDS + 10;

  private final Map<ChangeBackoff, Long> startNanosByBackoff = new LinkedHashMap<>();

  /**
   * Returns an entry for the epoch after {@code ring}, with a longer delay than the disk's last.
   */
  static ChangeBackoff createBackoff(
      Ring ring, long diskId, Scope scope, List<Run> runs, String cause) {
    long grownSeconds =
        ring.getBackoffs().stream()
            .filter(it -> it.diskId() == diskId && it.scope() == scope)
            .mapToLong(it -> (long) GROWTH_FACTOR * it.delaySeconds())
            .max()
            .orElse(0);
    int delaySeconds =
        switch (scope) {
          case AUTOMATIC_CHANGES -> MAX_ABORT_DELAY_SECONDS;
          case ALL_CHANGES ->
              Math.clamp(grownSeconds, MIN_STALL_DELAY_SECONDS, MAX_ABORT_DELAY_SECONDS);
          case REJOIN ->
              Math.clamp(grownSeconds, MIN_REJOIN_DELAY_SECONDS, MAX_REJOIN_DELAY_SECONDS);
        };
    return new ChangeBackoff(diskId, scope, runs, ring.getEpoch() + 1, delaySeconds, cause);
  }

  /** Returns whether the ring records that a change of this disk was aborted for a stall. */
  static boolean hasStalled(Ring ring, long diskId) {
    return ring.getBackoffs().stream()
        .anyMatch(it -> it.diskId() == diskId && it.scope() == Scope.ALL_CHANGES);
  }

  /** Starts the timers of the ring's new entries, and returns those entries. */
  List<ChangeBackoff> startTimers(Ring ring, long nowNanos) {
    startNanosByBackoff.keySet().retainAll(ring.getBackoffs());
    List<ChangeBackoff> added =
        ring.getBackoffs().stream().filter(it -> !startNanosByBackoff.containsKey(it)).toList();
    added.forEach(backoff -> startNanosByBackoff.put(backoff, nowNanos));
    return added;
  }

  /** Returns a blocked plan while the disk may not begin this transition. */
  Plan checkTransition(long diskId, Transition transition, MembershipView view, long nowNanos) {
    for (ChangeBackoff backoff : startNanosByBackoff.keySet()) {
      if (backoff.diskId() == diskId
          && coversTransition(backoff.scope(), transition)
          && isRunning(backoff, backoff.delaySeconds(), view, nowNanos)) {
        String reason =
            "epoch %d delays the next attempt by %d s, because %s"
                .formatted(backoff.epoch(), backoff.delaySeconds(), backoff.cause());
        return Plan.blockOn(
            backoff.runs().isEmpty()
                ? reason + "; the node was in a crash loop"
                : "%s; a restart of %s ends the delay"
                    .formatted(
                        reason, backoff.scope() == Scope.ALL_CHANGES ? "that node" : "the node"));
      }
    }
    return Plan.NONE;
  }

  /** Returns a blocked plan while the ring must stay stable after a stalled copy. */
  Plan checkStablePeriod(int periodSeconds, MembershipView view, long nowNanos) {
    for (ChangeBackoff backoff : startNanosByBackoff.keySet()) {
      if (backoff.scope() == Scope.ALL_CHANGES
          && isRunning(backoff, periodSeconds, view, nowNanos)) {
        return Plan.blockOn(
            "the ring stays stable for %d s after epoch %d, because %s"
                .formatted(periodSeconds, backoff.epoch(), backoff.cause()));
      }
    }
    return Plan.NONE;
  }

  private static boolean coversTransition(Scope scope, Transition transition) {
    return switch (scope) {
      case ALL_CHANGES -> true;
      case AUTOMATIC_CHANGES -> transition != Transition.REMOVING;
      case REJOIN -> transition == Transition.JOINING;
    };
  }

  private boolean isRunning(
      ChangeBackoff backoff, int delaySeconds, MembershipView view, long nowNanos) {
    long elapsedNanos = nowNanos - startNanosByBackoff.getOrDefault(backoff, nowNanos);
    return elapsedNanos < TimeUnit.SECONDS.toNanos(delaySeconds)
        && backoff.runs().stream().noneMatch(run -> hasRestarted(run, view));
  }

  private static boolean hasRestarted(Run run, MembershipView view) {
    NodeInfo node = view.find(run.diskId());
    return node != null && node.hasAddress() && node.runId() != run.runId();
  }
}
