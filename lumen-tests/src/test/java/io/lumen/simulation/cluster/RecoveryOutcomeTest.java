package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.Ring;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the replies to the requests of the command recover report. An empty one is success. */
class RecoveryOutcomeTest extends RingChangeFixture {
  @Test
  void succeedsOnHealthyCluster() {
    startCluster(3);

    assertThat(requestRecovery()).isEmpty();
  }

  @Test
  void waitsForVerdictOnSuspectedHomes() {
    startCluster(3);
    addMeters(10);
    getNode(1).powerOff();
    getNode(2).powerOff();
    runForSeconds(20);

    assertThat(requestRecovery()).contains("no quorum", "node-1", "node-2");

    getNode(1).start();
    assertThat(runCommand(getNode(0), FrameType.RECOVER, Frame.EMPTY_BODY).status())
        .isEqualTo(Status.OK);
    assertAllMetersReadable();
  }

  /** The command fails if the reply does not change within its timeout. */
  @Test
  void replyChangesWhileCopyAdvances() {
    startCluster(3);
    addMeters(1000);
    List.of(getNode(1), getNode(2)).forEach(this::eraseAndRestart);
    runForSeconds(10);
    getNode(0).setLinkBandwidth(20_000);
    cluster.getOperator().recover();
    waitUntilJoint();
    runForSeconds(1);

    Set<String> replies = new HashSet<>();
    for (int index = 0; index < 3; index++) {
      replies.add(requestRecovery());
      assertThat(getRing().getKind()).isEqualTo(Ring.Kind.RECOVERY);
      runForSeconds(6);
    }

    assertThat(replies).hasSize(3);
  }

  @Test
  void emptyJoinerThatCannotCopyIsLeftOut() {
    startCluster(3);
    addMeters(50);
    List.of(getNode(1), getNode(2)).forEach(this::eraseAndRestart);
    SimulatedNode joiner = cluster.addNode("rack-0");
    joiner.restartWithMemoryLimit(1);
    runForSeconds(10);

    Frame reply = runCommand(getNode(0), FrameType.RECOVER, Frame.EMPTY_BODY);

    assertThat(reply.status()).isEqualTo(Status.OK);
    assertThat(getRing().findMember(joiner.getDiskId())).isNull();
    assertAllMetersReadable();
  }

  @Test
  void failsAndNamesReplacementThatCannotCopy() {
    startCluster(3);
    addMeters(50);
    List.of(getNode(1), getNode(2)).forEach(this::eraseAndRestart);
    getNode(1).restartWithMemoryLimit(1);
    runForSeconds(10);

    Frame reply = runCommand(getNode(0), FrameType.RECOVER, Frame.EMPTY_BODY);

    assertThat(reply.status()).isNotEqualTo(Status.OK);
    assertThat(reply.decodeText()).contains("aborted", "the copy of node-1 made no progress");

    getNode(1).restartWithMemoryLimit(64 << 20);
    runForSeconds(2);
    assertThat(runCommand(getNode(0), FrameType.RECOVER, Frame.EMPTY_BODY).status())
        .isEqualTo(Status.OK);
    assertAllMetersReadable();
  }

  /** A dead node of rack 1 may have a quorum in all its partitions, but would have to copy some. */
  @ParameterizedTest(name = "deadIndex={0}, replacedIndex={1}")
  @CsvSource({"0, 1", "0, 4", "0, 5", "3, 1", "3, 4", "3, 5"})
  void forcedRecoveryGivesUpADeadMemberThatWouldBlockIt(int deadIndex, int replacedIndex) {
    startCluster(5);
    cluster.addNode("rack-1").start();
    cluster.waitUntilStable();
    addMeters(20);
    runForSeconds(1);
    List.of(deadIndex, 1, 4, 5).forEach(index -> getNode(index).kill());
    cluster.addReplacement(getNode(replacedIndex)).start();
    runForSeconds(20);

    assertThat(runCommand(getNode(2), FrameType.RECOVER, Frame.EMPTY_BODY).status())
        .isEqualTo(Status.OK);

    runForSeconds(3);
    assertAllMetersReadable();
  }

  /** Six of nine nodes run, so Paxos has a quorum. A node's rack is its index modulo 3. */
  @ParameterizedTest(name = "deadIndexes={0}, {1}, {2}")
  @CsvSource({"0, 3, 1", "0, 3, 4", "0, 3, 7", "0, 6, 1", "0, 6, 4", "0, 6, 7"})
  void unforcedRecoveryGivesUpADeadMemberThatWouldBlockIt(
      int firstIndex, int secondIndex, int thirdIndex) {
    startCluster(9);
    addMeters(20);
    runForSeconds(1);
    List.of(firstIndex, secondIndex, thirdIndex).forEach(index -> getNode(index).kill());
    runForSeconds(20);

    assertThat(runCommand(getNode(2), FrameType.RECOVER, Frame.EMPTY_BODY).status())
        .isEqualTo(Status.OK);

    runForSeconds(3);
    assertAllMetersReadable();
    assertAllMetersWritable();
  }

  @Test
  void unforcedRecoveryKeepsADeadMemberIfEveryPartitionHasAQuorum() {
    startCluster(6);
    int epoch = getRing().getEpoch();
    getNode(3).kill();
    runForSeconds(20);

    assertThat(requestRecovery()).isEmpty();
    assertThat(getRing().getEpoch()).isEqualTo(epoch);
  }

  private String requestRecovery() {
    Frame reply = sendRequest(createClientLink(), getNode(0), FrameType.RECOVER, Frame.EMPTY_BODY);
    assertThat(reply.status()).isEqualTo(Status.OK);
    return reply.decodeText();
  }
}
