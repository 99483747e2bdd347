package io.lumen.membership;

import org.jspecify.annotations.Nullable;

/**
 * One entry of the {@link NodeTable}. The heartbeat thread writes it; other threads read only phi
 * and the witnessed commits.
 */
final class Peer {
  /** This node's own assessment, which overrides any gossiped state except DOWN. */
  record Assessment(NodeState state, String evidence) {}

  private record WitnessedCommit(long runId, long commit) {}

  private static final WitnessedCommit NO_COMMIT = new WitnessedCommit(0, 0);

  NodeRecord record;
  @Nullable Assessment assessment;
  @Nullable NodeInfo info;
  boolean hasDeferredVerdict;
  volatile double phi = Double.NaN;

  // Two runs are kept, so that a delayed datagram of the last run cannot displace the current one.
  private volatile WitnessedCommit latestRun = NO_COMMIT;
  private volatile WitnessedCommit previousRun = NO_COMMIT;

  Peer(NodeRecord record) {
    this.record = record;
  }

  void witnessCommit(long runId, long commit) {
    WitnessedCommit highest =
        new WitnessedCommit(runId, Math.max(commit, getWitnessedCommit(runId)));
    if (latestRun.runId() != runId) {
      previousRun = latestRun;
    }
    latestRun = highest;
  }

  long getWitnessedCommit(long runId) {
    WitnessedCommit latest = latestRun;
    WitnessedCommit candidate = latest.runId() == runId ? latest : previousRun;
    return candidate.runId() == runId ? candidate.commit() : 0;
  }
}
