package io.lumen.simulation.health;

import static io.lumen.simulation.health.MonitoredCluster.findNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.membership.Problem;
import io.lumen.protocol.Partitions;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.load.Resource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Which nodes become SLOW, and when a restarted one is ready. */
class SlowStateTest {
  private static final int WRITES_PER_SECOND = 6_000;

  private final MonitoredCluster monitored = new MonitoredCluster(3, WRITES_PER_SECOND);
  private final SimulatedNode subject = monitored.nodes.getFirst();
  private final SimulatedNode peer = monitored.nodes.get(1);

  @ParameterizedTest
  @CsvSource({
    "DISK, 0.5, SLOW_DISK",
    "DISK, 0.95, SLOW_DISK",
    "CPU, 0.3, SLOW_CPU",
    "LINK, 0.5, SLOW_NETWORK"
  })
  void homeThatMissesCopiesIsSlowUntilItKeepsUp(Resource resource, double share, Problem cause) {
    monitored.scenario.limitCapacity(subject, resource, share * WRITES_PER_SECOND);

    monitored.assertNoProblemsFor(25);
    monitored.runSeconds(20);

    assertThat(monitored.listProblems()).containsExactly(subject + " " + cause);
    JsonNode status = monitored.fetchStatus(peer);
    assertThat(findNode(status, subject).path("state").asText()).isEqualTo("SLOW");
    assertThat(findNode(status, subject).path("evidence").asText()).isEqualTo(cause.getCause());
    assertThat(status.at("/partitions/degraded").asInt()).isEqualTo(Partitions.COUNT);
    assertThat(subject.isVoting()).isTrue();
    assertThat(subject.getNode().isReady()).isFalse();
    assertThat(peer.getNode().getDirectory().isSuspected(subject.getDiskId())).isTrue();
    assertThat(monitored.checkStop(peer, peer)).isFalse();
    assertThat(monitored.checkStop(peer, subject)).isTrue();

    long sinceNanos = getStateSinceNanos();
    monitored.runSeconds(60);
    assertThat(getStateSinceNanos()).as("the start of the eviction delay").isEqualTo(sinceNanos);

    subject.removeResourceLimits();
    monitored.assertWithin(20, "it is ready", subject.getNode()::isReady);
  }

  private long getStateSinceNanos() {
    return peer.getNode().getMembership().getView().find(subject.getDiskId()).stateSinceNanos();
  }

  @ParameterizedTest
  @EnumSource(Resource.class)
  void slowestHomeIsNotSlowUnderUniformOverload(Resource resource) {
    for (SimulatedNode node : monitored.nodes) {
      double share = node.equals(subject) ? 0.35 : 0.4;
      monitored.scenario.limitCapacity(node, resource, share * WRITES_PER_SECOND);
    }

    monitored.assertNoProblemsFor(120);
  }

  @Test
  void recurringPausesAreNotSlow() {
    for (int pauseIndex = 0; pauseIndex < 12; pauseIndex++) {
      subject.getProcess().pause();
      monitored.runSeconds(2);
      subject.getProcess().resume();
      monitored.assertNoProblemsFor(8);
    }
  }

  @Test
  void pauseBeforeFirstWindowDoesNotPreventReadiness() {
    subject.kill();
    subject.start();
    monitored.runSeconds(1);

    subject.getProcess().pause();
    monitored.runSeconds(1);
    subject.getProcess().resume();

    monitored.assertWithin(10, "it is ready", subject.getNode()::isReady);
    monitored.assertNoProblemsFor(2);
  }

  @Test
  void restartedNodeIsReadyOnlyOnceItKeepsUp() {
    subject.kill();
    subject.start();
    monitored.cluster.waitUntil("it votes", subject::isVoting);
    monitored.scenario.limitCapacity(subject, Resource.LINK, 0.5 * WRITES_PER_SECOND);

    monitored.runSeconds(15);

    assertThat(subject.getNode().isReady()).isFalse();
    assertThat(monitored.checkStop(peer, peer)).isFalse();
    subject.removeResourceLimits();
    monitored.assertWithin(5, "it is ready", subject.getNode()::isReady);
    assertThat(monitored.checkStop(peer, peer)).isTrue();
  }
}
