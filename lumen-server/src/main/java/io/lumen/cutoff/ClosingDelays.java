package io.lumen.cutoff;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.Problem;
import io.lumen.peer.NodeContext;
import io.lumen.ring.Cutoff;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.Map;

/**
 * Postpones the closing of each open cut-off, so that writers can deliver the backlog of an outage.
 *
 * <p>Invariant: after an outage of any replica set, the cluster serves for as long again before
 * this node begins an unrequested closing, up to the cut-off's own delay and {@link
 * #MAX_DELAY_MILLIS}. Time that this node has not observed counts as an outage, so its own restart
 * leaves the closing to another proposer. The event loop owns it.
 */
final class ClosingDelays {
  /** A longer delay would exceed the allowance of {@link PeakDemand}. */
  private static final long MAX_DELAY_MILLIS = HOURS.toMillis(1);

  private static final long SAMPLE_INTERVAL_MILLIS = 250;

  private final NodeContext context;
  private Map<Long, Long> remainingMillisByTime = Map.of();
  private long sampleNanos;
  private long sampleUnixMillis;
  private long medianLeadSeconds;

  ClosingDelays(NodeContext context) {
    this.context = context;
    sampleNanos = context.scheduler.getNanos();
    sampleUnixMillis = context.scheduler.getUnixMillis();
  }

  boolean hasElapsed(Cutoff cutoff) {
    return getRemainingMillis(cutoff) == 0;
  }

  void onRingChanged(Ring ring) {
    addDelay(ring, 0);
  }

  /**
   * Call it on each tick. A long pause or a wall-clock step has cleared {@code isVerified} by then.
   */
  void recordSample(Ring ring, boolean isVerified) {
    long nowNanos = context.scheduler.getNanos();
    long unixMillis = context.scheduler.getUnixMillis();
    long elapsedMillis =
        Math.max(NANOSECONDS.toMillis(nowNanos - sampleNanos), unixMillis - sampleUnixMillis);
    if (elapsedMillis >= SAMPLE_INTERVAL_MILLIS) {
      sampleNanos = nowNanos;
      sampleUnixMillis = unixMillis;
      if (!remainingMillisByTime.isEmpty()) {
        boolean isServing = isVerified && ring.getReplicaSets().stream().allMatch(this::hasQuorum);
        addDelay(ring, isServing ? -elapsedMillis : elapsedMillis);
      }
    }
  }

  /** A forward step of the median clock counts as an outage, like one of this node's clock. */
  void recordMedianClock(Ring ring, long medianClock) {
    long leadSeconds = Math.max(0, medianClock - context.scheduler.getUnixMillis() / 1000);
    if (leadSeconds - medianLeadSeconds > CutoffRequests.MAX_CLOCK_SKEW_SECONDS) {
      addDelay(ring, SECONDS.toMillis(leadSeconds - medianLeadSeconds));
    }
    medianLeadSeconds = leadSeconds;
  }

  private void addDelay(Ring ring, long millis) {
    Map<Long, Long> next = new HashMap<>();
    for (Cutoff cutoff : ring.getCutoffs().cutoffs()) {
      if (cutoff.storedState() == Cutoff.State.OPEN) {
        next.put(
            cutoff.time(),
            Math.clamp(getRemainingMillis(cutoff) + millis, 0, computeMaxMillis(cutoff)));
      }
    }
    remainingMillisByTime = next;
  }

  private long getRemainingMillis(Cutoff cutoff) {
    return remainingMillisByTime.getOrDefault(cutoff.time(), computeMaxMillis(cutoff));
  }

  private static long computeMaxMillis(Cutoff cutoff) {
    return Math.min(SECONDS.toMillis(cutoff.closeTime() - cutoff.time()), MAX_DELAY_MILLIS);
  }

  private boolean hasQuorum(ReplicaSet set) {
    return set.homes().stream().limit(Ring.RACK_COUNT).filter(this::isVoting).count()
        >= ReplicaSet.QUORUM_SIZE;
  }

  private boolean isVoting(Member home) {
    NodeInfo node = context.directory.getView().find(home.diskId());
    return node != null
        && node.voting()
        && node.state() != NodeState.SUSPECT
        && node.state() != NodeState.DOWN
        && !node.isSilent()
        && node.problems().stream().noneMatch(Problem::preventsVoting);
  }
}
