package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.membership.LocalProblems;
import io.lumen.membership.Problem;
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

  private void evictAsSlow(SimulatedNode node) {
    LocalProblems problems = node.getNode().getMembership().getLocalProblems();
    problems.reportProblem(Problem.SLOW_DISK, "set by the test");
    runForSeconds(295);
    assertThat(getRing().findMember(node.getName())).isNotNull();
    assertWithinSeconds(15, () -> getRing().isEvicted(node.getName()));
    problems.clearProblem(Problem.SLOW_DISK);
  }
}
