package io.lumen.experiments.detection;

import io.lumen.membership.LocalState;
import io.lumen.membership.NodeInfo;
import io.lumen.simulation.membership.MembershipCluster;
import io.lumen.simulation.membership.MembershipNode;
import java.time.Duration;
import java.util.LongSummaryStatistics;

/** Measures how long one node's change takes to reach every simulated node, and its bytes. */
public final class DisseminationExperiment {
  private static final int CHANGE_COUNT = 20;
  private static final Duration CHANGE_INTERVAL = Duration.ofSeconds(3);

  private DisseminationExperiment() {}

  /** The argument is the node count. */
  public static void main(String[] args) {
    int nodeCount = Integer.parseInt(args[0]);
    MembershipCluster cluster = MembershipCluster.createRunning(1, nodeCount);
    long startByteCount = cluster.sumSentBytes();
    cluster.runFor(CHANGE_INTERVAL);
    long idleByteCount = cluster.sumSentBytes() - startByteCount;
    LongSummaryStatistics millis = new LongSummaryStatistics();
    for (int change = 1; change <= CHANGE_COUNT; change++) {
      Duration elapsed = spreadChange(cluster, change);
      millis.accept(elapsed.toMillis());
      cluster.runFor(CHANGE_INTERVAL.minus(elapsed));
    }
    long changeByteCount =
        cluster.sumSentBytes() - startByteCount - (CHANGE_COUNT + 1) * idleByteCount;
    System.out.printf(
        "meanMillis=%.0f, maxMillis=%d, bytesPerChangeAndNode=%d%n",
        millis.getAverage(), millis.getMax(), changeByteCount / CHANGE_COUNT / nodeCount);
  }

  private static Duration spreadChange(MembershipCluster cluster, int copiedEpoch) {
    MembershipNode origin = cluster.drawNode();
    LocalState state = origin.getState();
    origin.setState(new LocalState(state.diskId(), state.runId(), state.ring(), true, copiedEpoch));
    return cluster.waitUntilEvery(
        node -> {
          NodeInfo info = node.findInfo(origin);
          return info != null && info.copiedEpoch() == copiedEpoch;
        });
  }
}
