package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.membership.Problem;
import io.lumen.simulation.SimulatedNetwork;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks each problem of missed copies against the simulated machine: the resource that it names
 * was impaired, the node's faults had not ended before it began, and it ends after them.
 */
final class VerdictChecker {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(250);

  /** The last window with a deficit, and the reconnection of the senders. */
  private static final long MAX_REPORT_DELAY_NANOS = SECONDS.toNanos(9);

  /**
   * The evidence of 30 s, or of three bursts, may be interrupted by pauses and complete windows.
   */
  private static final long MAX_EVIDENCE_AGE_NANOS = SECONDS.toNanos(60);

  /** The gap between two bursts, and the windows of the recovery. */
  private static final long MAX_RECOVERY_NANOS = SECONDS.toNanos(40);

  private static final List<Problem> CAUSES =
      List.of(Problem.SLOW_DISK, Problem.SLOW_CPU, Problem.SLOW_NETWORK);

  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, Map<Problem, Long>> impairmentNanosByNode = new HashMap<>();
  private final Map<SimulatedNode, List<Problem>> verdictsByNode = new HashMap<>();

  VerdictChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void startSampling() {
    long nowNanos = cluster.getSimulation().getNanos();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      Map<Problem, Long> impairmentNanos =
          impairmentNanosByNode.computeIfAbsent(node, _ -> new EnumMap<>(Problem.class));
      for (Problem cause : CAUSES) {
        if (isImpaired(node, cause, nowNanos - SAMPLE_NANOS)) {
          impairmentNanos.put(cause, nowNanos);
        }
      }
      checkVerdicts(node, impairmentNanos, nowNanos);
    }
    cluster.getSimulation().schedule(SAMPLE_NANOS, this::startSampling);
  }

  private void checkVerdicts(
      SimulatedNode node, Map<Problem, Long> impairmentNanos, long nowNanos) {
    List<Problem> verdicts =
        node.getNode().getMembership().getLocalProblems().getProblems().stream()
            .filter(CAUSES::contains)
            .toList();
    List<Problem> previousVerdicts = verdictsByNode.put(node, verdicts);
    for (Problem verdict : verdicts) {
      boolean isNew = previousVerdicts == null || !previousVerdicts.contains(verdict);
      long causeNanos = impairmentNanos.getOrDefault(verdict, Long.MIN_VALUE);
      long faultNanos = impairmentNanos.values().stream().reduce(Long.MIN_VALUE, Math::max);
      Invariant.VERDICT.check(
          isNew
              ? causeNanos >= nowNanos - MAX_EVIDENCE_AGE_NANOS
                  && faultNanos >= nowNanos - MAX_REPORT_DELAY_NANOS
              : faultNanos >= nowNanos - MAX_RECOVERY_NANOS,
          "%s has %s: isNew=%b, nowNanos=%d, lastImpairmentNanos=%s",
          node,
          verdict,
          isNew,
          nowNanos,
          impairmentNanos);
      if (isNew) {
        cluster.getCounters().merge("verdict " + verdict, 1L, Long::sum);
      }
    }
  }

  private boolean isImpaired(SimulatedNode node, Problem cause, long sinceNanos) {
    SimulatedNetwork network = cluster.getNetwork();
    return switch (cause) {
      case SLOW_DISK -> node.getDisk().isImpaired();
      case SLOW_CPU -> !node.getRun().eventLoop.isUnimpairedSince(sinceNanos);
      default ->
          network.isLinkLimited(node.getAddress())
              || cluster.getAddresses().stream()
                  .anyMatch(it -> !network.isHealthySince(it, node.getAddress(), sinceNanos));
    };
  }
}
