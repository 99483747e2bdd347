package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Homes of one key return or fail after a recovery of two of them has been requested. */
class RecoveryAbortTest extends RawRecordFixture {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + 0).getBytes(UTF_8);

  private List<SimulatedNode> lostHomes;
  private SimulatedNode survivor;
  private SimulatedNode seed;
  private FrameHolds holds;

  @BeforeEach
  void startNineNodes() {
    startCluster(9);
    holds = new FrameHolds(cluster);
    List<SimulatedNode> homes = listHomes(KEY);
    lostHomes = homes.subList(0, 2);
    survivor = homes.getLast();
    seed = cluster.getNodes().stream().filter(it -> !homes.contains(it)).findFirst().orElseThrow();
    client = seed.getGateway();
    saveRecords(createRecords(List.of(KEY), 1, "value"));
  }

  @Test
  void recoveryIsAbortedIfALostHomeReturns() {
    survivor.kill();
    saveRecords(createRecords(List.of(KEY), 2, "value"));
    lostHomes.forEach(SimulatedNode::kill);
    survivor.start();
    List<FrameRule> rules = beginStalledRecovery();

    lostHomes.getFirst().start();
    runForSeconds(5);
    holds.release(rules);
    runForSeconds(20);

    assertThat(readRecords(List.of(KEY)).getSequence(0)).isEqualTo(2);
  }

  @Test
  void acceptedProposalOfAFailedCommandGivesUpNoRunningHome() {
    lostHomes.forEach(SimulatedNode::kill);
    runForSeconds(5);
    List<FrameRule> rules = holds.drop(seed, FrameType.ACCEPT);
    cluster.getOperator().requestRecoveryStep(seed);
    runForSeconds(15);
    holds.release(rules);
    lostHomes.forEach(SimulatedNode::start);
    cluster.waitUntilStable();

    SimulatedNode joiner = cluster.addNode(seed.getRack());
    joiner.start();
    assertWithinSeconds(60, joiner::isVoting);
    runForSeconds(5);

    assertThat(lostHomes).allMatch(cluster::isVotingInLatestRing);
  }

  @Test
  void commandDoesNotGiveUpAHomeThatFailsDuringItsRecovery() {
    ByteBuffer body = new ByteSink().putInt(getRing().getEpoch()).toBuffer();
    lostHomes.forEach(SimulatedNode::kill);
    beginStalledRecovery();
    survivor.kill();
    assertWithinSeconds(30, () -> getRing().isStable());
    runForSeconds(1);

    Frame reply = runCommand(seed, FrameType.RECOVER, body);

    assertThat(reply.status()).isEqualTo(Status.REFUSED);
    assertThat(reply.decodeText()).contains(survivor.getName());
    runForSeconds(5);
    assertThat(getRing().isStable()).isTrue();
  }

  /** Returns the rules that keep the copy from completing. */
  private List<FrameRule> beginStalledRecovery() {
    runForSeconds(5);
    List<FrameRule> rules = holds.drop(survivor, FrameType.FETCH_RECORDS);
    cluster.getOperator().requestRecoveryStep(seed);
    runForSeconds(2);
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
    return rules;
  }
}
