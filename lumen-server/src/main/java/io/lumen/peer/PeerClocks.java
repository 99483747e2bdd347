package io.lumen.peer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.lumen.network.Scheduler;
import io.lumen.ring.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The clocks that co-replicas last stated, in a handshake or in the reply to a path check. The
 * event loop owns it, and workers read it during a phase.
 *
 * <p>Invariant: while two other racks are known and current, the wrong clocks of one rack, which
 * may be this node's, move a home's limit by at most a minute, and make no arrival earlier.
 */
public final class PeerClocks {
  /** Exceeds the transit time of a stated clock, which a link's request timeout bounds. */
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** Of only two clocks, either may be wrong. The later one counts up to this lead. */
  private static final long MAX_UNCONFIRMED_LEAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final Scheduler scheduler;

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

  PeerClocks(Scheduler scheduler) {
    this.scheduler = scheduler;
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

  /** Returns this node's clock, or else the later time that two other racks have reached. */
  public long getArrivalUnixMillis() {
    return rackOffsetsMillis.size() < 2 ? scheduler.getUnixMillis() : getGatewayUnixMillis();
  }

  /** Returns the clock by which a home limits times and generations. */
  public long getUnixMillis() {
    long ownMillis = scheduler.getUnixMillis();
    if (rackOffsetsMillis.isEmpty()) {
      return ownMillis;
    } else if (hasStaleClock) {
      return getArrivalUnixMillis();
    }
    long highestMillis = rackOffsetsMillis.getFirst() + getMonotonicMillis();
    long limitMillis =
        rackOffsetsMillis.size() == 1
            ? Math.min(ownMillis, highestMillis) + MAX_UNCONFIRMED_LEAD_MILLIS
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

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos());
  }
}
