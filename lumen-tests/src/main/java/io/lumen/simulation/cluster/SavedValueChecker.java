package io.lumen.simulation.cluster;

import io.lumen.membership.MembershipView;
import io.lumen.membership.NodeState;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no other value of a meter's last version follows the one that was SAVED. That holds
 * from feature level 4 on, unless the meter's homes change, or one was ever DOWN or lost its disk.
 */
final class SavedValueChecker implements NodeListener {
  /** {@code ring} was the latest one when the write began. */
  record SavedValue(Version version, Ring ring) {}

  private final SimulatedCluster cluster;
  private final Map<Meter, SavedValue> savedValues = new HashMap<>();
  private final Map<SimulatedNode, MembershipView> checkedViews = new HashMap<>();
  private final Set<Long> downDiskIds = new HashSet<>();

  SavedValueChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Views are immutable, and each instance is read once.
  public void onTask(SimulatedNode node) {
    MembershipView view = node.getNode().getMembership().getView();
    if (checkedViews.put(node, view) != view) {
      view.getNodes().stream()
          .filter(it -> it.state() == NodeState.DOWN)
          .forEach(it -> downDiskIds.add(it.diskId()));
    }
  }

  void recordSaved(Version version, Ring ringAtStart) {
    if (version.keyVersion.equals(version.meter.getLastVersion())) {
      checkValue(findSavedValue(version.meter), version, "is SAVED");
      savedValues.put(version.meter, new SavedValue(version, ringAtStart));
    }
  }

  @Nullable SavedValue findSavedValue(Meter meter) {
    return savedValues.get(meter);
  }

  /** Checks {@code observed}, which a request or an inspection has shown after {@code saved}. */
  void checkValue(@Nullable SavedValue saved, Version observed, String occasion) {
    if (saved != null
        && !saved.version().equals(observed)
        && saved.version().keyVersion.equals(observed.keyVersion)
        && observed.keyVersion.equals(observed.meter.getLastVersion())) {
      Invariant.SAVED_VALUE.check(
          mayBeReplaced(saved), "another value of %s %s after the SAVED one", observed, occasion);
    }
  }

  private boolean mayBeReplaced(SavedValue saved) {
    Meter meter = saved.version().meter;
    var set = cluster.getRings().getLatest().getReplicaSet(meter.partition);
    return saved.ring().getFeatureLevel() < Versions.GENERATION_LEVEL
        || !saved.ring().isStable()
        || set.hasChangedSince(saved.ring().getEpoch())
        || set.homes().stream()
            .map(Member::diskId)
            .anyMatch(it -> downDiskIds.contains(it) || cluster.getDurability().wasLost(it));
  }
}
