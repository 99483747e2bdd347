package io.lumen.cutoff;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffSchedule;
import java.util.List;
import java.util.concurrent.TimeUnit;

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

  /** Returns the next epoch's list, which may be unchanged. {@code now} is this node's clock. */
  CutoffList planList(long now) {
    long time = schedule.findTimeAfter(list.scheduledTime());
    boolean isDue =
        time - now <= LEAD_SECONDS
            && reports.pollActively()
            && time - reports.getMedianClock() <= LEAD_SECONDS;
    CutoffList next = isDue ? listCutoff(time, reports.getMedianClock()) : list;
    return dropOldest(dropOldest(next, Cutoff.State.CLOSED), Cutoff.State.FAILED);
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

  /**
   * Failed cut-offs are counted apart, so that they displace no closed one. Those of the last two
   * listings stay too, because their times may be ahead.
   */
  private CutoffList dropOldest(CutoffList current, Cutoff.State state) {
    List<Cutoff> daily =
        current.cutoffs().stream()
            .filter(it -> it.isDaily() && it.storedState() == state)
            .filter(it -> !it.isRetryable(current.scheduledTime() - LEAD_SECONDS))
            .toList();
    return current.removeCutoffs(
        daily.subList(0, Math.max(0, daily.size() - schedule.keepCount()))::contains);
  }
}
