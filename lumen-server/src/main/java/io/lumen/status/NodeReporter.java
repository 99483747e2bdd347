package io.lumen.status;

import io.lumen.membership.ClusterTotals;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeReport;
import io.lumen.membership.NodeState;
import io.lumen.membership.TimingReport;
import io.lumen.metrics.NodeStatistics;
import io.lumen.network.Scheduler;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Creates this node's answers to surveys, with its share of the cluster's totals. */
final class NodeReporter {
  /** Rates are means since the oldest of this many samples. */
  private static final int SAMPLE_COUNT = 5;

  private record Sample(
      long nanos, long writeCount, long readCount, long failedWriteCount, long failedReadCount) {}

  private final StatusSource node;
  private final Scheduler scheduler;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final RemainingTimeEstimator estimator = new RemainingTimeEstimator();

  NodeReporter(StatusSource node, Scheduler scheduler) {
    this.node = node;
    this.scheduler = scheduler;
    samples.add(new Sample(scheduler.getNanos(), 0, 0, 0, 0));
  }

  void recordSample() {
    estimator.recordSample(node.getCatchUpProgress(), scheduler.getNanos());
    samples.addLast(createSample());
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  private Sample createSample() {
    NodeStatistics statistics = node.getStatistics();
    return new Sample(
        scheduler.getNanos(),
        StatusHistory.countWrites(statistics, true),
        statistics.readCount,
        StatusHistory.countWrites(statistics, false),
        statistics.failedReadCount);
  }

  NodeReport createReport(ClusterHealth health) {
    RecordStore store = node.getStore();
    CatchUpProgress progress = node.getCatchUpProgress();
    return new NodeReport(
        node.hasStarted(),
        (node.lacksCutoffRecords() ? NodeReport.CUTOFF_DEFICIT_PREFIX : "")
            + (node.hasStarted() ? node.getActivity() : node.describeStartup()),
        progress.getPendingPartitionCount(),
        new NodeReport.Usage(
            store.getRecordCount(),
            store.getMemoryBytes(),
            store.getMemoryLimitBytes(),
            store.getDiskBytes(),
            store.getUsableDiskBytes()),
        computeShare(health),
        node.getMembership().getView().getNodes().stream()
            .filter(peer -> peer.isSilent() && peer.state() == NodeState.BUSY)
            .map(NodeInfo::diskId)
            .toList(),
        node.createDataPathReport(),
        new TimingReport(
            progress.plannedPartitionCount(),
            estimator.estimateRemainingSeconds(progress, scheduler.getNanos()),
            node.getMembership().createPauseReport()));
  }

  /**
   * The first healthy home of a replica set counts its records, or else the first that is not full,
   * or else the first voting one.
   */
  private ClusterTotals computeShare(ClusterHealth health) {
    RecordStore store = node.getStore();
    Ring ring = health.getRing();
    int partitionCount = 0;
    long recordCount = 0;
    for (ReplicaSet set :
        ring == null ? List.<ReplicaSet>of() : ring.findReplicaSets(store.getDiskId())) {
      int votingMask = health.findHomeMask(set, health::canVote) & ReplicaSet.OLD_HOME_MASK;
      int currentMask = votingMask & health.findHomeMask(set, health::isHealthy);
      int acceptingMask = votingMask & health.findHomeMask(set, health::acceptsNewKeys);
      int countingIndex =
          Integer.numberOfTrailingZeros(
              currentMask != 0 ? currentMask : acceptingMask != 0 ? acceptingMask : votingMask);
      if (countingIndex == set.findHome(store.getDiskId())) {
        for (PartitionRange range : set.ranges()) {
          partitionCount += range.getSize();
          recordCount +=
              IntStream.rangeClosed(range.first(), range.last())
                  .mapToLong(store::countReadings)
                  .sum();
        }
      }
    }
    Sample first = samples.getFirst();
    Sample last = createSample();
    float seconds = Math.max(1, (last.nanos() - first.nanos()) / 1e9f);
    return new ClusterTotals(
        partitionCount,
        recordCount,
        (last.writeCount() - first.writeCount()) / seconds,
        (last.readCount() - first.readCount()) / seconds,
        (last.failedWriteCount() - first.failedWriteCount()) / seconds,
        (last.failedReadCount() - first.failedReadCount()) / seconds);
  }
}
