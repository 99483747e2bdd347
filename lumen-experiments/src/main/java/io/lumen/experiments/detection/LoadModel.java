package io.lumen.experiments.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.Ring;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.membership.MembershipNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A fluid model of every node's event loop as one FIFO queue, and of the cost of excluding a node.
 *
 * <p>Assumptions, none of them measured: an excluded node's requests go to the next four nodes of
 * its rack (one per token). Repair copies its records to them, unthrottled. A node holds 15 s worth
 * of its writes, so receiving them costs 15 s times the utilization, and sending them half of that.
 */
final class LoadModel {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long REPORTING_PERIOD_NANOS = SECONDS.toNanos(15);
  private static final double NODE_GIGABYTES = 0.09;
  private static final int SUCCESSOR_COUNT = 4;

  private final Simulation simulation;
  private final double utilization;
  private final boolean repairsOnExclusion;
  private final int[][] coReplicas;
  private final long[] busyUntilNanos;
  private final double[] requestShares;
  private final BitSet excluded = new BitSet();
  private final BitSet everExcluded = new BitSet();
  private int peakExcludedCount;
  private int repairCount;
  private double offeredShare;
  private double timedOutShare;

  LoadModel(
      Simulation simulation,
      List<MembershipNode> nodes,
      Ring ring,
      double utilization,
      boolean repairsOnExclusion) {
    this.simulation = simulation;
    this.utilization = utilization;
    this.repairsOnExclusion = repairsOnExclusion;
    List<Long> diskIds = nodes.stream().map(MembershipNode::getDiskId).toList();
    coReplicas =
        diskIds.stream()
            .map(ring::findCoReplicas)
            .map(
                members ->
                    members.stream().mapToInt(each -> diskIds.indexOf(each.diskId())).toArray())
            .toArray(int[][]::new);
    busyUntilNanos = new long[nodes.size()];
    requestShares = new double[nodes.size()];
    Arrays.fill(requestShares, 1);
    runStep();
  }

  int getNodeCount() {
    return coReplicas.length;
  }

  int[] getCoReplicas(int nodeIndex) {
    return coReplicas[nodeIndex];
  }

  /** Returns how long a task that joins the node's queue now has to wait. */
  long getBacklogNanos(int nodeIndex) {
    return Math.max(0, busyUntilNanos[nodeIndex] - simulation.getNanos());
  }

  void addWork(int nodeIndex, double workNanos) {
    busyUntilNanos[nodeIndex] =
        simulation.getNanos() + getBacklogNanos(nodeIndex) + (long) workNanos;
  }

  /** Reroutes the node's requests and starts its repair, or gives the requests back. */
  void setExcluded(int nodeIndex, boolean isExcluded) {
    if (excluded.get(nodeIndex) == isExcluded) {
      return;
    }
    excluded.set(nodeIndex, isExcluded);
    everExcluded.set(nodeIndex);
    peakExcludedCount = Math.max(peakExcludedCount, excluded.cardinality());
    double movedShare = isExcluded ? 1 : -1;
    requestShares[nodeIndex] -= movedShare;
    getSuccessors(nodeIndex).forEach(index -> requestShares[index] += movedShare / SUCCESSOR_COUNT);
    if (isExcluded && repairsOnExclusion) {
      repairCount++;
      double copyNanos = utilization * REPORTING_PERIOD_NANOS;
      getSuccessors(nodeIndex).forEach(index -> addWork(index, copyNanos / SUCCESSOR_COUNT));
      for (int source : coReplicas[nodeIndex]) {
        addWork(source, copyNanos / 2 / coReplicas[nodeIndex].length);
      }
    }
  }

  /** Returns the cells of a Markdown table row; {@link CascadeExperiment} has the header. */
  String formatResult() {
    return "%d | %d | %d | %.1f | %.1f%%"
        .formatted(
            everExcluded.cardinality(),
            peakExcludedCount,
            excluded.cardinality(),
            repairCount * NODE_GIGABYTES,
            100 * timedOutShare / offeredShare);
  }

  private IntStream getSuccessors(int nodeIndex) {
    return IntStream.rangeClosed(1, SUCCESSOR_COUNT)
        .map(distance -> (nodeIndex + Ring.RACK_COUNT * distance) % getNodeCount());
  }

  private void runStep() {
    for (int nodeIndex = 0; nodeIndex < getNodeCount(); nodeIndex++) {
      offeredShare += requestShares[nodeIndex];
      if (getBacklogNanos(nodeIndex) > REQUEST_TIMEOUT_NANOS) {
        timedOutShare += requestShares[nodeIndex];
      } else {
        addWork(nodeIndex, requestShares[nodeIndex] * utilization * STEP_NANOS);
      }
    }
    simulation.schedule(STEP_NANOS, this::runStep);
  }
}
