package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.ring.CutoffRequest.Kind;
import io.lumen.simulation.FrameRule;
import io.lumen.storage.StorageConfig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cut-offs of directories that were moved, and started without the declaration. */
class CutoffMoveTest {
  private final CutoffScript script = new CutoffScript();
  private Map<String, String> expected;

  @BeforeEach
  void displaceReadings() {
    script.createCutoff();
    expected = script.writeKeys(100, 1, "before");
    script.runPastTime();
    script.writeKeys(100, 2, "after");
    script.runFor(2000);
  }

  private void startCopies(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.getNode().getStore().close();
      script.cluster.getDurability().loseDisk(node, it -> it.restoreAsCopy(it.takeSnapshot()));
    }
    nodes.forEach(SimulatedNode::start);
  }

  private static boolean hasSpaces(SimulatedNode node) {
    return !node.getContext().store.getSpaces().getSpaceIds().isEmpty();
  }

  private void declareMovesLate(List<SimulatedNode> nodes) {
    startCopies(nodes);
    script.runFor(40_000);
    // In a larger ring, the erasure that a drop requests would make that drop durable.
    assertThat(nodes).allMatch(CutoffMoveTest::hasSpaces);
    for (SimulatedNode node : nodes) {
      node.kill();
      node.setStorageConfig(StorageConfig.TINY.withMovedDirectory(true));
      node.start();
    }
    script.cluster.waitUntilStable();
  }

  @Test
  void openCutoffSurvivesALateDeclaration() {
    declareMovesLate(List.of(script.a, script.b));

    script.closeCutoff();
    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void closedCutoffSurvivesALateDeclaration() {
    script.closeCutoff();
    script.runFor(2000);

    declareMovesLate(script.cluster.getNodes());

    assertThat(script.scan("*")).isEqualTo(expected);
  }

  @Test
  void copyThatJoinsTakesTheAnswersOfTheOtherHomes() {
    List<FrameRule> rules = script.blockFetches(List.of(script.c), script.a, script.b);
    startCopies(List.of(script.c));

    script.runUntil(() -> script.c.getContext().currentRing.findSelf() != null);
    assertThat(hasSpaces(script.c)).isFalse();

    script.holds.release(rules);
    script.cluster.waitUntilStable();
    script.a.powerOff();
    assertThat(script.request(Kind.CLOSE)).isEmpty();
    assertThat(script.scan("*")).isEqualTo(expected);
  }
}
