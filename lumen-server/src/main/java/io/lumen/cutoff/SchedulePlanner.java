package io.lumen.cutoff;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffSchedule;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lists the cut-offs of a daily schedule, and drops the old ones. One that cannot be kept is listed
 * as failed, and tried again until its time is too near.
 */
final class SchedulePlanner {
  private static final long LEAD_SECONDS = TimeUnit.HOURS.toSeconds(1);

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
    if (time - now <= LEAD_SECONDS) {
      return reports.pollActively() ? planNextCutoff(time, reports.getMedianClock()) : list;
    }
    Cutoff latest = list.findCutoff(list.scheduledTime());
    if (latest != null
        && latest.isDaily()
        && latest.storedState() == Cutoff.State.FAILED
        && latest.time() - now >= CutoffRequests.MIN_LEAD_SECONDS
        && "".equals(new CutoffAdmission(reports).checkDailyCutoff(latest.time()))) {
      return list.putCutoff(createCutoff(latest.time()));
    }
    return dropOldest(dropOldest(list, Cutoff.State.CLOSED), Cutoff.State.FAILED);
  }

  private CutoffList planNextCutoff(long time, long now) {
    if (time - now > LEAD_SECONDS) {
      return list;
    }
    CutoffList advanced = list.withSchedule(schedule, time);
    if (list.findCutoff(time) != null) {
      return advanced;
    }
    String refusal =
        time - now < CutoffRequests.MIN_LISTING_LEAD_SECONDS
            ? "the cluster had no stable ring with a quorum in the hour before it"
            : new CutoffAdmission(reports).checkDailyCutoff(time);
    if (refusal == null) {
      return list;
    }
    Cutoff cutoff = createCutoff(time);
    return advanced.putCutoff(refusal.isEmpty() ? cutoff : cutoff.markFailed(refusal, List.of()));
  }

  private Cutoff createCutoff(long time) {
    return Cutoff.createOpen(
        time, time + schedule.closeAfterSeconds(), reports.getRing().getEpoch() + 1, true);
  }

  /** Failed cut-offs are counted apart, so that they displace no closed one. */
  private CutoffList dropOldest(CutoffList current, Cutoff.State state) {
    List<Cutoff> daily =
        current.cutoffs().stream().filter(it -> it.isDaily() && it.storedState() == state).toList();
    return current.removeCutoffs(
        daily.subList(0, Math.max(0, daily.size() - schedule.keepCount()))::contains);
  }
}
