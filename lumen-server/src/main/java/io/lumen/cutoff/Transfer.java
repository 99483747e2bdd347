package io.lumen.cutoff;

import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Positions;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.BackgroundBudget.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
      PageMerger merger,
      BackgroundBudget budget,
      Consumer<Transfer> stepListener,
      Runnable passListener) {}

  private static final long BUSY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long FULL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final LocalCutoff local;
  final ReplicaSet set;
  final Kind kind;

  /** Whether the ring change waits for a pass. */
  final boolean isRequired;

  private final Environment environment;
  private final NodeContext context;
  private final BitSet pendingPartitions;
  private final List<Member> allSources;

  /** The sources that have sufficed for the previous page. */
  private List<Member> sources;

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
    allSources =
        set.homes().subList(0, Ring.RACK_COUNT).stream()
            .filter(home -> home.transition() != Member.Transition.LOST)
            .filter(home -> kind == Kind.COMPUTE_RESULT || home.diskId() != context.getDiskId())
            .toList();
    sources = allSources;
  }

  /** Returns whether a pass has ended, and its records are durable. */
  boolean hasFinishedPass() {
    return hasFinishedPass;
  }

  boolean isComplete() {
    return hasFinishedPass && pendingPartitions.isEmpty();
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
      requestPages();
    }
  }

  private void requestPages() {
    if (isCancelled) {
      return;
    } else if (kind.fillsOpenSpace() && !local.hasOpenSpace()) {
      pendingPartitions.clear();
    } else if (kind.fillsOpenSpace() && !environment.cutoffs().hasStoredLaterTime(local.cutoff)) {
      completePartitions(0, Positions.END);
    }
    int partition = pendingPartitions.nextSetBit(Positions.getPartition(position));
    if (partition < 0) {
      context.committer.runWhenFlushed(0, this::finishPass);
      return;
    }
    position = Math.max(position, Positions.getStart(partition));
    var request =
        new Page.Request(
            local.cutoff.time(),
            kind == Kind.COPY_RESULT,
            position,
            PartitionSets.findRunEnd(pendingPartitions, position),
            Math.min(
                environment.budget().getStepBytes(), context.store.getCommitBufferBytes() / 16));
    fetch = new PageFetch(context, environment.links(), sources, request, this::checkPages);
  }

  private void finishPass() {
    position = 0;
    isRunning = false;
    hasFinishedPass = true;
    environment.passListener().run();
  }

  private int getRequiredSourceCount() {
    return switch (kind) {
      case REFRESH_OPEN -> 0;
      case COPY_RESULT -> 1;
      case COPY_OPEN, COMPUTE_RESULT -> ReplicaSet.QUORUM_SIZE;
    };
  }

  /** A third open answer decides between two values, and covers for a rolled-back disk. */
  private boolean awaitsFurtherSources(PageFetch current) {
    return kind != Kind.COPY_RESULT
        && !current.isSettled()
        && (kind == Kind.REFRESH_OPEN || !current.isOverdue());
  }

  private void checkPages(PageFetch current) {
    Map<Member, Page> pages = current.getPages();
    List<Member> holders =
        pages.entrySet().stream()
            .filter(it -> it.getValue().isHeld())
            .map(Map.Entry::getKey)
            .toList();
    if (holders.size() >= getRequiredSourceCount()) {
      if (!awaitsFurtherSources(current)) {
        closeFetch();
        sources =
            kind == Kind.REFRESH_OPEN
                ? allSources
                : allSources.stream().filter(holders::contains).toList();
        mergePages(current, pages.values().stream().filter(Page::isHeld).toList());
      }
    } else if (current.isSettled() && sources.equals(allSources) && maySkip(pages.size())) {
      closeFetch();
      position = findMinEnd(pages.values().stream().filter(it -> !it.isHeld()).toList(), current);
      requestPages();
    } else if (current.isOverdue() || (current.isSettled() && !sources.equals(allSources))) {
      closeFetch();
      sources = allSources;
      requestPages();
    }
  }

  /** A ring change loses what it skips, so that needs the answers of a quorum, if there is one. */
  private boolean maySkip(int answerCount) {
    return !isRequired || answerCount >= Math.min(ReplicaSet.QUORUM_SIZE, allSources.size());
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

  private void mergePages(PageFetch current, List<Page> heldPages) {
    List<Page> pages = new ArrayList<>(heldPages);
    int omittedPageMask = 0;
    if (kind.fillsOpenSpace() && !pages.isEmpty()) {
      // What this home answers already needs no entry.
      omittedPageMask = 1 << pages.size();
      ByteBuffer ownPage =
          environment
              .localSource()
              .encodeRecords(local, current.request, findMinEnd(pages, current))
              .toBuffer();
      pages.add(Page.decode(new ByteSource(ownPage), current.request));
    }
    long end = findMinEnd(pages, current);
    storeRecords(
        current,
        kind == Kind.COPY_RESULT
            ? pages.getFirst().records()
            : environment.merger().mergePages(pages, end, omittedPageMask),
        end);
  }

  private void storeRecords(PageFetch current, ByteBuffer records, long end) {
    if (isCancelled || (kind.fillsOpenSpace() && !local.hasOpenSpace())) {
      requestPages();
      return;
    }
    int byteCount = records.remaining();
    Verdict verdict = byteCount == 0 ? Verdict.ADMITTED : admitRecords(byteCount);
    if (verdict == Verdict.BUSY) {
      context.committer.requestCommit();
      context.scheduler.schedule(BUSY_RETRY_NANOS, () -> storeRecords(current, records, end));
    } else if (verdict == Verdict.ADMITTED) {
      int spaceId = kind.fillsOpenSpace() ? local.getOpenSpaceId() : local.getResultSpaceId();
      context.store.getSpaces().mergeRecords(spaceId, records);
      local.scarceResource = "";
      position = end;
      completePartitions(current.request.from(), end);
      finishStep(current);
    } else if (kind.fillsOpenSpace()) {
      environment.cutoffs().abstainForCapacity(local, byteCount);
      requestPages();
    } else {
      local.scarceResource = environment.cutoffs().describeScarceResource(byteCount);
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
    long delayNanos =
        environment
            .budget()
            .finishStep(
                Priority.CATCH_UP,
                current.request.maxBytes(),
                context.scheduler.getNanos() - current.startNanos,
                context.committer.getIntervalNanos());
    context.scheduler.schedule(delayNanos, this::requestPages);
  }
}
