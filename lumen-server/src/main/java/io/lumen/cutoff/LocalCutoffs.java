package io.lumen.cutoff;

import io.lumen.peer.NodeContext;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.ring.Cutoff;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.KeySpaces;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cut-offs of this node's ring, with their durable state.
 *
 * <p>Invariant: a change of that state is in the same commit as the records that it describes, and
 * the {@link OpenRule} applies to each cut-off that has an open space.
 */
final class LocalCutoffs {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCutoffs.class);
  private static final String METADATA_KEY = "cutoffs";

  private final NodeContext context;
  private final KeySpaces spaces;
  private final ResultDigests digests;
  private List<LocalCutoff> cutoffs = new ArrayList<>();
  private long diskId;
  private int epoch;

  LocalCutoffs(NodeContext context) {
    this.context = context;
    spaces = context.store.getSpaces();
    digests = new ResultDigests(context.store);
    byte[] stored = context.store.getMetadata(METADATA_KEY);
    if (stored != null) {
      var source = new ByteSource(stored);
      diskId = source.getLong();
      epoch = source.getInt();
      while (source.hasRemaining()) {
        cutoffs.add(LocalCutoff.decode(source));
      }
    }
  }

  /** Returns none outside the ring, where a directory only keeps them for its return. */
  List<LocalCutoff> getAll() {
    return diskId == context.getDiskId() && isMember() ? cutoffs : List.of();
  }

  @Nullable LocalCutoff findCutoff(long time) {
    return getAll().stream().filter(it -> it.cutoff.time() == time).findFirst().orElse(null);
  }

  /** Call it before any record is written under {@code ring}, and after a change of the disk ID. */
  void adoptRing(Ring ring) {
    List<Cutoff> entries = ring.getCutoffs().cutoffs();
    if (mayDeclareMove(ring)) {
      if (retainCutoffs(entries)) {
        storeState();
      }
    } else if (diskId != context.getDiskId() || epoch != ring.getEpoch()) {
      boolean wasEmpty = cutoffs.isEmpty();
      if (diskId != context.getDiskId() || !isMember()) {
        retainIntactResults(ring);
      }
      retainCutoffs(entries);
      if (isMember()) {
        adoptEntries(entries, ring.getKind() == Ring.Kind.RECOVERY);
      }
      diskId = context.getDiskId();
      epoch = ring.getEpoch();
      if (!wasEmpty || !cutoffs.isEmpty()) {
        storeState();
      }
    }
    digests.storeDigests(cutoffs);
    installOpenRule();
  }

  private boolean isMember() {
    return context.currentRing.findSelf() != null;
  }

  /**
   * Open answers count only under their disk ID, because they may be rolled back. A final result
   * never changes, so any directory that may return keeps it: a recovery may need that copy. The
   * caller drops the spaces of the removed cut-offs.
   */
  private void retainIntactResults(Ring ring) {
    boolean mayReturn = !ring.wasRemoved(context.getDiskId());
    cutoffs = cutoffs.stream().filter(it -> mayReturn && it.cutoff.hasResult()).toList();
    for (LocalCutoff local : cutoffs) {
      local.retainOnlyResults(digests.findIntactPartitions(local), spaces);
    }
  }

  /**
   * Outside the ring, drops the results once the homes' answers have allowed that for live records.
   */
  void dropResultsWithLiveRecords() {
    Ring ring = context.currentRing.getRing();
    if (ring != null
        && !isMember()
        && !mayDeclareMove(ring)
        && context.store.getRecordCount() == 0
        && !context.hasMemberWithOwnName()
        && retainCutoffs(List.of())) {
      storeState();
      context.committer.requestCommit();
    }
  }

  /** Returns whether a restart with --moved would make this copy the member that has its state. */
  private boolean mayDeclareMove(Ring ring) {
    return !isMember()
        && context.store.findOriginalDiskId().equals(OptionalLong.of(diskId))
        && ring.findMember(diskId) != null;
  }

  /** Drops the cut-offs that {@code entries} lacks, and returns whether there were any. */
  private boolean retainCutoffs(List<Cutoff> entries) {
    int previousCount = cutoffs.size();
    cutoffs =
        cutoffs.stream()
            .filter(local -> entries.stream().anyMatch(it -> isSame(local, it)))
            .toList();
    for (int spaceId : spaces.getSpaceIds()) {
      if (cutoffs.stream().noneMatch(local -> local.getSpaceIds().contains(spaceId))) {
        spaces.dropPartitions(spaceId, PartitionSets.fromRanges(List.of(PartitionRange.ALL)));
      }
    }
    return cutoffs.size() < previousCount;
  }

  /** In a recovery, a joining node is a source of final results, whichever partitions it takes. */
  private void adoptEntries(List<Cutoff> entries, boolean isRecovery) {
    List<LocalCutoff> retained = cutoffs;
    BitSet ownPartitions = findOwnPartitions(_ -> true);
    BitSet oldHomePartitions = findOwnPartitions(this::isOldHome);
    cutoffs = new ArrayList<>();
    for (Cutoff entry : entries) {
      LocalCutoff local =
          retained.stream()
              .filter(it -> isSame(it, entry))
              .findFirst()
              .orElseGet(() -> learnCutoff(entry, oldHomePartitions));
      var keptPartitions = (BitSet) ownPartitions.clone();
      if (isRecovery && entry.hasResult()) {
        keptPartitions.or(local.resultPartitions);
      }
      local.adoptEntry(entry, keptPartitions, oldHomePartitions, spaces);
      cutoffs.add(local);
    }
  }

  private static boolean isSame(LocalCutoff local, Cutoff entry) {
    return local.cutoff.time() == entry.time()
        && local.cutoff.createdEpoch() == entry.createdEpoch();
  }

  private LocalCutoff learnCutoff(Cutoff entry, BitSet oldHomePartitions) {
    var local = new LocalCutoff(entry);
    if (!hasStoredLaterTime(entry)) {
      local.votingPartitions.or(oldHomePartitions);
    } else if (entry.isUnclosed() && !oldHomePartitions.isEmpty()) {
      dropOpenSpace(local, "had stored a later reading before it learned of the cut-off");
    }
    return local;
  }

  /** Without such a record, each live record is the open answer, whatever came before it. */
  boolean hasStoredLaterTime(Cutoff entry) {
    return context.store.getHighestTime().getUnixSeconds() > entry.time();
  }

  boolean isOldHome(ReplicaSet set) {
    return ReplicaSet.isOldHome(set.findHome(context.getDiskId()));
  }

  private BitSet findOwnPartitions(Predicate<ReplicaSet> filter) {
    return PartitionSets.fromRanges(
        context.currentRing.getOwnSets().stream()
            .filter(filter)
            .flatMap(set -> set.ranges().stream())
            .toList());
  }

  /** Frees the open space, so that the live records keep their capacity. */
  void abstainForCapacity(LocalCutoff local, int recordBytes) {
    abstain(local, "lacked the " + describeScarceResource(recordBytes));
  }

  void abstain(LocalCutoff local, String cause) {
    dropOpenSpace(local, cause);
    storeState();
    installOpenRule();
  }

  /**
   * Votes again, as if this home had just learned of the cut-off, if its time is ahead and no later
   * reading remains. Returns whether it does. After a recovery, the coordinator lists it again.
   */
  boolean tryEndAbstention(LocalCutoff local, Ring ring) {
    Cutoff cutoff = local.cutoff;
    if (local.hasOpenSpace()
        || cutoff.getState(context.clocks.getUnixMillis()) != Cutoff.State.SCHEDULED
        || hasStoredLaterTime(cutoff)
        || !ring.isStable()
        || ring.hasRecoveredSince(cutoff.createdEpoch())) {
      return false;
    }
    LOG.info("This node no longer abstains from a cut-off: time={}", cutoff.time());
    local.abstentionCause = "";
    local.votingPartitions.or(findOwnPartitions(this::isOldHome));
    storeState();
    installOpenRule();
    return true;
  }

  /** Returns what is lacking for records of this size. */
  String describeScarceResource(int recordBytes) {
    return spaces.hasMemory(recordBytes, false) && !context.store.isTableFull()
        ? "disk space"
        : "memory";
  }

  private void dropOpenSpace(LocalCutoff local, String cause) {
    LOG.warn(
        "This node abstains from a cut-off, because it {}: time={}", cause, local.cutoff.time());
    local.abstain(cause, spaces);
  }

  private void installOpenRule() {
    List<LocalCutoff> open = cutoffs.stream().filter(LocalCutoff::hasOpenSpace).toList();
    context.store.setApplyHook(
        open.isEmpty() ? null : new OpenRule(open, spaces, this::abstainForCapacity));
  }

  /** Adds the state to the open commit. The caller requests that commit. */
  void storeState() {
    var sink = new ByteSink().putLong(diskId).putInt(epoch);
    cutoffs.forEach(local -> local.encode(sink));
    context.store.putMetadata(METADATA_KEY, sink.toArray());
    digests.storeDigests(cutoffs);
  }
}
