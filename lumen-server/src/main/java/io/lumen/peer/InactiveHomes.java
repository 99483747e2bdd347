package io.lumen.peer;

import io.lumen.membership.Membership;
import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.membership.VoteReport;
import io.lumen.network.Address;
import io.lumen.network.Link;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proves that an unreachable co-replica holds no saved write that a rollback of this disk has lost.
 *
 * <p>Invariant: a co-replica's vote count is stored only by a node that has caught up, and only
 * after every round with one of those votes has timed out. If that run still reports the same
 * count, each later quorum with this disk also had the third home, which the catch-up pulls from.
 *
 * <p>It also recognizes a co-replica whose disk has been replaced while all nodes were stopped.
 */
public final class InactiveHomes {
  private static final String METADATA_KEY = "inactive-homes";

  private final NodeContext context;
  private final Membership membership;
  private final List<Address> storedAddresses;
  private final Map<Long, VoteReport.Count> storedCountsByDiskId = new LinkedHashMap<>();

  /** {@code storedAddresses} are those at which an earlier run has known the co-replicas. */
  public InactiveHomes(NodeContext context, Membership membership, List<Address> storedAddresses) {
    this.storedAddresses = storedAddresses;
    this.context = context;
    this.membership = membership;
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    for (var source = new ByteSource(stored == null ? new byte[0] : stored);
        source.hasRemaining(); ) {
      storedCountsByDiskId.put(
          source.getLong(), new VoteReport.Count(source.getLong(), source.getLong()));
    }
  }

  /** Stores the vote counts of these co-replicas. Call it only while this node votes everywhere. */
  public void storeVoteCounts(Iterable<Long> unreachableDiskIds) {
    boolean hasChanged = false;
    for (long diskId : unreachableDiskIds) {
      VoteReport report = findCurrentReport(diskId);
      if (report != null
          && context.scheduler.getNanos() - report.firstArrivalNanos()
              > Link.REQUEST_TIMEOUT_NANOS) {
        hasChanged |= !report.count().equals(storedCountsByDiskId.put(diskId, report.count()));
      }
    }
    if (hasChanged) {
      storedCountsByDiskId.keySet().retainAll(context.copyCounts.getCoReplicaDiskIds());
      var sink = new ByteSink();
      storedCountsByDiskId.forEach(
          (diskId, count) -> sink.putLong(diskId).putLong(count.runId()).putLong(count.value()));
      context.store.putMetadata(METADATA_KEY, sink.toArray());
      context.committer.requestCommit();
    }
  }

  /** Returns whether the heartbeats of {@code diskId} still report the stored vote count. */
  public boolean isInactive(long diskId) {
    VoteReport report = findCurrentReport(diskId);
    return report != null && report.count().equals(storedCountsByDiskId.get(diskId));
  }

  /**
   * Returns whether gossip has not shown {@code home}, but another disk with its name at a stored
   * address. With the address of {@code home} in gossip, that would give a DOWN verdict at once.
   */
  public boolean isReplaced(NodeInfo home) {
    return !home.hasAddress()
        && membership.getView().getNodes().stream()
            .filter(node -> node.name().equals(home.name()) && node.state() != NodeState.DOWN)
            .anyMatch(node -> storedAddresses.contains(node.address()));
  }

  /**
   * Returns null for a silent node that no helper hears: it may have voted since its last report.
   */
  private @Nullable VoteReport findCurrentReport(long diskId) {
    NodeInfo node = membership.getView().find(diskId);
    VoteReport report = membership.findVoteReport(diskId);
    return node == null
            || report == null
            || (node.isSilent() && context.scheduler.getNanos() - report.relayExpiryNanos() >= 0)
            || node.runId() != report.count().runId()
        ? null
        : report;
  }
}
