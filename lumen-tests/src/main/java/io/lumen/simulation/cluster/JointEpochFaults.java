package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.protocol.FrameType;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Delays the messages of a moving replica set, and sends requests to it meanwhile. */
final class JointEpochFaults implements FaultGroup {
  private static final int BURST_SIZE = 12;
  private static final long BURST_NANOS = MILLISECONDS.toNanos(1200);

  private final FaultMix mix;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultSchedule schedule;
  private final Workload workload;
  private final NetworkFaults networkFaults;
  private final FrameHolds holds;
  private final Simulation simulation;

  JointEpochFaults(FaultContext context, FaultMix mix) {
    this.mix = mix;
    cluster = context.cluster();
    random = context.random();
    schedule = context.schedule();
    workload = context.workload();
    networkFaults = context.networkFaults();
    holds = new FrameHolds(context.cluster());
    simulation = context.cluster().getSimulation();
  }

  @Override
  public void onJointEpoch(Ring ring) {
    List<ReplicaSet> moving = ring.getReplicaSets().stream().filter(ReplicaSet::isMoving).toList();
    if (random.nextBoolean()) {
      delayHomes(schedule.choose(moving));
    } else if (mix.isEnabled(Fault.SLOW_HANDSHAKE) && random.nextBoolean()) {
      delayRingAndHandshake(schedule.choose(moving));
    }
  }

  /** Keeps writes from some homes of a moving replica set, and the new ring from others. */
  private void delayHomes(ReplicaSet set) {
    List<FrameRule> rules = new ArrayList<>();
    for (int homeIndex = 0; homeIndex < set.homes().size(); homeIndex++) {
      SimulatedNode home = cluster.getNode(set.homes().get(homeIndex));
      boolean isLeaving = (set.newHomeMask() & 1 << homeIndex) == 0;
      if (random.nextInt(4) < (isLeaving ? 3 : 0)) {
        rules.addAll(holds.withholdRings(home));
      } else if (random.nextInt(4) < (isLeaving ? 1 : ReplicaSet.isOldHome(homeIndex) ? 2 : 3)) {
        rules.addAll(holds.holdInbound(home, FrameType.REPLICATE));
      }
    }
    mix.countFault(Fault.HELD_FRAMES);
    schedule.scheduleEnd(random.nextLong(3 * BURST_NANOS), () -> holds.release(rules));
    for (int remaining = BURST_SIZE; remaining > 0; remaining--) {
      SimulatedNode coordinator = cluster.getNode(schedule.choose(set.homes()));
      simulation.schedule(
          schedule.drawDurationNanos() % BURST_NANOS,
          () -> workload.writeThrough(coordinator, set));
    }
  }

  /**
   * Keeps the new ring from one home. Shortly before it arrives, a second home misses a new key,
   * and the first begins a scan while its connection to the second is in its handshake.
   */
  private void delayRingAndHandshake(ReplicaSet set) {
    List<SimulatedNode> homes = set.homes().stream().map(cluster::getNode).toList();
    SimulatedNode outdated = homes.get(Integer.numberOfTrailingZeros(~set.newHomeMask()));
    SimulatedNode peer = schedule.choose(homes.subList(0, Ring.RACK_COUNT));
    long delayNanos = random.nextLong(4 * BURST_NANOS);
    long stepNanos = random.nextLong(delayNanos / 8 + 1);
    List<FrameRule> ringRules = holds.withholdRings(outdated);
    schedule.scheduleEnd(delayNanos, () -> holds.release(ringRules));
    schedule.scheduleStep(
        delayNanos - 2 * stepNanos,
        () -> {
          List<FrameRule> rules = holds.hold(homes.getLast(), peer, FrameType.REPLICATE);
          schedule.scheduleEnd(4 * stepNanos, () -> holds.release(rules));
          workload.addMeterThrough(homes.getLast(), set);
        });
    schedule.scheduleStep(
        delayNanos - stepNanos,
        () -> {
          networkFaults.delayHandshakes(
              outdated.getGateway(), List.of(peer.getAddress()), 2 * stepNanos);
          workload.scanThrough(outdated.getGateway(), set.ranges().getFirst());
        });
  }
}
