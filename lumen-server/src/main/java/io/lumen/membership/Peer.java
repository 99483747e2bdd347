package io.lumen.membership;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the {@link NodeTable}. The heartbeat thread writes it; other threads read only the
 * volatile fields and the witnessed commits.
 */
final class Peer {
  /** This node's own assessment, which overrides any gossiped state except DOWN and SLOW. */
  record Assessment(NodeState state, String evidence, boolean isSilent) {}

  private record WitnessedCommit(long runId, long commit) {}

  private static final WitnessedCommit NO_COMMIT = new WitnessedCommit(0, 0);

  NodeRecord record;
  @Nullable Assessment assessment;
  @Nullable NodeInfo info;
  boolean hasDeferredVerdict;
  volatile double phi = Double.NaN;
  volatile @Nullable CopyComparison copyComparison;

  /** The datagrams that have arrived from this peer by UDP, not through a TCP connection. */
  final AtomicLong udpDatagramCount = new AtomicLong();

  /** The run that was heard last, which a delayed datagram can make an old one. */
  private WitnessedCommit latestRun = NO_COMMIT;

  /** Of the other runs, the one with the highest commit. */
  private WitnessedCommit otherRun = NO_COMMIT;

  Peer(NodeRecord record) {
    this.record = record;
  }

  synchronized void witnessCommit(long runId, long commit) {
    WitnessedCommit highest =
        new WitnessedCommit(runId, Math.max(commit, getWitnessedCommit(runId)));
    if (latestRun.runId() != runId
        && (otherRun.runId() == runId || latestRun.commit() >= otherRun.commit())) {
      otherRun = latestRun;
    }
    latestRun = highest;
  }

  synchronized long getWitnessedCommit(long runId) {
    WitnessedCommit candidate = latestRun.runId() == runId ? latestRun : otherRun;
    return candidate.runId() == runId ? candidate.commit() : 0;
  }

  synchronized long getHighestCommitOfOtherRuns(long runId) {
    return Math.max(
        latestRun.runId() == runId ? 0 : latestRun.commit(),
        otherRun.runId() == runId ? 0 : otherRun.commit());
  }
}
