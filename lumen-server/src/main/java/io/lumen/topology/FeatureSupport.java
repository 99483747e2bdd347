package io.lumen.topology;

import io.lumen.membership.TopologyReport;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.storage.StorageException;

/**
 * Records on this node's disk the feature level that every later run must support. A member records
 * a level only once all members support it, so an unfinished upgrade can be rolled back.
 *
 * <p>Invariant: a level is reported only after it is durable, and a ring's level is recorded no
 * later than the ring.
 */
public final class FeatureSupport {
  private static final String METADATA_KEY = "feature-level";

  private final NodeContext context;
  private int writtenLevel;
  private int durableLevel;

  /**
   * Reads the recorded level.
   *
   * @throws StorageException if this release does not support it
   */
  public FeatureSupport(NodeContext context) {
    this.context = context;
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    durableLevel =
        stored == null ? Ring.INITIAL_FEATURE_LEVEL : new ByteSource(stored).getUnsignedShort();
    writtenLevel = durableLevel;
    int supportedLevel = context.getVersions().supportedFeatureLevel();
    if (durableLevel > supportedLevel) {
      throw new StorageException(
          "The data directory needs a later release of Lumen: requiredFeatureLevel=%d, supportedFeatureLevel=%d"
              .formatted(durableLevel, supportedLevel));
    }
  }

  public int getRecordedLevel() {
    return durableLevel;
  }

  /** This release writes the formats of level 4 in any ring, so it allows no rollback below it. */
  public void onRingChanged(Ring ring) {
    int usedLevel =
        Math.min(Versions.GENERATION_LEVEL, context.getVersions().supportedFeatureLevel());
    recordLevel(Math.max(usedLevel, ring.getFeatureLevel()));
  }

  /**
   * Records the highest level that the members support; see {@link NodeContext#findCommonLevel}. An
   * abort may keep a leaving member of an earlier release, so while one leaves, that happens only
   * once a new home needs a conflict marker. The others then follow its report.
   */
  public void recordCommonLevel(Ring ring) {
    if (ring.getMembers().stream().anyMatch(Member::isLeaving)
        && !context.currentRing.hasMarkerRequest()
        && !hasMemberAhead(ring)) {
      return;
    }
    recordLevel(
        Math.min(
            context.getVersions().supportedFeatureLevel(),
            context.findCommonLevel(ring, TopologyReport::supportedFeatureLevel)));
  }

  private boolean hasMemberAhead(Ring ring) {
    return ring.getMembers().stream()
        .map(member -> context.directory.getView().find(member.diskId()))
        .anyMatch(node -> node != null && node.report().recordedFeatureLevel() > writtenLevel);
  }

  private void recordLevel(int level) {
    if (level > writtenLevel) {
      writtenLevel = level;
      context.store.putMetadata(METADATA_KEY, new ByteSink().putShort(level).toArray());
      context.committer.runWhenFlushed(0, () -> durableLevel = level);
    }
  }
}
