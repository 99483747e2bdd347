package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause or an expired lease repeats no catch-up, which would wait for the third home. */
class LongPauseTest extends RecoveryFixture {
  /** The longer pause outlasts the lease. */
  @ParameterizedTest
  @ValueSource(ints = {10, 25})
  void resumedNodeVotesDuringThePauseOfAnother(int pauseSeconds) {
    startCluster(3);
    client = getNode(2).getGateway();
    pauseNode(getNode(0), pauseSeconds);

    getNode(1).getProcess().pause();
    runForSeconds(4);

    assertWriteIsSaved();
  }

  @Test
  void nodesVoteAfterPausesBesideABrokenLink() {
    startClusterWithBrokenLink();

    for (SimulatedNode node : List.of(getNode(0), getNode(1))) {
      pauseNode(node, 7);
      runForSeconds(15);
    }

    assertWriteIsSaved();
  }

  @Test
  void nodesVoteAfterTheirLeasesExpireBesideABrokenLink() {
    startClusterWithBrokenLink();
    getNode(2).getProcess().pause();
    runForSeconds(25);
    assertThat(List.of(getNode(0), getNode(1))).noneMatch(SimulatedNode::isVoting);

    getNode(2).getProcess().resume();
    runForSeconds(15);

    assertWriteIsSaved();
  }

  /** A catch-up would wait for node 2, whose heartbeats arrive, and which has voted meanwhile. */
  @Test
  void nodeVotesAfterItsLeaseExpiresBesideAHomeThatReceivesNothing() {
    startCluster(3);
    client = getNode(0).getGateway();
    isolateNodes(List.of(getNode(1)));
    runForSeconds(25);
    assertWriteIsSaved();

    cluster.getNetwork().heal();
    cluster.getNetwork().partitionOneWay(cluster.getAddresses(), List.of(getNode(2).getAddress()));

    assertWithinSeconds(60, getNode(1)::isVoting);
  }

  private void startClusterWithBrokenLink() {
    startCluster(3);
    client = getNode(2).getGateway();
    cluster
        .getNetwork()
        .partition(List.of(getNode(0).getAddress()), List.of(getNode(1).getAddress()));
    runForSeconds(15);
  }

  private void pauseNode(SimulatedNode node, int pauseSeconds) {
    node.getProcess().pause();
    runForSeconds(pauseSeconds);
    node.getProcess().resume();
  }

  private void assertWriteIsSaved() {
    assertThat(writeRecords(new RecordList().add(KEYS.getFirst(), 1, new byte[1])))
        .containsExactly(Outcome.SAVED);
  }
}
