package io.lumen.repair;

import io.lumen.client.RecordList;
import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.peer.NodeContext;
import io.lumen.peer.StoreUsage;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.KeyedHash;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.protocol.Status;
import io.lumen.protocol.VersionEncoder;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.Admission.Verdict;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.BackgroundBudget.Priority;
import io.lumen.storage.RecordStore;
import io.lumen.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings this node up to date with one source for one replica set, a request at a time. Catch-up,
 * the copy of a ring change and background repair are all this procedure.
 *
 * <p>It descends the hash tree where digests differ, and in small intervals exchanges versions for
 * records. Each level is compared at a later time than its parent, so differences that were only
 * writes in flight vanish on the way down. The copy of a ring change exchanges all versions.
 *
 * <p>Invariant: an interval is dropped only when, at some time after the pull began, this node held
 * every version that the source held in it, or a higher one. Background repair skips the records
 * for which there is no capacity, so that they do not block the overwrites after them. A catch-up
 * skips only confirmed {@link RefusedRecords}.
 */
final class Pull {
  /** The activity that a pull belongs to. */
  interface Owner {
    Purpose getPurpose();

    Priority getPriority();

    BackgroundBudget getBudget();

    /** Receives the record bytes of the source's replica set, once the pull finds missed writes. */
    void onSourceMeasured(long recordBytes);

    /**
     * Returns whether an interval with equal digests is skipped. Digests omit receive times, and
     * versions with chosen keys or sequences cancel in them.
     */
    default boolean usesDigests() {
      return true;
    }

    /** Returns the rule that replaces the default for the records of a source, if any. */
    default @Nullable ConflictRule findConflictRule(long sourceDiskId) {
      return null;
    }

    /** Returns the links for a {@link ConflictResolver}, or null to leave conflicts undecided. */
    default @Nullable LinkPool findResolverLinks() {
      return null;
    }

    /**
     * Returns whether a step that meets two values is repeated until this node holds the winner.
     * Otherwise a new home could complete a majority for the value that was not saved.
     */
    default boolean requiresDecisions(long sourceDiskId) {
      return false;
    }

    /** Returns the hash that replaces the stored digests and value hashes in a pull, if any. */
    default @Nullable KeyedHash createKeyedHash() {
      return null;
    }

    /** Returns the link to the third home, if it may confirm the refused records of a source. */
    default @Nullable Link findThirdHome(long sourceDiskId) {
      return null;
    }
  }

  record Step(boolean hasSucceeded, boolean isFetch, long scannedRecordCount) {}

  /** Below this many local records, listing them costs less than comparing further digests. */
  private static final int LEAF_RECORDS = 12;

  /** The same, in an interval all of whose children differ. */
  private static final int DENSE_LEAF_RECORDS = 512;

  /** Leaves wait for this many others, so that few differences do not cost a round trip each. */
  private static final int MIN_FETCH_INTERVALS = 64;

  /** A fetch whose records did not fit is repeated only at this interval. */
  private static final long FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A step waits to be batched for a commit of the source, and for one of this node. */
  private static final int BATCHING_INTERVALS_PER_STEP = 2;

  /**
   * A fetch with fewer new records than this may only have overtaken writes in flight, unless they
   * take half of its byte limit.
   */
  private static final int MIN_RESTORED_RECORDS = 16;

  /** The bounds of one interval in a request, and its digests in the reply. */
  private static final int COMPARISON_BYTES = (2 + Positions.FANOUT) * Long.BYTES;

  /** The records of one keyed comparison. A write in flight makes an eighth of them be listed. */
  private static final int MAX_KEYED_RECORDS = 1024;

  private static final int MAX_LISTED_RECORDS = RepairSource.MAX_FETCH_RECORDS / 2;
  private static final int MAX_LISTED_BYTES = RepairSource.MAX_FETCH_BYTES / 2;

  private final NodeContext context;
  private final RecordStore store;
  private final Link link;
  private final ReplicaSet replicaSet;
  private final Owner owner;

  /** A source that is no home usually has no records, so listing versions to it would not pay. */
  private final boolean isSourceHome;

  private final @Nullable KeyedHash keyedHash;
  private final ConflictRule conflictRule;
  private final @Nullable LinkPool resolverLinks;
  private final ArrayDeque<Comparison> comparisons = new ArrayDeque<>();
  private final ArrayDeque<Interval> intervalsToFetch = new ArrayDeque<>();
  private boolean isWaiting;
  private boolean isYielding;
  private boolean isRestoring;
  private boolean isCancelled;
  private boolean isOutOfCapacity;
  private boolean hasRefusedStoredKey;

  /** Background repair stored none of the latest records: they were lower, or did not fit. */
  private boolean hasSkippedRecords;

  /** A reply has ended within this position, and the source continues after the listed keys. */
  private long incompletePosition = -1;

  private long progressNanos;
  private long storeNanos;
  private long costBytesPerListedRecord = BackgroundBudget.SCAN_COST_BYTES;
  private int maxFetchIntervalCount = 4 * MIN_FETCH_INTERVALS;

  /** The positions in the queues before the request in flight took its intervals from them. */
  private long positionCountBeforeRequest;

  private boolean hasRequestedSourceBytes;
  private int slowStepCount;

  /** The commit that holds the records of the previous step. */
  private long previousStepCommit;

  Pull(NodeContext context, ReplicaSet replicaSet, Link link, Owner owner) {
    this.owner = owner;
    this.context = context;
    this.store = context.store;
    this.link = link;
    keyedHash = owner.createKeyedHash();
    conflictRule =
        Objects.requireNonNullElse(
            owner.findConflictRule(link.getDiskId()),
            ConflictRule.selectForPeerCopy(context.currentRing.getFeatureLevel()));
    resolverLinks =
        ConflictRule.requiresMajority(context.currentRing.getFeatureLevel())
            ? owner.findResolverLinks()
            : null;
    this.replicaSet = replicaSet;
    isSourceHome = replicaSet.findHome(link.getDiskId()) >= 0;
    progressNanos = context.scheduler.getNanos();
    for (PartitionRange range : replicaSet.ranges()) {
      var interval = new Interval(range.getStartPosition(), range.getEndPosition());
      if (owner.usesDigests()) {
        comparisons.add(new Comparison(interval));
      } else {
        intervalsToFetch.add(interval);
      }
    }
  }

  Link getLink() {
    return link;
  }

  boolean isComplete() {
    return !isWaiting && !isCancelled && comparisons.isEmpty() && intervalsToFetch.isEmpty();
  }

  /** Returns the fraction of the replica set's positions, and so of its keys, that is complete. */
  double getCompletedFraction() {
    long positionCount =
        replicaSet.ranges().stream()
            .mapToLong(range -> range.getEndPosition() - range.getStartPosition())
            .sum();
    long pendingCount = isWaiting ? positionCountBeforeRequest : countQueuedPositions();
    return 1 - (double) pendingCount / positionCount;
  }

  private long countQueuedPositions() {
    return Stream.concat(comparisons.stream().map(it -> it.interval), intervalsToFetch.stream())
        .mapToLong(interval -> interval.to() - interval.from())
        .sum();
  }

  /** Returns whether the table or the disk was too full for the latest records. */
  boolean isOutOfCapacity() {
    return isOutOfCapacity;
  }

  /** Returns whether a stored version may have stayed because its successor did not fit. */
  boolean hasRefusedStoredKey() {
    return hasRefusedStoredKey;
  }

  /** Returns whether the latest fetch showed that this node has missed writes. */
  boolean isRestoring() {
    return isRestoring;
  }

  /** Returns a count that each step above its target latency raises, and each other lowers. */
  int getSlowStepCount() {
    return slowStepCount;
  }

  /** Returns the time without progress, of which yielding to live traffic is no part. */
  long getStallNanos() {
    return isYielding ? 0 : context.scheduler.getNanos() - progressNanos;
  }

  /** Ignores the reply to the request in flight. The pull never completes. */
  void cancel() {
    isCancelled = true;
  }

  /**
   * Sends the next request if it can, and calls back when the budget allows another. A failed step
   * calls back at once, and is redone.
   */
  void step(Consumer<Step> callback) {
    if (isWaiting || isYielding || isCancelled || isComplete() || !link.isEstablished()) {
      return;
    }
    if (isOutOfCapacity && context.scheduler.getNanos() - storeNanos < FULL_RETRY_NANOS) {
      return;
    }
    positionCountBeforeRequest = countQueuedPositions();
    boolean isFetch = comparisons.isEmpty() || intervalsToFetch.size() >= MIN_FETCH_INTERVALS;
    Exchange exchange = isFetch ? new RecordExchange() : createDigestExchange();
    long startNanos = context.scheduler.getNanos();
    ByteSink request = keyedHash == null ? new ByteSink() : keyedHash.encode(new ByteSink());
    long scannedCount = exchange.buildRequest(request);
    isWaiting = true;
    context.statistics.repairBytesSent += Frame.HEADER_BYTES + request.getSize();
    int requestBytes = request.getSize();
    FrameType type = isFetch ? FrameType.FETCH_RECORDS : FrameType.GET_DIGESTS;
    link.send(
        keyedHash == null ? type : type.getKeyedType(),
        replicaSet.fence(),
        request.toBuffer(),
        (unused, reply) -> {
          if (isCancelled) {
            return;
          }
          int replyBytes = reply == null ? 0 : reply.getSize();
          long costBytes =
              requestBytes + replyBytes + scannedCount * BackgroundBudget.SCAN_COST_BYTES;
          if (isFetch && scannedCount > 0) {
            costBytesPerListedRecord = costBytes / scannedCount;
          }
          handleReply(
              reply,
              exchange,
              hasSucceeded -> {
                var step = new Step(hasSucceeded, isFetch, scannedCount);
                if (hasSucceeded && !isComplete()) {
                  yieldToLiveTraffic(startNanos, costBytes, () -> callback.accept(step));
                } else {
                  callback.accept(step);
                }
              });
        });
  }

  private Exchange createDigestExchange() {
    return keyedHash == null ? new DigestExchange() : new KeyedDigestExchange(keyedHash);
  }

  /**
   * Ends a step with its commit, so that its latency includes this node's disk. Without live
   * traffic to yield to, that commit overlaps the next step instead.
   */
  private void yieldToLiveTraffic(long startNanos, long costBytes, Runnable continuation) {
    isYielding = true;
    BackgroundBudget budget = owner.getBudget();
    Priority priority = owner.getPriority();
    if (isRestoring && !hasRequestedSourceBytes && owner.getPurpose() != Purpose.ERASURE) {
      requestSourceBytes();
    }
    long commit = budget.mustYield(priority) ? store.getPendingCommit() : previousStepCommit;
    previousStepCommit = store.getPendingCommit();
    context.committer.runWhenDurable(
        commit,
        0,
        () -> {
          long batchingNanos = BATCHING_INTERVALS_PER_STEP * context.committer.getIntervalNanos();
          long latencyNanos = context.scheduler.getNanos() - startNanos;
          boolean isSlow = budget.exceedsTargetLatency(priority, latencyNanos, batchingNanos);
          slowStepCount = Math.max(0, slowStepCount + (isSlow ? 1 : -1));
          context.scheduler.schedule(
              budget.finishStep(priority, costBytes, latencyNanos, batchingNanos),
              () -> resume(continuation));
        });
  }

  /** A source that is not caught up refuses, and is asked again after the next step. */
  private void requestSourceBytes() {
    if (!link.isEstablished()) {
      return;
    }
    hasRequestedSourceBytes = true;
    link.send(
        FrameType.GET_USAGE,
        replicaSet.fence(),
        PartitionRange.encodeRanges(new ByteSink(), replicaSet.ranges()).toBuffer(),
        (_, reply) -> {
          if (reply == null || reply.status() != Status.OK) {
            hasRequestedSourceBytes = false;
          } else if (!isCancelled) {
            owner.onSourceMeasured(StoreUsage.decode(new ByteSource(reply.body())).recordBytes());
          }
        });
  }

  private void resume(Runnable continuation) {
    isYielding = false;
    progressNanos = context.scheduler.getNanos();
    if (!isCancelled) {
      continuation.run();
    }
  }

  private void handleReply(@Nullable Frame reply, Exchange exchange, Consumer<Boolean> callback) {
    Consumer<Boolean> completion =
        hasSucceeded -> {
          if (isCancelled) {
            return;
          }
          if (!hasSucceeded) {
            exchange.requeueIntervals();
          }
          isWaiting = false;
          progressNanos = hasSucceeded ? context.scheduler.getNanos() : progressNanos;
          callback.accept(hasSucceeded);
        };
    if (reply != null && reply.status() == Status.OK) {
      exchange.applyReply(new ByteSource(reply.body()), completion);
    } else {
      completion.accept(false);
    }
  }

  /** One request and its reply. */
  private interface Exchange {
    /** Takes intervals from their queue, and returns the number of records that it scans. */
    long buildRequest(ByteSink request);

    /** Passes false to {@code completion} if the request must be repeated. */
    void applyReply(ByteSource reply, Consumer<Boolean> completion);

    void requeueIntervals();
  }

  private final class DigestExchange implements Exchange {
    private final List<Comparison> attempts = new ArrayList<>();

    /** Takes the deepest intervals first, which bounds the queue. */
    @Override
    public long buildRequest(ByteSink request) {
      long scannedCount = 0;
      while (!comparisons.isEmpty()
          && attempts.size() < RepairSource.MAX_INTERVALS
          && scannedCount * BackgroundBudget.SCAN_COST_BYTES
                  + (long) attempts.size() * COMPARISON_BYTES
              < owner.getBudget().getStepBytes()) {
        Comparison comparison = comparisons.removeLast();
        attempts.add(comparison);
        request.putLong(comparison.interval.from()).putLong(comparison.interval.to());
        scannedCount += comparison.startAttempt(store);
      }
      return scannedCount;
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      boolean mayRepeat = owner.getPurpose() == Purpose.REPAIR && !store.getLiveTraffic().isIdle();
      long[] sourceDigests = new long[Positions.FANOUT];
      for (Comparison comparison : attempts) {
        Arrays.setAll(sourceDigests, _ -> reply.getLong());
        comparison.finishAttempt(store, sourceDigests);
        if (mayRepeat && !isRestoring && comparison.isWorthRepeating(store)) {
          comparisons.add(comparison);
        } else {
          queueDifferingChildren(comparison);
        }
      }
      completion.accept(true);
    }

    private void queueDifferingChildren(Comparison parent) {
      int leafRecords = parent.areAllDiffering() ? DENSE_LEAF_RECORDS : LEAF_RECORDS;
      for (int childIndex = 0; childIndex < Positions.FANOUT; childIndex++) {
        Interval child =
            Interval.getChild(parent.interval.from(), parent.interval.to(), childIndex);
        if (!parent.isDiffering(childIndex)) {
          continue;
        }
        if (child.to() - child.from() <= Positions.FANOUT
            || store.countRecords(child.from(), child.to()) <= leafRecords) {
          intervalsToFetch.add(child);
        } else {
          comparisons.add(new Comparison(child));
        }
      }
    }

    @Override
    public void requeueIntervals() {
      comparisons.addAll(attempts);
    }
  }

  /** Compares the next records in the order of their positions, and does not descend. */
  private final class KeyedDigestExchange implements Exchange {
    private final KeyedHash hash;
    private final Comparison comparison = comparisons.removeFirst();
    private final long from = comparison.interval.from();
    private final long to = comparison.interval.to();
    private final long requestedEnd =
        store.limitInterval(from, to, MAX_KEYED_RECORDS, MAX_LISTED_BYTES);

    KeyedDigestExchange(KeyedHash hash) {
      this.hash = hash;
    }

    @Override
    public long buildRequest(ByteSink request) {
      request.putLong(from).putLong(requestedEnd);
      return store.countRecords(from, requestedEnd);
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      long end = reply.getLong();
      if (end <= from || end > requestedEnd) {
        throw new ProtocolException("Invalid keyed digests: from=%d, end=%d".formatted(from, end));
      }
      long[] digests = store.computeKeyedDigests(from, end, hash);
      for (int childIndex = 0; childIndex < Positions.FANOUT; childIndex++) {
        Interval child = Interval.getChild(from, end, childIndex);
        if (reply.getLong() != digests[childIndex] && child.from() < child.to()) {
          intervalsToFetch.add(child);
        }
      }
      if (end < to) {
        comparisons.addFirst(new Comparison(new Interval(end, to)));
      }
      completion.accept(true);
    }

    @Override
    public void requeueIntervals() {
      comparisons.addFirst(comparison);
    }
  }

  private final class RecordExchange implements Exchange {
    private final VersionEncoder encoder = keyedHash == null ? VersionEncoder.PLAIN : keyedHash;
    private final List<Interval> intervals = new ArrayList<>();
    private int maxBytes;

    /** Sizes the request by the previous fetch, so that the reply can cover nearly all of it. */
    @Override
    public long buildRequest(ByteSink request) {
      maxBytes =
          Math.min(owner.getBudget().getStepBytes(), RepairSource.computeMaxFetchBytes(store));
      request.putInt(maxBytes);
      int maxListedCount = Math.clamp(maxBytes / costBytesPerListedRecord, 1, MAX_LISTED_RECORDS);
      long listedCount = 0;
      while (!intervalsToFetch.isEmpty()
          && intervals.size() < maxFetchIntervalCount
          && request.getSize() < MAX_LISTED_BYTES
          && listedCount < maxListedCount) {
        Interval interval = intervalsToFetch.removeFirst();
        long from = interval.from();
        if (!isSourceHome && from != incompletePosition) {
          intervals.add(interval);
          request.putLong(from).putLong(interval.to()).putInt(0);
          continue;
        }
        long end = store.limitInterval(from, interval.to(), maxListedCount, MAX_LISTED_BYTES);
        if (end < interval.to()) {
          intervalsToFetch.addFirst(new Interval(end, interval.to()));
        }
        intervals.add(new Interval(from, end));
        int start = request.putLong(from).putLong(end).putInt(0).getSize();
        store.visit(
            from,
            end,
            (buffer, offset, _) ->
                appendVersion(request, buffer, offset, from == incompletePosition));
        request.getBuffer().putInt(start - Integer.BYTES, request.getSize() - start);
        listedCount += store.countRecords(from, end);
      }
      return listedCount;
    }

    /**
     * Keeps the source from sending values that this node would neither store nor resolve.
     *
     * @param isResumed whether the request continues within a position, so that the source must
     *     omit the listed records to advance
     */
    private void appendVersion(ByteSink request, ByteBuffer buffer, int offset, boolean isResumed) {
      int entryOffset = request.getSize();
      encoder.appendVersion(request, buffer, offset);
      if (keyedHash == null
          && (isResumed || (conflictRule == ConflictRule.PREFER_STORED && resolverLinks == null))) {
        Records.setHighestCopyRank(request.getBuffer(), entryOffset);
      }
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      int completedCount = reply.getInt();
      long reachedPosition = reply.getLong();
      if (completedCount < 0 || completedCount > intervals.size()) {
        throw new ProtocolException("Invalid fetch reply: completedCount=" + completedCount);
      }
      Link thirdHome = owner.findThirdHome(link.getDiskId());
      RefusedRecords refused =
          thirdHome == null ? null : new RefusedRecords(replicaSet, thirdHome, context.directory);
      boolean wasOutOfCapacity = isOutOfCapacity;
      var conflictKeys = new RecordList();
      boolean isBusy = !storeRecords(reply.getRemainder(), maxBytes, refused, conflictKeys);
      Consumer<Boolean> continuation =
          isStored ->
              resolveConflicts(
                  conflictKeys,
                  isDecided -> {
                    boolean hasSucceeded =
                        isStored && (isDecided || !owner.requiresDecisions(link.getDiskId()));
                    if (hasSucceeded) {
                      isOutOfCapacity = false;
                      completeIntervals(completedCount, reachedPosition);
                    }
                    completion.accept(hasSucceeded);
                  });
      if (!isBusy && isOutOfCapacity && refused != null) {
        isOutOfCapacity = wasOutOfCapacity; // Confirmed records need no space.
        refused.confirmVersions(
            isConfirmed -> {
              isOutOfCapacity = !isConfirmed || !hasAdvanced(completedCount, reachedPosition);
              continuation.accept(!isOutOfCapacity);
            });
      } else {
        continuation.accept(!isBusy && !isOutOfCapacity);
      }
    }

    /** Within one position, the source would send the same refused records again. */
    private boolean hasAdvanced(int completedCount, long reachedPosition) {
      return completedCount > 0 || reachedPosition != intervals.getFirst().from();
    }

    private void completeIntervals(int completedCount, long reachedPosition) {
      if (completedCount < intervals.size() || completedCount == maxFetchIntervalCount) {
        maxFetchIntervalCount =
            Math.clamp(2L * completedCount, MIN_FETCH_INTERVALS, RepairSource.MAX_INTERVALS);
      }
      for (int index = intervals.size() - 1; index >= completedCount; index--) {
        Interval interval = intervals.get(index);
        long from = index == completedCount ? reachedPosition : interval.from();
        Positions.checkInterval(from, interval.to());
        if (index == 0 && from == interval.from()) {
          incompletePosition = from;
          // The source would send skipped records of this position again.
          from += hasSkippedRecords ? 1 : 0;
        }
        if (from < interval.to()) {
          intervalsToFetch.addFirst(new Interval(from, interval.to()));
        }
      }
    }

    @Override
    public void requeueIntervals() {
      intervalsToFetch.addAll(intervals);
    }
  }

  private void resolveConflicts(RecordList keys, Consumer<Boolean> continuation) {
    if (resolverLinks == null || keys.size() == 0) {
      continuation.accept(true);
    } else {
      new ConflictResolver(context, resolverLinks, replicaSet, keys, continuation).start();
    }
  }

  /**
   * Stores the admitted records, adds the others to {@code refused}, and returns false on BUSY.
   *
   * @param conflictKeys receives the keys whose stored version has another value
   */
  private boolean storeRecords(
      ByteBuffer records, int maxBytes, @Nullable RefusedRecords refused, RecordList conflictKeys) {
    isOutOfCapacity = false;
    isRestoring = false;
    hasSkippedRecords = false;
    if (!records.hasRemaining()) {
      return true;
    }
    Purpose purpose = owner.getPurpose();
    var batch = new RecordBatch();
    var results = new WriteResult[RecordBatch.MAX_RECORDS];
    boolean isBusy = false;
    long appliedBytes = store.getAppliedBytes();
    for (int offset = 0; offset < records.limit() && !isBusy; ) {
      offset = batch.wrapPrefix(records, offset, records.limit(), 0);
      Verdict verdict = store.admit(batch, purpose, conflictRule);
      store.writeAdmitted(batch, false, results);
      if (refused != null) {
        refused.addRecords(batch, results);
      }
      for (int index = 0; index < batch.getCount(); index++) {
        if (results[index] == WriteResult.CONFLICT) {
          conflictKeys.addKey(Records.copyKey(batch.getBuffer(), batch.getOffset(index)));
        }
      }
      isRestoring |=
          Collections.frequency(
                  Arrays.asList(results).subList(0, batch.getCount()), WriteResult.APPLIED)
              >= MIN_RESTORED_RECORDS;
      isBusy = verdict == Verdict.BUSY;
      isOutOfCapacity |= verdict == Verdict.FULL && !purpose.isRepair();
      hasRefusedStoredKey |= verdict == Verdict.FULL && store.hasRefusedStoredKey(batch);
    }
    long newBytes = store.getAppliedBytes() - appliedBytes;
    isRestoring |= 2 * newBytes >= maxBytes;
    hasSkippedRecords = purpose.isRepair() && newBytes == 0;
    storeNanos = context.scheduler.getNanos();
    context.committer.requestCommit();
    return !isBusy;
  }
}
