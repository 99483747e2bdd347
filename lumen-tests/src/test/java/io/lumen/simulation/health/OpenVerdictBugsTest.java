package io.lumen.simulation.health;

import static io.lumen.simulation.OpenBugs.assertBugShows;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.simulation.Simulation;
import io.lumen.simulation.cluster.Gateway;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.simulation.health.MonitoredCluster.Senders;
import io.lumen.simulation.load.LoadKeys;
import io.lumen.simulation.load.Resource;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The expected-to-fail tests of false verdicts. A later seed shifts the faults by a second. */
class OpenVerdictBugsTest {
  private static final int WRITES_PER_SECOND = 2_000;

  private MonitoredCluster monitored;
  private SimulatedNode subject;

  /** Every disk has an fsync of 60 ms, and in the control of 1 ms. */
  @Test
  void congestedPathMakesAHealthyNodeSlow() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 0, Senders.NODES);
          long fsyncNanos = MILLISECONDS.toNanos(isControl ? 1 : 60);
          monitored.nodes.forEach(it -> it.getDisk().setFsyncLatency(fsyncNanos, fsyncNanos + 1));
          Gateway sender = monitored.nodes.get(1).getGateway();
          monitored
              .scenario
              .addStream(
                  "second", List.of(sender), new LoadKeys(MonitoredCluster.KEY_COUNT, _ -> true))
              .setWriteRate(WRITES_PER_SECOND);
          monitored
              .cluster
              .getNetwork()
              .setUplinkBandwidth(
                  List.of(sender.getAddress()), List.of(subject.getAddress()), 125_000);
          return isAnyNodeSlowWithin(90);
        });
  }

  /** The event loop stalls for 14 s in total. In the control, the writers do not stop. */
  @Test
  void idleTimeMakesANodeSlow() {
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, WRITES_PER_SECOND, Senders.DIRECT_CLIENTS);
          stallEventLoop(12);
          monitored.runSeconds(1);
          monitored.stream.setWriteRate(isControl ? WRITES_PER_SECOND : 0);
          monitored.runSeconds(13);
          monitored.stream.setWriteRate(WRITES_PER_SECOND);
          stallEventLoop(2);
          return isAnyNodeSlowWithin(8);
        });
  }

  /**
   * A burst saturates all homes for under 2 s in every 15 s, and one has 60% of their capacity. The
   * control has the same mean rate without bursts.
   */
  @Test
  void shortBurstsMakeANodeSlow() {
    int burstWriteCount = 100_000;
    assertBugShows(
        (seed, isControl) -> {
          startCluster(seed, 0, Senders.DIRECT_CLIENTS);
          for (SimulatedNode node : monitored.nodes) {
            double capacity = (node.equals(subject) ? 0.6 : 1) * 31_000;
            monitored.scenario.limitCapacity(node, Resource.CPU, capacity);
          }
          monitored.stream.setWriteRate(isControl ? burstWriteCount / 15.0 : 0);
          Simulation simulation = monitored.cluster.getSimulation();
          for (long millis = 0; !isControl && millis < 90_000; millis += 15_000) {
            simulation.schedule(
                MILLISECONDS.toNanos(millis),
                () -> monitored.stream.setWriteRate(5 * burstWriteCount));
            simulation.schedule(
                MILLISECONDS.toNanos(millis + 200), () -> monitored.stream.setWriteRate(0));
          }
          return isAnyNodeSlowWithin(90);
        });
  }

  private void startCluster(long seed, double writesPerSecond, Senders senders) {
    monitored = new MonitoredCluster(3, writesPerSecond, senders);
    subject = monitored.nodes.getFirst();
    monitored.runSeconds(Math.toIntExact(seed));
  }

  private void stallEventLoop(int seconds) {
    subject.getGateway().thread().pause();
    monitored.runSeconds(seconds);
    subject.getGateway().thread().resume();
  }

  private boolean isAnyNodeSlowWithin(int seconds) {
    for (int second = 0; second < seconds; second++) {
      monitored.runSeconds(1);
      if (monitored.listProblems().stream().anyMatch(problem -> problem.contains(" SLOW_"))) {
        return true;
      }
    }
    return false;
  }
}
