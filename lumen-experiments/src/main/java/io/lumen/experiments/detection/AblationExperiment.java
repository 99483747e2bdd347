package io.lumen.experiments.detection;

import static io.lumen.simulation.membership.MembershipCluster.getAddresses;

import io.lumen.membership.KernelProbe;
import io.lumen.membership.MembershipConfig;
import io.lumen.membership.NodeState;
import io.lumen.simulation.NetworkConditions;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.simulation.membership.MembershipCluster;
import io.lumen.simulation.membership.MembershipNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs the shipped classes with no mechanism, each one alone, all but one, and all. Prints how many
 * false DOWN verdicts each kind of fault causes, and how long a real death takes to detect.
 */
public final class AblationExperiment {
  private enum Mechanism {
    KERNEL_PROBE,
    PAUSE_MARGIN,
    LOCAL_HEALTH,
    /** Without it one rack decides, although a helper's objection still stops it in time. */
    CORROBORATION
  }

  private static final int CLUSTER_SIZE = 90;
  private static final int REPETITION_COUNT = 20;

  private AblationExperiment() {}

  public static void main(String[] args) {
    Set<Mechanism> all = Set.of(Mechanism.values());
    System.out.println(
        """
        | Mechanisms | 2 s pause | 5 s pause | 20 s pause | 5 s machine freeze | Deaf for 20 s \
        | 5 s pause, 10% loss | Woken observer's suspicions | Kill, ms | Silence, ms |
        |---|---|---|---|---|---|---|---|---|---|""");
    printRow("none", Set.of());
    for (Mechanism mechanism : Mechanism.values()) {
      printRow("only " + mechanism, Set.of(mechanism));
    }
    for (Mechanism mechanism : Mechanism.values()) {
      printRow(
          "all but " + mechanism,
          all.stream().filter(other -> other != mechanism).collect(Collectors.toSet()));
    }
    printRow("all", all);
  }

  private static void printRow(String label, Set<Mechanism> mechanisms) {
    long[] cells = {
      countFalseVerdicts(mechanisms, (cluster, node) -> pauseNode(cluster, node, 2)),
      countFalseVerdicts(mechanisms, (cluster, node) -> pauseNode(cluster, node, 5)),
      countFalseVerdicts(mechanisms, (cluster, node) -> pauseNode(cluster, node, 20)),
      countFalseVerdicts(mechanisms, AblationExperiment::freezeMachine),
      countFalseVerdicts(mechanisms, AblationExperiment::blockInboundTraffic),
      countFalseVerdicts(mechanisms, AblationExperiment::pauseWithLoss),
      countSuspicionsOnWaking(mechanisms),
      measureDetectionMillis(mechanisms, SimulatedProcess::kill),
      measureDetectionMillis(mechanisms, SimulatedProcess::powerOff)
    };
    System.out.println(
        Arrays.stream(cells)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(" | ", "| " + label + " | ", " |")));
  }

  private static MembershipCluster createCluster(Set<Mechanism> mechanisms) {
    MembershipConfig base = MembershipConfig.DEFAULT;
    MembershipConfig config =
        new MembershipConfig(
            base.heartbeatIntervalNanos(),
            base.suspectPhi(),
            base.downPhi(),
            mechanisms.contains(Mechanism.PAUSE_MARGIN) ? base.pauseMarginNanos() : 0,
            mechanisms.contains(Mechanism.LOCAL_HEALTH) ? base.localPauseNanos() : Long.MAX_VALUE,
            mechanisms.contains(Mechanism.CORROBORATION) ? base.verdictRackCount() : 1,
            base.busyLagNanos(),
            base.noProgressNanos(),
            base.startupGraceNanos(),
            base.gossipIntervalNanos(),
            base.forgetAfterNanos());
    MembershipCluster cluster =
        new MembershipCluster(
            1,
            config,
            probe -> mechanisms.contains(Mechanism.KERNEL_PROBE) ? probe : muteProbe(probe));
    cluster.formRing(CLUSTER_SIZE);
    return cluster;
  }

  private static KernelProbe muteProbe(KernelProbe probe) {
    return (address, timeoutNanos, callback) ->
        probe.probe(address, timeoutNanos, _ -> callback.accept(KernelProbe.Result.SILENT));
  }

  /** Returns the DOWN verdicts that the most affected node saw, in all repetitions of the fault. */
  private static long countFalseVerdicts(
      Set<Mechanism> mechanisms, BiConsumer<MembershipCluster, MembershipNode> fault) {
    MembershipCluster cluster = createCluster(mechanisms);
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      fault.accept(cluster, cluster.drawNode());
      cluster.getNetwork().heal();
      cluster.runFor(Duration.ofMillis(3_030));
    }
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getMembership().getDownVerdictCount())
        .max()
        .orElseThrow();
  }

  /** Returns how many nodes an observer shows as not ALIVE, at most, on waking from each freeze. */
  private static long countSuspicionsOnWaking(Set<Mechanism> mechanisms) {
    MembershipCluster cluster = createCluster(mechanisms);
    long total = 0;
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      MembershipNode node = cluster.drawNode();
      freezeMachine(cluster, node);
      cluster.getNetwork().heal();
      long[] peak = {0};
      cluster
          .getSimulation()
          .runUntil(
              () -> {
                peak[0] = Math.max(peak[0], countSuspectedPeers(node));
                return false;
              },
              Duration.ofMillis(300).toNanos());
      total += peak[0];
      cluster.runFor(Duration.ofSeconds(3));
    }
    return total;
  }

  private static long countSuspectedPeers(MembershipNode node) {
    return node.getMembership().getView().getNodes().stream()
        .filter(info -> info.diskId() != node.getDiskId() && info.state() != NodeState.ALIVE)
        .count();
  }

  private static long measureDetectionMillis(
      Set<Mechanism> mechanisms, Consumer<SimulatedProcess> fault) {
    MembershipCluster cluster = createCluster(mechanisms);
    MembershipNode target = cluster.drawNode();
    fault.accept(target.getProcess());
    return cluster.waitUntilState(target, NodeState.DOWN).toMillis();
  }

  private static void pauseNode(MembershipCluster cluster, MembershipNode node, int seconds) {
    cluster.pauseNodes(List.of(node), Duration.ofSeconds(seconds));
  }

  private static void freezeMachine(MembershipCluster cluster, MembershipNode node) {
    cluster.getNetwork().partition(getAddresses(cluster.getNodes()), List.of(node.getAddress()));
    pauseNode(cluster, node, 5);
  }

  private static void blockInboundTraffic(MembershipCluster cluster, MembershipNode node) {
    cluster
        .getNetwork()
        .partitionOneWay(getAddresses(cluster.getNodes()), List.of(node.getAddress()));
    cluster.runFor(Duration.ofSeconds(20));
  }

  private static void pauseWithLoss(MembershipCluster cluster, MembershipNode node) {
    cluster.getNetwork().setConditions(NetworkConditions.HEALTHY.withLoss(0.1));
    pauseNode(cluster, node, 5);
  }
}
