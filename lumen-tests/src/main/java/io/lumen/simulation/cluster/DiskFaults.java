package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.Simulation;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The faults of the random mix that stall, fail, damage or replace a disk. */
final class DiskFaults implements FaultGroup {
  private static final long RETURN_POLL_NANOS = MILLISECONDS.toNanos(1200);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final DiskLosses diskLosses;
  private final FaultTriggers triggers;
  private final Simulation simulation;
  private final Workload workload;

  DiskFaults(FaultContext context) {
    cluster = context.cluster();
    workload = context.workload();
    random = context.random();
    schedule = context.schedule();
    diskLosses = context.diskLosses();
    triggers = context.triggers();
    simulation = context.cluster().getSimulation();
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.register(Fault.SLOW_FSYNC, node -> delayFsyncs(node.getDisk()));
    mix.register(Fault.HUNG_FSYNC, node -> impairDisk(node, node.getDisk()::setHung));
    mix.register(Fault.FAILED_FSYNC, node -> impairDisk(node, node.getDisk()::setFailing));
    mix.register(Fault.FULL_DISK, node -> impairDisk(node, node.getDisk()::setFull));
    for (Fault fault :
        List.of(Fault.ERASED_DISK, Fault.CORRUPT_DISK, Fault.COPIED_DISK, Fault.ROLLED_BACK_DISK)) {
      mix.registerConditional(fault, node -> loseDisk(fault, node));
    }
    mix.registerConditional(Fault.ROLLBACK_WITHOUT_CO_REPLICAS, this::rollBackWithoutCoReplicas);
    mix.registerConditional(Fault.REPLACED_NODE_RETURN, this::replaceMachine);
  }

  private void delayFsyncs(SimulatedDisk disk) {
    disk.setFsyncLatency(MILLISECONDS.toNanos(1), MILLISECONDS.toNanos(random.nextInt(10, 900)));
    schedule.scheduleEnd(
        () -> disk.setFsyncLatency(MICROSECONDS.toNanos(200), MILLISECONDS.toNanos(2)));
  }

  private void impairDisk(SimulatedNode node, Consumer<Boolean> setter) {
    setter.accept(true);
    schedule.scheduleEnd(
        () -> {
          setter.accept(false);
          node.start();
        });
  }

  private boolean loseDisk(Fault fault, SimulatedNode node) {
    if (!diskLosses.tryLose(fault, node)) {
      return false;
    }
    schedule.scheduleEnd(node::start);
    triggers.armRingChangeTriggers();
    return true;
  }

  /** A node's router would connect the disk to its witnesses, which other traffic need not do. */
  private boolean rollBackWithoutCoReplicas(SimulatedNode node) {
    long diskId = node.getDiskId();
    if (!diskLosses.tryRollBackWithoutCoReplicas(node)) {
      return false;
    }
    workload.useOnlyClientsWhile(() -> node.getDiskId() == diskId && !node.isRetired());
    return true;
  }

  /** Gives the node an empty disk. The old machine returns later, while the new one is off. */
  private boolean replaceMachine(SimulatedNode node) {
    var replaced =
        new SimulatedNode(
            cluster, node.getName(), node.getRack(), cluster.createAddress("replaced"));
    replaced.getDisk().restore(node.getDisk().takeSnapshot());
    long replacedDiskId = node.getDiskId();
    if (!node.isVoting() || !loseDisk(Fault.ERASED_DISK, node)) {
      return false;
    }
    scheduleReturn(replaced, replacedDiskId, node);
    return true;
  }

  private void scheduleReturn(SimulatedNode replaced, long diskId, SimulatedNode successor) {
    if (!schedule.isRunning()) {
      return;
    }
    if (successor.getDiskId() == diskId
        || !successor.isVoting()
        || diskLosses.isAwaitingWitness()) {
      simulation.schedule(RETURN_POLL_NANOS, () -> scheduleReturn(replaced, diskId, successor));
      return;
    }
    cluster.trace("the replaced machine of %s returns", successor);
    cluster.getRings().forbidReadmission(diskId);
    successor.kill();
    replaced.start();
    long outageNanos = SECONDS.toNanos(random.nextInt(1, 15));
    schedule.scheduleEnd(outageNanos, successor::start);
    schedule.scheduleEnd(2 * outageNanos, replaced::retire);
  }
}
