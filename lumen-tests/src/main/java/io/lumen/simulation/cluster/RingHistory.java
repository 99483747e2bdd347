package io.lumen.simulation.cluster;

import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.storage.RecordStore;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every ring that any node has adopted. Checks that no epoch has two. */
public final class RingHistory implements NodeListener {
  /** The commit of one run that makes the ring of {@code epoch} durable. */
  private record PendingRing(int epoch, long commit) {}

  private final SimulatedCluster cluster;
  private final EvictionChecker evictions;
  private final TreeMap<Integer, Ring> ringsByEpoch = new TreeMap<>();
  private final Map<Integer, byte[]> encodingsByEpoch = new HashMap<>();
  private final Map<SimulatedNode, Ring> checkedRings = new HashMap<>();
  private final Set<Integer> abandonedEpochs = new HashSet<>();
  private final Set<Long> replacedDiskIds = new HashSet<>();
  private final Map<SimulatedNode.Run, PendingRing> pendingRings = new HashMap<>();
  private final Map<SimulatedNode, Integer> committedEpochs = new HashMap<>();

  RingHistory(SimulatedCluster cluster, EvictionChecker evictions) {
    this.cluster = cluster;
    this.evictions = evictions;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Rings are immutable, and each instance is checked once.
  public void onTask(SimulatedNode node) {
    recordCommittedEpoch(node);
    Ring ring = node.getRing();
    if (ring == null
        || abandonedEpochs.contains(ring.getEpoch())
        || checkedRings.put(node, ring) == ring) {
      return;
    }
    cluster.trace("%s adopts %s", node, ring);
    pendingRings.put(
        node.getRun(),
        new PendingRing(ring.getEpoch(), node.getNode().getStore().getPendingCommit()));
    byte[] encoding = RingCodec.encode(ring);
    byte[] earlier = encodingsByEpoch.putIfAbsent(ring.getEpoch(), encoding);
    ringsByEpoch.putIfAbsent(ring.getEpoch(), ring);
    if (earlier == null) {
      cluster.trace("epoch %d: %s", ring.getEpoch(), ring.getMembers());
      Invariant.P9.check(
          ring.getMembers().stream().noneMatch(it -> replacedDiskIds.contains(it.diskId())),
          "%s readmits a replaced disk",
          ring);
      evictions.checkRejoinBackoffs(ring);
      cluster.getDurability().checkAll(Invariant.P2, "on adoption of " + ring);
    } else {
      Invariant.SINGLE_RING.check(
          Arrays.equals(earlier, encoding), "%s adopted a second %s", node, ring);
    }
  }

  private void recordCommittedEpoch(SimulatedNode node) {
    PendingRing pending = pendingRings.get(node.getRun());
    RecordStore store = node.getNode().getStore();
    if (pending != null && store.getDurableCommit() >= pending.commit()) {
      pendingRings.remove(node.getRun());
      committedEpochs.put(node, pending.epoch());
    }
  }

  void onDiskLost(SimulatedNode node) {
    committedEpochs.remove(node);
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
   * before their commit. Paxos finds it again only with the next proposal. Checks that no intact
   * disk has committed it.
   */
  void removeForgottenRing() {
    int epoch = getLatest().getEpoch();
    if (cluster.getActiveNodes().stream()
        .allMatch(node -> node.getContext().currentRing.getEpoch() < epoch)) {
      for (SimulatedNode node : cluster.getActiveNodes()) {
        Invariant.SINGLE_RING.check(
            committedEpochs.getOrDefault(node, 0) != epoch,
            "%s has forgotten a ring that it had committed: epoch=%d",
            node,
            epoch);
      }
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

  /** Returns null if that ring was abandoned or forgotten. */
  @Nullable Ring findRing(int epoch) {
    return ringsByEpoch.get(epoch);
  }

  /** Returns the rings from {@code firstEpoch} on, in order. */
  public Collection<Ring> getRingsFrom(int firstEpoch) {
    return ringsByEpoch.tailMap(firstEpoch).values();
  }
}
