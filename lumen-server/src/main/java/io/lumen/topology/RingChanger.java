package io.lumen.topology;

import io.lumen.allocation.RingChanges;
import io.lumen.cutoff.CutoffCoordinator;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.MaintenanceWindow;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes ring changes, by itself and on an operator's request. Any node may propose; to keep
 * proposals from colliding, only the first few live members do so unasked, each after the one
 * before it has had time to.
 */
public final class RingChanger {
  private static final Logger LOG = LoggerFactory.getLogger(RingChanger.class);
  private static final int PROPOSER_COUNT = 3;
  private static final long RANK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long BLOCKED_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A change that has run for this long is aborted in favour of a lost disk's replacement. */
  private static final long PREEMPTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * The same for a replacement that has stalled before. It exceeds the progress timeout, so that a
   * change that is stalled too gets its backoff, and the two do not alternate.
   */
  private static final long RETRY_PREEMPTION_AGE_NANOS =
      PREEMPTION_AGE_NANOS + TimeUnit.SECONDS.toNanos(CopyProgress.TIMEOUT_SECONDS);

  private final NodeContext context;
  private final PeerLinks links;
  private final Proposer proposer;
  private final RingLearner learner;
  private final EvictionPolicy evictions;
  private final CopyChecker copyChecker;
  private final CopyCheckCache copyChecks;
  private final CutoffCoordinator cutoffs;
  private final RecoveryHandler recovery;
  private final OperatorHandlers operatorHandlers;
  private final OperatorRequests requests = new OperatorRequests();
  private final CopyProgress progress = new CopyProgress();
  private final BackoffPolicy backoffs = new BackoffPolicy();
  private long ringSinceNanos;
  private long lastIdleNanos;
  private long nextPlanNanos;
  private long nextLogNanos;

  private int blockedPlanCount;
  private String waitReason = "";
  private String loggedReason = "";

  public RingChanger(
      NodeContext context,
      PeerLinks links,
      CopyChecker copyChecker,
      RingLearner learner,
      RandomGenerator random,
      long evictionDelayNanos,
      LongSupplier gossipedClusterIdSupplier,
      Supplier<List<String>> activitySupplier) {
    this.context = context;
    this.links = links;
    this.learner = learner;
    evictions = new EvictionPolicy(evictionDelayNanos, context.scheduler.getNanos());
    proposer = new Proposer(context, links, learner, random);
    this.copyChecker = copyChecker;
    copyChecks = new CopyCheckCache(context.scheduler, links);
    cutoffs = new CutoffCoordinator(context, links);
    recovery =
        new RecoveryHandler(
            context,
            links,
            learner,
            proposer,
            progress,
            requests,
            random,
            this::takeSnapshot,
            activitySupplier);
    operatorHandlers =
        new OperatorHandlers(
            context,
            links,
            learner,
            recovery,
            requests,
            cutoffs.getRequests(),
            this::takeSnapshot,
            this::getWaitReason,
            gossipedClusterIdSupplier);
  }

  public OperatorHandlers getOperatorHandlers() {
    return operatorHandlers;
  }

  /** Returns why the next epoch is delayed, if this node knows, or an empty string. */
  public String getWaitReason() {
    return waitReason;
  }

  public void onRingChanged(Ring ring) {
    ringSinceNanos = context.scheduler.getNanos();
    proposer.onRingChanged();
    copyChecks.onRingChanged();
    cutoffs.onRingChanged(ring);
    progress.onRingChanged(ring);
    requests.onRingChanged(ring, context.scheduler.getUnixMillis());
    for (ChangeBackoff backoff : backoffs.startTimers(ring, ringSinceNanos)) {
      if (backoff.delaySeconds() > 0) {
        LOG.warn(
            "Epoch {} delays the ring changes of a node, because {}: diskId={}, delaySeconds={}",
            backoff.epoch(),
            backoff.cause(),
            Long.toHexString(backoff.diskId()),
            backoff.delaySeconds());
      }
      Member member = ring.findMember(backoff.diskId());
      if (member != null && backoff.scope() != ChangeBackoff.Scope.REJOIN) {
        requests.onChangeAborted(member.name(), backoff.cause());
      }
    }
    lastIdleNanos = ringSinceNanos;
    nextPlanNanos = ringSinceNanos;
    reportPlan(Plan.NONE, ringSinceNanos);
  }

  public void tick(long nowNanos, boolean isVerified) {
    copyChecker.tick();
    copyChecks.removeUnusedEntries(nowNanos);
    requests.expireRequests(nowNanos);
    learner.tick(nowNanos);
    progress.recordSample(context.directory.getView(), nowNanos);
    Ring ring = context.currentRing.getRing();
    if (ring == null) {
      return;
    }
    cutoffs.recordAvailability(ring, isVerified);
    if (nowNanos - evictions.getLastSampleNanos() >= EvictionPolicy.SAMPLE_INTERVAL_NANOS) {
      evictions.recordSample(
          ring, context.directory.getView(), nowNanos, context.scheduler.getUnixMillis());
    }
    if (proposer.isBusy() || nowNanos - nextPlanNanos < 0) {
      return;
    }
    int rank =
        requests.hasRequests(ring.getEpoch()) || cutoffs.hasRequests(ring) ? 0 : findRank(ring);
    Plan plan;
    if (rank < PROPOSER_COUNT) {
      plan = planNextEpoch(ring, nowNanos);
    } else {
      plan = context.currentRing.findSelf() == null ? diagnoseOwnJoin(ring) : Plan.NONE;
    }
    if (plan.kind() == Plan.Kind.OVER_CAPACITY) {
      requests.failRemovals(ring, plan.overCapacityRack(), plan.waitReason());
    }
    Ring next = plan.ring();
    // The view may be wrong, so a missing quorum is reported, but does not prevent the attempt.
    reportPlan(next == null ? plan : takeSnapshot(ring).checkPaxosQuorum(), nowNanos);
    if (next == null) {
      lastIdleNanos = nowNanos;
      // Allocating a ring takes milliseconds, so a change that cannot begin is retried less often.
      nextPlanNanos = nowNanos + (plan.isBlocked() ? BLOCKED_RETRY_NANOS : 0);
      blockedPlanCount += plan.isBlocked() ? 1 : 0;
    } else if (nowNanos - lastIdleNanos >= rank * RANK_DELAY_NANOS) {
      proposer.proposeRing(ring, next);
    } else {
      // The reports on cut-offs expire unless the plan is repeated.
      nextPlanNanos =
          nowNanos
              + Math.min(BLOCKED_RETRY_NANOS, lastIdleNanos + rank * RANK_DELAY_NANOS - nowNanos);
    }
  }

  /**
   * Returns how many live members precede this node, up to {@link #PROPOSER_COUNT}. The first live
   * member of each rack is a proposer, because the others may be in one rack that lacks a quorum. A
   * member that has restarted during the delay of a due eviction would not propose it.
   */
  private int findRank(Ring ring) {
    Member self = ring.findMember(context.getDiskId());
    if (self == null) {
      return PROPOSER_COUNT;
    }
    int rank = 0;
    int maxRank = PROPOSER_COUNT - 1;
    for (Member member : ring.getMembers()) {
      if (member.diskId() == self.diskId() || rank == PROPOSER_COUNT) {
        break;
      }
      NodeInfo node = context.directory.getView().find(member.diskId());
      if (node != null
          && node.state() == NodeState.ALIVE
          && !evictions.hasMissedImpairment(member)) {
        maxRank = member.rack().equals(self.rack()) ? PROPOSER_COUNT : maxRank;
        rank = Math.min(rank + 1, maxRank);
      }
    }
    return rank;
  }

  private Plan planNextEpoch(Ring ring, long nowNanos) {
    ClusterSnapshot snapshot = takeSnapshot(ring);
    long nowUnixMillis = context.scheduler.getUnixMillis();
    evictions.recordSample(ring, context.directory.getView(), nowNanos, nowUnixMillis);
    List<MaintenanceWindow> windows = requests.getMaintenanceWindows();
    if (windows.stream().anyMatch(window -> ring.isStable() || abortsEviction(window, ring))) {
      return Plan.propose(RingChanges.setMaintenance(ring, windows, nowUnixMillis));
    }
    if (!ring.isStable()) {
      return planJoint(ring, snapshot, nowNanos - ringSinceNanos);
    }
    CutoffList nextCutoffs = cutoffs.planList(ring);
    if (nextCutoffs != null) {
      return Plan.propose(RingChanges.setCutoffs(ring, nextCutoffs));
    }
    Plan plan =
        new Planner(ring, snapshot, this::checkCopy, blockedPlanCount)
            .planStable(requests.getNamesToRemove(), evictions.getDueMembers());
    Ring next = plan.ring();
    if (next == null || next.isStable()) {
      return plan;
    } else if (cutoffs.isAwaitingReports()) {
      return Plan.waitFor("collecting the reports on cut-offs");
    }
    return checkRemoval(ring, next);
  }

  private Plan checkCopy(Member home, List<ReplicaSet> sets) {
    return home.isJoining() && evictions.isRecovering(home, context.directory.getView())
        ? Plan.blockOn(home.name() + " was DOWN a moment ago, and rejoins if it keeps running")
        : copyChecks.checkCopy(home, sets);
  }

  /** Other changes add capacity or restore copies of live records, so cut-offs block none. */
  private Plan checkRemoval(Ring ring, Ring joint) {
    if (joint.getMembers().stream().anyMatch(it -> it.transition() == Member.Transition.REMOVING)) {
      for (Member member : ring.getMembers()) {
        String refusal = cutoffs.checkGrowth(member, ring, joint);
        if (refusal == null) {
          return Plan.waitFor("checking the capacity of %s for cut-offs".formatted(member.name()));
        } else if (!refusal.isEmpty()) {
          return new Plan(Plan.Kind.OVER_CAPACITY, null, refusal, member.rack());
        }
      }
    }
    return Plan.propose(joint);
  }

  private static boolean abortsEviction(MaintenanceWindow window, Ring joint) {
    Member member = joint.findMember(window.name());
    return window.endUnixMillis() != 0
        && member != null
        && member.transition() == Member.Transition.EVICTING;
  }

  private Plan planJoint(Ring joint, ClusterSnapshot snapshot, long ageNanos) {
    var planner = new JointPlanner(joint, snapshot, progress);
    if (requests.isAbortRequested(joint.getEpoch())) {
      return planner.planOperatorAbort();
    }
    if (joint.getKind() == Ring.Kind.RECOVERY) {
      return recovery.planEnd(joint, snapshot);
    }
    Plan plan = planner.planEnd("");
    if (plan.ring() != null
        || ageNanos < PREEMPTION_AGE_NANOS
        || joint.getMembers().stream().noneMatch(snapshot::isSuperseded)) {
      return plan;
    }
    // Only a replacement that can begin preempts a change, or the two would alternate forever.
    Ring aborted = RingChanges.abort(joint);
    // The request of a running removal may be known only to the node that would propose it again.
    Set<String> namesToRemove = new HashSet<>(requests.getNamesToRemove());
    joint.getMembers().stream()
        .filter(member -> member.transition() == Member.Transition.REMOVING)
        .forEach(member -> namesToRemove.add(member.name()));
    Ring replacement =
        new Planner(aborted, takeSnapshot(aborted), copyChecks, blockedPlanCount)
            .planReplacements(namesToRemove)
            .ring();
    boolean isPreempted =
        replacement != null
            && includesRunningReplacements(replacement, joint)
            && replacement.getMembers().stream()
                .filter(it -> joint.findMember(it.diskId()) == null)
                .anyMatch(
                    it ->
                        ageNanos >= RETRY_PREEMPTION_AGE_NANOS
                            || !BackoffPolicy.hasStalled(joint, it.diskId()));
    return isPreempted ? Plan.propose(aborted) : plan;
  }

  /** Two replacements that cannot run together would otherwise abort each other forever. */
  private static boolean includesRunningReplacements(Ring next, Ring joint) {
    return joint.getMembers().stream()
        .filter(member -> member.transition() == Member.Transition.LOST)
        .allMatch(next.getMembers()::contains);
  }

  /** Returns what blocks this node's join, as far as a node outside the ring can tell. */
  private Plan diagnoseOwnJoin(Ring ring) {
    ClusterSnapshot snapshot = takeSnapshot(ring, diskId -> true);
    Plan plan = snapshot.checkPaxosQuorum();
    if (!plan.isBlocked()) {
      plan = snapshot.checkBackoff(context.getDiskId(), Member.Transition.JOINING);
    }
    String failure = copyChecker.getLastFailure();
    return plan.isBlocked() || failure.isEmpty() ? plan : Plan.blockOn("this node " + failure);
  }

  private void reportPlan(Plan plan, long nowNanos) {
    waitReason = plan.waitReason();
    if (plan.kind() == Plan.Kind.NONE) {
      loggedReason = "";
      nextLogNanos = nowNanos + LOG_DELAY_NANOS;
    } else if (plan.isBlocked()
        && nowNanos - nextLogNanos >= 0
        && !waitReason.equals(loggedReason)) {
      LOG.warn("A ring change is blocked: {}", waitReason);
      loggedReason = waitReason;
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
    }
  }

  private ClusterSnapshot takeSnapshot(Ring ring) {
    return takeSnapshot(ring, links::checkReachable);
  }

  private ClusterSnapshot takeSnapshot(Ring ring, LongPredicate isReachable) {
    return new ClusterSnapshot(
        ring, context.directory.getView(), context.scheduler.getNanos(), backoffs, isReachable);
  }
}
