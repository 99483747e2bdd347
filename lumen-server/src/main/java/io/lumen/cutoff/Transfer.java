package io.lumen.cutoff;

import io.lumen.network.PageWindow;
import io.lumen.peer.LogText;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Versions;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.BackgroundBudget.Priority;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills partitions of one of a cut-off's spaces from the old homes of a replica set, page by page,
 * within one epoch. A pass skips the partitions that too few homes hold, and the next one tries
 * them again.
 *
 * <p>Invariant: a partition is complete only if each of its pages came from enough homes.
 */
final class Transfer {
  enum Kind {
    /** A new home takes over the open answers of two old homes. */
    COPY_OPEN,
    /** A restarted home merges those of the others, as its disk may have been rolled back. */
    REFRESH_OPEN,
    /** The owner of an attempt merges the open answers of at least two homes. */
    COMPUTE_RESULT,
    /** Any other home copies a result from one that has it. */
    COPY_RESULT;

    boolean fillsOpenSpace() {
      return this == COPY_OPEN || this == REFRESH_OPEN;
    }
  }

  /** What the transfers of a node share. The listeners are told of each page and each pass. */
  record Environment(
      NodeContext context,
      PeerLinks links,
      LocalCutoffs cutoffs,
      PageSource localSource,
      BackgroundBudget budget,
      PageWindow window,
      IntSupplier transferCount,
      Consumer<Transfer> stepListener,
      Runnable passListener) {}

  private static final Logger LOG = LoggerFactory.getLogger(Transfer.class);
  private static final long BUSY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long LEVEL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long FULL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final LocalCutoff local;
  final ReplicaSet set;
  final Kind kind;

  /** Whether the ring change waits for a pass. */
  final boolean isRequired;

  private final Environment environment;
  private final NodeContext context;
  private final BitSet pendingPartitions;
  private final SourceQuorum quorum;
  private @Nullable PageFetch fetch;
  private long position;
  private boolean isRunning;
  private boolean isCancelled;
  private boolean hasFinishedPass;

  Transfer(
      Environment environment,
      LocalCutoff local,
      ReplicaSet set,
      Kind kind,
      BitSet partitions,
      boolean isRequired) {
    this.environment = environment;
    this.local = local;
    this.set = set;
    this.kind = kind;
    this.isRequired = isRequired;
    context = environment.context();
    pendingPartitions = partitions;
    quorum = new SourceQuorum(context, local, set, kind, isRequired);
  }

  /** Returns whether a pass has ended, and its records are durable. */
  boolean hasFinishedPass() {
    return hasFinishedPass;
  }

  boolean isComplete() {
    return hasFinishedPass && pendingPartitions.isEmpty();
  }

  /** Returns whether it is a refresh that has not ended, and whose sources answer. */
  boolean isRefreshProgressing() {
    return kind == Kind.REFRESH_OPEN && !hasFinishedPass && (fetch == null || !fetch.isOverdue());
  }

  /** Returns whether this home, whose live records count already, still needs its pages. */
  boolean isDeficit() {
    return !isRequired
        && !pendingPartitions.isEmpty()
        && (kind == Kind.REFRESH_OPEN
            ? local.hasOpenSpace() && !hasAllAnswersLive()
            : local.cutoff.hasResult());
  }

  /** Returns the homes whose overdue pages delay a closing. A copy needs no particular DOWN one. */
  List<Member> findAwaitedHomes() {
    if (fetch == null || kind.fillsOpenSpace() || !local.cutoff.isUnclosed()) {
      return List.of();
    }
    return fetch.findOverdueSources().stream()
        .filter(it -> kind == Kind.COMPUTE_RESULT || !context.directory.isDown(it.diskId()))
        .toList();
  }

  void cancel() {
    isCancelled = true;
    closeFetch();
  }

  /** Begins a pass, or continues one. Call it periodically, once the live records are complete. */
  void resume() {
    if (fetch != null) {
      checkPages(fetch);
    } else if (!isRunning) {
      isRunning = true;
      if (kind == Kind.COPY_OPEN && !hasFinishedPass) {
        dropOwnEntries();
      }
      requestPages();
    }
  }

  /**
   * The live copy may have passed a losing value to the open space, where it would be a second
   * vote. A new home gets each write after an old quorum, so the pages have all that it has
   * acknowledged.
   */
  private void dropOwnEntries() {
    context.store.getSpaces().dropPartitions(local.getOpenSpaceId(), pendingPartitions);
  }

  private void requestPages() {
    if (isCancelled) {
      return;
    } else if (kind.fillsOpenSpace() && !local.hasOpenSpace()) {
      pendingPartitions.clear();
    } else if (kind.fillsOpenSpace() && hasAllAnswersLive()) {
      completePartitions(0, Positions.END);
    }
    int partition = pendingPartitions.nextSetBit(Positions.getPartition(position));
    if (partition < 0) {
      context.committer.runWhenFlushed(0, this::finishPass);
      return;
    }
    position = Math.max(position, Positions.getStart(partition));
    int maxBytes =
        Math.min(environment.budget().getStepBytes(), context.store.getCommitBufferBytes() / 16);
    var request =
        new Page.Request(
            local.cutoff.time(),
            kind == Kind.COPY_RESULT,
            position,
            PartitionSets.findRunEnd(pendingPartitions, position),
            environment.window().getPageSize(environment.transferCount().getAsInt(), maxBytes));
    fetch =
        new PageFetch(context, environment.links(), quorum.getSources(), request, this::checkPages);
  }

  /** After a recovery, the live records may lack acknowledged writes, so they give no new vote. */
  private boolean hasAllAnswersLive() {
    Ring ring = Objects.requireNonNull(context.currentRing.getRing());
    return !environment.cutoffs().hasStoredLaterTime(local.cutoff)
        && (kind == Kind.REFRESH_OPEN || !ring.hasRecoveredSince(local.cutoff.createdEpoch()));
  }

  private void finishPass() {
    position = 0;
    isRunning = false;
    hasFinishedPass = true;
    environment.passListener().run();
  }

  private void checkPages(PageFetch current) {
    switch (quorum.evaluatePages(current)) {
      case WAIT -> {}
      case MERGE -> mergePages(current);
      case SKIP -> {
        closeFetch();
        position =
            findMinEnd(
                current.getPages().values().stream().filter(it -> !it.isHeld()).toList(), current);
        requestPages();
      }
    }
  }

  private void closeFetch() {
    if (fetch != null) {
      fetch.close();
      fetch = null;
    }
  }

  private static long findMinEnd(List<Page> pages, PageFetch current) {
    return pages.stream().mapToLong(Page::end).reduce(current.request.to(), Math::min);
  }

  private void mergePages(PageFetch current) {
    MergedPage merged = computeMergedPage(current);
    // A copy cannot wait for every rejection, because its ring change may evict the silent home.
    boolean needsEveryHome = kind == Kind.COMPUTE_RESULT && merged.hasSingleVoterAnswer();
    if ((needsEveryHome && quorum.awaitsRunningHome(current))
        || (merged.hasUndecidedKey() && quorum.awaitsDecidingHome(current))) {
      return;
    }
    closeFetch();
    quorum.retainHolders(current);
    if (merged.markedKeys().isEmpty() || mayStoreMarkers()) {
      merged.markedKeys().forEach(key -> logConflict("Its reads of the cut-off fail", key));
      storeRecords(current, merged);
    } else {
      deferMarker(merged.markedKeys().getFirst());
    }
  }

  private MergedPage computeMergedPage(PageFetch current) {
    List<Page> pages = current.getHeldPages();
    long end = findMinEnd(pages, current);

    if (kind == Kind.COPY_RESULT) {
      return new MergedPage(
          end, pages.getFirst().records(), Frame.EMPTY_BODY, false, false, List.of());
    } else if (kind == Kind.COMPUTE_RESULT || pages.isEmpty()) {
      return PageMerger.computeResult(pages, end);
    }
    Page ownPage = environment.localSource().readRecords(local, current.request, end);
    return PageMerger.computeAdditions(pages, ownPage, kind);
  }

  /** Clients read a result, and only the ring's level keeps those of release 0.4.0 out. */
  private boolean mayStoreMarkers() {
    return kind == Kind.COMPUTE_RESULT
        ? context.currentRing.getFeatureLevel() >= Versions.LEVEL_5
        : context.mayCopyStoreMarkers();
  }

  /** A copy cannot wait for the feature level, because a member that it evicts delays that. */
  private void deferMarker(byte[] key) {
    logConflict("Below feature level 5, the closing waits, and a new home abstains", key);
    if (kind == Kind.COMPUTE_RESULT) {
      context.scheduler.schedule(LEVEL_RETRY_NANOS, this::requestPages);
    } else {
      String cause =
          "could not decide between two values of one version in partition %d, and has logged the key";
      environment.cutoffs().abstain(local, cause.formatted(Partitions.compute(key)));
      requestPages();
    }
  }

  private void logConflict(String effect, byte[] key) {
    LOG.warn(
        "A key has two values of one version. {}: cutoffTime={}, key={}",
        effect,
        local.cutoff.time(),
        LogText.escapeKey(key));
  }

  private void storeRecords(PageFetch current, MergedPage merged) {
    if (isCancelled || (kind.fillsOpenSpace() && !local.hasOpenSpace())) {
      requestPages();
      return;
    }
    int byteCount = merged.records().remaining() + merged.conflicts().remaining();
    Verdict verdict = byteCount == 0 ? Verdict.ADMITTED : admitRecords(byteCount);
    if (verdict == Verdict.BUSY) {
      context.committer.requestCommit();
      context.scheduler.schedule(BUSY_RETRY_NANOS, () -> storeRecords(current, merged));
    } else if (verdict == Verdict.ADMITTED) {
      int spaceId = kind.fillsOpenSpace() ? local.getOpenSpaceId() : local.getResultSpaceId();
      context.store.getSpaces().mergeRecords(spaceId, merged.records());
      context.store.getSpaces().mergeRecords(local.getConflictSpaceId(), merged.conflicts());
      local.scarceResource = "";
      position = merged.end();
      completePartitions(current.request.from(), merged.end());
      finishStep(current);
    } else if (kind.fillsOpenSpace()) {
      environment.cutoffs().abstainForCapacity(local, byteCount);
      requestPages();
    } else {
      String resource = environment.cutoffs().describeScarceResource(byteCount);
      if (isRequired && local.scarceResource.isEmpty()) {
        LOG.warn(
            "This new home lacks the {} to copy a cut-off: time={}, cutoffHeapBytes={}",
            resource,
            local.cutoff.time(),
            context.store.getSpaces().estimateHeapBytes());
      }
      local.scarceResource = resource;
      context.scheduler.schedule(FULL_RETRY_NANOS, this::requestPages);
    }
  }

  /** A new home must be able to hold a closed cut-off that an old one holds. */
  private Verdict admitRecords(int byteCount) {
    return context.store.getSpaces().hasCapacity(byteCount, isRequired && kind == Kind.COPY_RESULT)
        ? context.store.admitOverwrites(byteCount, Purpose.COPY)
        : Verdict.FULL;
  }

  /** Completes the pending partitions whose last position is in {@code [from, end)}. */
  private void completePartitions(long from, long end) {
    var completed = new BitSet();
    completed.set(Positions.getPartition(from), Positions.getPartition(end));
    completed.and(pendingPartitions);
    if (completed.isEmpty()) {
      return;
    }
    pendingPartitions.andNot(completed);
    if (kind.fillsOpenSpace()) {
      local.votingPartitions.or(completed);
      local.mergedPartitions.or(completed);
    } else {
      local.resultPartitions.or(completed);
    }
    environment.cutoffs().storeState();
  }

  private void finishStep(PageFetch current) {
    environment.stepListener().accept(this);
    context.committer.requestCommit();
    long latencyNanos = context.scheduler.getNanos() - current.startNanos;
    environment
        .window()
        .recordPage(
            environment.transferCount().getAsInt(),
            current.request.maxBytes(),
            position < current.request.to(),
            latencyNanos);
    long delayNanos =
        environment
            .budget()
            .finishStep(
                Priority.CATCH_UP,
                current.request.maxBytes(),
                latencyNanos,
                current.findMaxRoundTripNanos() + context.committer.getIntervalNanos());
    context.scheduler.schedule(delayNanos, this::requestPages);
  }
}
