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
    long time = schedule.findTimeAfter(list.scheduledTime());
    boolean isDue =
        time - now <= LEAD_SECONDS
            && reports.pollActively()
            && time - reports.getMedianClock() <= LEAD_SECONDS;
    CutoffList next = isDue ? listCutoff(time, reports.getMedianClock()) : list;
    // Those without a result are counted apart, so that they displace no result.
    return dropOldest(
        dropOldest(next, Cutoff::hasResult), it -> !it.isUnclosed() && !it.hasResult());
  }

  /** A time that has passed is still exact on the homes that have stored no later reading. */
  private CutoffList listCutoff(long time, long now) {
    CutoffList advanced = list.withSchedule(schedule, time);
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

  /** One whose time is ahead does not count: it is tried again, or wrong clocks have closed it. */
  private CutoffList dropOldest(CutoffList current, Predicate<Cutoff> filter) {
    long now = reports.getMedianClock();
    List<Cutoff> daily =
        current.cutoffs().stream()
            .filter(it -> it.isDaily() && it.time() <= now && filter.test(it))
            .toList();
    return current.removeCutoffs(
        daily.subList(0, Math.max(0, daily.size() - schedule.keepCount()))::contains);
  }
}
