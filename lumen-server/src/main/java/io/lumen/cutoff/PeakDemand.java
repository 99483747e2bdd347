package io.lumen.cutoff;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The one formula for the capacity that cut-offs need, in copies of a node's live records. A
 * cut-off takes one copy from its time until it is dropped, and the one that is closing takes two.
 *
 * @param peakCopyCount the most copies that exist at once, now or later
 * @param retainedCopyCount the final results that exist now
 */
record PeakDemand(long peakCopyCount, long retainedCopyCount) {
  private static final long DAY_SECONDS = DAYS.toSeconds(1);

  /** Half an hour for the closing, and an hour by which a clock change can shorten a day. */
  private static final long CLOSING_ALLOWANCE_SECONDS = MINUTES.toSeconds(90);

  /** The Unix seconds in which a daily cut-off has an open space. */
  private record OpenInterval(long start, long end) {}

  /** A schedule whose zone this JDK lacks counts as if its next cut-off were a day ahead. */
  static PeakDemand compute(CutoffList list, long now) {
    CutoffSchedule schedule = list.schedule();
    List<OpenInterval> intervals = new ArrayList<>();
    long permanentCount = 0;
    for (Cutoff cutoff : list.cutoffs()) {
      boolean isRotated = schedule != null && cutoff.isDaily();
      if (isRotated && cutoff.isUnclosed()) {
        intervals.add(new OpenInterval(cutoff.time(), Math.max(now, cutoff.closeTime())));
      } else if (!isRotated
          && (cutoff.isUnclosed() || cutoff.hasResult() || cutoff.isRetryable(now))) {
        permanentCount++;
      }
    }
    long retainedCount = list.cutoffs().stream().filter(Cutoff::hasResult).count();
    if (schedule == null) {
      int closingCount = permanentCount > retainedCount ? 1 : 0;
      return new PeakDemand(permanentCount + closingCount, retainedCount);
    }
    // A new schedule has kept the listed cut-offs of its times, but has not passed them yet.
    long listedTime = Math.max(now, list.scheduledTime());
    while (schedule.hasKnownZone() && list.findCutoff(schedule.findTimeAfter(listedTime)) != null) {
      listedTime = schedule.findTimeAfter(listedTime);
    }
    long nextTime =
        schedule.hasKnownZone() ? schedule.findTimeAfter(listedTime) : listedTime + DAY_SECONDS;
    for (long offset = 0;
        offset <= schedule.closeAfterSeconds() + CLOSING_ALLOWANCE_SECONDS;
        offset += DAY_SECONDS) {
      intervals.add(
          new OpenInterval(nextTime + offset, nextTime + offset + schedule.closeAfterSeconds()));
    }
    return new PeakDemand(
        permanentCount + schedule.keepCount() + countMaxOverlap(intervals) + 1, retainedCount);
  }

  /** Returns the copies that unclosed cut-offs take soon, if {@code closingCount} close at once. */
  static long countPendingCopies(CutoffList list, long now, long closingCount) {
    long openCount = findPendingCutoffs(list, now).count();
    return openCount + Math.min(openCount, closingCount);
  }

  /** Returns how many more daily cut-offs are soon open than the schedule was admitted for. */
  static long countExcessCutoffs(CutoffList list, long now) {
    CutoffSchedule schedule = list.schedule();
    if (schedule == null) {
      return 0;
    }
    long openCount = findPendingCutoffs(list, now).filter(Cutoff::isDaily).count();
    long admittedCount =
        1 + (schedule.closeAfterSeconds() + CLOSING_ALLOWANCE_SECONDS) / DAY_SECONDS;
    return Math.max(0, openCount - admittedCount);
  }

  private static Stream<Cutoff> findPendingCutoffs(CutoffList list, long now) {
    return list.cutoffs().stream()
        .filter(it -> it.isUnclosed() && it.time() <= now + CLOSING_ALLOWANCE_SECONDS);
  }

  private static long countMaxOverlap(List<OpenInterval> intervals) {
    return intervals.stream()
        .mapToLong(
            later ->
                intervals.stream()
                    .filter(it -> it.start() <= later.start())
                    .filter(it -> later.start() <= it.end() + CLOSING_ALLOWANCE_SECONDS)
                    .count())
        .max()
        .orElse(0);
  }

  /** Returns the copies that a node must add, if its partitions grow by {@code growthFactor}. */
  double computeAddedCopyCount(double growthFactor) {
    return growthFactor * (1 + peakCopyCount) - (1 + retainedCopyCount);
  }
}
