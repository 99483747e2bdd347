package io.lumen.peer;

import io.lumen.membership.CopyReport;
import io.lumen.quorum.HomeGroup;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * For each co-replica, the records that this home has received for the replica sets that the two
 * share. Every write goes to every home, so the two nodes' counts grow equally unless one misses
 * copies. The time for which this home was saturated tells whether overload explains that.
 */
public final class CopyCounts {
  private static final long MAX_REPORT_GAP_NANOS = 4 * HomeGroup.REPORT_INTERVAL_NANOS;

  private volatile Map<Long, Counters> countsByDiskId = Map.of();

  /** The counters of the other homes, by the index of the replica set. */
  private List<List<Counters>> countsBySet = List.of();

  private long localDiskId;
  private boolean wasAwaited;
  private long waitNanos;
  private boolean hasSpareCapacity;

  private static final class Counters {
    final AtomicLong copyCount = new AtomicLong();
    final AtomicLong saturatedNanos = new AtomicLong();
    boolean wasSaturated;
    long lastSaturationNanos;

    void recordSaturation(long nowNanos) {
      if (wasSaturated && nowNanos - lastSaturationNanos < MAX_REPORT_GAP_NANOS) {
        saturatedNanos.addAndGet(nowNanos - lastSaturationNanos);
      }
      wasSaturated = true;
      lastSaturationNanos = nowNanos;
    }
  }

  /** Call it before a write is applied under the new ring. */
  public void onRingChanged(Ring ring, long localDiskId) {
    this.localDiskId = localDiskId;
    Map<Long, Counters> counts = new HashMap<>();
    for (Member peer : ring.findCoReplicas(localDiskId)) {
      counts.put(peer.diskId(), countsByDiskId.getOrDefault(peer.diskId(), new Counters()));
    }
    countsBySet = new ArrayList<>(Collections.nCopies(ring.getReplicaSets().size(), List.of()));
    for (ReplicaSet set : ring.findReplicaSets(localDiskId)) {
      countsBySet.set(
          set.index(),
          set.homes().stream()
              .map(home -> counts.get(home.diskId()))
              .filter(Objects::nonNull)
              .toList());
    }
    countsByDiskId = counts;
  }

  public void recordCopies(ReplicaSet set, int recordCount) {
    for (Counters counters : countsBySet.get(set.index())) {
      // Only the event loop writes, so the increment need not be atomic.
      counters.copyCount.setRelease(counters.copyCount.getPlain() + recordCount);
    }
  }

  /**
   * Records that a sender's writes wait for this node's credit, which it repeats while they do.
   *
   * <p>The limit may be the sender's own link or CPU. So a co-replica's report does not excuse the
   * copies which that co-replica misses.
   *
   * @return false if this node has spare capacity, and the sender is another process
   */
  public boolean recordCreditWait(long senderDiskId, long nowNanos) {
    wasAwaited = true;
    waitNanos = nowNanos;
    if (hasSpareCapacity && senderDiskId != localDiskId) {
      return false;
    }
    countsByDiskId.forEach(
        (diskId, counters) -> {
          if (diskId != senderDiskId) {
            counters.recordSaturation(nowNanos);
          }
        });
    return true;
  }

  /** Records that this node's disk or event loop was measured to be at its limit. */
  public void addSaturatedNanos(long durationNanos) {
    countsByDiskId.values().forEach(it -> it.saturatedNanos.addAndGet(durationNanos));
  }

  /** Returns whether a sender has just reported a wait. */
  public boolean isCreditAwaited(long nowNanos) {
    return wasAwaited && nowNanos - waitNanos < MAX_REPORT_GAP_NANOS;
  }

  public void setHasSpareCapacity(boolean hasSpareCapacity) {
    this.hasSpareCapacity = hasSpareCapacity;
  }

  /** Callable from any thread. */
  public Set<Long> getCoReplicaDiskIds() {
    return countsByDiskId.keySet();
  }

  /** Callable from any thread. */
  public CopyReport createReport(long peerDiskId) {
    Counters counters = countsByDiskId.get(peerDiskId);
    return counters == null
        ? CopyReport.NONE
        : new CopyReport(counters.copyCount.get(), counters.saturatedNanos.get());
  }
}
