package io.lumen.cutoff;

import io.lumen.metrics.CutoffUsage;
import io.lumen.peer.NodeContext;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.KeySpace;
import io.lumen.storage.RecordStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Describes this node's {@link LocalCutoffs}. */
final class ReportBuilder {
  /** Leaves memory for the page in progress, and for the error of the estimate. */
  private static final int MEMORY_MARGIN_DIVISOR = 32;

  private final NodeContext context;
  private final RecordStore store;
  private final LocalCutoffs cutoffs;

  ReportBuilder(NodeContext context, LocalCutoffs cutoffs) {
    this.context = context;
    this.cutoffs = cutoffs;
    store = context.store;
  }

  /** The report shares the bit sets of the cut-offs, so encode it at once. */
  CutoffReport createReport(long stepCount, List<Long> awaitedDiskIds) {
    Map<Long, CutoffReport.Entry> entries = new LinkedHashMap<>();
    for (LocalCutoff local : cutoffs.getAll()) {
      entries.put(
          local.cutoff.time(),
          new CutoffReport.Entry(
              local.votingPartitions,
              local.resultPartitions,
              local.abstentionCause,
              local.scarceResource,
              /* failureCause= */ "",
              local.cutoff.storedState() == Cutoff.State.CLOSING
                  ? countReadings(local)
                  : Map.of()));
    }
    return new CutoffReport(
        context.runId,
        context.scheduler.getUnixMillis(),
        store.getHighestTime().getUnixSeconds(),
        stepCount,
        measureCapacity(),
        awaitedDiskIds,
        entries);
  }

  CutoffUsage measureUsage(LocalCutoff local) {
    long partitionCount =
        context.currentRing.getOwnSets().stream()
            .mapToLong(set -> PartitionSets.fromRanges(set.ranges()).cardinality())
            .sum();
    return new CutoffUsage(
        local.cutoff,
        estimateMemoryBytes(countRecordBytes(local)),
        (double) local.resultPartitions.cardinality() / Math.max(1, partitionCount),
        local.cutoff.isUnclosed() ? local.abstentionCause : "");
  }

  private Map<Integer, Long> countReadings(LocalCutoff local) {
    KeySpace space = store.getSpaces().findSpace(local.getResultSpaceId());
    Map<Integer, Long> counts = new LinkedHashMap<>();
    if (space != null) {
      for (ReplicaSet set : context.currentRing.getOwnSets()) {
        counts.put(
            set.index(),
            PartitionSets.fromRanges(set.ranges()).stream().mapToLong(space::countReadings).sum());
      }
    }
    return counts;
  }

  private long countRecordBytes(LocalCutoff local) {
    long byteCount = 0;
    for (int spaceId : local.getSpaceIds()) {
      KeySpace space = store.getSpaces().findSpace(spaceId);
      byteCount += space == null ? 0 : space.getRecordBytes();
    }
    return byteCount;
  }

  private long estimateMemoryBytes(long recordBytes) {
    long totalBytes = store.getRecordBytes() + store.getSpaces().getRecordBytes();
    return (long) ((double) store.getLiveMemoryBytes() * recordBytes / Math.max(1, totalBytes));
  }

  /** Returns whether this member lacks the capacity for the {@link PeakDemand} of its ring. */
  boolean lacksCapacity() {
    Ring ring = context.currentRing.getRing();
    if (ring == null || cutoffs.getAll().isEmpty()) {
      return false;
    }
    var demand = PeakDemand.compute(ring.getCutoffs(), context.scheduler.getUnixMillis() / 1000);
    return cutoffs.getAll().stream().anyMatch(this::lacksCapacityForResult)
        || !measureCapacity().describeShortage(demand.computeAddedCopyCount(1)).isEmpty();
  }

  /** {@link PeakDemand} counts a closed cut-off as stored, even if this home has only a part. */
  private boolean lacksCapacityForResult(LocalCutoff local) {
    return local.cutoff.storedState() == Cutoff.State.CLOSED
        && !local.scarceResource.isEmpty()
        && context.currentRing.getOwnSets().stream()
            .map(set -> PartitionSets.fromRanges(set.ranges()))
            .anyMatch(it -> !PartitionSets.subtract(it, local.resultPartitions).isEmpty());
  }

  /** A daily result counts at least as the live records, like the one that will replace it. */
  private CutoffReport.Capacity measureCapacity() {
    long liveBytes = store.getRecordBytes();
    long retainedBytes =
        liveBytes
            + cutoffs.getAll().stream()
                .filter(local -> local.cutoff.hasResult())
                .mapToLong(
                    local ->
                        Math.max(countRecordBytes(local), local.cutoff.isDaily() ? liveBytes : 0))
                .sum();
    int diskCopyCount = 0;
    // A binary search, because each check is a system call.
    for (int step = Integer.highestOneBit(3 * CutoffList.MAX_COUNT); step > 0; step /= 2) {
      if (store.computeMissingDiskBytes(
              retainedBytes + (diskCopyCount + step) * liveBytes, Purpose.WRITE)
          == 0) {
        diskCopyCount += step;
      }
    }
    long maxBytes = store.getSpaces().getMaxMemoryBytes();
    long usableBytes = maxBytes - maxBytes / MEMORY_MARGIN_DIVISOR;
    long freeBytes = usableBytes - estimateMemoryBytes(retainedBytes);
    // Memory counts as free only for the copies whose indexes the heap holds.
    long copyBytes = Math.max(1, estimateMemoryBytes(liveBytes));
    long heapCopyCount =
        store.getSpaces().computeMaxCopyCount()
            - cutoffs.getAll().stream().filter(local -> local.cutoff.hasResult()).count();
    return new CutoffReport.Capacity(
        copyBytes, Math.max(0, Math.min(freeBytes, heapCopyCount * copyBytes)), diskCopyCount);
  }
}
