package io.lumen.simulation.cluster;

import static io.lumen.simulation.cluster.CutoffScript.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Most of six nodes lose their disks, so a recovery forces an epoch. */
class CutoffRecoveryTest {
  private final CutoffScript script = new CutoffScript();
  private final SimulatedCluster cluster = script.cluster;
  private List<SimulatedNode> survivors;
  private Predicate<String> hasTwoSurvivors;
  private Map<String, String> expected;

  @BeforeEach
  void createCutoffOnSixNodes() {
    IntStream.range(0, 3).forEach(index -> cluster.addNode("rack-" + index).start());
    cluster.waitUntilStable();
    Ring ring = cluster.getRings().getLatest();
    List<Member> homes = ring.getReplicaSet(0).homes().subList(0, 2);
    survivors = homes.stream().map(cluster::getNode).toList();
    hasTwoSurvivors =
        key -> ring.getReplicaSet(Partitions.compute(toBytes(key))).homes().containsAll(homes);
    script.time = script.getNow() + 20;
    script.createCutoff();
    expected = script.writeKeys(200, 1, "before");
    script.runPastTime();
    script.writeKeys(200, 3, "after");
    script.runFor(2000);
  }

  private void eraseDisksExcept(List<SimulatedNode> intactNodes) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (!intactNodes.contains(node)) {
        cluster.getDurability().loseDisk(node, SimulatedDisk::erase);
      }
    }
    cluster.getNodes().stream().filter(it -> !it.isRunning()).forEach(SimulatedNode::start);
    script.runFor(20_000);
  }

  private void recoverCluster() {
    cluster.getOperator().recover();
    script.runUntil(() -> cluster.getRings().getLatest().hasRecoveredSince(0));
    script.runFor(3000);
    assertThat(cluster.getRings().getLatest().getMetadata().forcedEpochs())
        .anyMatch(it -> !it.isRecoveryEnd());
  }

  private void assertSurvivorsKeysAreUnchanged() {
    script.runFor(1000);
    assertThat(expected.keySet())
        .filteredOn(hasTwoSurvivors)
        .isNotEmpty()
        .allSatisfy(key -> assertThat(script.read(key)).isEqualTo("before"));
  }

  @Test
  void openCutoffFailsOnlyThePartitionsThatLostTwoHomes() {
    eraseDisksExcept(survivors);
    recoverCluster();

    assertThat(script.request(Kind.CLOSE)).contains("partitions can be read");

    assertSurvivorsKeysAreUnchanged();
    assertThat(expected.keySet())
        .filteredOn(hasTwoSurvivors.negate())
        .isNotEmpty()
        .allSatisfy(
            key -> assertThatThrownBy(() -> script.read(key)).hasMessageContaining("is failed"));
  }

  /**
   * Only the first survivor has the whole result, which the lost members may have made final. A
   * further attempt would take the late readings.
   */
  @Test
  void stalledClosingKeepsTheResultsThatPrecedeTheForcedEpoch() {
    List<FrameRule> copyRules = blockResultCopies(survivors.getLast());
    var _ = script.startRequest(Kind.CLOSE);
    script.runUntil(() -> script.hasState(Cutoff.State.CLOSING));
    List<FrameRule> paxosRules = new ArrayList<>();
    cluster.getNodes().forEach(it -> paxosRules.addAll(script.holds.drop(it, FrameType.PREPARE)));
    script.runFor(3000);
    assertThat(script.getResultFraction(survivors.getFirst())).isEqualTo(1);
    assertThat(script.getResultFraction(survivors.getLast())).isLessThan(1);
    for (String key : expected.keySet()) {
      RecordList record = script.createRecord(key, 2, 0, "late");
      assertThat(script.write(script.client, record)).containsExactly(Outcome.SUPERSEDED);
    }

    eraseDisksExcept(survivors);
    script.holds.release(paxosRules);
    blockResultCopiesOfOtherNodes(copyRules);
    recoverCluster();
    script.runFor(30_000);
    script.holds.release(copyRules);

    script.runUntil(() -> script.getCutoff().hasResult());
    assertSurvivorsKeysAreUnchanged();
  }

  /** Its rack has grown, so it does not get all its partitions back. */
  @Test
  void evictedDirectoryContributesItsClosedCutoff() {
    script.closeCutoff();
    script.runFor(2000);
    SimulatedNode evicted = survivors.getFirst();
    Ring ring = cluster.getRings().getLatest();
    Member member = ring.findMember(evicted.getDiskId());
    evicted.kill();
    script.runFor(290_000);
    script.runUntil(() -> cluster.getRings().getLatest().isEvicted(evicted.getName()));
    SimulatedNode joiner = cluster.addNode(member.rack());
    joiner.start();
    script.runUntil(joiner::isVoting);
    SimulatedNode survivor =
        ring.getMembers().stream()
            .filter(it -> !it.rack().equals(member.rack()))
            .filter(it -> !ring.findCoReplicas(member.diskId()).contains(it))
            .map(cluster::getNode)
            .findFirst()
            .orElseThrow();

    eraseDisksExcept(List.of(evicted, survivor));
    recoverCluster();

    script.runFor(15_000);
    assertThat(expected.keySet())
        .filteredOn(
            key -> ring.getReplicaSet(Partitions.compute(toBytes(key))).homes().contains(member))
        .isNotEmpty()
        .allSatisfy(key -> assertThat(script.read(key)).isEqualTo("before"));
  }

  @Test
  void evictedDirectoryThatCannotRejoinErasesItsClosedCutoff() {
    script.closeCutoff();
    script.runFor(2000);
    SimulatedNode evicted = survivors.getFirst();
    evicted.kill();
    script.runFor(290_000);
    script.runUntil(() -> cluster.getRings().getLatest().isEvicted(evicted.getName()));
    cluster.getNodes().forEach(it -> script.holds.drop(it, FrameType.PREPARE));

    evicted.start();
    script.runFor(170_000);
    assertThat(evicted.getContext().store.getSpaces().getSpaceIds()).isNotEmpty();

    script.runFor(430_000);
    assertThat(evicted.getContext().store.getSpaces().getSpaceIds()).isEmpty();
    assertThat(evicted.getDisk().containsBytes(toBytes("before"))).isFalse();
  }

  private void blockResultCopiesOfOtherNodes(List<FrameRule> rules) {
    cluster.getNodes().stream()
        .filter(it -> !survivors.contains(it))
        .forEach(it -> rules.addAll(blockResultCopies(it)));
  }

  /** The byte after the cut-off's time tells whether a request is for a result. */
  private List<FrameRule> blockResultCopies(SimulatedNode requester) {
    List<FrameRule> rules = new ArrayList<>();
    for (SimulatedNode source : cluster.getNodes()) {
      FrameRule rule =
          FrameRule.rewriteFrames(
              requester.getAddress(),
              source.getAddress(),
              frame ->
                  frame.type() == FrameType.FETCH_CUTOFF
                      && frame.body().get(frame.body().position() + Long.BYTES) != 0,
              CutoffScript::clearEpoch);
      rules.add(cluster.getNetwork().addRule(rule));
    }
    return rules;
  }
}
