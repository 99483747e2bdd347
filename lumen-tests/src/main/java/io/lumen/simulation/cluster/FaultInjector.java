package io.lumen.simulation.cluster;

import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults from a random subset of the kinds, and ends each after a random time.
 *
 * <p>A new kind needs a constant in {@link Fault}, and an action in one of the {@link FaultGroup}s
 * that the constructor lists.
 */
final class FaultInjector implements NodeListener {
  private final SimulatedCluster cluster;
  private final FaultContext context;
  private final FaultMix mix;
  private final List<FaultGroup> groups;
  private int lastEpoch;

  FaultInjector(SimulatedCluster cluster, Workload workload, Set<Fault> allowedFaults) {
    this.cluster = cluster;
    RandomGenerator random = cluster.getSimulation().createRandom();
    var schedule = new FaultSchedule(cluster, random);
    var lastingFaults = new LastingFaults(cluster);
    var diskLosses =
        new DiskLosses(
            cluster,
            () -> {
              lastingFaults.repairNetwork();
              schedule.endAll();
            });
    schedule.setSuspensionCondition(diskLosses::isAwaitingWitness);
    context =
        new FaultContext(
            cluster,
            workload,
            random,
            schedule,
            new FaultTriggers(cluster, random, schedule, this::injectFault),
            new NetworkFaults(cluster, random, schedule),
            lastingFaults,
            diskLosses);
    mix = new FaultMix(cluster, random, allowedFaults);
    groups =
        List.of(
            context.networkFaults(),
            new ProcessFaults(context),
            new ClientFaults(context),
            new DiskFaults(context),
            new CapacityFaults(context),
            new SlowNodeFaults(context),
            new ScrubFaults(context),
            new JointEpochFaults(context, mix),
            new RingChangeFaults(context));
    groups.forEach(group -> group.registerFaults(mix));
  }

  void start() {
    cluster.getListeners().addAll(List.of(this, context.triggers()));
    context.triggers().scheduleFault();
  }

  /** Ends all but the lasting faults, and starts every node that has not left for good. */
  void stop() {
    cluster.trace("faults stop");
    context.schedule().stop();
  }

  /** Returns whether a rollback is still undetected, so that its witness must keep running. */
  boolean isAwaitingWitness() {
    return context.diskLosses().isAwaitingWitness();
  }

  LastingFaults getLastingFaults() {
    return context.lastingFaults();
  }

  /** Returns how often each kind was injected. */
  Map<Fault, Long> getCounts() {
    return mix.getCounts();
  }

  @Override
  public void onTask(SimulatedNode node) {
    Ring ring = cluster.getRings().getLatest();
    if (ring.getEpoch() > lastEpoch) {
      lastEpoch = ring.getEpoch();
      if (context.schedule().mayBeginFault()
          && ring.getReplicaSets().stream().anyMatch(ReplicaSet::isMoving)) {
        groups.forEach(group -> group.onJointEpoch(ring));
      }
    }
  }

  private void injectFault(SimulatedNode node) {
    if (!context.schedule().mayBeginFault() || node.isRetired()) {
      return;
    }
    context.diskLosses().takeSnapshot(context.schedule().choose(cluster.getActiveNodes()));
    if (mix.injectRandomFault(node)) {
      context.workload().raceReadsWithWrite();
    }
  }
}
