package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one rule that gives each replica set of a client or node its path. It keeps the active links
 * few, because a packet costs as much as dozens of records.
 *
 * <ul>
 *   <li>Direct: if most traffic belongs to sets that have few homes together, those sets, unless
 *       the sender cannot afford three copies.
 *   <li>Relayed, only in a large cluster with many clients: the other sets, if they outnumber the
 *       relays, and have too little traffic to fill the packets of a link each. A new sender has no
 *       traffic yet, so it starts here.
 *   <li>Forwarded: the rest.
 * </ul>
 */
final class PathPolicy {
  enum Path {
    DIRECT,
    FORWARDED,
    RELAYED
  }

  static final long PERIOD_NANOS = SECONDS.toNanos(1);

  /** The shares of the traffic at which direct sending begins and ends. */
  private static final double BEGIN_DIRECT_SHARE = 0.8;

  private static final double END_DIRECT_SHARE = 0.6;

  /** The mean records for each set and period at which relaying ends, and begins again. */
  private static final int END_RELAY_RECORD_COUNT = 700;

  private static final int BEGIN_RELAY_RECORD_COUNT = 400;

  /** Longer than the meters' reporting period, or each burst would begin on the few relays. */
  private static final int MIN_SPARSE_PERIODS = 20;

  /** Fewer records do not show whether a new sender has keys of few sets or of all. */
  private static final int MIN_SAMPLE_COUNT = 32;

  private static final int MAX_IDLE_PERIODS = 10;

  private final RouterConfig config;
  private final IntSupplier clientCount;

  /** Indexed by replica set; null if the set is not in use. */
  private @Nullable Usage[] usages = new Usage[0];

  private @Nullable Ring ring;
  private long localDiskId;
  private int sampleCount;
  private long periodRecordCount;
  private final UplinkLimit uplinkLimit = new UplinkLimit();
  private boolean isDirect = true;

  /** The periods since the traffic was last too dense for relays. */
  private int sparsePeriodCount = MIN_SPARSE_PERIODS;

  private static final class Usage {
    ReplicaSet replicaSet;
    Path path = Path.FORWARDED;

    /** Halved after each period, so it then is the count of one period at a steady rate. */
    long recordCount;

    int idlePeriodCount;

    Usage(ReplicaSet replicaSet) {
      this.replicaSet = replicaSet;
    }
  }

  /** {@code clientCount} supplies {@link Directory#getMaxClientCount}. */
  PathPolicy(RouterConfig config, IntSupplier clientCount) {
    this.clientCount = clientCount;
    this.config = config;
  }

  /** Each set in use passes its history to the new set of its first partition. */
  void adoptRing(Ring newRing, long newDiskId) {
    List<Usage> oldUsages = listUsages();
    ring = newRing;
    localDiskId = newDiskId;
    usages = new Usage[newRing.getReplicaSets().size()];
    for (Usage usage : oldUsages) {
      usage.replicaSet = newRing.getReplicaSet(usage.replicaSet.ranges().get(0).first());
      usages[usage.replicaSet.index()] = usage;
    }
    assignPaths();
  }

  /** Counts a record and returns its path, or returns null if its set must be added first. */
  @Nullable Path countRecord(int setIndex) {
    Usage usage = usages[setIndex];
    if (usage == null) {
      return null;
    }
    usage.recordCount++;
    // A burst leaves the relays before its period ends.
    boolean hasBecomeDense = ++periodRecordCount == (END_RELAY_RECORD_COUNT + 1L) * usages.length;
    if (hasBecomeDense || (sampleCount < MIN_SAMPLE_COUNT && ++sampleCount == MIN_SAMPLE_COUNT)) {
      assignPaths();
    }
    return usage.path;
  }

  /**
   * Takes these sets into use. All those of a request come together, so none gets a needless link.
   */
  void addSets(int... setIndexes) {
    sampleCount = Math.max(sampleCount, setIndexes.length);
    List<ReplicaSet> replicaSets = Objects.requireNonNull(ring).getReplicaSets();
    Arrays.stream(setIndexes)
        .filter(it -> usages[it] == null)
        .forEach(it -> usages[it] = new Usage(replicaSets.get(it)));
    assignPaths();
  }

  /** Returns null if the set is not in use. */
  @Nullable Path findPath(int setIndex) {
    Usage usage = usages[setIndex];
    return usage == null ? null : usage.path;
  }

  /** {@code isSaturated} tells whether the sender's own bandwidth or CPU is the limit. */
  void endPeriod(boolean isSaturated) {
    long recordCount = 0;
    for (Usage usage : listUsages()) {
      usage.idlePeriodCount = usage.recordCount > 0 ? 0 : usage.idlePeriodCount + 1;
      usage.recordCount /= 2;
      recordCount += usage.recordCount;
      if (usage.idlePeriodCount > MAX_IDLE_PERIODS) {
        usages[usage.replicaSet.index()] = null;
      }
    }
    periodRecordCount = 0;
    sparsePeriodCount = Math.min(sparsePeriodCount + 1, MIN_SPARSE_PERIODS);
    uplinkLimit.endPeriod(isSaturated, recordCount);
    assignPaths();
  }

  /** Returns whether this sender's own link has recently been too slow for three copies. */
  boolean isUplinkLimited() {
    return uplinkLimit.isLimited();
  }

  private List<Usage> listUsages() {
    return Arrays.stream(usages)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void assignPaths() {
    List<Usage> remote = listUsages();
    int usedCount = remote.size();
    remote.forEach(usage -> usage.path = Path.DIRECT);
    remote.removeIf(usage -> usage.replicaSet.findHome(localDiskId) >= 0);
    remote.sort(Comparator.comparingLong(usage -> -usage.recordCount));
    boolean hasRelays = hasRelays();
    boolean isNew =
        sampleCount < MIN_SAMPLE_COUNT
            && (hasRelays || Ring.RACK_COUNT * usages.length > config.maxDirectLinks());
    // By chance, the first records of a sparse sender can favor a few sets.
    isDirect &= !(isNew && hasRelays);
    int directCount = isNew ? 0 : countDirectSets(remote);
    List<Usage> others = remote.subList(directCount, remote.size());
    long recordCount = others.stream().mapToLong(usage -> usage.recordCount).sum();
    long maxSparseCount = isSparse() ? END_RELAY_RECORD_COUNT : BEGIN_RELAY_RECORD_COUNT;
    sparsePeriodCount = recordCount > others.size() * maxSparseCount ? 0 : sparsePeriodCount;
    boolean isRelayed =
        hasRelays
            && (isNew
                || (isSparse() && usedCount - directCount > RelayGrid.computeWidth(usages.length)));
    others.forEach(usage -> usage.path = isRelayed ? Path.RELAYED : Path.FORWARDED);
  }

  /** Returns whether the cluster has enough replica sets and clients for relays. */
  boolean hasRelays() {
    return usages.length >= config.minRelaySetCount()
        && clientCount.getAsInt() >= config.minRelayClientCount();
  }

  private boolean isSparse() {
    return sparsePeriodCount == MIN_SPARSE_PERIODS;
  }

  /** Returns how many of the sets, the busiest first, take the direct path. */
  private int countDirectSets(List<Usage> sortedUsages) {
    Set<Long> diskIds = new HashSet<>();
    int directCount = 0;
    double directWeight = 0;
    double totalWeight = 0;
    for (Usage usage : sortedUsages) {
      if (diskIds.size() <= config.maxDirectLinks()) {
        usage.replicaSet.homes().forEach(home -> diskIds.add(home.diskId()));
      }
      totalWeight += (double) (usage.recordCount + 1);
      if (diskIds.size() <= config.maxDirectLinks()) {
        directCount++;
        directWeight = totalWeight;
      }
    }
    isDirect =
        !uplinkLimit.isLimited()
            && directWeight >= totalWeight * (isDirect ? END_DIRECT_SHARE : BEGIN_DIRECT_SHARE);
    return isDirect ? directCount : 0;
  }
}
