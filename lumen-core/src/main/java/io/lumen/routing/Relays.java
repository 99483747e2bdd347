package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.LinkPool;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The relay set that one sender uses for each replica set; see {@link RelayGrid}.
 *
 * <p>It begins to bypass or replace only one relay at a time, because each needs further links. If
 * all relays are late, as on nodes that have just started, those handshakes would overwhelm them.
 */
final class Relays {
  private static final long MIN_BYPASS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long BYPASS_LIFETIME_NANOS = SECONDS.toNanos(5);

  private final LinkPool links;
  private final int minSetCount;
  private final long seed;

  /** For each bypassed relay set, when it was last bypassed. */
  private final Map<Integer, Long> bypassNanos = new HashMap<>();

  private long lastGrantNanos;
  private int[] relaySets = new int[0];

  /** A node stays connected to these, so that it needs no handshake to serve as a relay. */
  private List<Member> columnPeers = List.of();

  Relays(RouterEnvironment environment, RouterConfig config) {
    links = environment.links();
    minSetCount = config.minRelaySetCount();
    seed = environment.random().nextLong();
    lastGrantNanos = environment.scheduler().getNanos() - MIN_BYPASS_INTERVAL_NANOS;
  }

  void adoptRing(Ring ring, long localDiskId) {
    Member self = ring.findMember(localDiskId);
    relaySets = RelayGrid.computeRelaySets(ring, localDiskId, seed);
    columnPeers =
        self == null || relaySets.length < minSetCount
            ? List.of()
            : RelayGrid.findColumnPeers(ring, self);
  }

  /** Returns the relay of a replica set, or that set itself if it needs none. */
  int getRelaySet(int setIndex) {
    return relaySets[setIndex];
  }

  void openColumnLinks() {
    columnPeers.forEach(peer -> links.openLink(peer.diskId()));
  }

  /** Connects to the home with {@code homeIndex} of each relay set of {@code ring}. */
  void openRelayLinks(Ring ring, int homeIndex) {
    Arrays.stream(relaySets)
        .distinct()
        .forEach(
            it -> links.openLink(ring.getReplicaSets().get(it).homes().get(homeIndex).diskId()));
  }

  /** Returns whether records that this relay set has not answered may go to their own homes. */
  boolean tryBypass(int relaySetIndex, long nowNanos) {
    bypassNanos.values().removeIf(nanos -> nowNanos - nanos >= BYPASS_LIFETIME_NANOS);
    if (!bypassNanos.containsKey(relaySetIndex)) {
      if (nowNanos - lastGrantNanos < MIN_BYPASS_INTERVAL_NANOS
          || !links.tryAdmitOptionalLinks(nowNanos)) {
        return false;
      }
      lastGrantNanos = nowNanos;
    }
    bypassNanos.put(relaySetIndex, nowNanos);
    return true;
  }

  /**
   * Makes the next row the relay of a late relay's column, unless that row or most relays are late
   * too. Resubmitted records append their sets to {@code activeSets}.
   *
   * @param sets indexed by replica set
   */
  void replaceLateRelays(
      List<ReplicaSetQueues> activeSets, @Nullable ReplicaSetQueues[] sets, long nowNanos) {
    for (int position = 0; position < activeSets.size(); position++) {
      ReplicaSetQueues relay = activeSets.get(position);
      if (!relay.state.isSaturated(nowNanos) || !relay.isLateRelay(nowNanos)) {
        continue;
      }
      int oldIndex = relay.getSetIndex();
      int newIndex = RelayGrid.computeNextRowSet(oldIndex, sets.length);
      ReplicaSetQueues next = sets[newIndex];
      long lateCount = activeSets.stream().filter(set -> set.isLateRelay(nowNanos)).count();
      if ((next == null || !next.isCongested(nowNanos))
          && !relay.state.hasUntriedHomes()
          && 2 * lateCount <= RelayGrid.computeWidth(sets.length)
          && tryBypass(oldIndex, nowNanos)) {
        Arrays.setAll(relaySets, it -> relaySets[it] == oldIndex ? newIndex : relaySets[it]);
        // Its own keys need no relay, as their links are open.
        relaySets[oldIndex] = oldIndex;
        relay.closeRelayedQueues();
      }
    }
  }
}
