package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.Address;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.ring.Ring;
import io.lumen.simulation.FrameRule;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.Simulation;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The directory of a lost home, which returns after the recovery while its meters are in use.
 * Checks V4: by the time that it exits or begins to join, a quorum has each of its versions or a
 * higher one. If the forced recovery has skipped its epoch, it must instead report ABANDONED_RING,
 * not vote, and keep each version.
 */
final class ReturningDirectory implements NodeListener {
  private static final long ABANDONMENT_CHECK_NANOS = SECONDS.toNanos(30);
  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(30);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SimulatedNode owner;
  private final SimulatedDisk.Snapshot snapshot;
  private final StoreContent content;
  private long writeBackCount;
  private boolean hasJoinBegun;

  /** Cuts the power of {@code owner}, and keeps its directory. */
  ReturningDirectory(SimulatedCluster cluster, SimulatedNode owner) {
    this.cluster = cluster;
    this.owner = owner;
    random = cluster.getSimulation().createRandom();
    owner.powerOff();
    snapshot = owner.getDisk().takeSnapshot();
    content = cluster.getDurability().recover(owner);
  }

  @Override
  public void onRequest(SimulatedNode node, long senderDiskId, Frame request) {
    writeBackCount += request.type() == FrameType.WRITE_BACK ? 1 : 0;
  }

  /** If the owner has retired, only the returned directory can join under its name. */
  @Override
  public void onTask(SimulatedNode node) {
    if (owner.isRetired()
        && !hasJoinBegun
        && cluster.getRings().getLatest().findMember(owner.getName()) != null) {
      hasJoinBegun = true;
      checkWriteBack("at the join");
    }
  }

  /** Starts the directory or a copy on another machine, and cuts the power of that a few times. */
  void returnAndCheck() {
    boolean isNameFree = owner.isRetired();
    SimulatedNode machine =
        isNameFree
            ? cluster.addReplacement(owner)
            : new SimulatedNode(
                cluster, owner.getName(), owner.getRack(), cluster.createAddress("returning"));
    boolean isCopy = random.nextBoolean();
    cluster.trace("the directory of %s returns: isCopy=%s", owner, isCopy);
    if (isCopy) {
      machine.getDisk().restoreAsCopy(snapshot);
    } else {
      machine.getDisk().restore(snapshot);
    }
    if (random.nextBoolean()) {
      delayWriteBack(machine);
    }
    machine.start();
    cluster.getListeners().add(this);
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      interruptWriteBack(machine);
    }
    cluster.waitUntil(
        "the returned directory of %s exits or votes".formatted(owner),
        () ->
            hasSkippedEpoch(machine)
                || (isNameFree ? cluster.isVotingInLatestRing(machine) : machine.isRetired()));
    cluster.getListeners().remove(this);
    if (hasSkippedEpoch(machine)) {
      checkAbandonment(machine);
      machine.retire();
      cluster.waitUntilStable();
      return;
    }
    cluster.waitUntilStable();
    checkWriteBack("after the return");
    for (Meter meter : cluster.getMeters().getAll()) {
      meter.recordAcknowledgement(content.getVersion(meter), cluster.getSimulation().getNanos());
    }
  }

  private void checkWriteBack(String event) {
    String occasion = event + " of the directory of " + owner;
    for (Meter meter : cluster.getMeters().getAll()) {
      cluster.getDurability().check(Invariant.V4, meter, content.getVersion(meter), occasion);
    }
  }

  /** Returns whether the ring of {@code machine} is no ancestor of the cluster's latest ring. */
  private boolean hasSkippedEpoch(SimulatedNode machine) {
    Ring ring = machine.isRunning() ? machine.getContext().currentRing.getRing() : null;
    return ring != null && !cluster.getRings().getLatest().descendsFrom(ring);
  }

  private void checkAbandonment(SimulatedNode machine) {
    cluster.waitUntil(
        "the returned directory of %s reports ABANDONED_RING".formatted(owner),
        () -> RepeatedRecoveryScenario.reportsAbandonedRing(machine));
    Invariant.V4.check(
        !cluster
            .getSimulation()
            .runUntil(() -> !machine.isRunning() || machine.isVoting(), ABANDONMENT_CHECK_NANOS),
        "the directory of %s exits or votes with an abandoned ring",
        owner);
    StoreContent remainingContent = cluster.getMeters().inspect(machine.getNode().getStore());
    Invariant.V4.check(
        remainingContent.versions().equals(content.versions()),
        "the records of the directory of %s changed under an abandoned ring",
        owner);
  }

  /** Stalls the connections of {@code machine} to most nodes at their first WRITE_BACK. */
  private void delayWriteBack(SimulatedNode machine) {
    var holds = new FrameHolds(cluster);
    List<Address> destinations =
        cluster.getAddresses().stream().filter(_ -> random.nextInt(4) > 0).toList();
    List<FrameRule> rules =
        holds.hold(List.of(machine.getAddress()), destinations, FrameType.WRITE_BACK);
    cluster.getSimulation().schedule(random.nextLong(MAX_HOLD_NANOS), () -> holds.release(rules));
  }

  private void interruptWriteBack(SimulatedNode machine) {
    Simulation simulation = cluster.getSimulation();
    long startCount = writeBackCount;
    simulation.runUntil(() -> writeBackCount > startCount, SECONDS.toNanos(random.nextInt(1, 10)));
    simulation.runFor(random.nextLong(MILLISECONDS.toNanos(3)));
    cluster.trace("the returned machine of %s loses power", owner);
    machine.powerOff();
    simulation.runFor(random.nextLong(SECONDS.toNanos(2)));
    machine.start();
  }
}
