package io.lumen.cutoff;

import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffSchedule;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the members could keep a new cut-off. A method returns the reason for a refusal, an
 * empty string if there is none, or null while it waits for reports.
 */
final class CutoffAdmission {
  /** An unclosed cut-off needs its open space and its result at once. */
  private static final int COPIES_PER_CUTOFF = 2;

  private final ReportPoller reports;
  private final List<Cutoff> cutoffs;

  CutoffAdmission(ReportPoller reports) {
    this.reports = reports;
    cutoffs = reports.getRing().getCutoffs().cutoffs();
  }

  @Nullable String checkCutoff(long time) {
    return checkMembers(time, countRequiredCopies(), 0);
  }

  /** No operator sees this refusal in time, so a set may have one home that will abstain. */
  @Nullable String checkDailyCutoff(long time) {
    return checkMembers(time, countRequiredCopies(), 1);
  }

  private long countRequiredCopies() {
    return COPIES_PER_CUTOFF * (cutoffs.stream().filter(Cutoff::isUnclosed).count() + 1);
  }

  @Nullable String checkSchedule(CutoffSchedule schedule) {
    long keptCount =
        cutoffs.stream()
            .filter(it -> it.isDaily() && it.storedState() == Cutoff.State.CLOSED)
            .count();
    long otherCount = cutoffs.stream().filter(it -> !it.isDaily() && it.isUnclosed()).count();
    return checkMembers(
        Long.MAX_VALUE, schedule.keepCount() - keptCount + COPIES_PER_CUTOFF * (otherCount + 1), 0);
  }

  private @Nullable String checkMembers(long time, long copyCount, int maxRefusalsPerSet) {
    if (!reports.pollActively()) {
      return null;
    }
    boolean haveAllQuorums = true;
    for (ReplicaSet set : reports.getRing().getReplicaSets()) {
      List<String> refusals = new ArrayList<>();
      int reportCount = 0;
      for (Member home : set.homes()) {
        CutoffReport report = reports.findReport(home);
        if (report != null) {
          reportCount++;
          String refusal = checkReport(report, time, copyCount);
          if (!refusal.isEmpty()) {
            refusals.add(home.name() + " " + refusal);
          }
        }
      }
      boolean hasQuorum = reportCount - refusals.size() >= ReplicaSet.QUORUM_SIZE;
      if (refusals.size() > (hasQuorum ? maxRefusalsPerSet : 0)) {
        return refusals.getFirst();
      }
      haveAllQuorums &= hasQuorum;
    }
    return haveAllQuorums ? "" : null;
  }

  private static String checkReport(CutoffReport report, long time, long copyCount) {
    CutoffReport.Capacity capacity = report.capacity();
    if (report.highestTime() > time) {
      return "has stored a later reading: readingTime=%d, cutoffTime=%d"
          .formatted(report.highestTime(), time);
    } else if (copyCount * capacity.copyMemoryBytes() > capacity.freeMemoryBytes()) {
      return "lacks the memory for %d more copies of its records: requiredBytes=%d, availableBytes=%d; raise its --memory-limit, or drop a cut-off"
          .formatted(copyCount, copyCount * capacity.copyMemoryBytes(), capacity.freeMemoryBytes());
    } else if (copyCount > capacity.diskCopyCount()) {
      return "lacks the disk space for %d more copies of its records: fittingCopyCount=%d; free space, or drop a cut-off"
          .formatted(copyCount, capacity.diskCopyCount());
    }
    return "";
  }
}
