package io.lumen.repair;

import io.lumen.network.Link;
import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.protocol.Versions;
import io.lumen.ring.Ring;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Requests an erasure after each delete of a co-replica. If this node has missed the tombstone and
 * the key was written again, it sees only an overwrite. See journal/erasure.md.
 *
 * <p>Invariant: a source's delete counts as covered only with an erasure that is requested after a
 * complete round of pulls from that source, which began after the delete. The deleted value has
 * then left this node's table.
 */
final class MissedDeletes {
  private static final String METADATA_KEY = "covered-deletes";
  private static final long NO_REPLY = -1;

  /** Two ring changes, of two epochs each, can replace both homes that have stored a delete. */
  private static final int REPLACEMENT_EPOCH_COUNT = 4;

  private final NodeContext context;

  /** The commit of each source through which its deletes are covered, by disk ID. */
  private final Map<Long, Long> coveredCommits = new TreeMap<>();

  /** The last delete of each source with no failed pull in this round, by disk ID. */
  private Map<Long, Long> reportedCommits = new TreeMap<>();

  /** The epoch of the last round that covered a source, or 0. */
  private int coveredEpoch;

  MissedDeletes(NodeContext context) {
    this.context = context;
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    if (stored != null) {
      var source = new ByteSource(stored);
      coveredEpoch = source.getInt();
      while (source.hasRemaining()) {
        coveredCommits.put(source.getLong(), source.getLong());
      }
    }
  }

  /** Call it before the round's first pull, whose requests then follow these on each link. */
  void startRound(List<Link> sourceLinks) {
    Map<Long, Long> commits = new TreeMap<>();
    reportedCommits = commits;
    if (context.currentRing.getFeatureLevel() < Versions.LAST_DELETE_LEVEL) {
      return;
    }
    for (Link link : sourceLinks.stream().filter(Link::isEstablished).toList()) {
      commits.put(link.getDiskId(), NO_REPLY);
      link.send(
          FrameType.GET_LAST_DELETE,
          Frame.EMPTY_BODY,
          (_, reply) -> {
            if (reply != null && reply.status() == Status.OK) {
              commits.replace(link.getDiskId(), new ByteSource(reply.body()).getLong());
            }
          });
    }
  }

  /** Reports that a pull of this round was skipped or cancelled. */
  void excludeSource(long diskId) {
    reportedCommits.remove(diskId);
  }

  void cancelRound() {
    reportedCommits.clear();
  }

  void finishRound() {
    reportedCommits.values().removeIf(commit -> commit == NO_REPLY);
    if (reportedCommits.isEmpty()) {
      return;
    }
    Ring ring = Objects.requireNonNull(context.currentRing.getRing());
    reportedCommits
        .entrySet()
        .removeIf(it -> it.getValue() <= coveredCommits.getOrDefault(it.getKey(), 0L));
    boolean mayHaveLostSources =
        coveredEpoch > 0 && ring.getEpoch() - coveredEpoch >= REPLACEMENT_EPOCH_COUNT;
    if (!reportedCommits.isEmpty() || mayHaveLostSources) {
      context.store.requestErasure();
    }
    if (!reportedCommits.isEmpty() || coveredEpoch != ring.getEpoch()) {
      storeCoverage(ring);
    }
  }

  private void storeCoverage(Ring ring) {
    coveredEpoch = ring.getEpoch();
    coveredCommits.putAll(reportedCommits);
    coveredCommits.keySet().removeIf(diskId -> ring.findMember(diskId) == null);
    var sink = new ByteSink().putInt(coveredEpoch);
    coveredCommits.forEach((diskId, commit) -> sink.putLong(diskId).putLong(commit));
    context.store.putMetadata(METADATA_KEY, sink.toArray());
    context.committer.requestCommit();
  }
}
