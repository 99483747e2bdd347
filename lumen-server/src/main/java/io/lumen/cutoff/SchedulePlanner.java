package io.lumen.cutoff;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffSchedule;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Lists the cut-offs of a daily schedule, and drops the old ones.
 *
 * <p>Invariant: each day is listed. No estimate refuses it, because the homes abstain if they
 * cannot keep it.
 */
final class SchedulePlanner {
  /** A ring change or an outage that is shorter than this cannot delay a listing past its time. */
  private static final long LEAD_SECONDS = TimeUnit.HOURS.toSeconds(36);

  /** Exceeds the time that a new schedule skips, also with the tolerated skew of its seed. */
  private static final long MIN_RELISTING_LEAD_SECONDS =
      CutoffRequests.MIN_LEAD_SECONDS + CutoffRequests.MAX_CLOCK_SKEW_SECONDS;

  private final ReportPoller reports;
  private final CutoffList list;
  private final CutoffSchedule schedule;

  SchedulePlanner(ReportPoller reports, CutoffSchedule schedule) {
    this.reports = reports;
    this.schedule = schedule;
    list = reports.getRing().getCutoffs();
  }

  /** Returns the next epoch's list, which may be unchanged. {@code now} may be ahead. */
  CutoffList planList(long now) {
    boolean isDue =
        (isListingDue(now) || isListingDue(reports.getMedianClock()))
            && reports.pollActively()
            && isListingDue(reports.getMedianClock());
    long medianClock = reports.getMedianClock();
    CutoffList next = isDue ? listCutoff(findNextTime(medianClock), medianClock) : list;
    return dropOldCutoffs(next);
  }

  private boolean isListingDue(long now) {
    return now != 0 && findNextTime(now) - now <= LEAD_SECONDS;
  }

  /** Returns the first time to list. Of many missed days, it skips those that would be dropped. */
  private long findNextTime(long now) {
    // Clocks that were ahead have advanced scheduledTime beyond days that are still to come.
    long time = schedule.findTimeAfter(now + MIN_RELISTING_LEAD_SECONDS);
    while (time <= list.scheduledTime() && list.findCutoff(time) != null) {
      time = schedule.findTimeAfter(time);
    }
    long oldestKeptTime = now - LEAD_SECONDS - TimeUnit.DAYS.toSeconds(schedule.keepCount() + 1L);
    return Math.min(time, schedule.findTimeAfter(Math.max(list.scheduledTime(), oldestKeptTime)));
  }

  /** A time that has passed is still exact on the homes that have stored no later reading. */
  private CutoffList listCutoff(long time, long now) {
    CutoffList advanced = list.withSchedule(schedule, Math.max(time, list.scheduledTime()));
    if (list.findCutoff(time) != null) {
      return advanced;
    }
    Cutoff cutoff =
        Cutoff.createOpen(
            time, time + schedule.closeAfterSeconds(), reports.getRing().getEpoch() + 1, true);
    // Bounds the open spaces after a long outage.
    return advanced.putCutoff(
        now - time <= LEAD_SECONDS
            ? cutoff
            : cutoff.markFailed(
                "the cluster had no stable ring with a quorum within %d hours of it"
                    .formatted(TimeUnit.SECONDS.toHours(LEAD_SECONDS)),
                List.of()));
  }

  /**
   * A failed cut-off displaces no closed one. A partial result takes the same memory, so it only
   * gets the copies of {@link PeakDemand} that closed ones and a closing do not need.
   */
  private CutoffList dropOldCutoffs(CutoffList current) {
    int keepCount = schedule.keepCount();
    Predicate<Cutoff> isClosed = it -> it.storedState() == Cutoff.State.CLOSED;
    CutoffList next = dropOldest(current, isClosed, keepCount);
    int closedCount = findPastCutoffs(next, isClosed).size();
    boolean isClosing =
        next.cutoffs().stream().anyMatch(it -> it.storedState() == Cutoff.State.CLOSING);
    next =
        dropOldest(
            next,
            it -> it.hasResult() && !isClosed.test(it),
            keepCount - closedCount + (isClosing ? 0 : 1));
    return dropOldest(next, it -> !it.isUnclosed() && !it.hasResult(), keepCount);
  }

  private CutoffList dropOldest(CutoffList current, Predicate<Cutoff> filter, int keepCount) {
    List<Cutoff> daily = findPastCutoffs(current, filter);
    return current.removeCutoffs(daily.subList(0, Math.max(0, daily.size() - keepCount))::contains);
  }

  /** One whose time is ahead does not count: it is tried again, or wrong clocks have closed it. */
  private List<Cutoff> findPastCutoffs(CutoffList current, Predicate<Cutoff> filter) {
    long now = reports.getMedianClock();
    return current.cutoffs().stream()
        .filter(it -> it.isDaily() && it.time() <= now && filter.test(it))
        .toList();
  }
}
