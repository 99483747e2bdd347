package io.lumen.peer;

import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * For each co-replica, the records that this home has received for the replica sets that the two
 * share. Every write goes to every home, so the two nodes' counts grow equally unless one misses
 * copies.
 */
public final class CopyCounts {
  private volatile Map<Long, AtomicLong> countsByDiskId = Map.of();

  /** The counters of the other homes, by the index of the replica set. */
  private List<List<AtomicLong>> countsBySet = List.of();

  /** Call it before a write is applied under the new ring. */
  public void onRingChanged(Ring ring, long localDiskId) {
    Map<Long, AtomicLong> counts = new HashMap<>();
    for (Member peer : ring.findCoReplicas(localDiskId)) {
      counts.put(peer.diskId(), countsByDiskId.getOrDefault(peer.diskId(), new AtomicLong()));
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
    for (AtomicLong count : countsBySet.get(set.index())) {
      // Only the event loop writes, so the increment need not be atomic.
      count.setRelease(count.getPlain() + recordCount);
    }
  }

  /** Returns 0 for a node that is no co-replica. Callable from any thread. */
  public long getSharedCount(long peerDiskId) {
    AtomicLong count = countsByDiskId.get(peerDiskId);
    return count == null ? 0 : count.get();
  }
}
