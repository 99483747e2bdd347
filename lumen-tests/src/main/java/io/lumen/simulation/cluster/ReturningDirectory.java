package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.ring.Ring;
import io.lumen.simulation.SimulatedDisk;
import io.lumen.simulation.Simulation;
import java.util.random.RandomGenerator;

/**
 * The directory of a lost home, which returns after the recovery while its meters are in use.
 * Checks V4: by the time that it exits or votes, a quorum has each of its versions or a higher one.
 * If the forced recovery has skipped its epoch, it must instead report ABANDONED_RING, not vote,
 * and keep each version.
 */
final class ReturningDirectory implements NodeListener {
  private static final long ABANDONMENT_CHECK_NANOS = SECONDS.toNanos(30);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final SimulatedNode owner;
  private final SimulatedDisk.Snapshot snapshot;
  private final StoreContent content;
  private long writeBackCount;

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
    machine.start();
    cluster.getListeners().add(this);
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      interruptWriteBack(machine);
    }
    cluster.getListeners().remove(this);
    cluster.waitUntil(
        "the returned directory of %s exits or votes".formatted(owner),
        () ->
            hasSkippedEpoch(machine)
                || (isNameFree ? cluster.isVotingInLatestRing(machine) : machine.isRetired()));
    if (hasSkippedEpoch(machine)) {
      checkAbandonment(machine);
      machine.retire();
      cluster.waitUntilStable();
      return;
    }
    cluster.waitUntilStable();
    for (Meter meter : cluster.getMeters().getAll()) {
      String occasion = "after the return of the directory of " + owner;
      cluster.getDurability().check(Invariant.V4, meter, content.getVersion(meter), occasion);
      meter.recordAcknowledgement(content.getVersion(meter), cluster.getSimulation().getNanos());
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
