package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import io.lumen.routing.Topology;
import io.lumen.simulation.FrameRule;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void commandDoesNotGiveUpAHomeThatWasLiveAtItsStart() {
    long survivorDiskId = survivor.getContext().getDiskId();
    lostHomes.forEach(SimulatedNode::kill);
    survivor.kill();
    survivor.start();
    runForSeconds(5);
    ByteBuffer livenessRequest = new ByteSink().putBoolean(true).toBuffer();
    Frame topology = sendRequest(createClientLink(), seed, FrameType.GET_TOPOLOGY, livenessRequest);
    assertThat(Topology.decode(topology.body(), null).endpoints())
        .containsEntry(survivorDiskId, new Topology.Endpoint(survivor.getAddress(), false));
    survivor.kill();
    runForSeconds(5);

    var request = new ByteSink().putInt(getRing().getEpoch()).putLong(survivorDiskId);
    Frame reply = sendRequest(createClientLink(), seed, FrameType.RECOVER, request.toBuffer());

    assertThat(reply.status()).isEqualTo(Status.REFUSED);
    assertThat(reply.decodeText()).contains("give up " + survivor.getName() + ";");
  }

  /** The copy ends before the startup check of the returning home does. */
  @ParameterizedTest(name = "hasNewDiskId={0}")
  @ValueSource(booleans = {false, true})
  void homeThatReturnsJustBeforeTheFinalEpochKeepsItsRecords(boolean hasNewDiskId) {
    survivor.kill();
    saveRecords(createRecords(List.of(KEY), 2, "value"));
    lostHomes.forEach(SimulatedNode::kill);
    survivor.start();
    List<FrameRule> rules = holds.holdInbound(survivor, FrameType.FETCH_RECORDS);
    beginRecovery();
    runForSeconds(4);
    SimulatedNode home = lostHomes.getFirst();
    if (hasNewDiskId) {
      home.getDisk().restoreAsCopy(home.getDisk().takeSnapshot());
    }

    home.start();
    runForSeconds(1);
    holds.release(rules);

    assertSequenceAfterNextRecovery(2);
  }

  @ParameterizedTest(name = "hasReplacement={0}")
  @ValueSource(booleans = {false, true})
  void copyThatReturnsDuringTheRecoveryKeepsItsRecords(boolean hasReplacement) {
    SimulatedNode home = copyOnlyHomeWithSequenceTwo();
    if (hasReplacement) {
      cluster.addReplacement(home).start();
    }
    runForSeconds(20);
    List<FrameRule> rules = holds.holdInbound(survivor, FrameType.FETCH_RECORDS);
    for (int step = 0; step < 5 && getRing().getKind() != Ring.Kind.RECOVERY; step++) {
      cluster.getOperator().requestRecoveryStep(seed);
      runForSeconds(1);
    }
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);

    home.start();
    runForSeconds(4);
    holds.release(rules);

    assertSequenceAfterNextRecovery(2);
  }

  @ParameterizedTest(name = "isCopyFirst={0}")
  @ValueSource(booleans = {false, true})
  void recoverySelectsTheCopyOverAnEmptyReplacement(boolean isCopyFirst) {
    SimulatedNode home = copyOnlyHomeWithSequenceTwo();
    List<SimulatedNode> nodes = List.of(home, cluster.addReplacement(home));
    for (SimulatedNode node : isCopyFirst ? nodes : nodes.reversed()) {
      node.start();
      runForSeconds(10);
    }

    assertSequenceAfterNextRecovery(2);
  }

  @Test
  void recoveryWaitsWhileTwoNodesOfOneNameHaveRecords() {
    SimulatedNode outdatedCopy = cluster.addReplacement(lostHomes.getFirst());
    outdatedCopy.getDisk().restoreAsCopy(lostHomes.getFirst().getDisk().takeSnapshot());
    SimulatedNode home = copyOnlyHomeWithSequenceTwo();
    outdatedCopy.start();
    runForSeconds(10);
    home.start();
    runForSeconds(10);
    cluster.getOperator().requestRecoveryStep(seed);
    runForSeconds(1);

    Frame reply = sendRequest(createClientLink(), seed, FrameType.RECOVER, Frame.EMPTY_BODY);

    assertThat(reply.decodeText())
        .contains(home.getAddress().toString(), outdatedCopy.getAddress().toString());
    outdatedCopy.retire();
    assertSequenceAfterNextRecovery(2);
  }

  @Test
  void forcedRecoveryKeepsAReturnedHomeThatCannotVote() {
    List<SimulatedNode> homes = listHomes(KEY);
    homes.forEach(SimulatedNode::kill);
    lostHomes.forEach(
        home ->
            cluster.getRunningNodes().stream()
                .filter(it -> it.getRack().equals(home.getRack()) && !it.equals(seed))
                .findFirst()
                .orElseThrow()
                .kill());
    List<FrameRule> rules = holds.drop(seed, FrameType.FETCH_RECORDS);
    runForSeconds(30);
    beginRecovery();
    assertThat(getRing().getMetadata().forcedEpochs()).isNotEmpty();

    survivor.start();
    runForSeconds(5);
    holds.release(rules);

    assertSequenceAfterNextRecovery(1);
  }

  @Test
  void acceptedProposalOfAFailedCommandGivesUpNoHomeInALaterOutage() {
    lostHomes.forEach(SimulatedNode::kill);
    runForSeconds(5);
    List<FrameRule> rules = holds.drop(seed, FrameType.ACCEPT);
    cluster.getOperator().requestRecoveryStep(seed);
    runForSeconds(15);
    holds.release(rules);
    lostHomes.forEach(SimulatedNode::start);
    cluster.waitUntilStable();

    lostHomes.forEach(SimulatedNode::kill);
    runForSeconds(5);
    long endUnixMillis = seed.getContext().scheduler.getUnixMillis() + HOURS.toMillis(1);
    var window = new ByteSink().putString(seed.getName()).putLong(endUnixMillis);
    sendRequest(createClientLink(), seed, FrameType.SET_MAINTENANCE, window.toBuffer());
    assertWithinSeconds(5, () -> getRing().getKind() == Ring.Kind.RECOVERY);
    runForSeconds(20);
    lostHomes.forEach(SimulatedNode::start);
    runForSeconds(20);

    assertThat(lostHomes).allMatch(cluster::isVotingInLatestRing);
  }

  /** Returns a stopped home on a copy of its directory. The only running home has sequence 1. */
  private SimulatedNode copyOnlyHomeWithSequenceTwo() {
    survivor.kill();
    saveRecords(createRecords(List.of(KEY), 2, "value"));
    lostHomes.forEach(SimulatedNode::kill);
    SimulatedNode home = lostHomes.getFirst();
    home.getDisk().restoreAsCopy(home.getDisk().takeSnapshot());
    survivor.start();
    return home;
  }

  private void assertSequenceAfterNextRecovery(long expectedSequence) {
    runForSeconds(20);
    assertThat(runCommand(seed, FrameType.RECOVER, Frame.EMPTY_BODY).status()).isEqualTo(Status.OK);
    assertThat(readRecords(List.of(KEY)).getSequence(0)).isEqualTo(expectedSequence);
  }

  /** Returns the rules that keep the copy from completing. */
  private List<FrameRule> beginStalledRecovery() {
    List<FrameRule> rules = holds.drop(survivor, FrameType.FETCH_RECORDS);
    beginRecovery();
    return rules;
  }

  private void beginRecovery() {
    runForSeconds(5);
    cluster.getOperator().requestRecoveryStep(seed);
    runForSeconds(2);
    assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
  }
}
