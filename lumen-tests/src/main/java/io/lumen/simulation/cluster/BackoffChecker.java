package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.ChangeBackoff;
import io.lumen.ring.ChangeBackoff.Scope;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.stream.Stream;

/** Waits for the ring's backoffs, and checks that each delays only what the manual allows. */
final class BackoffChecker {
  private static final int FIRST_STALL_DELAY_SECONDS = 120;
  private static final int FIRST_REJOIN_DELAY_SECONDS = 1800;
  private static final int GROWTH_FACTOR = 4;

  private final SimulatedCluster cluster;

  BackoffChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Runs until the cluster is stable, or the backoffs that no restart has ended have expired. A
   * rejoin backoff extends the liveness timeout only for its own node.
   */
  void waitForBackoffs() {
    waitForExpiry(findBackoffs(Scope.ALL_CHANGES).filter(it -> !hasRestartedRun(it)).toList());
    cluster.waitUntil(
        "every node without a rejoin backoff votes in a stable ring",
        () ->
            cluster.getRings().getLatest().isStable()
                && cluster.getActiveNodes().stream()
                    .allMatch(it -> cluster.isVotingInLatestRing(it) || hasRejoinBackoff(it)));
    waitForExpiry(cluster.getActiveNodes().stream().flatMap(this::findRejoinBackoffs).toList());
  }

  /** Returns whether the present run of {@code node} was evicted as SLOW. */
  boolean hasRejoinBackoff(SimulatedNode node) {
    return findRejoinBackoffs(node).findAny().isPresent();
  }

  private Stream<ChangeBackoff> findRejoinBackoffs(SimulatedNode node) {
    if (!node.isRunning() || !cluster.getRings().getLatest().isEvicted(node.getName())) {
      return Stream.empty();
    }
    return findBackoffs(Scope.REJOIN).filter(it -> it.runs().contains(getRun(node)));
  }

  private Stream<ChangeBackoff> findBackoffs(Scope scope) {
    return cluster.getRings().getLatest().getBackoffs().stream().filter(it -> it.scope() == scope);
  }

  private boolean hasRestartedRun(ChangeBackoff backoff) {
    return cluster.getRunningNodes().stream()
        .map(BackoffChecker::getRun)
        .anyMatch(
            run ->
                backoff.runs().stream()
                    .anyMatch(it -> it.diskId() == run.diskId() && it.runId() != run.runId()));
  }

  private static ChangeBackoff.Run getRun(SimulatedNode node) {
    return new ChangeBackoff.Run(node.getDiskId(), node.getContext().runId);
  }

  private void waitForExpiry(List<ChangeBackoff> backoffs) {
    backoffs.forEach(this::checkDelay);
    int delaySeconds = backoffs.stream().mapToInt(ChangeBackoff::delaySeconds).max().orElse(0);
    cluster.pollUntil(cluster::isStable, SECONDS.toNanos(delaySeconds));
  }

  /** Checks that the delay has grown only with earlier backoffs of the same disk and scope. */
  void checkDelay(ChangeBackoff backoff) {
    long earlierCount =
        cluster.getRings().getRingsFrom(1).stream()
            .map(Ring::getBackoffs)
            .flatMap(List::stream)
            .filter(it -> it.diskId() == backoff.diskId() && it.scope() == backoff.scope())
            .filter(it -> it.epoch() < backoff.epoch())
            .distinct()
            .count();
    int firstDelaySeconds =
        backoff.scope() == Scope.REJOIN ? FIRST_REJOIN_DELAY_SECONDS : FIRST_STALL_DELAY_SECONDS;
    Invariant.LIVENESS.check(
        backoff.delaySeconds()
            <= firstDelaySeconds * Math.pow(GROWTH_FACTOR, (double) earlierCount),
        "a backoff is too long: backoff=%s, earlierCount=%d",
        backoff,
        earlierCount);
  }
}
