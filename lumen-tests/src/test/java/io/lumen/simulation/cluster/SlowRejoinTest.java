package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
import io.lumen.ring.ChangeBackoff;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that is SLOW whenever it is in the ring, and looks healthy outside it. */
class SlowRejoinTest extends RingChangeFixture {
  @Test
  void rejoinsOnlyAfterGrowingBackoffOrRestart() {
    startCluster(4);
    addMeters(50);
    SimulatedNode node = getNode(3);

    evictAsSlow(node);
    runForSeconds(1780);
    assertThat(getRing().getEpoch()).isEqualTo(3);
    assertThat(node.getNode().getActivity()).contains("evicted as SLOW", "1800 s");
    assertWithinSeconds(30, cluster::isStable);

    evictAsSlow(node);
    runForSeconds(1900);
    assertThat(getRing().getEpoch()).isEqualTo(7);
    assertThat(node.getNode().getActivity()).contains("7200 s");

    node.kill();
    node.start();
    assertWithinSeconds(10, cluster::isStable);
    assertAllMetersWritable();
  }

  @Test
  void backoffExtendsTheLivenessTimeoutOnlyForItsOwnNode() {
    startCluster(4);
    var checker = new BackoffChecker(cluster);
    evictAsSlow(getNode(3));

    getNode(1).kill();
    assertThatThrownBy(checker::waitForBackoffs).hasMessageContaining("without a rejoin backoff");

    getNode(1).start();
    checker.waitForBackoffs();
    assertThat(cluster.isStable()).isTrue();
  }

  @Test
  void checkerRejectsAFirstBackoffThatHasGrown() {
    startCluster(4);
    var checker = new BackoffChecker(cluster);
    var backoff =
        new ChangeBackoff(
            getNode(3).getDiskId(),
            ChangeBackoff.Scope.REJOIN,
            List.of(),
            2,
            7200,
            "set by the test");

    assertThatThrownBy(() -> checker.checkDelay(backoff)).hasMessageContaining("too long");
  }

  private void evictAsSlow(SimulatedNode node) {
    LocalProblems problems = node.getNode().getMembership().getLocalProblems();
    problems.reportProblem(Problem.SLOW_DISK, "set by the test");
    runForSeconds(295);
    assertThat(getRing().findMember(node.getName())).isNotNull();
    assertWithinSeconds(15, () -> getRing().isEvicted(node.getName()));
    problems.clearProblem(Problem.SLOW_DISK);
  }
}
