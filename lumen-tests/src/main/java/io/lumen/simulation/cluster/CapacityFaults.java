package io.lumen.simulation.cluster;

import java.util.List;
import java.util.random.RandomGenerator;

/** The faults of the random mix that leave nodes without room, until an operator ends them. */
final class CapacityFaults implements FaultGroup {
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final Workload workload;
  private final LastingFaults lastingFaults;

  CapacityFaults(FaultContext context) {
    random = context.random();
    schedule = context.schedule();
    workload = context.workload();
    lastingFaults = context.lastingFaults();
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.register(Fault.MEMORY_LIMIT, node -> limitMemory(schedule.chooseOneOrAll(node)));
    mix.register(Fault.DISK_LIMIT, node -> limitDisks(schedule.chooseOneOrAll(node)));
  }

  /** Restarts the nodes with a memory limit near their present use. */
  private void limitMemory(List<SimulatedNode> nodes) {
    double ratio = random.nextDouble(0.9, 1.3);
    for (SimulatedNode node : nodes) {
      lastingFaults.limitMemory(node, (long) (node.getNode().getStore().getMemoryBytes() * ratio));
      node.kill();
      schedule.scheduleEnd(schedule.drawDurationNanos() / 2, node::start);
    }
  }

  private void limitDisks(List<SimulatedNode> nodes) {
    nodes.forEach(lastingFaults::limitDisk);
    workload.addLargeMeters();
  }
}
