package io.lumen.repair;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Requests an erasure after each delete of a co-replica. If this node has missed the tombstone and
 * the key was written again, it sees only an overwrite. See journal/decisions/erasure.md.
 *
 * <p>Invariant: a source's delete counts as covered only with an erasure that is requested after a
 * complete round of pulls from that source, which began after the delete. The deleted value has
 * then left this node's table.
 */
final class MissedDeletes {
  private static final String METADATA_KEY = "covered-deletes";
  private static final String SOURCE_EPOCHS_KEY = "covered-source-epochs";
  private static final int INITIAL_EPOCH = 1;
  private static final Report NO_REPLY = new Report(0, -1, new BitSet());

  /** Two ring changes, of two epochs each, can replace both homes that have stored a delete. */
  private static final int REPLACEMENT_EPOCH_COUNT = 4;

  /** A source's ring epoch, its last delete, and the partitions in which it has uncovered ones. */
  private record Report(int epoch, long commit, BitSet partitions) {}

  private final NodeContext context;
  private final PeerLinks links;

  /** The commit of each source through which its deletes are covered, by disk ID. */
  private final Map<Long, Long> coveredCommits = new TreeMap<>();

  /** The epoch of the last round that covered each source, by disk ID. */
  private final Map<Long, Integer> sourceEpochs = new TreeMap<>();

  /** The last delete of each source with no failed pull in this round, by disk ID. */
  private Map<Long, Report> reports = new TreeMap<>();

  /** The sources of this round with a record that did not fit, or a set without a quorum. */
  private final Set<Long> refusedSourceIds = new TreeSet<>();

  /** The last delete of each such source for which the other values' erasure was requested. */
  private final Map<Long, Long> postponedCommits = new TreeMap<>();

  /** The sources of this round whose ordinary pull has left an earlier value in the table. */
  private final Set<Long> incompleteSourceIds = new TreeSet<>();

  /** The epoch of the last round that covered a source, or 0. */
  private int coveredEpoch;

  MissedDeletes(NodeContext context, PeerLinks links) {
    this.context = context;
    this.links = links;
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    if (stored != null) {
      var source = new ByteSource(stored);
      coveredEpoch = source.getInt();
      while (source.hasRemaining()) {
        coveredCommits.put(source.getLong(), source.getLong());
      }
    }
    byte[] storedEpochs = context.store.getMetadata(SOURCE_EPOCHS_KEY);
    if (storedEpochs != null) {
      var source = new ByteSource(storedEpochs);
      while (source.hasRemaining()) {
        sourceEpochs.put(source.getLong(), source.getInt());
      }
    }
  }

  /** Call it before the round's first pull, whose requests then follow these on each link. */
  void startRound(List<Long> sourceDiskIds) {
    Map<Long, Report> roundReports = new TreeMap<>();
    reports = roundReports;
    refusedSourceIds.clear();
    incompleteSourceIds.clear();
    for (long diskId : sourceDiskIds) {
      roundReports.put(diskId, NO_REPLY);
      links.call(
          diskId,
          FrameType.GET_LAST_DELETE,
          new ByteSink().putLong(coveredCommits.getOrDefault(diskId, 0L)).toBuffer(),
          (_, reply) -> {
            if (reply != null
                && reply.status() == Status.OK
                && reply.epoch() <= context.currentRing.getEpoch()) {
              var source = new ByteSource(reply.body());
              roundReports.replace(
                  diskId,
                  new Report(reply.epoch(), source.getLong(), BitSet.valueOf(source.getBytes())));
            } else {
              roundReports.remove(diskId);
            }
          });
    }
  }

  boolean isAwaitingReports() {
    return reports.containsValue(NO_REPLY);
  }

  /** Returns whether the source has answered in this round, and had no newer ring. */
  boolean hasReported(long diskId) {
    return !reports.getOrDefault(diskId, NO_REPLY).equals(NO_REPLY);
  }

  /** Returns the partitions of {@code set} that have records, and perhaps an uncovered delete. */
  List<PartitionRange> findUncoveredRanges(ReplicaSet set, long diskId) {
    BitSet partitions = reports.getOrDefault(diskId, NO_REPLY).partitions();
    return set.ranges().stream()
        .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
        .filter(partition -> partitions.get(partition) || mayHaveLostSources())
        .mapToObj(partition -> new PartitionRange(partition, partition))
        .filter(it -> context.store.countRecords(it.getStartPosition(), it.getEndPosition()) > 0)
        .toList();
  }

  /** Reports that a pull of this round was skipped or cancelled. */
  void excludeSource(long diskId) {
    reports.remove(diskId);
  }

  /** Reports that a value which the source may have deleted has stayed in the table. */
  void postponeCoverage(long diskId) {
    refusedSourceIds.add(diskId);
  }

  /** Reports that an ordinary pull from {@code diskId} had no space for a stored key's version. */
  void recordIncompletePull(long diskId) {
    incompleteSourceIds.add(diskId);
  }

  void cancelRound() {
    reports.clear();
    postponedCommits.clear();
  }

  void finishRound() {
    reports.values().removeIf(NO_REPLY::equals);
    if (reports.isEmpty()) {
      return;
    }
    Ring ring = Objects.requireNonNull(context.currentRing.getRing());
    List<Long> coveredSourceIds =
        reports.keySet().stream()
            .filter(diskId -> !refusedSourceIds.contains(diskId))
            .filter(diskId -> !incompleteSourceIds.contains(diskId))
            .toList();
    int lowestEpoch = reports.values().stream().mapToInt(Report::epoch).min().orElseThrow();
    reports
        .entrySet()
        .removeIf(it -> it.getValue().partitions().isEmpty() && !sharesChangedSet(it.getKey()));
    incompleteSourceIds.stream()
        .filter(diskId -> reports.getOrDefault(diskId, NO_REPLY).partitions().isEmpty())
        .forEach(this::postponeCoverage);
    if (mayHaveLostSources()) {
      context.deferredErasure.deferErasure();
    }
    for (long diskId : refusedSourceIds) {
      Report report = reports.remove(diskId);
      if (report != null
          && !Objects.equals(postponedCommits.put(diskId, report.commit()), report.commit())) {
        requestErasure(report);
      }
    }
    reports.values().forEach(this::requestErasure);
    if (!reports.isEmpty() || coveredEpoch != ring.getEpoch()) {
      storeCoverage(ring);
    }
    storeSourceEpochs(ring, coveredSourceIds);
    // A round covers no delete in a partition that this node has yet to drop.
    if (refusedSourceIds.isEmpty()
        && coveredSourceIds.containsAll(links.getCoReplicaDiskIds())
        && !context.hasRecordsOfOtherHomes(ring)) {
      context.deferredErasure.setCoveredEpoch(lowestEpoch);
    }
  }

  /** A report without partitions comes from a changed set, in which a delete is only possible. */
  private void requestErasure(Report report) {
    if (report.partitions().isEmpty()) {
      context.deferredErasure.deferErasure();
    } else {
      context.store.requestErasure();
    }
  }

  /**
   * Returns whether the homes of a set that this node shares with {@code diskId} have changed since
   * that source was covered. A new home copies only current versions, so it reports no earlier
   * delete. The joint epoch of a change keeps the old homes.
   */
  private boolean sharesChangedSet(long diskId) {
    int sourceEpoch = sourceEpochs.getOrDefault(diskId, INITIAL_EPOCH);
    return context.currentRing.getOwnSets().stream()
        .filter(set -> ReplicaSet.isOldHome(set.findHome(context.getDiskId())))
        .filter(set -> ReplicaSet.isOldHome(set.findHome(diskId)))
        .anyMatch(set -> set.hasChangedSince(set.isMoving() ? sourceEpoch + 1 : sourceEpoch));
  }

  private void storeSourceEpochs(Ring ring, List<Long> diskIds) {
    if (diskIds.stream()
        .allMatch(diskId -> sourceEpochs.getOrDefault(diskId, INITIAL_EPOCH) == ring.getEpoch())) {
      return;
    }
    diskIds.forEach(diskId -> sourceEpochs.put(diskId, ring.getEpoch()));
    sourceEpochs.keySet().removeIf(diskId -> ring.findMember(diskId) == null);
    var sink = new ByteSink();
    sourceEpochs.forEach((diskId, epoch) -> sink.putLong(diskId).putInt(epoch));
    context.store.putMetadata(SOURCE_EPOCHS_KEY, sink.toArray());
    context.committer.requestCommit();
  }

  private boolean mayHaveLostSources() {
    return coveredEpoch > 0
        && context.currentRing.getEpoch() - coveredEpoch >= REPLACEMENT_EPOCH_COUNT;
  }

  private void storeCoverage(Ring ring) {
    coveredEpoch = ring.getEpoch();
    reports.forEach((diskId, report) -> coveredCommits.merge(diskId, report.commit(), Math::max));
    postponedCommits.keySet().removeIf(diskId -> ring.findMember(diskId) == null);
    coveredCommits.keySet().removeIf(diskId -> ring.findMember(diskId) == null);
    var sink = new ByteSink().putInt(coveredEpoch);
    coveredCommits.forEach((diskId, commit) -> sink.putLong(diskId).putLong(commit));
    context.store.putMetadata(METADATA_KEY, sink.toArray());
    context.committer.requestCommit();
  }
}
