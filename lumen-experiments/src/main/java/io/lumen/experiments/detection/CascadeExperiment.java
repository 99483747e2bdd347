package io.lumen.experiments.detection;

import io.lumen.experiments.detection.NaiveDetector.Mechanism;
import io.lumen.membership.MembershipConfig;
import io.lumen.membership.NodeState;
import io.lumen.simulation.membership.MembershipCluster;
import io.lumen.simulation.membership.MembershipNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Pauses one of 300 nodes for 2 s under the {@link LoadModel}, and prints the next minute's damage
 * for the naive design, for that design with each mechanism alone, and for the shipped classes.
 * {@code -DpauseSeconds=5} changes the pause.
 */
public final class CascadeExperiment {
  private static final int CLUSTER_SIZE = 300;
  private static final int PAUSED_INDEX = 150;
  private static final long SEED = 1;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofSeconds(Long.getLong("pauseSeconds", 2));
  private static final Duration AFTERMATH = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private CascadeExperiment() {}

  public static void main(String[] args) {
    List<Supplier<String>> runs = new ArrayList<>();
    for (double utilization : new double[] {0.1, 0.25, 0.6}) {
      for (Mechanism mechanism : Mechanism.values()) {
        runs.add(() -> runNaive(utilization, mechanism));
      }
      runs.add(() -> runShipped(utilization, "repair on BUSY", state -> state != NodeState.ALIVE));
      runs.add(() -> runShipped(utilization, "repair on DOWN", state -> state == NodeState.DOWN));
    }
    System.out.println(
        """
        | Utilization | Design | Nodes excluded | At once | After 60 s | Repair, GB | Timeouts |
        |---|---|---|---|---|---|---|""");
    runs.parallelStream().map(Supplier::get).forEachOrdered(System.out::println);
  }

  private static String runNaive(double utilization, Mechanism mechanism) {
    // The cluster supplies only the ring and virtual time: its nodes are never started.
    MembershipCluster cluster = new MembershipCluster(SEED, MembershipConfig.DEFAULT);
    List<MembershipNode> nodes = cluster.addNodes(CLUSTER_SIZE);
    LoadModel load =
        new LoadModel(
            cluster.getSimulation(),
            nodes,
            cluster.createRing(nodes),
            utilization,
            mechanism != Mechanism.NO_REPAIR_ON_SUSPICION);
    NaiveDetector detector = new NaiveDetector(cluster.getSimulation(), load, mechanism);
    cluster.runFor(WARM_UP);
    detector.pauseNode(PAUSED_INDEX, PAUSE.toNanos());
    load.addWork(PAUSED_INDEX, (double) PAUSE.toNanos());
    cluster.runFor(AFTERMATH);
    return "| %.2f | naive + %s | %s |".formatted(utilization, mechanism, load.formatResult());
  }

  private static String runShipped(
      double utilization, String reaction, Predicate<NodeState> isExcluded) {
    MembershipCluster cluster = MembershipCluster.createRunning(SEED, CLUSTER_SIZE);
    List<MembershipNode> nodes = cluster.getNodes();
    LoadModel load =
        new LoadModel(
            cluster.getSimulation(),
            nodes,
            Objects.requireNonNull(nodes.getFirst().getState().ring()),
            utilization,
            true);
    nodes.forEach(node -> node.setEventLoopLag(() -> load.getBacklogNanos(nodes.indexOf(node))));
    cluster.runFor(WARM_UP);
    MembershipNode paused = nodes.get(PAUSED_INDEX);
    paused.getProcess().pause();
    load.addWork(PAUSED_INDEX, (double) PAUSE.toNanos());
    cluster.getSimulation().schedule(PAUSE.toNanos(), paused.getProcess()::resume);
    for (long poll = 0; poll < AFTERMATH.dividedBy(POLL_INTERVAL); poll++) {
      cluster.runFor(POLL_INTERVAL);
      for (int nodeIndex = 0; nodeIndex < CLUSTER_SIZE; nodeIndex++) {
        MembershipNode observer = nodes.get(load.getCoReplicas(nodeIndex)[0]);
        load.setExcluded(nodeIndex, isExcluded.test(observer.findState(nodes.get(nodeIndex))));
      }
    }
    return "| %.2f | shipped, %s | %s |".formatted(utilization, reaction, load.formatResult());
  }
}
