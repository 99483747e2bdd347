package io.lumen.simulation.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.protocol.Outcome;
import io.lumen.simulation.Bandwidth;
import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.Meters;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.health.MonitoredCluster.Senders;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.Resource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that would keep up is not SLOW. A start delay shifts the faults against the windows. */
class FalseVerdictTest {
  private static final int WRITES_PER_SECOND = 2_000;

  private MonitoredCluster monitored;
  private SimulatedNode subject;

  @ParameterizedTest(name = "own fsync {0} ms, the others'' {1} ms")
  @CsvSource({"60, 60", "60, 1", "200, 200"})
  void congestedPathMakesNoNodeSlowAtAnyFsyncLatency(long subjectMillis, long otherMillis) {
    startCluster(1, 0, Senders.NODES);
    for (SimulatedNode node : monitored.nodes) {
      long fsyncNanos = MILLISECONDS.toNanos(node.equals(subject) ? subjectMillis : otherMillis);
      node.getDisk().setFsyncLatency(fsyncNanos, fsyncNanos + 1);
    }

    startCongestedSender();

    assertNoNodeIsSlowFor(90);
  }

  /** The link carries four times the written bytes, and the stored mean is 20 times as large. */
  @Test
  void congestedPathMakesNoNodeSlowThatStoresLargeValues() {
    startCluster(1, 0, Senders.NODES);
    Gateway writer = monitored.nodes.get(1).getGateway();
    for (int index = 0; index < 100; index++) {
      var records =
          new RecordList()
              .add((Meters.UNTRACKED_KEY_PREFIX + index).getBytes(UTF_8), 1, new byte[32_000]);
      var outcomes = new CompletableFuture<CompletableFuture<Outcome[]>>();
      writer.thread().execute(() -> outcomes.complete(writer.router().write(records)));
      Outcome[] results = monitored.cluster.join(outcomes.thenCompose(it -> it));
      assertThat(results).containsOnly(Outcome.SAVED);
    }
    monitored.scenario.limitCapacity(subject, Resource.LINK, 4 * WRITES_PER_SECOND);

    startCongestedSender();

    assertNoNodeIsSlowFor(60);
  }

  @Test
  void congestedPathMakesNoNodeSlowWhoseEventLoopLags() {
    startCluster(1, 0, Senders.NODES);
    Simulation simulation = monitored.cluster.getSimulation();
    for (long millis = 0; millis < 90_000; millis += 130) {
      simulation.schedule(MILLISECONDS.toNanos(millis), subject.getGateway().thread()::pause);
      simulation.schedule(MILLISECONDS.toNanos(millis + 70), subject.getGateway().thread()::resume);
    }

    startCongestedSender();

    assertNoNodeIsSlowFor(90);
  }

  /** A probe that passes just before a pause must count. */
  @Test
  void congestedPathMakesNoNodeSlowThatPauses() {
    startCluster(1, 0, Senders.NODES);
    startCongestedSender();

    for (int pauseIndex = 0; pauseIndex < 24; pauseIndex++) {
      assertNoNodeIsSlowFor(3);
      subject.getProcess().pause();
      monitored.runSeconds(1);
      subject.getProcess().resume();
    }
  }

  @Test
  void congestedPathDoesNotProlongAVerdictWhoseCauseHasEnded() {
    startCluster(1, 0, Senders.NODES);
    monitored.scenario.limitCapacity(subject, Resource.DISK, 0.1 * WRITES_PER_SECOND);
    startCongestedSender();
    monitored.assertWithin(45, "it is SLOW", this::isAnyNodeSlow);

    subject.setDiskBandwidth(Bandwidth.UNLIMITED);

    monitored.assertWithin(70, "it is not SLOW", () -> !isAnyNodeSlow());
  }

  /** A home that misses copies leaves its credit to a waiting sender, unless it has enough. */
  @Test
  void slowClientDoesNotKeepAHomeBehindAfterOneStall() {
    startCluster(1, 3 * WRITES_PER_SECOND, Senders.DIRECT_CLIENTS);
    long fsyncNanos = MILLISECONDS.toNanos(60);
    monitored.nodes.forEach(it -> it.getDisk().setFsyncLatency(fsyncNanos, 5 * fsyncNanos / 4));
    Gateway slowClient = monitored.scenario.addClients(1).getFirst();
    monitored.cluster.getNetwork().setLinkBandwidth(slowClient.getAddress(), 200_000);
    startStream(slowClient);
    monitored.runSeconds(10);

    stallEventLoop(2);

    assertNoNodeIsSlowFor(30);
    long missedCopyCount = subject.getContext().statistics.missedCopyCount;
    assertNoNodeIsSlowFor(30);
    assertThat(subject.getContext().statistics.missedCopyCount).isEqualTo(missedCopyCount);
  }

  /** The event loop stalls for 14 s in total. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void idleTimeBetweenTwoStallsMakesNoNodeSlow(int startDelaySeconds) {
    startCluster(startDelaySeconds, WRITES_PER_SECOND, Senders.DIRECT_CLIENTS);

    stallEventLoop(12);
    monitored.runSeconds(1);
    monitored.stream.setWriteRate(0);
    monitored.runSeconds(13);
    monitored.stream.setWriteRate(WRITES_PER_SECOND);
    stallEventLoop(2);

    assertNoNodeIsSlowFor(8);
  }

  /** A burst saturates all homes for under 2 s in every 15 s, and one has 60% of their capacity. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shortBurstsMakeNoNodeSlow(int startDelaySeconds) {
    startCluster(startDelaySeconds, 0, Senders.DIRECT_CLIENTS);
    for (SimulatedNode node : monitored.nodes) {
      double capacity = (node.equals(subject) ? 0.6 : 1) * 31_000;
      monitored.scenario.limitCapacity(node, Resource.CPU, capacity);
    }

    Simulation simulation = monitored.cluster.getSimulation();
    for (long millis = 0; millis < 90_000; millis += 15_000) {
      simulation.schedule(
          MILLISECONDS.toNanos(millis), () -> monitored.stream.setWriteRate(500_000));
      simulation.schedule(
          MILLISECONDS.toNanos(millis + 200), () -> monitored.stream.setWriteRate(0));
    }

    assertNoNodeIsSlowFor(90);
  }

  private void startCluster(int startDelaySeconds, double writesPerSecond, Senders senders) {
    monitored = new MonitoredCluster(3, writesPerSecond, senders);
    subject = monitored.nodes.getFirst();
    monitored.runSeconds(startDelaySeconds);
  }

  /** Sends all writes through one node, whose path to the subject carries a quarter of them. */
  private void startCongestedSender() {
    Gateway sender = monitored.nodes.get(1).getGateway();
    startStream(sender);
    monitored
        .cluster
        .getNetwork()
        .setUplinkBandwidth(List.of(sender.getAddress()), List.of(subject.getAddress()), 125_000);
  }

  private void startStream(Gateway sender) {
    var keys = new LoadKeys(MonitoredCluster.KEY_COUNT, _ -> true);
    monitored.scenario.addStream("second", List.of(sender), keys).setWriteRate(WRITES_PER_SECOND);
  }

  private void stallEventLoop(int seconds) {
    subject.getGateway().thread().pause();
    monitored.runSeconds(seconds);
    subject.getGateway().thread().resume();
  }

  private void assertNoNodeIsSlowFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      monitored.runSeconds(1);
      assertThat(isAnyNodeSlow()).as("problems=%s", monitored.listProblems()).isFalse();
    }
  }

  private boolean isAnyNodeSlow() {
    return monitored.listProblems().stream().anyMatch(problem -> problem.contains(" SLOW_"));
  }
}
