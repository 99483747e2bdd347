package io.lumen.simulation.cluster;

import io.lumen.network.Scheduler;
import io.lumen.protocol.KeyVersion;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.SimulatedProcess;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Checks what would survive a power cut, by running log recovery on a copy of a disk's synced
 * blocks. It believes nothing that a running node says.
 *
 * <p>The invariant behind P1, P2 and P4: at every moment, a version that was acknowledged or read
 * is durable on two of the old homes of the latest ring. A disk that the simulation has destroyed
 * counts with what it held then, so one lost disk per replica set always leaves a copy.
 */
public final class DurabilityChecker {
  private final SimulatedCluster cluster;

  /** The last recovery of each disk. It is repeated only if it lacks a required version. */
  private final Map<SimulatedNode, StoreContent> recoveries = new HashMap<>();

  private final Map<Long, List<StoreContent>> lostContentsByDiskId = new HashMap<>();
  private final Set<SimulatedNode> damagedNodes = new HashSet<>();

  /** Its process is dead, so the background work of a recovered copy never runs. */
  private final Scheduler idleScheduler;

  DurabilityChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    SimulatedProcess process = cluster.getNetwork().startProcess(cluster.createAddress("checker"));
    idleScheduler = process.createThread("recovery");
    process.kill();
  }

  /** Returns what a process would find on {@code disk} after a power cut. */
  StoreContent recover(SimulatedNode owner, SimulatedDisk disk) {
    var copy = new SimulatedDisk(0);
    copy.restore(disk.takeSnapshot());
    RecordStore store =
        RecordStore.open(
            copy.open(idleScheduler),
            StorageConfig.TINY,
            owner.getName(),
            owner.getRack(),
            new SplittableRandom(0),
            idleScheduler);
    return cluster.getMeters().inspect(store);
  }

  StoreContent recover(SimulatedNode node) {
    StoreContent content = recover(node, node.getDisk());
    recoveries.put(node, content);
    return content;
  }

  /** Cuts the node's power, and destroys or rolls back its disk with {@code damage}. */
  public void loseDisk(SimulatedNode node, Consumer<SimulatedDisk> damage) {
    node.powerOff();
    StoreContent content = recover(node);
    lostContentsByDiskId
        .computeIfAbsent(content.diskId(), unused -> new ArrayList<>())
        .add(content);
    recoveries.remove(node);
    damagedNodes.add(node);
    cluster.getRings().onDiskLost(node);
    damage.accept(node.getDisk());
  }

  boolean wasDamaged(SimulatedNode node) {
    return damagedNodes.contains(node);
  }

  boolean wasLost(long diskId) {
    return lostContentsByDiskId.containsKey(diskId);
  }

  /** Checks that two homes durably hold {@code version} or a higher one. */
  void check(Invariant invariant, Meter meter, KeyVersion version, String occasion) {
    if (version.equals(KeyVersion.NEVER_WRITTEN)) {
      return;
    }
    List<Member> homes = cluster.getHomes(meter);
    List<Member> lacking = new ArrayList<>(homes);
    lacking.removeIf(home -> isDurable(home, meter, version));
    for (Member home : List.copyOf(lacking)) {
      if (homes.size() - lacking.size() < ReplicaSet.QUORUM_SIZE) {
        recover(cluster.getNode(home));
        if (isDurable(home, meter, version)) {
          lacking.remove(home);
        }
      }
    }
    invariant.check(
        homes.size() - lacking.size() >= ReplicaSet.QUORUM_SIZE,
        "%s, %s#%s is not durable on %s",
        occasion,
        meter,
        version,
        lacking);
  }

  /** Checks P9 for a node that lacks {@code version}: both other homes must durably hold it. */
  void checkOtherHomes(SimulatedNode node, Meter meter, KeyVersion version) {
    for (Member home : cluster.getHomes(meter)) {
      if (home.diskId() != node.getDiskId() && !isDurable(home, meter, version)) {
        recover(cluster.getNode(home));
        Invariant.P9.check(
            isDurable(home, meter, version),
            "%s votes without %s#%s, which is not durable on %s",
            node,
            meter,
            version,
            home);
      }
    }
  }

  /** Recovers the disks anew, and checks every version that was acknowledged or read. */
  public void checkAll(Invariant invariant, String occasion) {
    recoveries.clear();
    for (Meter meter : cluster.getMeters().getAll()) {
      check(invariant, meter, meter.getAcknowledgedVersion(), occasion);
      check(Invariant.P4, meter, meter.getReadVersion(), occasion);
    }
  }

  /** Returns whether every home durably holds {@code version} with another value. */
  boolean isCertainConflict(Version version) {
    for (Member home : cluster.getHomes(version.meter)) {
      StoreContent content = recover(cluster.getNode(home));
      if (content.diskId() != home.diskId()
          || !content.getVersion(version.meter).equals(version.keyVersion)
          || version.equals(content.versions().get(version.meter))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the meters of the replica set whose last version is durable with one value on all old
   * homes, and sets their {@link Meter#replicatedVersion}. No new home may have begun its copy.
   */
  List<Meter> markReplicatedMeters(ReplicaSet set) {
    List<StoreContent> contents = new ArrayList<>();
    for (Member home : set.homes().subList(0, Ring.RACK_COUNT)) {
      contents.add(recover(cluster.getNode(home)));
      if (contents.getLast().diskId() != home.diskId() || wasLost(home.diskId())) {
        return List.of();
      }
    }
    List<Meter> meters = new ArrayList<>();
    for (Meter meter : cluster.getMeters().getAll()) {
      Version version = contents.getFirst().versions().get(meter);
      if (version != null
          && version.keyVersion.equals(meter.getLastVersion())
          && version.keyVersion.hasReading()
          && set.ranges().stream().anyMatch(meter::isIn)
          && contents.stream().allMatch(it -> version.equals(it.versions().get(meter)))) {
        long maxReceiveTime =
            contents.stream()
                .mapToLong(it -> it.receiveTimes().getOrDefault(meter, 0L))
                .max()
                .orElseThrow();
        meter.replicatedVersion =
            new Meter.ReplicatedVersion(version, maxReceiveTime, meter.versions.size());
        meters.add(meter);
      }
    }
    return meters;
  }

  private boolean isDurable(Member home, Meter meter, KeyVersion version) {
    StoreContent content = recoveries.get(cluster.getNode(home));
    return (content != null
            && content.diskId() == home.diskId()
            && !version.isAbove(content.getVersion(meter)))
        || getLostContents(home.diskId()).stream()
            .anyMatch(lost -> !version.isAbove(lost.getVersion(meter)));
  }

  private List<StoreContent> getLostContents(long diskId) {
    return lostContentsByDiskId.getOrDefault(diskId, List.of());
  }
}
