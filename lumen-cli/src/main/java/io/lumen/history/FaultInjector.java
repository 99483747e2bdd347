package io.lumen.history;

import io.lumen.bench.LoadRun;
import io.lumen.bench.Workload;
import io.lumen.client.AdminClient;
import io.lumen.client.LumenException;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.cluster.ProgressPoller;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects one seeded fault after another into a local cluster.
 *
 * <p>Invariant: a disk is given up only after the cluster has recovered from every earlier fault,
 * so no replica set ever lacks two disks. Faults that lose no disk start at any time, also in the
 * middle of a catch-up or a ring change. The first node of each rack is never removed.
 */
final class FaultInjector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final LocalCluster cluster;
  private final @Nullable PacketFilter filter;
  private final RandomGenerator random;
  private final Consumer<String> progress;
  private final List<LocalNode> members;
  private final int initialCount;

  FaultInjector(
      LocalCluster cluster,
      @Nullable PacketFilter filter,
      RandomGenerator random,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.filter = filter;
    this.random = random;
    this.progress = progress;
    members = new ArrayList<>(cluster.getNodes());
    initialCount = members.size();
  }

  /**
   * Injects a fault and undoes its cause; the cluster may still be recovering afterwards. Returns
   * false for a join or a removal that would take the node count too far from the initial one.
   */
  boolean injectFault(Fault fault) {
    int minCount = Math.max(Ring.RACK_COUNT, initialCount - 1);
    if ((fault == Fault.JOIN && members.size() == initialCount + Ring.RACK_COUNT)
        || (fault == Fault.REMOVE && members.size() == minCount)) {
      return false;
    }
    switch (fault) {
      case KILL -> killNodes(chooseNames(), 4);
      case PAUSE -> pauseNodes(chooseNames());
      case PARTITION -> partitionNetwork();
      case ERASE -> eraseNode(false);
      case RESTORE -> restoreNode(false);
      case ROLLBACK -> restoreNode(true);
      case CRASH_ALL -> killNodes(toNames(members), 0.1);
      case CRASH_ALL_ERASE -> eraseNode(true);
      case JOIN -> joinNode();
      case REMOVE -> removeNode();
    }
    sleepUpTo(6);
    return true;
  }

  private void killNodes(String[] names, double maxSeconds) {
    progress.accept("kill " + String.join(" ", names));
    cluster.killNodes(names);
    sleepUpTo(maxSeconds);
    cluster.startNodes(names);
  }

  private void pauseNodes(String[] names) {
    progress.accept("pause " + String.join(" ", names));
    cluster.pauseNodes(names);
    sleepUpTo(6);
    cluster.resumeNodes(names);
  }

  private void partitionNetwork() {
    LocalNode chosen = choose(members);
    List<LocalNode> isolated = random.nextBoolean() ? List.of(chosen) : findRackMembers(chosen);
    List<LocalNode> others = members.stream().filter(node -> !isolated.contains(node)).toList();
    String direction = choose(List.of("inbound", "outbound", "both", "both"));
    progress.accept("partition %s, %s".formatted(String.join(" ", toNames(isolated)), direction));
    PacketFilter network = Objects.requireNonNull(filter);
    if (!direction.equals("inbound")) {
      network.dropPackets(isolated, others);
    }
    if (!direction.equals("outbound")) {
      network.dropPackets(others, isolated);
    }
    sleepUpTo(15);
    network.healNetwork();
  }

  private void eraseNode(boolean isCrashingAll) {
    waitUntilRecovered();
    String name = choose(members).name();
    String[] killedNames = isCrashingAll ? toNames(members) : new String[] {name};
    progress.accept((isCrashingAll ? "kill all, and erase " : "erase ") + name);
    cluster.killNodes(killedNames);
    cluster.eraseNode(name);
    cluster.startNodes(killedNames);
    interruptRingChange();
  }

  private void restoreNode(boolean isInPlace) {
    waitUntilRecovered();
    LocalNode node = choose(members);
    progress.accept((isInPlace ? "roll back " : "restore an old copy of ") + node.name());
    Path copy = cluster.getDirectory().resolve("old-copy");
    cluster.pauseNodes(node.name());
    // A system call that the signal did not interrupt may still change the directory.
    sleepSeconds(0.2);
    DataDirectories.copyFiles(node.getDataPath(), copy);
    cluster.resumeNodes(node.name());
    sleepSeconds(random.nextDouble(1, 4));
    if (isInPlace) {
      cluster.killNodes(node.name());
      DataDirectories.rollBackFiles(copy, node.getDataPath());
    } else {
      cluster.eraseNode(node.name());
      DataDirectories.copyFiles(copy, node.getDataPath());
    }
    LocalCluster.deleteTree(copy);
    cluster.startNodes(node.name());
    if (isInPlace) {
      // The promises exclude a rollback whose witnesses are unreachable.
      waitUntilRecovered();
    } else {
      interruptRingChange();
    }
  }

  private void joinNode() {
    members.add(cluster.addNode());
    progress.accept("join " + members.getLast().name());
    interruptRingChange();
  }

  private void removeNode() {
    List<LocalNode> candidates = members.subList(Ring.RACK_COUNT, members.size());
    int largestSize =
        candidates.stream().mapToInt(node -> findRackMembers(node).size()).max().orElseThrow();
    waitUntilRecovered();
    LocalNode node =
        choose(
            candidates.stream().filter(it -> findRackMembers(it).size() == largestSize).toList());
    members.remove(node);
    boolean isDead = random.nextBoolean();
    progress.accept("remove %s, %s".formatted(node.name(), isDead ? "dead" : "live"));
    if (isDead) {
      cluster.killNodes(node.name());
    }
    try (var admin = new AdminClient(cluster.getClientOptions())) {
      var removal = LoadRun.runInThread("removal", () -> waitForRemoval(admin, node.name()));
      interruptRingChange();
      removal.join();
    }
    cluster.eraseNode(node.name());
  }

  private String waitForRemoval(AdminClient admin, String name) {
    pollUntilDone(() -> admin.requestRemoval(name));
    return name;
  }

  /** Half of the time, kills a node at a random step of the change that has just been caused. */
  private void interruptRingChange() {
    if (random.nextBoolean()) {
      sleepUpTo(3);
      killNodes(new String[] {choose(members).name()}, 1);
    }
  }

  /** Waits until exactly the members are in a stable ring, and all of them vote. */
  void waitUntilRecovered() {
    cluster.waitUntilVoting(toNames(members));
    List<String> expectedNames = members.stream().map(LocalNode::name).sorted().toList();
    try (var admin = new AdminClient(cluster.getClientOptions())) {
      pollUntilDone(
          () -> {
            Ring ring = admin.getTopology().ring();
            List<String> names = ring.getMembers().stream().map(Member::name).sorted().toList();
            return ring.isStable() && names.equals(expectedNames) ? "" : ring + " has " + names;
          });
    }
  }

  private void pollUntilDone(Supplier<String> request) {
    new ProgressPoller(POLL_INTERVAL, LocalCluster.DEFAULT_TIMEOUT, progress)
        .pollUntilDone(
            () -> {
              try {
                return request.get();
              } catch (LumenException | AdminClient.RefusedException e) {
                return e.toString();
              }
            });
  }

  /** Returns one node, or with probability 1/3 two, which may leave some keys without a quorum. */
  private String[] chooseNames() {
    List<LocalNode> shuffled = new ArrayList<>(members);
    Collections.shuffle(shuffled, random);
    return toNames(shuffled.subList(0, random.nextInt(3) == 0 ? 2 : 1));
  }

  private <T> T choose(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  private List<LocalNode> findRackMembers(LocalNode node) {
    return members.stream().filter(member -> member.rack().equals(node.rack())).toList();
  }

  private static String[] toNames(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::name).toArray(String[]::new);
  }

  private void sleepUpTo(double maxSeconds) {
    sleepSeconds(random.nextDouble(maxSeconds));
  }

  private static void sleepSeconds(double seconds) {
    LoadRun.sleepUntil(System.nanoTime() + Workload.toNanos(seconds));
  }
}
