package io.lumen.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeState;
import io.lumen.protocol.KeyVersion;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that homes vote SAVED for one value of a version, and that no read returns another, before
 * or after. Only a recovery of the meter's partition excuses that.
 */
final class SavedValueChecker implements NodeListener {
  /** The time and the latest ring at the first attempt to write any value of a version. */
  record FirstWrite(long nanos, Ring ring) {}

  private record MeterVersion(Meter meter, KeyVersion version) {}

  private final SimulatedCluster cluster;
  private final Map<MeterVersion, FirstWrite> firstWrites = new HashMap<>();
  private final Map<SimulatedNode, MembershipView> checkedViews = new HashMap<>();

  /** When each disk was last DOWN in a view that has since been replaced. */
  private final Map<Long, Long> downNanosByDiskId = new HashMap<>();

  SavedValueChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Views are immutable, and each instance is read once.
  public void onTask(SimulatedNode node) {
    MembershipView view = node.getNode().getMembership().getView();
    MembershipView previous = checkedViews.put(node, view);
    if (previous != null && previous != view) {
      previous.getNodes().stream()
          .filter(it -> it.state() == NodeState.DOWN)
          .forEach(it -> downNanosByDiskId.put(it.diskId(), cluster.getSimulation().getNanos()));
    }
  }

  void recordAttempt(Version version) {
    firstWrites.computeIfAbsent(
        new MeterVersion(version.meter, version.keyVersion),
        _ -> new FirstWrite(cluster.getSimulation().getNanos(), cluster.getRings().getLatest()));
  }

  /** Call it when a read has returned {@code version}, or two homes hold it at the end. */
  void recordWinner(Version version) {
    version.hasWon = true;
    checkValues(version);
  }

  /** Call it after each change of {@link Version#isSavedByVote}. */
  void checkValues(Version version) {
    for (Version other : version.meter.findVersions(version.keyVersion)) {
      Invariant.SAVED_VALUE.check(
          other.equals(version)
              || version.isConflictMarker
              || !(contradicts(version, other) || contradicts(other, version))
              || mayBeReplaced(other),
          "a value of %s is SAVED, and another one is SAVED, is read or has spread",
          version);
    }
  }

  private static boolean contradicts(Version saved, Version other) {
    return saved.isSavedByVote && (other.isSavedByVote || other.hasWon);
  }

  /** Returns whether a recovery since the first write of its version lets another value win. */
  boolean mayBeReplaced(Version saved) {
    int epoch = getFirstWrite(saved).ring().getEpoch();
    return cluster.getRings().getRingsFrom(epoch).stream()
        .filter(ring -> ring.getKind() == Ring.Kind.RECOVERY)
        .flatMap(ring -> ring.getReplicaSet(saved.meter.partition).homes().stream())
        .anyMatch(home -> home.transition() == Member.Transition.LOST);
  }

  FirstWrite getFirstWrite(Version version) {
    return requireNonNull(firstWrites.get(new MeterVersion(version.meter, version.keyVersion)));
  }

  boolean wasDownSince(long diskId, long nanos) {
    return downNanosByDiskId.getOrDefault(diskId, Long.MIN_VALUE) >= nanos
        || checkedViews.values().stream()
            .map(view -> view.find(diskId))
            .anyMatch(node -> node != null && node.state() == NodeState.DOWN);
  }
}
