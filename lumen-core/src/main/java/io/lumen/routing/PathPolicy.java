package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Scheduler;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Keeps a sender's active links few, because a packet costs as much as dozens of records.
 *
 * <p>If most of its traffic belongs to replica sets that have few homes together, it sends that
 * traffic directly. It forwards everything else to the homes in one rack, and forwards all traffic
 * while its own bandwidth does not suffice for three copies. A client moves to the rack whose nodes
 * grant it the most credit, which are those with the fewest senders. Senders also leave a single
 * node that is much slower than the others, a few at a time.
 */
final class PathPolicy {
  static final long PERIOD_NANOS = SECONDS.toNanos(1);

  /** The shares of the traffic at which direct sending begins and ends. */
  private static final double BEGIN_DIRECT_SHARE = 0.8;

  private static final double END_DIRECT_SHARE = 0.6;
  private static final int MAX_IDLE_PERIODS = 10;
  private static final int MIN_CONGESTED_PERIODS = 2;

  /** A sender that lacked bandwidth tries again after this long, or once its traffic has halved. */
  private static final int MAX_LIMITED_PERIODS = 600;

  /** Clients compare the racks at random times, or they would all move together. */
  private static final int MEAN_PERIODS_PER_COMPARISON = 3;

  /**
   * A home is slow above this share of the median latency, and then loses this share of its senders
   * in each period.
   */
  private static final int SLOW_LATENCY_PERCENT = 140;

  private static final int MOVE_PERCENT = 30;
  private static final long PROBE_WAIT_NANOS = MILLISECONDS.toNanos(50);
  private static final double MIN_CREDIT_RATIO = 1.07;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int maxDirectLinks;

  /** For each remote replica set in recent use, the period in which it was last active. */
  private final Map<ReplicaSetQueue, Integer> lastPeriods = new LinkedHashMap<>();

  private int period;
  private int rackIndex;
  private int congestedPeriodCount;
  private int remainingLimitedPeriods;
  private long congestedCount;
  private boolean hasLocalRack;
  private boolean isDirect = true;
  private boolean isOutdated;

  PathPolicy(Scheduler scheduler, RandomGenerator random, int maxDirectLinks) {
    this.scheduler = scheduler;
    this.random = random;
    this.maxDirectLinks = maxDirectLinks;
    rackIndex = random.nextInt(Ring.RACK_COUNT);
  }

  /** Returns the rack to forward to and to read from first. */
  int getRackIndex() {
    return rackIndex;
  }

  /** A node forwards within its own rack, so that requests and replies share their packets. */
  void setLocalRack(int localRackIndex) {
    rackIndex = localRackIndex;
    hasLocalRack = true;
  }

  void onQueueActivated(ReplicaSetQueue queue) {
    if (queue.recentCount == 0 && !queue.routes.isLocal()) {
      isOutdated |= lastPeriods.put(queue, period) == null;
    }
  }

  void onQueueRemoved(ReplicaSetQueue queue) {
    lastPeriods.remove(queue);
  }

  void endPeriod() {
    period++;
    lastPeriods.replaceAll((queue, last) -> queue.recentCount > 0 ? period : last);
    lastPeriods.values().removeIf(last -> period - last > MAX_IDLE_PERIODS);
    checkBandwidth();
    assignPaths();
    leaveSlowHomes();
    for (ReplicaSetQueue queue : lastPeriods.keySet()) {
      queue.recentCount /= 2;
      // An idle queue still tells a home about the copies that it missed.
      queue.homes.reportGaps(scheduler.getNanos());
    }
    if (!isDirect && !hasLocalRack && random.nextInt(MEAN_PERIODS_PER_COMPARISON) == 0) {
      scheduler.schedule(random.nextLong(PERIOD_NANOS), this::probeRacks);
    }
  }

  private void leaveSlowHomes() {
    Map<RouteSelector, Long> latencies = new LinkedHashMap<>();
    lastPeriods.keySet().forEach(it -> latencies.put(it.routes, it.routes.takeMeanLatencyNanos()));
    latencies.values().removeIf(nanos -> nanos == 0);
    long medianNanos =
        latencies.values().stream().sorted().skip(latencies.size() / 2).findFirst().orElse(0L);
    latencies.forEach(
        (routes, nanos) -> {
          if (nanos > medianNanos * SLOW_LATENCY_PERCENT / 100
              && random.nextInt(100) < MOVE_PERCENT) {
            routes.movePreferredHome(random.nextInt(1, Ring.RACK_COUNT));
          }
        });
  }

  private void checkBandwidth() {
    long recentCount = lastPeriods.keySet().stream().mapToLong(queue -> queue.recentCount).sum();
    boolean isCongested =
        lastPeriods.keySet().stream().anyMatch(it -> it.homes.isUplinkCongested());
    congestedPeriodCount = isCongested ? congestedPeriodCount + 1 : 0;
    if (congestedPeriodCount == MIN_CONGESTED_PERIODS) {
      remainingLimitedPeriods = MAX_LIMITED_PERIODS;
      congestedCount = recentCount;
    } else {
      remainingLimitedPeriods =
          recentCount < congestedCount / 2 ? 0 : Math.max(0, remainingLimitedPeriods - 1);
    }
  }

  void assignPathsIfOutdated() {
    if (isOutdated) {
      assignPaths();
    }
  }

  private void assignPaths() {
    isOutdated = false;
    List<ReplicaSetQueue> queues = new ArrayList<>(lastPeriods.keySet());
    queues.sort(Comparator.comparingLong(queue -> -queue.recentCount));
    Set<Long> diskIds = new HashSet<>();
    int directQueueCount = 0;
    double directWeight = 0;
    double totalWeight = 0;
    for (ReplicaSetQueue queue : queues) {
      if (diskIds.size() <= maxDirectLinks) {
        queue.homes.getReplicaSet().homes().forEach(home -> diskIds.add(home.diskId()));
      }
      totalWeight += (double) (queue.recentCount + 1);
      if (diskIds.size() <= maxDirectLinks) {
        directQueueCount++;
        directWeight = totalWeight;
      }
    }
    isDirect =
        remainingLimitedPeriods == 0
            && directWeight >= totalWeight * (isDirect ? END_DIRECT_SHARE : BEGIN_DIRECT_SHARE);
    for (int rank = 0; rank < queues.size(); rank++) {
      queues.get(rank).routes.setDirect(isDirect && rank < directQueueCount);
    }
  }

  private void probeRacks() {
    for (ReplicaSetQueue queue : lastPeriods.keySet()) {
      for (int homeIndex = 0; homeIndex < Ring.RACK_COUNT; homeIndex++) {
        queue.homes.probe(homeIndex, scheduler.getNanos());
      }
    }
    scheduler.schedule(PROBE_WAIT_NANOS, this::selectRack);
  }

  private void selectRack() {
    double[] creditBytes = new double[Ring.RACK_COUNT];
    for (ReplicaSetQueue queue : lastPeriods.keySet()) {
      if (queue.homes.getConfirmedMask() == ReplicaSet.OLD_HOME_MASK) {
        Arrays.setAll(
            creditBytes,
            rack ->
                creditBytes[rack]
                    + queue.homes.getLink(queue.routes.getHomeIndex(rack)).getCreditBytes());
      }
    }
    creditBytes[rackIndex] *= MIN_CREDIT_RATIO;
    for (int rack = 0; rack < Ring.RACK_COUNT; rack++) {
      rackIndex = creditBytes[rack] > creditBytes[rackIndex] ? rack : rackIndex;
    }
  }
}
