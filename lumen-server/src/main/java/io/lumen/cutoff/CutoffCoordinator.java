package io.lumen.cutoff;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the cut-offs of the next epoch, on each node that proposes rings. It keeps no durable
 * state, and Paxos makes concurrent plans agree. The event loop owns it.
 */
public final class CutoffCoordinator {
  /** How far a write's own time may be ahead of the clock. */
  private static final long MAX_WRITER_LEAD_SECONDS = 60;

  private final NodeContext context;
  private final PeerLinks links;
  private final CutoffRequests requests;
  private final ClosingDelays delays;
  private @Nullable ReportPoller poller;

  public CutoffCoordinator(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
    delays = new ClosingDelays(context);
    requests = new CutoffRequests(context.scheduler, context.store.getSpaces(), this::getPoller);
  }

  public CutoffRequests getRequests() {
    return requests;
  }

  public void onRingChanged(Ring ring) {
    poller = null;
    requests.removeEndedRequests(ring.getCutoffs());
    delays.onRingChanged(ring);
  }

  /** Call it on each tick, also while this node proposes nothing. */
  public void recordAvailability(Ring ring, boolean isVerified) {
    delays.recordSample(ring, isVerified);
  }

  /** Returns whether an operator waits for this node to propose. */
  public boolean hasRequests(Ring ring) {
    requests.removeEndedRequests(ring.getCutoffs());
    return !requests.isEmpty();
  }

  /** Returns the list that should follow that of a stable ring, or null. Call it periodically. */
  public @Nullable CutoffList planList(Ring ring) {
    CutoffList list = ring.getCutoffs();
    if (list.equals(CutoffList.EMPTY) && requests.isEmpty()) {
      return null;
    }
    ReportPoller reports = getPoller(ring);
    reports.pollPassively();
    if (!reports.isCollecting() && reports.getMedianClock() != 0) {
      delays.recordMedianClock(ring, reports.getMedianClock());
    }
    // It only selects the steps to check with fresh reports, so a slow clock must not skip one.
    long now = Math.max(context.scheduler.getUnixMillis() / 1000, reports.getMedianClock());
    // The first three steps may each list a cut-off, but an epoch identifies only one.
    CutoffList next = requests.planList(reports);
    CutoffSchedule schedule = list.schedule();
    if (schedule != null && schedule.hasKnownZone() && next.equals(list)) {
      var planner = new SchedulePlanner(reports, schedule);
      next = planner.planList(now);
      if (next.equals(list)) {
        next =
            planner.planEarlyDrop(
                list.cutoffs().stream().anyMatch(it -> isClosingDue(reports, it, list, now)));
      }
    }
    if (next.equals(list)) {
      next = planRetry(reports, now);
    }
    if (next.equals(list)) {
      for (Cutoff cutoff : list.cutoffs()) {
        next = next.putCutoff(planCutoff(reports, cutoff, next, now));
      }
    }
    return next.equals(list) ? null : next;
  }

  /** Returns whether {@link #planList} needs a moment, so that no ring change should begin yet. */
  public boolean isAwaitingReports() {
    return poller != null && poller.isAwaited();
  }

  /**
   * Returns why {@code member} could not keep the cut-offs after the change from {@code stable} to
   * {@code joint}, an empty string if it could, or null while its report is missing.
   */
  public @Nullable String checkGrowth(Member member, Ring stable, Ring joint) {
    return new CutoffAdmission(getPoller(stable), context.scheduler.getUnixMillis() / 1000)
        .checkGrowth(member, joint);
  }

  private ReportPoller getPoller(Ring ring) {
    if (poller == null) {
      poller = new ReportPoller(context, links, ring);
    }
    return poller;
  }

  /**
   * Lists a cut-off again before its time, once enough homes could vote: one that has failed, or
   * one on which the new homes of a recovery do not vote.
   */
  private static CutoffList planRetry(ReportPoller reports, long now) {
    Ring ring = reports.getRing();
    CutoffList list = ring.getCutoffs();
    for (Cutoff cutoff : list.cutoffs()) {
      if (cutoff.isRetryable(now)
          || (cutoff.storedState() == Cutoff.State.OPEN
              && ring.hasRecoveredSince(cutoff.createdEpoch()))) {
        if (cutoff.time() - now > CutoffRequests.MIN_LISTING_LEAD_SECONDS
            && reports.hasQuorums(report -> report.highestTime() <= cutoff.time())) {
          int epoch = ring.getEpoch() + 1;
          return list.putCutoff(
              Cutoff.createOpen(cutoff.time(), cutoff.closeTime(), epoch, cutoff.isDaily()));
        }
      }
    }
    return list;
  }

  private Cutoff planCutoff(ReportPoller reports, Cutoff cutoff, CutoffList list, long now) {
    if (!cutoff.isUnclosed() && cutoff.attempts().isEmpty()) {
      return cutoff;
    }
    // Another node's clock must confirm this one's, so that a wrong clock closes nothing early.
    boolean mayClose =
        isClosingDue(reports, cutoff, list, now)
            && reports.pollActively()
            && isClosingDue(reports, cutoff, list, reports.getMedianClock());
    var planner = new ClosingPlanner(reports, cutoff);
    // The median of a few reports may be a slow clock, which must not fail all partitions.
    boolean isAhead =
        now + CutoffRequests.MIN_LISTING_LEAD_SECONDS < cutoff.time()
            && reports.hasQuorums(report -> allowsRetry(report, cutoff));
    Cutoff checked = planner.planFailure(!isAhead);
    return mayClose && checked.equals(cutoff)
        ? SchedulePlanner.markIfOverdue(planner.planClosing(), reports.getMedianClock())
        : checked;
  }

  /** A later time is final if a writer may have stated it, and otherwise awaits its repair. */
  private static boolean allowsRetry(CutoffReport report, Cutoff cutoff) {
    long leadSeconds = cutoff.time() - report.unixMillis() / 1000;
    return leadSeconds > (report.highestTime() > cutoff.time() ? MAX_WRITER_LEAD_SECONDS : 0);
  }

  private boolean isClosingDue(ReportPoller reports, Cutoff cutoff, CutoffList list, long now) {
    return cutoff.storedState() == Cutoff.State.CLOSING
        || (cutoff.storedState() == Cutoff.State.OPEN
            && now > cutoff.time()
            && ((now >= cutoff.closeTime()
                    && (delays.hasElapsed(cutoff) || lacksCapacityToPostpone(reports, list, now)))
                || requests.isCloseRequested(cutoff.time()))
            && mayBeginClosing(reports, list, now));
  }

  /** Returns whether excess open cut-offs could not close even without the closed daily ones. */
  private static boolean lacksCapacityToPostpone(ReportPoller reports, CutoffList list, long now) {
    long closedCount =
        list.cutoffs().stream()
            .filter(it -> it.isDaily() && it.storedState() == Cutoff.State.CLOSED)
            .count();
    return PeakDemand.countExcessCutoffs(list, now) > 0
        && reports.lacksCapacity(PeakDemand.countPendingCopies(list, now, 1) - closedCount);
  }

  /**
   * Cut-offs close one at a time, because {@link PeakDemand} has one result in progress. Only an
   * overdue closing, which may await a stopped home, lets another begin, if both results fit.
   */
  private static boolean mayBeginClosing(ReportPoller reports, CutoffList list, long now) {
    List<Cutoff> closing =
        list.cutoffs().stream().filter(it -> it.storedState() == Cutoff.State.CLOSING).toList();
    // The reports do not count the result of a cut-off that this plan closes.
    long copyCount =
        PeakDemand.countPendingCopies(reports.getRing().getCutoffs(), now, closing.size() + 1);
    return closing.stream().allMatch(it -> now - it.closeTime() >= SchedulePlanner.OVERDUE_SECONDS)
        && (closing.isEmpty()
            || (reports.hasQuorums(_ -> true) && !reports.lacksCapacity(copyCount)));
  }
}
