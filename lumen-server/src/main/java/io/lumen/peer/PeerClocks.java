package io.lumen.peer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.lumen.network.Scheduler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Member;
import io.lumen.storage.RecordStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The clocks that co-replicas last stated, in a handshake or in the reply to a path check. The
 * event loop owns it, and workers read it during a phase.
 *
 * <p>Invariant: while two other racks are known and current, the wrong clocks of one rack, which
 * may be this node's, move a home's limit by at most a minute, and make no arrival earlier. If only
 * one is known, as after a restart beside a dead home, the median that a peer has stated, or else
 * the one that the previous run has stored, decides whether this node's clock is behind.
 */
public final class PeerClocks {
  /** Exceeds the transit time of a stated clock, which a link's request timeout bounds. */
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Of only two clocks, either may be wrong. The later one counts up to this lead. */
  private static final long MAX_UNCONFIRMED_LEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final String METADATA_KEY = "clock-lag";

  /** A smaller change of the lag may be transit time, and is not stored. */
  private static final long LAG_RESOLUTION_MILLIS = TimeUnit.SECONDS.toMillis(1);

  private final Scheduler scheduler;
  private final RecordStore store;

  /** By how much this node's wall clock was behind its arrival clock. */
  private long storedLagMillis;

  /** The stated or stored median clock minus the monotonic one, or null. */
  private @Nullable Long medianOffsetMillis;

  private boolean hasStatedMedian;

  /**
   * Each clock minus the monotonic one, which a correction of this node's clock does not change.
   */
  private final Map<Long, Long> offsetMillisByDiskId = new HashMap<>();

  /** The nodes of release 0.4.0, which state their clocks only in a handshake. */
  private final Set<Long> staleDiskIds = new HashSet<>();

  private boolean hasStaleClock;
  private Set<Member> coReplicas = Set.of();

  /** The median offset of each rack's co-replicas: at most the two highest, in descending order. */
  private List<Long> rackOffsetsMillis = List.of();

  PeerClocks(Scheduler scheduler, RecordStore store) {
    this.scheduler = scheduler;
    this.store = store;
    byte[] stored = store.getMetadata(METADATA_KEY);
    storedLagMillis = stored == null ? 0 : new ByteSource(stored).getLong();
    if (storedLagMillis > LAG_RESOLUTION_MILLIS) {
      medianOffsetMillis = scheduler.getUnixMillis() + storedLagMillis - getMonotonicMillis();
    }
  }

  /**
   * Records a peer's {@link #getMedianUnixMillis}. A peer that restarts later knows no better one.
   */
  void recordMedianClock(long unixMillis) {
    if (unixMillis != 0 && !hasStatedMedian) {
      hasStatedMedian = true;
      medianOffsetMillis = unixMillis - getMonotonicMillis();
    }
  }

  /** Returns the median of the three racks' clocks, or 0 if this node knows nothing of one. */
  long getMedianUnixMillis() {
    if (rackOffsetsMillis.size() < 2 && medianOffsetMillis == null) {
      return 0;
    }
    return rackOffsetsMillis.isEmpty()
        ? Objects.requireNonNull(medianOffsetMillis) + getMonotonicMillis()
        : Math.min(getArrivalUnixMillis(), getHighestOtherUnixMillis());
  }

  /** Adds the lag of this node's clock to the open commit, if it has changed. */
  public void storeLag() {
    long lagMillis = getArrivalUnixMillis() - scheduler.getUnixMillis();
    if (!rackOffsetsMillis.isEmpty()
        && Math.abs(lagMillis - storedLagMillis) > LAG_RESOLUTION_MILLIS) {
      storedLagMillis = lagMillis;
      store.putMetadata(METADATA_KEY, new ByteSink().putLong(lagMillis).toArray());
    }
  }

  /** Any node may become a co-replica later, without another handshake. */
  void recordClock(long diskId, long unixMillis) {
    offsetMillisByDiskId.put(diskId, unixMillis - getMonotonicMillis());
    staleDiskIds.remove(diskId);
    selectClocks(coReplicas);
  }

  /** Call it for a reply to a path check that has no clock. */
  void markClockStale(long diskId) {
    staleDiskIds.add(diskId);
    selectClocks(coReplicas);
  }

  /** Selects the clocks that count. Call it after each ring change. */
  void selectClocks(Set<Member> newCoReplicas) {
    coReplicas = newCoReplicas;
    hasStaleClock = coReplicas.stream().anyMatch(it -> staleDiskIds.contains(it.diskId()));
    rackOffsetsMillis =
        coReplicas.stream()
            .filter(member -> offsetMillisByDiskId.containsKey(member.diskId()))
            .collect(
                groupingBy(
                    Member::rack, mapping(it -> offsetMillisByDiskId.get(it.diskId()), toList())))
            .values()
            .stream()
            .map(offsets -> offsets.stream().sorted().toList().get(offsets.size() / 2))
            .sorted(Comparator.reverseOrder())
            .limit(2)
            .toList();
  }

  /**
   * Returns this node's clock, or else the later time that two other racks, or the only known one
   * and the median, have reached.
   */
  public long getArrivalUnixMillis() {
    if (rackOffsetsMillis.size() != 1) {
      return getGatewayUnixMillis();
    }
    return medianOffsetMillis == null
        ? scheduler.getUnixMillis()
        : Math.max(
            scheduler.getUnixMillis(),
            Math.min(rackOffsetsMillis.getFirst(), medianOffsetMillis) + getMonotonicMillis());
  }

  /** Returns the clock by which a home limits times and generations. */
  public long getUnixMillis() {
    if (rackOffsetsMillis.isEmpty() || hasStaleClock) {
      return getArrivalUnixMillis();
    }
    long highestMillis = getHighestOtherUnixMillis();
    long limitMillis =
        rackOffsetsMillis.size() == 1
            ? Math.min(getArrivalUnixMillis(), highestMillis) + MAX_UNCONFIRMED_LEAD_MILLIS
            : highestMillis + MAX_LEAD_MILLIS;
    return Math.min(getGatewayUnixMillis(), limitMillis);
  }

  /**
   * Returns the clock by which a write is invalid, and not merely refused for now. It also follows
   * a single known rack.
   */
  public long getGatewayUnixMillis() {
    return rackOffsetsMillis.isEmpty()
        ? scheduler.getUnixMillis()
        : Math.max(scheduler.getUnixMillis(), rackOffsetsMillis.getLast() + getMonotonicMillis());
  }

  /** Returns the highest clock of another rack. The median stands for an unknown rack's. */
  private long getHighestOtherUnixMillis() {
    long offsetMillis = rackOffsetsMillis.getFirst();
    return getMonotonicMillis()
        + (rackOffsetsMillis.size() == 1 && medianOffsetMillis != null
            ? Math.max(offsetMillis, medianOffsetMillis)
            : offsetMillis);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos());
  }
}
