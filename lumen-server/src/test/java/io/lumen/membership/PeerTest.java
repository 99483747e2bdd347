package io.lumen.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import org.junit.jupiter.api.Test;

class PeerTest {
  private static final long ORIGINAL_RUN_ID = 1;
  private static final long COPY_RUN_ID = 2;

  /**
   * A verified run votes on each replica set that it has caught up on, before it reports voting.
   */
  @Test
  void copyIsEvidenceAgainstTheOriginalOnceItIsVerified() {
    NodeRecord original = createRecord(ORIGINAL_RUN_ID, true, true);
    var peer = new Peer(original);
    peer.witnessVote(original);
    peer.witnessCommit(original, 10);

    peer.witnessCommit(createRecord(COPY_RUN_ID, false, false), 10);
    assertThat(peer.getHighestCommitOfOtherRuns(ORIGINAL_RUN_ID)).isZero();

    peer.witnessCommit(createRecord(COPY_RUN_ID, true, false), 11);
    assertThat(peer.getHighestCommitOfOtherRuns(ORIGINAL_RUN_ID)).isEqualTo(11);
  }

  private static NodeRecord createRecord(long runId, boolean isVerified, boolean isVoting) {
    var report = new TopologyReport(isVerified, 0, 0, 0, 0);
    return new NodeRecord(
        1,
        runId,
        1,
        NodeRecord.Status.ALIVE,
        0,
        isVoting,
        0,
        0,
        report,
        "node",
        "rack",
        new Address("host", 7400));
  }
}
