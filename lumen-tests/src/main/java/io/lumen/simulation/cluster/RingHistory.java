package io.lumen.simulation.cluster;

import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Every ring that any node has adopted. Checks that no epoch has two. */
public final class RingHistory implements NodeListener {
  private final SimulatedCluster cluster;
  private final TreeMap<Integer, Ring> ringsByEpoch = new TreeMap<>();
  private final Map<Integer, byte[]> encodingsByEpoch = new HashMap<>();
  private final Map<SimulatedNode, Ring> checkedRings = new HashMap<>();
  private final Set<Integer> abandonedEpochs = new HashSet<>();
  private final Set<Long> replacedDiskIds = new HashSet<>();

  RingHistory(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Rings are immutable, and each instance is checked once.
  public void onTask(SimulatedNode node) {
    Ring ring = node.getRing();
    if (ring == null
        || abandonedEpochs.contains(ring.getEpoch())
        || checkedRings.put(node, ring) == ring) {
      return;
    }
    cluster.trace("%s adopts %s", node, ring);
    byte[] encoding = RingCodec.encode(ring);
    byte[] earlier = encodingsByEpoch.putIfAbsent(ring.getEpoch(), encoding);
    ringsByEpoch.putIfAbsent(ring.getEpoch(), ring);
    if (earlier == null) {
      cluster.trace("epoch %d: %s", ring.getEpoch(), ring.getMembers());
      Invariant.P9.check(
          ring.getMembers().stream().noneMatch(it -> replacedDiskIds.contains(it.diskId())),
          "%s readmits a replaced disk",
          ring);
      cluster.getDurability().checkAll(Invariant.P2, "on adoption of " + ring);
    } else {
      Invariant.SINGLE_RING.check(
          Arrays.equals(earlier, encoding), "%s adopted a second %s", node, ring);
    }
  }

  /** Checks from now on that no new ring has the disk, whose name another disk has taken. */
  void forbidReadmission(long diskId) {
    replacedDiskIds.add(diskId);
  }

  /** Forgets the latest ring: a forced one, without which the cluster continues. */
  void abandonLatest() {
    abandonedEpochs.add(ringsByEpoch.pollLastEntry().getKey());
  }

  /**
   * Removes the latest ring, until a node adopts it again, if all that adopted it have crashed
   * before their commit. Paxos finds it again only with the next proposal.
   */
  void removeForgottenRing() {
    int epoch = getLatest().getEpoch();
    if (cluster.getActiveNodes().stream()
        .allMatch(node -> node.getContext().currentRing.getEpoch() < epoch)) {
      ringsByEpoch.remove(epoch);
    }
  }

  boolean isEmpty() {
    return ringsByEpoch.isEmpty();
  }

  /** Returns the ring of the highest epoch, which most nodes may not know yet. */
  public Ring getLatest() {
    return ringsByEpoch.lastEntry().getValue();
  }

  /** Returns the rings from {@code firstEpoch} on, in order. */
  public Collection<Ring> getRingsFrom(int firstEpoch) {
    return ringsByEpoch.tailMap(firstEpoch).values();
  }
}
