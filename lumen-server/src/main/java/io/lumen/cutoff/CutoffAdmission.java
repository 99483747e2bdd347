package io.lumen.cutoff;

import io.lumen.ring.CutoffList;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import org.jspecify.annotations.Nullable;

/**
 * Checks an operator's change against the members' reports and the {@link PeakDemand}. A method
 * returns the reason for a refusal, an empty string if there is none, or null while it waits for
 * reports.
 */
final class CutoffAdmission {
  private final ReportPoller reports;
  private final long now;

  CutoffAdmission(ReportPoller reports, long now) {
    this.reports = reports;
    this.now = now;
  }

  /** Checks that {@code next} fits, and that no member has stored a reading after {@code time}. */
  @Nullable String checkList(CutoffList next, long time) {
    if (!reports.pollActively()) {
      return null;
    }
    double copyCount = PeakDemand.compute(next, now).computeAddedCopyCount(1);
    for (Member member : reports.getRing().getMembers()) {
      CutoffReport report = reports.findReport(member);
      if (report == null) {
        continue;
      }
      String refusal =
          report.highestTime() > time
              ? "has stored a later reading: readingTime=%d, cutoffTime=%d"
                  .formatted(report.highestTime(), time)
              : report.capacity().describeShortage(copyCount);
      if (!refusal.isEmpty()) {
        return member.name() + " " + refusal;
      }
    }
    return reports.hasQuorums(_ -> true) ? "" : null;
  }

  /** Checks that the cut-offs fit on {@code member} after {@code joint}, if it gains partitions. */
  @Nullable String checkGrowth(Member member, Ring joint) {
    Ring ring = reports.getRing();
    PeakDemand demand = PeakDemand.compute(ring.getCutoffs(), now);
    long oldCount = countPartitions(ring, member);
    long newCount = countPartitions(joint, member);
    if (demand.peakCopyCount() == demand.retainedCopyCount() || newCount <= oldCount) {
      return "";
    } else if (!reports.pollActively()) {
      return null;
    }
    CutoffReport report = reports.findReport(member);
    if (report == null) {
      return null;
    }
    double copyCount = demand.computeAddedCopyCount((double) newCount / Math.max(1, oldCount));
    String shortage = report.capacity().describeShortage(copyCount);
    return shortage.isEmpty()
        ? ""
        : "the cut-offs would not fit: %s %s".formatted(member.name(), shortage);
  }

  /** Returns the partitions of which {@code member} is a home once {@code ring} is final. */
  private static long countPartitions(Ring ring, Member member) {
    long partitionCount = 0;
    for (ReplicaSet set : ring.findReplicaSets(member.diskId())) {
      if ((set.newHomeMask() & (1 << set.findHome(member.diskId()))) != 0) {
        partitionCount += set.ranges().stream().mapToLong(PartitionRange::getSize).sum();
      }
    }
    return partitionCount;
  }
}
