package io.lumen.simulation.cluster;

import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;

/** The faults of the random mix that limit the disk, the CPU or the link of one node or of all. */
final class SlowNodeFaults implements FaultGroup {
  /** The lowest limits, which are near what the workload of a seed needs. */
  private static final long MIN_DISK_BYTES_PER_SECOND = 16 << 10;

  private static final long MIN_LINK_BYTES_PER_SECOND = 16 << 10;
  private static final double MIN_CPU_SHARE = 0.0005;
  private static final int MAX_DOUBLING_COUNT = 5;

  private final RandomGenerator random;
  private final FaultSchedule schedule;

  SlowNodeFaults(FaultContext context) {
    random = context.random();
    schedule = context.schedule();
  }

  @Override
  public void registerFaults(FaultMix mix) {
    register(
        mix,
        Fault.SLOW_DISK,
        (node, factor) -> node.setDiskBandwidth(factor * MIN_DISK_BYTES_PER_SECOND));
    register(
        mix,
        Fault.SLOW_LINK,
        (node, factor) -> node.setLinkBandwidth(factor * MIN_LINK_BYTES_PER_SECOND));
    register(mix, Fault.SLOW_CPU, (node, factor) -> node.setCpuShare(factor * MIN_CPU_SHARE));
  }

  /** {@code limiter} receives a node and the multiple of the lowest limit that it gets. */
  private void register(FaultMix mix, Fault fault, ObjIntConsumer<SimulatedNode> limiter) {
    mix.register(
        fault,
        target -> {
          List<SimulatedNode> nodes = schedule.chooseOneOrAll(target);
          nodes.forEach(node -> limiter.accept(node, 1 << random.nextInt(MAX_DOUBLING_COUNT + 1)));
          schedule.scheduleEnd(() -> nodes.forEach(SimulatedNode::removeResourceLimits));
        });
  }
}
