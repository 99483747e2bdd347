package io.lumen.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.Problem;
import io.lumen.ring.ReplicaSet;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the full homes of a replica set that would refuse overwrites that both other homes take.
 *
 * <p>A home has a deficit in a partition if it holds fewer records there than both others, or fewer
 * bytes while it may refuse larger values. Unlike digests, these totals do not change with
 * overwrites of the same size. A write in flight can change them, so a deficit counts only if every
 * round shows it.
 */
final class HomeComparison {
  private static final int MAX_ROUND_COUNT = 8;
  private static final long ROUND_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final StatusSource source;
  private final ReplicaSet set;
  private final List<NodeInfo> homes;
  private final List<NodeInfo> fullHomes;
  private final Map<Long, Optional<HomeUsage>> usagesByDiskId = new HashMap<>();
  private final Map<Long, BitSet> deficitsByDiskId = new HashMap<>();
  private int roundCount;

  /** {@code homes} are the old voters of {@code set}, and must not be empty. */
  HomeComparison(StatusSource source, ClusterHealth health, ReplicaSet set, List<NodeInfo> homes) {
    this.source = source;
    this.set = set;
    this.homes = homes;
    fullHomes = homes.stream().filter(it -> !health.acceptsNewKeys(it)).toList();
  }

  /** Calls {@code completion} once, on the event loop. */
  void runRounds(Runnable completion) {
    roundCount++;
    usagesByDiskId.clear();
    for (NodeInfo home : homes) {
      source.fetchHomeUsage(
          home.diskId(),
          set,
          usage -> {
            usagesByDiskId.put(home.diskId(), usage);
            if (usagesByDiskId.size() == homes.size()) {
              finishRound(completion);
            }
          });
    }
  }

  private void finishRound(Runnable completion) {
    if (findUnansweredHome().isPresent()) {
      completion.run();
      return;
    }
    for (NodeInfo home : fullHomes) {
      BitSet deficits = findDeficits(getUsage(home), listOtherUsages(home));
      deficitsByDiskId.computeIfAbsent(home.diskId(), _ -> deficits).and(deficits);
    }
    if (roundCount < MAX_ROUND_COUNT && fullHomes.stream().anyMatch(it -> countDeficits(it) > 0)) {
      source
          .getClusterMonitor()
          .getScheduler()
          .schedule(ROUND_DELAY_NANOS, () -> runRounds(completion));
    } else {
      completion.run();
    }
  }

  /** Returns partition indexes. With a home of release 0.2.0, the whole set has the index 0. */
  static BitSet findDeficits(HomeUsage own, List<HomeUsage> others) {
    var deficits = new BitSet();
    if (!haveAllPartitions(own, others)) {
      deficits.set(0, others.stream().allMatch(it -> own.totalRecordCount < it.totalRecordCount));
      return deficits;
    }
    for (int index = 0; index < own.recordCounts.length; index++) {
      boolean hasFewestRecords = true;
      boolean hasFewestBytes = own.mayRefuseLargerValues;
      for (HomeUsage other : others) {
        hasFewestRecords &= own.recordCounts[index] < other.recordCounts[index];
        hasFewestBytes &= own.recordBytes[index] < other.recordBytes[index];
      }
      deficits.set(index, hasFewestRecords || hasFewestBytes);
    }
    return deficits;
  }

  private static boolean haveAllPartitions(HomeUsage own, List<HomeUsage> others) {
    return own.recordCounts.length > 0
        && others.stream().allMatch(it -> it.recordCounts.length == own.recordCounts.length);
  }

  /** Returns why {@code fullHome} cannot replace a stopped home, or null if it can. */
  @Nullable String findObstacle(NodeInfo fullHome) {
    Optional<NodeInfo> unansweredHome = findUnansweredHome();
    if (unansweredHome.isPresent()) {
      return "it is full, and whether it lacks keys is unknown: %s sent no record count"
          .formatted(unansweredHome.get().name());
    }
    if (countDeficits(fullHome) > 0) {
      return "it is full and lacks keys or larger values that the other homes hold, so their overwrites would fail; "
          + (isDiskFull(fullHome) ? "free space on its disk first" : describeRestartOrder());
    }
    HomeUsage own = getUsage(fullHome);
    List<HomeUsage> others = listOtherUsages(fullHome);
    if (own.mayRefuseLargerValues
        && haveAllPartitions(own, others)
        && others.stream().noneMatch(it -> it.mayRefuseLargerValues)) {
      return "it is full and may refuse larger values that the other homes take; "
          + (isDiskFull(fullHome)
              ? "free space on its disk first"
              : "restart it first, with a higher --memory-limit");
    }
    return null;
  }

  /** The catch-up after a restart exceeds the memory limit, so it removes a home's deficits. */
  private String describeRestartOrder() {
    List<NodeInfo> candidates =
        fullHomes.stream().filter(it -> countDeficits(it) > 0 && !isDiskFull(it)).toList();
    NodeInfo first =
        candidates.stream().max(Comparator.comparingInt(this::countDeficits)).orElseThrow();
    return candidates.size() == 1
        ? "restart it first"
        : "%d homes lack some, so every stop fails some overwrites: if that persists for minutes, restart %s first, without this check"
            .formatted(candidates.size(), first.name());
  }

  /** A catch-up cannot exceed the disk, so such a node might not vote again after a restart. */
  private static boolean isDiskFull(NodeInfo home) {
    return home.problems().contains(Problem.DISK_FULL);
  }

  private int countDeficits(NodeInfo fullHome) {
    return Objects.requireNonNull(deficitsByDiskId.get(fullHome.diskId())).cardinality();
  }

  private Optional<NodeInfo> findUnansweredHome() {
    return homes.stream().filter(it -> findUsage(it).isEmpty()).findFirst();
  }

  private List<HomeUsage> listOtherUsages(NodeInfo home) {
    return homes.stream().filter(it -> it.diskId() != home.diskId()).map(this::getUsage).toList();
  }

  private HomeUsage getUsage(NodeInfo home) {
    return findUsage(home).orElseThrow();
  }

  private Optional<HomeUsage> findUsage(NodeInfo home) {
    return usagesByDiskId.getOrDefault(home.diskId(), Optional.empty());
  }
}
