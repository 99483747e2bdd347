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

  /**
   * The highest commit of one run.
   *
   * @param exemptRunId the last run that voted before this one was heard, or 0 once this one has
   *     voted. If that run is still running, this one is a copy of its disk that has acknowledged
   *     nothing.
   */
  private record WitnessedCommit(long runId, long commit, long exemptRunId) {
    long getEvidenceAgainst(long otherRunId) {
      return otherRunId == runId || otherRunId == exemptRunId ? 0 : commit;
    }

    WitnessedCommit withVoteOf(long votingRunId) {
      return votingRunId == runId ? new WitnessedCommit(runId, commit, 0) : this;
    }
  }

  private static final WitnessedCommit NO_COMMIT = new WitnessedCommit(0, 0, 0);

  NodeRecord record;
  @Nullable Assessment assessment;
  @Nullable NodeInfo info;
  boolean hasDeferredVerdict;

  /** The vote count of the latest heartbeat, and its arrival. A relayed count is not passed on. */
  VoteReport.@Nullable Count heartbeatVoteCount;

  long voteCountNanos;
  volatile double phi = Double.NaN;
  volatile @Nullable CopyComparison copyComparison;
  volatile @Nullable VoteReport voteReport;

  /** The datagrams that have arrived from this peer by UDP, not through a TCP connection. */
  final AtomicLong udpDatagramCount = new AtomicLong();

  /** The run that was heard last, which a delayed datagram can make an old one. */
  private WitnessedCommit latestRun = NO_COMMIT;

  /** Of the other runs, the one with the highest commit. */
  private WitnessedCommit otherRun = NO_COMMIT;

  private long lastVotingRunId;

  Peer(NodeRecord record) {
    this.record = record;
  }

  /** Records the count of a heartbeat. */
  void recordVoteCount(long runId, long voteCount, long nowNanos) {
    heartbeatVoteCount = new VoteReport.Count(runId, voteCount);
    voteCountNanos = nowNanos;
    mergeVoteCount(heartbeatVoteCount, nowNanos, nowNanos);
  }

  /** Ignores the lower {@code count} of a delayed datagram. */
  void mergeVoteCount(VoteReport.Count count, long nowNanos, long relayExpiryNanos) {
    VoteReport known = voteReport;
    if (known == null
        || known.count().runId() != count.runId()
        || known.count().value() < count.value()) {
      voteReport = new VoteReport(count, nowNanos, relayExpiryNanos);
    } else if (known.count().equals(count)) {
      voteReport = new VoteReport(count, known.firstArrivalNanos(), relayExpiryNanos);
    }
  }

  synchronized void witnessVote(NodeRecord reported) {
    if (reported.voting()) {
      lastVotingRunId = reported.runId();
    }
    if (mayVote(reported)) {
      latestRun = latestRun.withVoteOf(reported.runId());
      otherRun = otherRun.withVoteOf(reported.runId());
    }
  }

  /** A verified run votes on single replica sets before it reports that it votes on all. */
  private static boolean mayVote(NodeRecord reported) {
    return reported.voting() || reported.report().isVerified();
  }

  synchronized void witnessCommit(NodeRecord sender, long commit) {
    long runId = sender.runId();
    WitnessedCommit known = findRun(runId);
    if (latestRun.runId() != runId
        && (otherRun.runId() == runId || latestRun.commit() >= otherRun.commit())) {
      otherRun = latestRun;
    }
    latestRun =
        new WitnessedCommit(
            runId, Math.max(commit, known.commit()), mayVote(sender) ? 0 : known.exemptRunId());
  }

  synchronized long getWitnessedCommit(long runId) {
    return findRun(runId).commit();
  }

  synchronized long getHighestCommitOfOtherRuns(long runId) {
    return Math.max(latestRun.getEvidenceAgainst(runId), otherRun.getEvidenceAgainst(runId));
  }

  private WitnessedCommit findRun(long runId) {
    WitnessedCommit candidate = latestRun.runId() == runId ? latestRun : otherRun;
    return candidate.runId() == runId ? candidate : new WitnessedCommit(runId, 0, lastVotingRunId);
  }
}
