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

  /** A daily cut-off that closes this late could be displaced within as many hours. */
  static final long OVERDUE_SECONDS = TimeUnit.HOURS.toSeconds(12);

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

  /**
   * Drops the oldest closed cut-off early, if an outage has left more open ones than were admitted,
   * and they need its space. Their closings would displace it anyway.
   *
   * @param isClosingDue whether a result needs space now, beside the open spaces
   */
  CutoffList planEarlyDrop(boolean isClosingDue) {
    long now = reports.getMedianClock();
    long excessCount = PeakDemand.countExcessCutoffs(list, now);
    Predicate<Cutoff> isClosed = it -> it.storedState() == Cutoff.State.CLOSED;
    int closedCount = findPastCutoffs(list, isClosed).size();
    return excessCount > 0
            && closedCount > Math.max(0, schedule.keepCount() - excessCount)
            && reports.lacksCapacity(PeakDemand.countPendingCopies(list, now, isClosingDue ? 1 : 0))
        ? dropOldest(list, isClosed, closedCount - 1)
        : list;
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
    CutoffList next =
        dropOldest(dropPrematureCutoffs(current), isClosed, countRetained(current, isClosed));
    int closedCount = Math.min(keepCount, findPastCutoffs(next, isClosed).size());
    boolean isClosing =
        next.cutoffs().stream().anyMatch(it -> it.storedState() == Cutoff.State.CLOSING);
    next =
        dropOldest(
            next,
            it -> it.hasResult() && !isClosed.test(it),
            keepCount - closedCount + (isClosing ? 0 : 1));
    return dropOldest(next, it -> !it.isUnclosed() && !it.hasResult(), keepCount);
  }

  /** Records the end of an overdue closing as the close time of a daily cut-off. */
  static Cutoff markIfOverdue(Cutoff cutoff, long now) {
    return cutoff.isDaily()
            && cutoff.storedState() == Cutoff.State.CLOSED
            && now - cutoff.closeTime() >= OVERDUE_SECONDS
        ? cutoff.withCloseTime(now)
        : cutoff;
  }

  private boolean wasOverdue(Cutoff cutoff) {
    return cutoff.storedState() == Cutoff.State.CLOSED
        && cutoff.closeTime() - cutoff.time() >= schedule.closeAfterSeconds() + OVERDUE_SECONDS;
  }

  /**
   * After an outage, several cut-offs close within seconds. They all stay for {@link
   * #OVERDUE_SECONDS}, to be exported, unless unclosed cut-offs need the space of the oldest.
   */
  private int countRetained(CutoffList current, Predicate<Cutoff> isClosed) {
    long now = reports.getMedianClock();
    List<Cutoff> closed = findPastCutoffs(current, isClosed);
    // A closed successor also shows that a recent closing was late, if the delay has changed since.
    if (closed.stream()
        .filter(it -> it.closeTime() - it.time() >= OVERDUE_SECONDS)
        .filter(it -> wasOverdue(it) || !it.equals(closed.getLast()))
        .noneMatch(it -> Math.abs(now - it.closeTime()) < OVERDUE_SECONDS)) {
      return schedule.keepCount();
    }
    long closingCount =
        current.cutoffs().stream().filter(it -> it.storedState() == Cutoff.State.CLOSING).count();
    long copyCount = PeakDemand.countPendingCopies(current, now, Math.max(1, closingCount));
    return Math.max(
        schedule.keepCount(), closed.size() - (reports.lacksCapacity(copyCount) ? 1 : 0));
  }

  /**
   * Of the cut-offs that were overdue only by clocks that were ahead, the surplus is listed again.
   */
  private CutoffList dropPrematureCutoffs(CutoffList current) {
    long now = reports.getMedianClock();
    List<Cutoff> closed =
        current.cutoffs().stream()
            .filter(it -> it.isDaily() && it.storedState() == Cutoff.State.CLOSED)
            .toList();
    List<Cutoff> surplus = closed.subList(0, Math.max(0, closed.size() - schedule.keepCount()));
    return current.removeCutoffs(
        it -> now != 0 && it.time() > now && wasOverdue(it) && surplus.contains(it));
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
