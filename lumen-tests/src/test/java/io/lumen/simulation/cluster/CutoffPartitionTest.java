package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.FrameType;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of six nodes lose a cut-off's readings. That fails only the partitions that they share. */
class CutoffPartitionTest {
  private final CutoffScript script = new CutoffScript();
  private final SimulatedCluster cluster = script.cluster;
  private List<SimulatedNode> failedNodes;
  private IntPredicate isShared;
  private Map<String, String> expected;

  @BeforeEach
  void createCutoffOnSixNodes() {
    IntStream.range(0, 3).forEach(index -> cluster.addNode("rack-" + index).start());
    cluster.waitUntilStable();
    var ring = cluster.getRings().getLatest();
    List<Member> homes = ring.getReplicaSet(0).homes().subList(0, 2);
    failedNodes = homes.stream().map(cluster::getNode).toList();
    isShared = partition -> ring.getReplicaSet(partition).homes().containsAll(homes);
    script.time = script.getNow() + 1800;
    script.createCutoff();
    expected = script.writeKeys(300, 1, "x".repeat(2000));
    script.runFor(2000);
  }

  private void recoverFailedNodes() {
    failedNodes.forEach(it -> cluster.getDurability().loseDisk(it, SimulatedDisk::erase));
    failedNodes.forEach(SimulatedNode::start);
    script.runFor(20_000);
    cluster.getOperator().recover();
    cluster.waitUntilStable();
  }

  private void closeAndExpectOtherPartitions(String expectedCause) {
    assertThat(script.request(Kind.CLOSE)).contains(expectedCause, "partitions can be read");
    script.runFor(1000);
    assertThat(script.getCutoff().findReadableRanges(PartitionRange.ALL))
        .flatMap(it -> IntStream.rangeClosed(it.first(), it.last()).boxed().toList())
        .isEqualTo(IntStream.range(0, Partitions.COUNT).filter(isShared.negate()).boxed().toList());
    expected.forEach(
        (key, value) -> {
          if (isShared.test(Partitions.compute(toBytes(key)))) {
            assertThatThrownBy(() -> script.read(key)).hasMessageContaining("is failed");
          } else {
            assertThat(script.read(key)).isEqualTo(value);
          }
        });
  }

  /** Without later readings, a further new home could mistake its live records for a vote. */
  @ParameterizedTest(name = "hasLaterReadings={0}")
  @ValueSource(booleans = {true, false})
  void recoveryFailsOnlyThePartitionsThatLostTwoHomes(boolean hasLaterReadings) {
    script.advanceWallClock(1);
    if (hasLaterReadings) {
      script.writeKeys(300, 2, "after");
    }
    recoverFailedNodes();
    script.replaceDisk(failedNodes.getFirst());

    closeAndExpectOtherPartitions("'lumen recover' ran");
  }

  /** The first reports that this proposer gets include its own clock. */
  @Test
  void slowProposerFailsNoOtherPartition() {
    script.advanceWallClock(60);
    script.writeKeys(300, 2, "after");
    recoverFailedNodes();
    List<Member> members = cluster.getRings().getLatest().getMembers();
    SimulatedNode proposer = cluster.getNode(members.getFirst());
    List<SimulatedNode> slowNodes =
        Stream.concat(Stream.of(proposer), failedNodes.stream()).distinct().toList();
    slowNodes.subList(0, 2).forEach(it -> it.setClockOffsetMillis(-600_000));
    List<FrameRule> rules =
        script.holds.hold(
            List.of(proposer.getAddress()),
            cluster.getNodes().stream()
                .filter(it -> !slowNodes.contains(it))
                .map(SimulatedNode::getAddress)
                .toList(),
            FrameType.GET_CUTOFF_REPORT);
    script.time += 600;
    script.createCutoff();
    script.time -= 600;
    script.runFor(1000);
    script.holds.release(rules);
    script.runFor(15_000);
    slowNodes.forEach(it -> it.setClockOffsetMillis(0));

    closeAndExpectOtherPartitions("'lumen recover' ran");
  }

  @Test
  void partialResultDisplacesNoClosedCutoff() {
    assertThat(script.request(Kind.DROP)).isEmpty();
    assertThat(script.requestSchedule(3600, 1)).isEmpty();
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    script.advanceWallClock(3600);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSED));
    long closedTime = script.time;
    script.time += DAYS.toSeconds(1);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    script.advanceWallClock(60);
    recoverFailedNodes();

    closeAndExpectOtherPartitions("'lumen recover' ran");
    script.runFor(15_000);
    assertThat(listResultTimes()).containsExactly(closedTime, script.time);

    script.time += DAYS.toSeconds(1);
    script.runUntil(() -> script.hasState(Cutoff.State.OPEN));
    script.blockFetchesTo(cluster.getNodes().toArray(SimulatedNode[]::new));
    script.advanceWallClock(3600);
    script.runFor(15_000);
    assertThat(script.hasState(Cutoff.State.CLOSING)).isTrue();
    assertThat(listResultTimes()).containsExactly(closedTime);
  }

  private List<Long> listResultTimes() {
    return cluster.getRings().getLatest().getCutoffs().cutoffs().stream()
        .filter(Cutoff::hasResult)
        .map(Cutoff::time)
        .toList();
  }

  @Test
  void recoveryBeforeItsTimeFailsNoPartition() {
    recoverFailedNodes();
    script.runFor(15_000);
    script.advanceWallClock(1);
    script.writeKeys(300, 2, "after");

    script.closeCutoff();

    assertThat(script.getCutoff().storedState()).isEqualTo(Cutoff.State.CLOSED);
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @ParameterizedTest(name = "copyCount={0}")
  @ValueSource(doubles = {1.4, 2.4})
  void shortageFailsOnlyThePartitionsOfTwoShortHomes(double copyCount) {
    script.setMemoryLimit(failedNodes, script.computeMemoryLimit(copyCount));
    script.advanceWallClock(1);
    script.writeKeys(300, 2, "y".repeat(2000));

    closeAndExpectOtherPartitions("the memory");
  }
}
