package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executions that each broke an earlier draft of the protocol. {@link Script} names the nodes. */
class ExecutionsTest {
  private final Script script = new Script();
  private final SimulatedCluster cluster = script.cluster;
  private final FrameHolds holds = script.holds;
  private final SimulatedNode a = script.a;
  private final SimulatedNode b = script.b;
  private final SimulatedNode c = script.c;
  private final SimulatedNode d = script.d;

  @Test
  void restartedNewHomeStillCopiesFromTwoSources() {
    crashWhileCopying(script);
  }

  static void crashWhileCopying(Script script) {
    long sequence = script.writeExcluding(script.a, script.b);
    List<FrameRule> rules = script.holds.hold(script.d, script.a, FrameType.FETCH_RECORDS);
    rules.addAll(script.holds.hold(script.d, script.c, FrameType.FETCH_RECORDS));
    script.beginJoin();
    script.runUntil(() -> rules.getFirst().hasMatched() || rules.getLast().hasMatched());
    long diskId = script.d.getDiskId();
    script.runFor(20);
    script.d.powerOff();
    script.d.start();

    script.runFor(6000);

    assertThat(script.d.getDiskId()).isEqualTo(diskId);
    assertThat(script.getRing().getEpoch()).isEqualTo(Script.JOINT_EPOCH);
    script.holds.release(rules);
    script.finishJoin();
    assertThat(script.getSequence(script.d)).isEqualTo(sequence);
  }

  @Test
  void reportFromAbortedChangeDoesNotFinalizeNextAttempt() {
    SimulatedNode stuck = script.addPausedNode(c.getRack());
    holds.hold(List.of(stuck.getAddress()), cluster.getAddresses(), FrameType.FETCH_RECORDS);
    // The first proposal times out, so that the next one has both joiners.
    List<FrameRule> paxosRules = script.holdPaxos();
    stuck.getProcess().resume();
    d.getProcess().resume();
    script.runFor(3000);
    holds.release(paxosRules);
    script.beginJoin();
    assertThat(script.getRing().getMembers()).filteredOn(Member::isJoining).hasSize(2);
    script.runUntil(() -> script.getReportedEpoch(b, d) == Script.JOINT_EPOCH);
    List<FrameRule> rules =
        holds.hold(List.of(d.getAddress()), cluster.getAddresses(), FrameType.FETCH_RECORDS);
    stuck.retire();

    script.runUntilEpoch(Script.JOINT_EPOCH + 2);
    script.runFor(6000);

    assertThat(script.getReportedEpoch(b, d)).isEqualTo(Script.JOINT_EPOCH);
    assertThat(script.getRing().getEpoch()).isEqualTo(Script.JOINT_EPOCH + 2);
    holds.release(rules);
    script.finishJoin();
  }

  @Test
  void readDoesNotCountReplyFromBeforeRingChange() {
    long sharedSequence = script.writeExcluding(a);
    script.writeExcluding(a, b, c);
    holds.hold(d, a, FrameType.FETCH_RECORDS);
    List<FrameRule> rules = holds.hold(c, b, FrameType.READ_RECORDS);
    rules.addAll(holds.hold(a, c, FrameType.REPLY));
    CompletableFuture<List<Long>> read =
        cluster.getRequests().read(script.pinCoordinator(c), List.of(script.meter));
    script.runUntil(rules.getLast()::hasMatched);
    script.runFor(50);

    script.beginJoin();
    script.runUntil(() -> c.getContext().currentRing.getEpoch() > Script.JOINT_EPOCH);
    holds.release(rules);

    assertThat(cluster.join(read)).containsExactly(sharedSequence);
    assertThat(script.read(d.getGateway())).isEqualTo(sharedSequence);
  }

  @ParameterizedTest(name = "isErased={0}")
  @ValueSource(booleans = {true, false})
  void homeThatLosesItsVoteDoesNotCatchUpBeforeCoordinatorFsync(boolean isErased) {
    script.writeExcluding(a);
    SimulatedDisk.Snapshot snapshot = b.getDisk().takeSnapshot();
    a.getDisk().setHung(true);
    holds.hold(a, c, FrameType.REPLICATE);
    CompletableFuture<List<Outcome>> write =
        script.startWrite(script.pinCoordinator(a), script.meter);
    script.runFor(50);
    assertThat(script.getSequence(b)).isEqualTo(script.meter.lastSequence);
    if (isErased) {
      cluster.getDurability().loseDisk(b, SimulatedDisk::erase);
      b.start();
    } else {
      script.restoreAndExpectNewDiskId(b, snapshot);
    }

    script.runFor(3000);

    assertThat(b.isVoting()).isFalse();
    assertThat(write).isNotDone();
    a.getDisk().setHung(false);
    script.runUntil(b::isVoting);
    assertThat(script.getSequence(b)).isEqualTo(script.meter.lastSequence);
  }

  @Test
  void restoredHomeIsNoSource() {
    SimulatedDisk.Snapshot snapshot = c.getDisk().takeSnapshot();
    long sequence = script.writeExcluding(b, a);
    List<FrameRule> rules = holds.hold(d, b, FrameType.FETCH_RECORDS);
    rules.addAll(holds.hold(d, c, FrameType.FETCH_RECORDS));
    script.beginJoin();
    script.restoreAndExpectNewDiskId(c, snapshot);
    holds.release(List.of(rules.removeLast()));

    script.runFor(6000);

    assertThat(d.isVoting()).isFalse();
    holds.release(rules);
    script.finishJoin();
    assertThat(script.getSequence(d)).isEqualTo(sequence);
  }

  @Test
  void restoredHomeCannotForgetJointEpoch() {
    script.writeExcluding(a);
    holds.hold(d, a, FrameType.FETCH_RECORDS);
    script.beginJoin();
    SimulatedDisk.Snapshot snapshot = c.getDisk().takeSnapshot();
    List<FrameRule> rules = script.holdPaxos();
    script.runUntil(() -> script.getReportedEpoch(b, d) == Script.JOINT_EPOCH);

    script.restoreAndExpectNewDiskId(c, snapshot);

    holds.release(rules);
    script.runUntil(() -> c.isVoting() && d.isVoting());
    assertThat(script.read(c.getGateway())).isEqualTo(script.meter.lastSequence);
  }

  @Test
  void restoredAcceptorCannotForgetPromise() {
    SimulatedDisk.Snapshot snapshot = c.getDisk().takeSnapshot();
    List<FrameRule> rules = holds.hold(b, a, FrameType.PREPARE);
    rules.addAll(holds.hold(b, c, FrameType.ACCEPT));
    d.getProcess().resume();
    script.runUntil(rules.getLast()::hasMatched);

    script.restoreAndExpectNewDiskId(c, snapshot);

    holds.release(rules);
    script.finishJoin();
  }

  @Test
  void laterAcknowledgementDoesNotCoverRejectedFrame() {
    Gateway gateway = script.pinCoordinator(a);
    holds.hold(a, c, FrameType.REPLICATE);
    List<FrameRule> rules = holds.hold(a, b, FrameType.REPLICATE);
    FrameRule rejection =
        FrameRule.rewriteFrames(
            a.getAddress(),
            b.getAddress(),
            frame ->
                frame.type() == FrameType.REPLICATE
                    && Arrays.equals(Records.copyKey(frame.body(), 0), script.meter.key),
            frame ->
                new Frame(
                    frame.type(),
                    frame.status(),
                    frame.requestId(),
                    frame.epoch(),
                    Integer.MAX_VALUE,
                    frame.durableCommit(),
                    frame.body()));
    cluster.getNetwork().addRule(rejection);
    CompletableFuture<List<Outcome>> rejected = script.startWrite(gateway, script.meter);
    script.runFor(2);
    CompletableFuture<List<Outcome>> later = script.startWrite(gateway, script.addMovingMeter());
    script.runFor(2);

    holds.release(rules);

    assertThat(cluster.join(later)).containsExactly(Outcome.SAVED);
    assertThat(cluster.join(rejected)).containsExactly(Outcome.TIMEOUT);
    assertThat(rejection.hasMatched()).isTrue();
    assertThat(script.getSequence(b)).isEqualTo(Records.ABSENT);
  }

  /** The power fails at every distance from the cleaning of the acknowledged version's segment. */
  @Test
  void unsyncedVersionDoesNotRetireAcknowledgedOne() {
    List<SimulatedNode> homes = List.of(a, b, c);
    Meter filler = script.addMovingMeter();
    for (int fillerCount = 0; fillerCount < 48; fillerCount++) {
      assertThat(cluster.join(script.startWrite(a.getGateway(), script.meter)))
          .containsExactly(Outcome.SAVED);
      long sequence = script.meter.lastSequence;
      for (int index = 0; index < fillerCount; index++) {
        cluster.join(script.startWrite(a.getGateway(), filler));
      }
      CompletableFuture<List<Outcome>> unsynced = script.startWrite(a.getGateway(), script.meter);
      script.runUntil(() -> script.getSequence(a) > sequence);
      cluster.getSimulation().runFor(MICROSECONDS.toNanos(100L * (fillerCount % 4)));
      assertThat(unsynced).isNotDone();

      homes.forEach(SimulatedNode::powerOff);

      cluster.getDurability().checkAll(Invariant.P2, "after the power cut");
      homes.forEach(SimulatedNode::start);
      script.runUntil(() -> homes.stream().allMatch(SimulatedNode::isVoting));
      script.runFor(300);
      assertThat(script.read(b.getGateway())).isGreaterThanOrEqualTo(sequence);
    }
    assertThat(a.getDisk().listFiles()).doesNotContainKey("segment-0000000000000000.log");
  }

  @Test
  void nodeErasedAgainDuringItsReplacementIsReplaced() {
    d.retire();
    long sequence = script.writeExcluding(a, c);
    List<FrameRule> rules =
        holds.hold(List.of(a.getAddress()), cluster.getAddresses(), FrameType.FETCH_RECORDS);
    cluster.getDurability().loseDisk(a, SimulatedDisk::erase);
    a.start();
    script.runUntil(() -> rules.stream().anyMatch(FrameRule::hasMatched));
    assertThat(script.getRing().isStable()).isFalse();

    cluster.getDurability().loseDisk(a, SimulatedDisk::erase);
    holds.release(rules);
    a.start();

    cluster.waitUntilStable();
    assertThat(script.getSequence(a)).isEqualTo(sequence);
  }

  @Test
  void coordinatorWithOutdatedRingGetsNoVote() {
    writeUnderOutdatedRing(script);
  }

  static void writeUnderOutdatedRing(Script script) {
    script.holds.drop(script.a, FrameType.ANNOUNCE_RING, FrameType.GET_TOPOLOGY);
    script.holds.holdInbound(script.c, FrameType.REPLICATE);
    script.beginJoin();
    script.runUntil(script.d::isVoting);
    assertThat(script.a.getContext().currentRing.getEpoch()).isEqualTo(1);

    CompletableFuture<List<Outcome>> write =
        script.startWrite(script.pinCoordinator(script.a), script.meter);

    assertThat(script.cluster.join(write)).containsExactly(Outcome.TIMEOUT);
  }

  @Test
  void oldQuorumAloneAcknowledgesNothingInJointEpoch() {
    writeToOldQuorum(script);
  }

  static void writeToOldQuorum(Script script) {
    script.beginJoin();
    // A held PREPARE could stall the connection from a to b, which the old quorum needs.
    List<FrameRule> rules =
        script.cluster.getNodes().stream()
            .flatMap(node -> script.holds.drop(node, FrameType.PREPARE).stream())
            .toList();
    script.runUntil(() -> script.getReportedEpoch(script.b, script.d) == Script.JOINT_EPOCH);
    script.holds.holdInbound(script.c, FrameType.REPLICATE);
    script.holds.holdInbound(script.d, FrameType.REPLICATE);

    CompletableFuture<List<Outcome>> write =
        script.startWrite(script.pinCoordinator(script.a), script.meter);
    script.runFor(100);
    script.holds.release(rules);
    script.runUntil(script.d::isVoting);

    assertThat(script.cluster.join(write)).containsExactly(Outcome.TIMEOUT);
  }

  @Test
  void rollbackThatOnlyHeartbeatsWitnessedIsDetected() {
    SimulatedDisk.Snapshot snapshot = a.getDisk().takeSnapshot();
    script.writeExcluding(a);
    script.runUntil(() -> hasHeardLastCommit(b, a));

    script.restoreAndExpectNewDiskId(a, snapshot);
  }

  @Test
  void heartbeatsWitnessARunThatNeverCompletedAHandshake() {
    SimulatedDisk.Snapshot snapshot = a.getDisk().takeSnapshot();
    script.writeExcluding(a);
    List<FrameRule> rules =
        script.holds.hold(cluster.getAddresses(), cluster.getAddresses(), FrameType.HELLO);
    List.of(b, c).forEach(SimulatedNode::kill);
    List.of(b, c).forEach(SimulatedNode::start);
    script.runUntil(() -> hasHeardLastCommit(b, a));
    a.powerOff();
    List.of(b, c).forEach(node -> node.getProcess().resetConnections(a.getAddress()));
    script.holds.release(rules);

    script.restoreAndExpectNewDiskId(a, snapshot);
  }

  /** No node coordinates the write, so its only witness is the heartbeat, sent every 250 ms. */
  @Test
  void directWriteHasAWitnessAfterOneHeartbeat() {
    Gateway client = cluster.addDirectClient();
    SimulatedDisk.Snapshot snapshot = a.getDisk().takeSnapshot();
    c.kill();
    assertThat(cluster.join(script.startWrite(client, script.meter)))
        .containsExactly(Outcome.SAVED);
    assertThat(hasHeardLastCommit(b, a)).isFalse();
    script.runFor(300);
    a.powerOff();
    c.start();

    script.restoreAndExpectNewDiskId(a, snapshot);
  }

  private static boolean hasHeardLastCommit(SimulatedNode witness, SimulatedNode node) {
    return witness
            .getNode()
            .getMembership()
            .getWitnessedCommit(node.getDiskId(), node.getContext().runId)
        == node.getNode().getStore().getDurableCommit();
  }
}
