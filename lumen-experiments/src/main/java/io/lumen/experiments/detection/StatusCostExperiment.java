package io.lumen.experiments.detection;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.simulation.cluster.ClusterSettings;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * The UDP payload that whole simulated nodes send: when idle, during a pause of one node, and while
 * one status page polls every second. The arguments are node counts.
 */
public final class StatusCostExperiment {
  private static final int PHASE_SECONDS = 25;

  private StatusCostExperiment() {}

  public static void main(String[] arguments) {
    for (String nodeCount : arguments) {
      var cluster = new SimulatedCluster(1, Integer.parseInt(nodeCount), ClusterSettings.DEFAULT);
      SimulatedNode paused = cluster.getNodes().getFirst();
      SimulatedNode source = cluster.getNodes().getLast();
      cluster.getSimulation().runFor(SECONDS.toNanos(15));
      measurePhase(cluster, "idle", () -> {});
      paused.getProcess().pause();
      measurePhase(cluster, "one node paused", () -> {});
      paused.getProcess().resume();
      Runnable survey = () -> source.getNode().getClusterMonitor().surveyHealth(_ -> {});
      measurePhase(
          cluster, "status every second", () -> source.getContext().scheduler.execute(survey));
    }
  }

  private static void measurePhase(SimulatedCluster cluster, String name, Runnable eachSecond) {
    List<SimulatedNode> nodes = cluster.getNodes();
    long[] startCounts = nodes.stream().mapToLong(StatusCostExperiment::getSentBytes).toArray();
    for (int second = 0; second < PHASE_SECONDS; second++) {
      eachSecond.run();
      cluster.getSimulation().runFor(SECONDS.toNanos(1));
    }
    LongSummaryStatistics rates =
        IntStream.range(0, nodes.size())
            .mapToLong(
                index -> (getSentBytes(nodes.get(index)) - startCounts[index]) / PHASE_SECONDS)
            .summaryStatistics();
    System.out.printf(
        "%d nodes, %s: mean %.0f, maximum %d bytes/s%n",
        nodes.size(), name, rates.getAverage(), rates.getMax());
  }

  private static long getSentBytes(SimulatedNode node) {
    return node.getProcess().getSentDatagrams().getByteCount();
  }
}
