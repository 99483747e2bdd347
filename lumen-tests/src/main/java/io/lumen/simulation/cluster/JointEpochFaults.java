package io.lumen.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.protocol.FrameType;
import io.lumen.ring.Member;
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
    } else if (mix.isEnabled(Fault.PAUSE) && random.nextBoolean()) {
      scanThroughOutdatedHome(schedule.choose(moving));
    } else if (cluster.getRings().getRingsFrom(ring.getEpoch() - 1).iterator().next().isStable()) {
      repeatSequencesBeforeCopy(schedule.choose(moving));
    }
  }

  /** Delays the new homes' copies, and meanwhile sends duplicates and conflicting values. */
  private void repeatSequencesBeforeCopy(ReplicaSet set) {
    List<Meter> meters = cluster.getDurability().markReplicatedMeters(set);
    if (meters.isEmpty()) {
      return;
    }
    List<FrameRule> rules = new ArrayList<>();
    for (Member home : set.homes().subList(Ring.RACK_COUNT, set.homes().size())) {
      rules.addAll(holds.holdCopies(cluster.getNode(home)));
    }
    mix.countFault(Fault.HELD_FRAMES);
    schedule.scheduleEnd(random.nextLong(2 * BURST_NANOS), () -> holds.release(rules));
    for (int remaining = BURST_SIZE; remaining > 0; remaining--) {
      Version version = requireNonNull(schedule.choose(meters).replicatedVersion).version();
      simulation.schedule(random.nextLong(BURST_NANOS), () -> workload.repeatSequence(version));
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
    SimulatedNode outdated = getOldHome(set, 0);
    SimulatedNode peer = getOldHome(set, random.nextInt(Ring.RACK_COUNT));
    long delayNanos = random.nextLong(4 * BURST_NANOS);
    long stepNanos = random.nextLong(delayNanos / 8 + 1);
    List<FrameRule> ringRules = holds.withholdRings(outdated);
    schedule.scheduleEnd(delayNanos, () -> holds.release(ringRules));
    schedule.scheduleStep(
        delayNanos - 2 * stepNanos, () -> addMeterExcluding(peer, set, 4 * stepNanos));
    schedule.scheduleStep(
        delayNanos - stepNanos,
        () -> {
          networkFaults.delayHandshakes(
              outdated.getGateway(), List.of(peer.getAddress()), 2 * stepNanos);
          workload.scanThrough(outdated.getGateway(), set.ranges().getFirst());
        });
  }

  /**
   * Pauses the leaving home through the change. A second home then misses a new key, and the first
   * resumes with a scan under its old ring, which the third home answers late.
   */
  private void scanThroughOutdatedHome(ReplicaSet set) {
    SimulatedNode outdated = getOldHome(set, 0);
    int peerOffset = random.nextInt(1, Ring.RACK_COUNT);
    long pauseNanos = random.nextLong(BURST_NANOS / 2, 2 * BURST_NANOS);
    long stepNanos = pauseNanos / 16;
    List<FrameRule> rules = holds.drop(outdated, FrameType.ANNOUNCE_RING, FrameType.GET_TOPOLOGY);
    rules.addAll(
        holds.hold(
            outdated, getOldHome(set, Ring.RACK_COUNT - peerOffset), FrameType.LIST_VERSIONS));
    outdated.getProcess().pause();
    schedule.scheduleEnd(pauseNanos, outdated.getProcess()::resume);
    schedule.scheduleEnd(pauseNanos + stepNanos, () -> holds.release(rules));
    schedule.scheduleStep(
        pauseNanos - 2 * stepNanos,
        () -> addMeterExcluding(getOldHome(set, peerOffset), set, 3 * stepNanos));
    schedule.scheduleStep(
        pauseNanos - stepNanos,
        () -> workload.scanThrough(outdated.getGateway(), set.ranges().getFirst()));
  }

  /** Returns the old home that is {@code rackOffset} racks after the first leaving one. */
  private SimulatedNode getOldHome(ReplicaSet set, int rackOffset) {
    int leavingIndex = Integer.numberOfTrailingZeros(~set.newHomeMask());
    return cluster.getNode(set.homes().get((leavingIndex + rackOffset) % Ring.RACK_COUNT));
  }

  /** Writes a new key through a new home, and delays its copy for {@code excluded}. */
  private void addMeterExcluding(SimulatedNode excluded, ReplicaSet set, long delayNanos) {
    SimulatedNode newHome = cluster.getNode(set.homes().getLast());
    List<FrameRule> rules = holds.hold(newHome, excluded, FrameType.REPLICATE);
    schedule.scheduleEnd(delayNanos, () -> holds.release(rules));
    workload.addMeterThrough(newHome, set);
  }
}
