package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.allocation.TokenAllocator;
import io.lumen.network.Address;
import io.lumen.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Checks {@link Invariant#REPLACEMENT} on a cluster of its own, whose eviction delay is longer than
 * any verdict takes. One home fails for good, with or without brief wake-ups, while other nodes
 * restart or are stopped for maintenance.
 */
final class ReplacementChecker {
  private enum Failure {
    CRASH,
    POWER_CUT,
    FROZEN_PROCESS,
    HUNG_DISK,
    ISOLATION,
    BLOCKED_TCP,
    NO_OTHER_RACK,
    NO_TCP_TO_OTHER_RACKS,
    NO_PACKETS_TO_OTHER_RACKS,
    NO_PACKETS_FROM_OTHER_RACKS
  }

  private static final int[] NODE_COUNTS = {6, 7, 9, 9, 12};

  /** The manual's allowance for the verdict, and for each one after a wake-up. */
  private static final long VERDICT_NANOS = SECONDS.toNanos(35);

  /** Covers the delays of the later proposers, the receivers' checks and the copy. */
  private static final long CHANGE_NANOS = SECONDS.toNanos(15);

  /** Bounds the excuses, so that a node which never votes again fails the check. */
  private static final long MAX_EXCUSED_NANOS = SECONDS.toNanos(300);

  /**
   * A co-replica that restarts just after the last vote of an unreachable home does not vote until
   * that home is DOWN, which is an open bug. That vote can be as late as the end of its lease.
   */
  private static final long FIRST_RESTART_NANOS = SECONDS.toNanos(40);

  private static final long STEP_NANOS = MILLISECONDS.toNanos(250);

  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final SimulatedNode subject;
  private final Failure failure;
  private final boolean hasWakeUps;
  private final boolean hasRestarts;

  /** The nodes that must run and vote, except during their restarts. */
  private final List<SimulatedNode> others;

  private boolean isFailing;
  private long nextToggleNanos;
  private long nextRestartNanos;
  private long excusedNanos;

  ReplacementChecker(long seed, boolean isTraced) {
    random = new SplittableRandom(seed);
    cluster =
        new SimulatedCluster(
            seed,
            NODE_COUNTS[random.nextInt(NODE_COUNTS.length)],
            new ClusterSettings(Duration.ofSeconds(random.nextInt(60, 120)), isTraced),
            random.nextInt(3) == 0
                ? SimulatedCluster.OVERLAPPING_TOKEN_COUNT
                : TokenAllocator.TOKENS_PER_NODE);
    others = new ArrayList<>(cluster.getNodes());
    subject = others.remove(random.nextInt(others.size()));
    failure = Failure.values()[random.nextInt(Failure.values().length)];
    hasWakeUps = random.nextBoolean();
    hasRestarts = random.nextBoolean();
  }

  void checkReplacement() {
    cluster.addDirectClient();
    var workload =
        new Workload(cluster, new Workload.Shape(60, MILLISECONDS.toNanos(200), 0, 0, 0));
    workload.start();
    cluster.getSimulation().runFor(SECONDS.toNanos(3));
    List<SimulatedNode> rackPeers = others.stream().filter(this::isInSubjectRack).toList();
    if (rackPeers.size() > 1 && random.nextBoolean()) {
      SimulatedNode node = rackPeers.get(random.nextInt(rackPeers.size()));
      long endUnixMillis = cluster.getSimulation().getUnixMillis() + HOURS.toMillis(1);
      cluster.join(cluster.getOperator().setMaintenance(node, endUnixMillis));
      others.remove(node);
      node.kill();
    }

    long startNanos = getNanos();
    long delayNanos = cluster.getSettings().evictionDelay().toNanos();
    long limitNanos = (hasWakeUps ? 2 : 1) * VERDICT_NANOS + delayNanos + CHANGE_NANOS;
    long firstRestartNanos = causesDownVerdict() ? 0 : FIRST_RESTART_NANOS;
    nextRestartNanos = startNanos + random.nextLong(firstRestartNanos, SECONDS.toNanos(70));
    while (!cluster.getRings().getLatest().isEvicted(subject.getName())) {
      checkCondition(
          getNanos() - startNanos <= limitNanos + Math.min(excusedNanos, MAX_EXCUSED_NANOS),
          "is still a home",
          startNanos);
      runStep();
    }
    checkCondition(getNanos() - startNanos >= delayNanos, "was evicted early", startNanos);
    workload.drain();
    cluster.getDurability().checkAll(Invariant.P2, "after the eviction");
  }

  private void checkCondition(boolean condition, String description, long startNanos) {
    Invariant.REPLACEMENT.check(
        condition,
        "%s %s: failure=%s, hasWakeUps=%s, hasRestarts=%s, elapsedSeconds=%d, excusedSeconds=%d, delaySeconds=%d",
        subject,
        description,
        failure,
        hasWakeUps,
        hasRestarts,
        NANOSECONDS.toSeconds(getNanos() - startNanos),
        NANOSECONDS.toSeconds(excusedNanos),
        cluster.getSettings().evictionDelay().toSeconds());
  }

  private void runStep() {
    if (getNanos() >= nextToggleNanos && (hasWakeUps || !isFailing)) {
      isFailing = !isFailing;
      cluster.trace("%s: failure=%s, isFailing=%s", subject, failure, isFailing);
      if (isFailing) {
        beginFailure();
      } else {
        endFailure();
      }
      nextToggleNanos =
          getNanos()
              + MILLISECONDS.toNanos(
                  isFailing ? random.nextInt(40_000, 70_000) : random.nextInt(500, 4_000));
    }
    // A second node that is out exceeds the limit on evictions, and may be a source of the copy.
    boolean isOtherNodeOut = !others.stream().allMatch(SimulatedNode::isVoting);
    if (hasRestarts && !isOtherNodeOut && getNanos() >= nextRestartNanos) {
      SimulatedNode node = others.get(random.nextInt(others.size()));
      cluster.trace("%s restarts", node);
      node.kill();
      cluster.getSimulation().schedule(random.nextLong(SECONDS.toNanos(5)), node::start);
      nextRestartNanos = getNanos() + SECONDS.toNanos(random.nextInt(15, 50));
    }
    excusedNanos += isOtherNodeOut ? STEP_NANOS : 0;
    cluster.getSimulation().runFor(STEP_NANOS);
  }

  private boolean causesDownVerdict() {
    return switch (failure) {
      case CRASH, POWER_CUT, FROZEN_PROCESS, HUNG_DISK, ISOLATION -> true;
      default -> false;
    };
  }

  private void beginFailure() {
    SimulatedNetwork network = cluster.getNetwork();
    List<Address> own = List.of(subject.getAddress());
    List<Address> otherRacks =
        others.stream().filter(it -> !isInSubjectRack(it)).map(SimulatedNode::getAddress).toList();
    if (failure == Failure.BLOCKED_TCP || failure == Failure.NO_TCP_TO_OTHER_RACKS) {
      network.restrictPartitionsToTcp();
    }
    switch (failure) {
      case CRASH -> subject.kill();
      case POWER_CUT -> subject.powerOff();
      case FROZEN_PROCESS -> subject.getProcess().pause();
      case HUNG_DISK -> subject.getDisk().setHung(true);
      case ISOLATION, BLOCKED_TCP -> network.partition(own, cluster.getAddresses());
      case NO_OTHER_RACK, NO_TCP_TO_OTHER_RACKS -> network.partition(own, otherRacks);
      case NO_PACKETS_TO_OTHER_RACKS -> network.partitionOneWay(own, otherRacks);
      case NO_PACKETS_FROM_OTHER_RACKS -> network.partitionOneWay(otherRacks, own);
    }
  }

  private void endFailure() {
    switch (failure) {
      case CRASH, POWER_CUT -> subject.start();
      case FROZEN_PROCESS -> subject.getProcess().resume();
      case HUNG_DISK -> subject.getDisk().setHung(false);
      default -> cluster.getNetwork().heal();
    }
  }

  private boolean isInSubjectRack(SimulatedNode node) {
    return node.getRack().equals(subject.getRack());
  }

  private long getNanos() {
    return cluster.getSimulation().getNanos();
  }
}
