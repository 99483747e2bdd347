package io.lumen.repair;

import io.lumen.membership.NodeInfo;
import io.lumen.membership.NodeState;
import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.peer.InactiveHomes;
import io.lumen.peer.NodeContext;
import io.lumen.peer.PeerLinks;
import io.lumen.peer.StepQueue.Urgency;
import io.lumen.peer.VotingState;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Versions;
import io.lumen.repair.Fingerprinter.Scope;
import io.lumen.ring.Member;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.status.CatchUpProgress;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.BackgroundBudget.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what a node must hold before it votes as an old home, or reports ready as a new one. It
 * is never paused, and yields to live traffic only while the other homes can form a quorum.
 *
 * <ul>
 *   <li>After a start, it pulls from both other homes; once one is complete, it skips the other
 *       after 2 s without progress, unless that one is live and unreachable. It then gets that
 *       one's records through the other ({@link IndirectPull}).
 *   <li>A new home pulls from two of the three old homes.
 *   <li>In a recovery, each remaining home pulls from all other members ({@link RecoverySources}).
 * </ul>
 *
 * <p>Invariant: while two old homes remain, no other node's value replaces one that they hold for
 * the same sequence. A new home that may have such a value first adopts those of one old home.
 *
 * <p>The ring says which copies are due. After a restart they begin anew, but only fingerprints are
 * sent again.
 */
public final class CatchUp {
  private static final long SKIP_SOURCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A small pull is followed by the next source, so that records cross once, unless it stalls. */
  private static final long NEXT_SOURCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** At this {@link Pull#getSlowStepCount}, an unused source replaces the current one. */
  private static final int MAX_SLOW_STEPS = 8;

  /** A source of a recovery is reported after this time without progress. */
  private static final long REPORT_SOURCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** With fewer records, the first steps of two more pulls cost more than they save. */
  public static final int MIN_SPLIT_RECORD_COUNT = 100_000;

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final NodeContext context;
  private final VotingState voting;
  private final PeerLinks links;
  private final InactiveHomes inactiveHomes;
  private final int minSplitRecordCount;
  private final Runnable progressListener;
  private final BackgroundBudget budget;
  private final RandomGenerator hashKeySource;
  private final CopyStepCounter copySteps;
  private final ConflictWriter conflictWriter;
  private final List<Task> tasks = new ArrayList<>();
  private int plannedPartitionCount;
  private int copiedEpoch;
  private boolean isRetryScheduled;

  /** When every round with a vote that this disk may have lost has ended. */
  private long earlierVotesExpiryNanos;

  /** The tasks run concurrently with one step size, so the largest replica set sets their rate. */
  private long largestSetBytes;

  public CatchUp(
      NodeContext context,
      VotingState voting,
      PeerLinks links,
      InactiveHomes inactiveHomes,
      int minSplitRecordCount,
      Runnable progressListener) {
    hashKeySource = new SplittableRandom(context.runId);
    this.context = context;
    this.voting = voting;
    this.links = links;
    this.inactiveHomes = inactiveHomes;
    this.minSplitRecordCount = minSplitRecordCount;
    this.progressListener = progressListener;
    copySteps = new CopyStepCounter(context);
    conflictWriter = new ConflictWriter(context);
    budget = context.store.createBackgroundBudget();
  }

  /** Returns the last joint epoch for which all of this node's copies are durable, or 0. */
  public int getCopiedEpoch() {
    return copiedEpoch;
  }

  /** Returns how many requests of ring changes' copies have succeeded, also in earlier runs. */
  public int getCopyStepCount() {
    return copySteps.getStepCount();
  }

  /** Returns the work since the last {@link #restart}, and the part of it that remains. */
  public CatchUpProgress getProgress() {
    Map<ReplicaSet, Double> pendingCounts = new LinkedHashMap<>();
    tasks.forEach(task -> pendingCounts.merge(task.replicaSet, task.countPending(), Math::max));
    double pendingCount = pendingCounts.values().stream().mapToDouble(it -> it).sum();
    // A task whose pulls are complete may still wait for a witness, or for its commit.
    return new CatchUpProgress(
        plannedPartitionCount, tasks.isEmpty() ? 0 : Math.max(1, pendingCount));
  }

  private static int countPartitions(ReplicaSet set) {
    return set.ranges().stream().mapToInt(PartitionRange::getSize).sum();
  }

  /** Returns whether a catch-up or a copy is waiting for memory or disk space. */
  public boolean isOutOfCapacity() {
    return tasks.stream().flatMap(task -> task.pulls.stream()).anyMatch(Pull::isOutOfCapacity);
  }

  /** Returns the urgency of this node's pulls, and of those that it answers. */
  public Urgency getUrgency() {
    if (!voting.isVotingEverywhere() || context.store.getLiveTraffic().isIdle()) {
      return Urgency.UNLIMITED;
    }
    return context.currentRing.getOwnSets().stream()
        .map(this::getUrgency)
        .max(Comparator.naturalOrder())
        .orElse(Urgency.ROUTINE);
  }

  private Urgency getUrgency(ReplicaSet set) {
    if (set.homes().stream().noneMatch(it -> isLiveWitness(it) && !isVoting(it))) {
      return Urgency.ROUTINE;
    }
    return findSources(set).stream().anyMatch(this::isVoting)
        ? Urgency.CATCH_UP
        : Urgency.UNLIMITED;
  }

  /** Returns the names of the unreachable homes without which this node does not begin to vote. */
  public List<String> findAwaitedWitnessNames() {
    return tasks.stream()
        .flatMap(task -> task.findAwaitedWitnesses().stream())
        .map(Member::name)
        .distinct()
        .toList();
  }

  /** Returns the name of a stalled member that a recovery would skip if it were stopped. */
  public Optional<String> findBlockingSourceName() {
    return tasks.stream().flatMap(Task::findBlockingSources).map(Member::name).findFirst();
  }

  /** Plans the work anew. Call it when the ring, the disk ID or the verification has changed. */
  public void restart() {
    tasks.forEach(Task::cancel);
    tasks.clear();
    plannedPartitionCount = 0;
    setLargestSetBytes(0);
    budget.restartDeadline();
    Ring ring = context.currentRing.getRing();
    if (ring == null || !voting.isVerified()) {
      copiedEpoch = 0;
      earlierVotesExpiryNanos = context.scheduler.getNanos() + Link.REQUEST_TIMEOUT_NANOS;
      return;
    }
    for (ReplicaSet set : context.currentRing.getOwnSets()) {
      int homeIndex = set.findHome(context.getDiskId());
      if (ring.mustCopy(set, homeIndex)) {
        boolean isRecovery = ring.getKind() == Ring.Kind.RECOVERY;
        List<Member> sources =
            isRecovery ? RecoverySources.findSources(context, ring, set) : findSources(set);
        var copy =
            new Task(set, sources, countRequiredCopySources(sources, isRecovery), true, null);
        boolean mustAdoptValues =
            !ReplicaSet.isOldHome(homeIndex)
                && prefersOldHomes(set)
                && (isRecovery || context.hasRecords(set));
        tasks.add(mustAdoptValues ? new Task(set, findSources(set), 1, true, copy) : copy);
      }
      if (ReplicaSet.isOldHome(homeIndex) && !voting.isCaughtUp(set)) {
        planCatchUp(set);
      }
    }
    plannedPartitionCount =
        tasks.stream().map(it -> it.replicaSet).distinct().mapToInt(CatchUp::countPartitions).sum();
    resumeTasks();
  }

  /** Each voting source sends half of the missed records, and then confirms the other half. */
  private void planCatchUp(ReplicaSet set) {
    List<Member> sources = findSources(set);
    int partitionCount = countPartitions(set);
    if (partitionCount < 2
        || countRecords(set) < minSplitRecordCount
        || sources.stream().filter(it -> isVoting(it) && !isEvicting(it)).count() < 2
        || tasks.stream().anyMatch(it -> it.replicaSet.equals(set))) {
      tasks.add(new Task(set, sources, 1, false, null));
      return;
    }
    ReplicaSet lowerHalf = selectPartitions(set, 0, partitionCount / 2);
    ReplicaSet upperHalf = selectPartitions(set, partitionCount / 2, partitionCount);
    tasks.add(new Task(lowerHalf, sources, 1, false, null));
    tasks.add(new Task(upperHalf, sources.reversed(), 1, false, null));
  }

  /** Returns the set with only its partitions of the ranks {@code [startRank, endRank)}. */
  private static ReplicaSet selectPartitions(ReplicaSet set, int startRank, int endRank) {
    List<PartitionRange> ranges = new ArrayList<>();
    int rank = 0;
    for (PartitionRange range : set.ranges()) {
      int first = range.first() + Math.max(0, startRank - rank);
      int last = Math.min(range.last(), range.first() + endRank - rank - 1);
      if (first <= last) {
        ranges.add(new PartitionRange(first, last));
      }
      rank += range.getSize();
    }
    return new ReplicaSet(set.index(), set.homes(), set.newHomeMask(), set.fence(), ranges);
  }

  private long countRecords(ReplicaSet set) {
    return set.ranges().stream()
        .mapToLong(it -> context.store.countRecords(it.getStartPosition(), it.getEndPosition()))
        .sum();
  }

  private static boolean isEvicting(Member member) {
    return member.transition() == Member.Transition.EVICTING;
  }

  private void setLargestSetBytes(long recordBytes) {
    largestSetBytes = recordBytes;
    budget.setMissingBytes(Math.min(recordBytes, context.store.getMemoryLimitBytes()));
  }

  private static boolean prefersOldHomes(ReplicaSet set) {
    return set.homes().stream()
            .limit(Ring.RACK_COUNT)
            .filter(it -> it.transition() != Member.Transition.LOST)
            .count()
        >= ReplicaSet.QUORUM_SIZE;
  }

  private static int countRequiredCopySources(List<Member> sources, boolean isRecovery) {
    return isRecovery ? sources.size() : ReplicaSet.QUORUM_SIZE;
  }

  /** A home that is being evicted comes last, because it may be slow. */
  private List<Member> findSources(ReplicaSet set) {
    return set.homes().subList(0, Ring.RACK_COUNT).stream()
        .filter(
            it -> it.diskId() != context.getDiskId() && it.transition() != Member.Transition.LOST)
        .sorted(Comparator.comparing(CatchUp::isEvicting))
        .toList();
  }

  private boolean isVoting(Member home) {
    NodeInfo node = context.directory.getView().find(home.diskId());
    return node != null && node.voting() && node.state() != NodeState.DOWN;
  }

  /**
   * A home that is unverified or cannot vote may still hold the only copy of a saved write. So may
   * one that gossip has not shown yet, because it is paused or starts later. Only one of the {@link
   * InactiveHomes} cannot.
   */
  private boolean isLiveWitness(Member home) {
    NodeInfo node = context.directory.getView().find(home.diskId());
    return node != null
        && node.state() != NodeState.DOWN
        && !inactiveHomes.isInactive(home.diskId())
        && !inactiveHomes.isReplaced(node);
  }

  private boolean isVerifying(Member home) {
    NodeInfo node = context.directory.getView().find(home.diskId());
    return node != null && node.state() != NodeState.DOWN && !node.report().isVerified();
  }

  /** Continues every task that can; call it when a link has been established. */
  public void resumeTasks() {
    List.copyOf(tasks).forEach(Task::resumePulls);
    if (!tasks.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      context.scheduler.schedule(
          RETRY_NANOS,
          () -> {
            isRetryScheduled = false;
            resumeTasks();
          });
    }
  }

  private Stream<Pull> findRunningPulls() {
    return tasks.stream()
        .filter(task -> task.isPulling)
        .flatMap(task -> task.pulls.stream())
        .filter(pull -> !pull.isComplete() && pull.getLink().isEstablished());
  }

  /** Returns whether a pull of this node uses {@code source}, or is about to. */
  private boolean isInUse(Member source) {
    return tasks.stream().anyMatch(it -> it.pulls.isEmpty() && it.sources.indexOf(source) == 0)
        || findRunningPulls().anyMatch(it -> it.getLink().getDiskId() == source.diskId());
  }

  /** The pulls of one replica set. */
  private final class Task implements Pull.Owner {
    final ReplicaSet replicaSet;
    final List<Member> sources;
    final int requiredCount;
    final boolean isCopy;

    /** Non-null if this task only adopts the values of one source; that copy then follows it. */
    final @Nullable Task nextCopy;

    final List<Pull> pulls = new ArrayList<>();
    boolean isPulling = true;
    boolean hasReplacedSource;
    @Nullable IndirectPull indirectPull;

    /** The source whose records the other source had fetched before its present pull began. */
    @Nullable Member indirectSource;

    /** The sources before each of which all pulls were complete or stalled. */
    int dueSourceCount;

    /** What the first pull had completed when the second began. Digests let the second skip it. */
    double skippedFraction;

    /** Whether an earlier task has adopted the values of one source. */
    boolean hasAdoptedValues;

    /** The last time at which gossip had shown none of the sources. */
    long noGossipNanos = context.scheduler.getNanos();

    /** The last time at which a live source refused pulls because it was not verified yet. */
    long unverifiedNanos = noGossipNanos;

    Task(
        ReplicaSet replicaSet,
        List<Member> sources,
        int requiredCount,
        boolean isCopy,
        @Nullable Task nextCopy) {
      this.replicaSet = replicaSet;
      this.sources = new ArrayList<>(sources);
      this.requiredCount = requiredCount;
      this.isCopy = isCopy;
      this.nextCopy = nextCopy;
    }

    void cancel() {
      isPulling = false;
      pulls.forEach(Pull::cancel);
    }

    /** Returns the remaining work, in partitions. Each required pull is one pass over them. */
    double countPending() {
      int adoptionCount = hasAdoptedValues ? 1 : 0;
      List<Double> completedFractions = new ArrayList<>(Collections.nCopies(adoptionCount, 1.0));
      for (Pull pull : pulls) {
        double skipped = pull.equals(pulls.getFirst()) ? 0 : skippedFraction;
        completedFractions.add(Math.max(0, pull.getCompletedFraction() - skipped) / (1 - skipped));
      }
      // A catch-up can skip its second source, but usually waits for that one's scan.
      int pullCount = isCopy ? requiredCount : Math.max(requiredCount, sources.size());
      int passCount = adoptionCount + pullCount + (nextCopy == null ? 0 : nextCopy.requiredCount);
      return countPartitions(replicaSet)
          * (1
              - PassWeights.computeCompletedFraction(context.store, completedFractions, passCount));
    }

    void resumePulls() {
      if (!isPulling) {
        return;
      }
      if (sources.stream().allMatch(it -> context.directory.findAddress(it.diskId()) == null)) {
        noGossipNanos = context.scheduler.getNanos();
      }
      if (sources.stream().anyMatch(CatchUp.this::isVerifying)) {
        unverifiedNanos = context.scheduler.getNanos();
      }
      if (isComplete()) {
        cancel();
        context.committer.runWhenFlushed(0, this::finish);
        return;
      }
      if (dueSourceCount < sources.size() && areAllCompleteOrStalled(NEXT_SOURCE_NANOS)) {
        dueSourceCount++;
      }
      replaceSlowSource();
      pollIndirectPull();
      if (pulls.size() < dueSourceCount || canUseSecondSource()) {
        if (usesDigests() && !pulls.isEmpty() && pulls.getFirst().getCompletedFraction() < 1) {
          skippedFraction = pulls.getFirst().getCompletedFraction();
        }
        long sourceDiskId = sources.get(pulls.size()).diskId();
        pulls.add(new Pull(context, replicaSet, links.getLink(sourceDiskId), this));
      }
      for (Pull pull : pulls) {
        if (!pull.isComplete() && replicaSet.findHome(pull.getLink().getDiskId()) < 0) {
          // A source of a recovery may be no co-replica, whose link nothing else opens.
          links.checkReachable(pull.getLink().getDiskId());
        }
        pull.step(
            step -> {
              if (step.hasSucceeded()) {
                if (isCopy) {
                  copySteps.recordStep(
                      tasks.stream().filter(it -> it.isCopy).mapToDouble(Task::countPending).sum());
                }
                resumePulls();
              }
            });
      }
    }

    /**
     * Gets the records of an awaited witness through the other source. Without a handshake, that
     * witness does not invalidate this node's earlier votes, so their rounds must have ended.
     */
    void pollIndirectPull() {
      List<Member> witnesses = findAwaitedWitnesses();
      if (witnesses.size() != 1
          || pulls.size() != 2
          || indirectSource != null
          || context.scheduler.getNanos() - earlierVotesExpiryNanos < 0) {
        indirectPull = null;
        return;
      }
      Member witness = witnesses.getFirst();
      int otherIndex = 1 - sources.indexOf(witness);
      Link link = pulls.get(otherIndex).getLink();
      if (indirectPull == null) {
        indirectPull =
            new IndirectPull(link, replicaSet, witness.diskId(), hashKeySource.nextLong());
      }
      switch (indirectPull.pollState()) {
        case RUNNING -> {}
        case FAILED, DISK_FULL -> indirectPull = null;
        case COMPLETE -> {
          indirectSource = witness;
          voting.addIndirectSource(witness.diskId());
          pulls.set(otherIndex, new Pull(context, replicaSet, link, this)).cancel();
        }
      }
    }

    /** An idle source sends what the first has not sent yet, so the faster one sends more. */
    boolean canUseSecondSource() {
      return pulls.size() == 1
          && sources.size() > 1
          && nextCopy == null
          && isSpareSource(sources.get(1))
          && countRecords(replicaSet) >= minSplitRecordCount;
    }

    boolean isSpareSource(Member source) {
      return isVoting(source) && !isEvicting(source) && !isInUse(source);
    }

    /**
     * Swaps a slow source with the last one, and discards its pull: the state is as if the sources
     * had always had the new order. It happens once, because this node may be the slow one.
     */
    void replaceSlowSource() {
      if (hasReplacedSource
          || pulls.isEmpty()
          || Math.max(pulls.size(), requiredCount) >= sources.size()) {
        return;
      }
      if (pulls.getLast().getSlowStepCount() >= MAX_SLOW_STEPS
          && !pulls.getLast().isComplete()
          && isSpareSource(sources.getLast())) {
        hasReplacedSource = true;
        pulls.removeLast().cancel();
        Collections.swap(sources, pulls.size(), sources.size() - 1);
      }
    }

    /**
     * The recovery reserve is used only when no source can be completed without it, so that one
     * home's unacknowledged records cannot exhaust it before the other home has been asked. The
     * replacement of a lost disk may use it too, because its sources may have.
     */
    boolean needsRecoveryReserve() {
      if (isCopy) {
        return pulls.stream().anyMatch(Pull::hasOmittedRecords) && replacesLostDisk();
      }
      return dueSourceCount == sources.size() && pulls.stream().noneMatch(Pull::isComplete);
    }

    /** A recovery is excluded, because nothing has checked the capacity of its new homes. */
    boolean replacesLostDisk() {
      Member self = replicaSet.homes().get(replicaSet.findHome(context.getDiskId()));
      return !isRecovery()
          && replicaSet.homes().stream()
              .anyMatch(
                  it -> it.transition() == Member.Transition.LOST && it.name().equals(self.name()));
    }

    /** Digests omit receive times, and versions with chosen keys or sequences cancel in them. */
    boolean usesDigests() {
      return !isCopy;
    }

    /** An adoption fetches every differing value, whatever its receive time. */
    @Override
    public Fingerprinter createFingerprinter() {
      Scope scope = usesDigests() ? Scope.VERSION : Scope.COPY;
      return Fingerprinter.create(nextCopy == null ? scope : Scope.VALUE, hashKeySource);
    }

    /** No watermark covers receive times, or says which of two values this node holds. */
    @Override
    public boolean trustsWatermark() {
      return !isCopy;
    }

    /** Two pulls that advanced together would both fetch each record. */
    @Override
    public List<Interval> orderIntervals(List<Interval> intervals) {
      if (pulls.stream().allMatch(Pull::isComplete)) {
        return intervals;
      }
      List<Interval> parts =
          intervals.stream()
              .flatMap(Interval::getChildren)
              .flatMap(Interval::getChildren)
              .collect(Collectors.toCollection(ArrayList::new));
      Collections.shuffle(parts, hashKeySource);
      return parts;
    }

    @Override
    public int countConcurrentPulls() {
      return Math.max(1, Math.max(tasks.size(), (int) findRunningPulls().count()));
    }

    @Override
    public @Nullable ConflictRule findConflictRule(long sourceDiskId) {
      if (nextCopy != null) {
        return ConflictRule.PREFER_INCOMING;
      }
      return keepsStoredValues(sourceDiskId) ? null : ConflictRule.EARLIER_RECEIVE_TIME;
    }

    /** Only a recovery that has lost two old homes, or can store no marker, selects by time. */
    boolean keepsStoredValues(long sourceDiskId) {
      return !isRecovery()
          || (prefersOldHomes(replicaSet)
              && (context.currentRing.getFeatureLevel() >= Versions.LEVEL_5
                  || !ReplicaSet.isOldHome(replicaSet.findHome(sourceDiskId))));
    }

    @Override
    public @Nullable ConflictWriter findCopyWriter(long sourceDiskId) {
      boolean isNewHome = !ReplicaSet.isOldHome(replicaSet.findHome(context.getDiskId()));
      return isNewHome
              && nextCopy == null
              && keepsStoredValues(sourceDiskId)
              && ReplicaSet.isOldHome(replicaSet.findHome(sourceDiskId))
          ? conflictWriter
          : null;
    }

    /** A recovery may lack the quorum for a read, and an adoption is followed by its copy. */
    @Override
    public @Nullable LinkPool findResolverLinks() {
      return nextCopy == null && !isRecovery() ? links.getPool() : null;
    }

    boolean isRecovery() {
      return isCopy
          && Objects.requireNonNull(context.currentRing.getRing()).getKind() == Ring.Kind.RECOVERY;
    }

    /** A copy must create a third replica, and a catch-up first uses the recovery reserve. */
    @Override
    public @Nullable Link findThirdHome(long sourceDiskId) {
      if (isCopy || dueSourceCount < sources.size() || !context.store.mayRefuseRecovery()) {
        return null;
      }
      return pulls.stream()
          .map(Pull::getLink)
          .filter(link -> link.getDiskId() != sourceDiskId)
          .findFirst()
          .orElse(null);
    }

    @Override
    public BackgroundBudget getBudget() {
      return budget;
    }

    @Override
    public void onSourceMeasured(long recordBytes) {
      setLargestSetBytes(Math.max(largestSetBytes, recordBytes));
    }

    @Override
    public Priority getPriority() {
      // A new home of a joint epoch counts toward its quorum already during the copy.
      boolean blocksQuorum =
          !voting.isVoting(replicaSet)
              && sources.stream().filter(this::isVotingHome).count() < ReplicaSet.QUORUM_SIZE;
      if (blocksQuorum) {
        return Priority.URGENT;
      }
      return isCopy ? Priority.SPARE_CAPACITY : Priority.CATCH_UP;
    }

    @Override
    public Purpose getPurpose() {
      return needsRecoveryReserve() ? Purpose.RECOVERY : Purpose.COPY;
    }

    boolean isVotingHome(Member source) {
      return replicaSet.findHome(source.diskId()) >= 0 && isVoting(source);
    }

    boolean isComplete() {
      if (isCopy) {
        return IntStream.range(0, pulls.size()).filter(this::isCompleteOrOptional).count()
            >= requiredCount;
      }
      return pulls.stream().filter(Pull::isComplete).count() >= requiredCount
          && pulls.size() == sources.size()
          && areAllCompleteOrStalled(SKIP_SOURCE_NANOS)
          && findAwaitedWitnesses().isEmpty();
    }

    /** Sources begin with the homes. While a home is incomplete, no other source is reported. */
    Stream<Member> findBlockingSources() {
      return IntStream.range(0, isCopy ? pulls.size() : 0)
          .filter(it -> !isCompleteOrOptional(it))
          .limit(1)
          .filter(it -> pulls.get(it).getStallNanos() > REPORT_SOURCE_NANOS)
          .mapToObj(sources::get)
          .filter(source -> !RecoverySources.isRequired(replicaSet, source));
    }

    boolean isCompleteOrOptional(int sourceIndex) {
      return pulls.get(sourceIndex).isComplete()
          || RecoverySources.isOptional(context, replicaSet, sources.get(sourceIndex));
    }

    /**
     * Returns the unreachable sources that are live, or of which gossip has had no time to tell.
     * Each may hold writes that this disk has lost in a rollback. A handshake needs no vote, so two
     * nodes wait for each other only while their link is broken.
     */
    List<Member> findAwaitedWitnesses() {
      boolean isGossipPending = context.scheduler.getNanos() - noGossipNanos <= SKIP_SOURCE_NANOS;
      return IntStream.range(0, isCopy ? 0 : pulls.size())
          .filter(it -> !pulls.get(it).isComplete() && !hasHadTimeToAnswer(pulls.get(it).getLink()))
          .mapToObj(sources::get)
          .filter(source -> isGossipPending || isLiveWitness(source))
          .filter(source -> !source.equals(indirectSource))
          .toList();
    }

    boolean hasHadTimeToAnswer(Link link) {
      return link.isEstablished()
          && context.scheduler.getNanos() - link.getEstablishedNanos() > SKIP_SOURCE_NANOS
          && context.scheduler.getNanos() - unverifiedNanos > SKIP_SOURCE_NANOS;
    }

    boolean areAllCompleteOrStalled(long stallNanos) {
      return pulls.stream()
          .allMatch(pull -> pull.isComplete() || pull.getStallNanos() > stallNanos);
    }

    void finish() {
      // A task that a restart has replaced belongs to another epoch or disk.
      if (!tasks.remove(this)) {
        return;
      }
      if (nextCopy != null) {
        nextCopy.hasAdoptedValues = true;
        tasks.add(nextCopy);
        nextCopy.resumePulls();
        return;
      }
      voting.markCaughtUp(replicaSet);
      if (isCopy && tasks.stream().noneMatch(task -> task.isCopy)) {
        copiedEpoch = context.currentRing.getEpoch();
      }
      progressListener.run();
    }
  }
}
