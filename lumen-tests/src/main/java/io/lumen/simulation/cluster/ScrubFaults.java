package io.lumen.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.protocol.ScrubStatus;
import io.lumen.storage.RecordStore;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Makes a node scrub its log under load, half of the time after one of its bits has flipped.
 *
 * <p>Only the running process sees the flip at first, because a restart would lose the disk. Once
 * the pass is complete, the flip becomes durable unless its block was rewritten. If recovery still
 * needs that block, P1 or P2 fails.
 */
final class ScrubFaults implements FaultGroup {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Set<SimulatedNode.Run> scrubbingRuns = new HashSet<>();

  ScrubFaults(FaultContext context) {
    cluster = context.cluster();
    random = context.random();
  }

  @Override
  public void registerFaults(FaultMix mix) {
    mix.register(Fault.SCRUB, node -> node.getRun().eventLoop.execute(() -> startPass(node)));
  }

  private void startPass(SimulatedNode node) {
    if (!scrubbingRuns.add(node.getRun())) {
      return;
    }
    RecordStore store = node.getNode().getStore();
    // The pass does not cover a commit in flight, whose blocks may already be synced.
    boolean isDamaged =
        random.nextBoolean() && !store.isCommitInFlight() && node.getDisk().addLatentError();
    cluster.trace("%s scrubs: isDamaged=%s", node, isDamaged);
    pollPass(node, store.getScrubber().requestPass(), isDamaged);
  }

  private void pollPass(SimulatedNode node, ScrubStatus startStatus, boolean isDamaged) {
    ScrubStatus status = node.getNode().getStore().getScrubber().getStatus();
    if (status.completedPass() < startStatus.requestedPass()) {
      node.getRun().eventLoop.schedule(POLL_NANOS, () -> pollPass(node, startStatus, isDamaged));
      return;
    }
    Invariant.SCRUB.check(
        isDamaged
            || cluster.getDurability().wasDamaged(node)
            || status.damageCount() == startStatus.damageCount(),
        "%s reports damage on an undamaged disk",
        node);
    scrubbingRuns.remove(node.getRun());
    node.getDisk().persistLatentErrors();
    Invariant.SCRUB.check(
        cluster.getDurability().recover(node).diskId() == node.getDiskId(),
        "%s would lose its disk at a restart, although its pass is complete",
        node);
  }
}
