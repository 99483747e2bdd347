package io.lumen.peer;

import io.lumen.network.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The clocks that co-replicas stated in their handshakes. With them, a home whose own clock is
 * behind takes the generations that the other homes take. One wrong clock among them has no effect.
 */
public final class PeerClocks {
  private final Scheduler scheduler;

  /**
   * Each clock minus the monotonic one, which a correction of this node's clock does not change.
   */
  private final Map<Long, Long> offsetMillisByDiskId = new HashMap<>();

  /** Null until two co-replicas have stated their clocks. */
  private @Nullable Long secondHighestOffsetMillis;

  PeerClocks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Any node may become a co-replica later, without another handshake. */
  void recordClock(long diskId, long unixMillis) {
    offsetMillisByDiskId.put(diskId, unixMillis - getMonotonicMillis());
  }

  /** Selects the clocks that count. Call it after each handshake and ring change. */
  void selectClocks(Set<Long> coReplicaDiskIds) {
    secondHighestOffsetMillis =
        coReplicaDiskIds.stream()
            .map(offsetMillisByDiskId::get)
            .filter(Objects::nonNull)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(null);
  }

  /** Returns this node's clock, or else the later time that two co-replicas have reached. */
  public long getUnixMillis() {
    return secondHighestOffsetMillis == null
        ? scheduler.getUnixMillis()
        : Math.max(scheduler.getUnixMillis(), secondHighestOffsetMillis + getMonotonicMillis());
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos());
  }
}
