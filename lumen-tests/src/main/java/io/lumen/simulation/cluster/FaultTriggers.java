package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Decides when and at which node a fault begins.
 *
 * <p>Some faults wait until a node receives a request of a chosen type, and begin within the next
 * milliseconds. Every ring change arms a few triggers for its own messages.
 */
final class FaultTriggers implements NodeListener {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final Consumer<SimulatedNode> injector;
  private final long meanGapNanos;
  private final List<FrameType> armedTypes = new ArrayList<>();

  FaultTriggers(
      SimulatedCluster cluster,
      RandomGenerator random,
      FaultSchedule schedule,
      Consumer<SimulatedNode> injector) {
    this.cluster = cluster;
    this.random = random;
    this.schedule = schedule;
    this.injector = injector;
    simulation = cluster.getSimulation();
    meanGapNanos = MILLISECONDS.toNanos(random.nextInt(300, 2000));
  }

  void scheduleFault() {
    simulation.schedule(
        (long) (random.nextExponential() * meanGapNanos),
        () -> {
          if (!schedule.isRunning()) {
            return;
          }
          if (random.nextInt(3) == 0) {
            armedTypes.add(schedule.choose(NetworkFaults.DATA_TYPES));
          } else {
            injector.accept(schedule.choose(cluster.getActiveNodes()));
          }
          // In addition, because many seeds send no such frame.
          if (random.nextInt(4) == 0) {
            armedTypes.add(schedule.choose(NetworkFaults.QUERY_TYPES));
          }
          scheduleFault();
        });
  }

  @Override
  public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
    FrameType type = FrameHolds.getTargetType(request);
    if (schedule.isRunning() && armedTypes.contains(type) && random.nextInt(3) == 0) {
      armedTypes.remove(type);
      cluster.incrementCounter("faults at " + type);
      SimulatedNode target =
          random.nextBoolean()
              ? node
              : cluster.getRunningNodes().stream()
                  .filter(sender -> sender.getDiskId() == senderDiskId)
                  .findFirst()
                  .orElse(schedule.choose(cluster.getActiveNodes()));
      simulation.schedule(random.nextLong(MILLISECONDS.toNanos(3)), () -> injector.accept(target));
    }
  }

  void armRingChangeTriggers() {
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      armedTypes.add(schedule.choose(NetworkFaults.RING_CHANGE_TYPES));
    }
  }
}
