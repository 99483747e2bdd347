package io.lumen.repair;

import io.lumen.network.Link;
import io.lumen.network.LinkPool;
import io.lumen.peer.NodeContext;
import io.lumen.peer.StepQueue;
import io.lumen.peer.StoreUsage;
import io.lumen.peer.Watermark;
import io.lumen.protocol.BufferPool;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ConflictRule;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Positions;
import io.lumen.protocol.ProtocolException;
import io.lumen.protocol.Status;
import io.lumen.repair.Fingerprinter.Scope;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.storage.Admission.Purpose;
import io.lumen.storage.BackgroundBudget;
import io.lumen.storage.BackgroundBudget.Priority;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings this node up to date with one source for one replica set, in paced steps. Catch-up, the
 * copy of a ring change and background repair are all this procedure.
 *
 * <p>It asks for the source's durable commit, skips the intervals whose digests are equal ({@link
 * DigestDescent}), and fetches what has changed in the others since the watermark ({@link
 * ChangeFetcher}). At its end, that commit becomes the watermark.
 *
 * <p>Invariant: an interval is dropped only when, at some time after the pull began, this node held
 * every version that the source held in it, or a higher one. The exceptions are the records that
 * the {@link RecordReceiver} omits, and those after {@link Owner#getUpperBound}.
 */
final class Pull {
  /** The activity that a pull belongs to. */
  interface Owner {
    Purpose getPurpose();

    Priority getPriority();

    BackgroundBudget getBudget();

    /** Receives the record bytes of the source's replica set, once the pull finds missed writes. */
    void onSourceMeasured(long recordBytes);

    /** Returns how many pulls share the budget. */
    default int countConcurrentPulls() {
      return 1;
    }

    /** Returns the same positions, in the order in which the pull takes them. */
    default List<Interval> orderIntervals(List<Interval> intervals) {
      return intervals;
    }

    /** Returns what the pull compares. Only {@link Scope#VERSION} trusts the stored digests. */
    Fingerprinter createFingerprinter();

    /** Returns false if a pull of {@link Scope#VERSION} trusts only the keyed watermark. */
    default boolean trustsDigests() {
      return true;
    }

    /** Returns whether the records before the watermark are taken as present. */
    default boolean trustsWatermark() {
      return true;
    }

    /** Returns the point after which changes are left to a later pull. */
    default Watermark getUpperBound(long sourceDiskId) {
      return Watermark.END;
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
     * Returns the writer of a new home's copy, or null for any other pull. A step that meets two
     * values is then repeated until this node holds a record that completes no majority for an
     * unsaved value.
     */
    default @Nullable ConflictWriter findCopyWriter(long sourceDiskId) {
      return null;
    }

    /** Returns the link to the third home, if it may confirm the refused records of a source. */
    default @Nullable Link findThirdHome(long sourceDiskId) {
      return null;
    }
  }

  record Step(boolean hasSucceeded, long scannedRecordCount) {}

  private record WaitingReply(
      Exchange.Scan exchange, ByteBuffer body, Consumer<Boolean> completion) {}

  /** Leaves wait for this many others, so that few differences do not cost a round trip each. */
  private static final int MIN_FETCH_INTERVALS = 64;

  /** A step waits to be batched for a commit of the source, and for one of this node. */
  private static final int BATCHING_INTERVALS_PER_STEP = 2;

  /** A node with a small commit buffer may still overlap this many steps, which are smaller. */
  private static final int MIN_STEP_LIMIT = 16;

  /** A longer wait in the step queues shrinks the window, so that requests do not time out. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The budget knows no single link, so a pull begins with a step that a few kB/s can carry. */
  private static final int FIRST_STEP_BYTES = 4 << 10;

  private static final int STEP_GROWTH_FACTOR = 4;

  private final NodeContext context;
  private final RecordStore store;
  private final Link link;
  private final ReplicaSet replicaSet;
  private final Owner owner;
  private final int epoch;

  /** Whether no constructed record can escape the pull. */
  private final boolean isExact;

  private final boolean usesStoredDigests;
  private final Watermark upperBound;
  private final RecordReceiver receiver;
  private final Fetcher fetcher;
  private final DigestDescent descent;
  private final List<Exchange> activeExchanges = new ArrayList<>();
  private final StepBatcher<WaitingReply> waitingReplies;

  /** Null until the source has answered. */
  private @Nullable Watermark start;

  private int yieldingCount;
  private boolean isRequestQueued;
  private boolean isCancelled;
  private long progressNanos;
  private boolean hasRequestedSourceBytes;
  private int slowStepCount;
  private long stepLimitBytes = FIRST_STEP_BYTES;
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** The commit that holds the records of the previous step. */
  private long previousStepCommit;

  Pull(NodeContext context, ReplicaSet replicaSet, Link link, Owner owner) {
    this.owner = owner;
    this.context = context;
    this.store = context.store;
    this.link = link;
    this.replicaSet = replicaSet;
    waitingReplies = new StepBatcher<>(context.steps, this::applyReplies);
    epoch = context.currentRing.getEpoch();
    progressNanos = context.scheduler.getNanos();
    upperBound = owner.getUpperBound(link.getDiskId());
    receiver = new RecordReceiver(context, replicaSet, link.getDiskId(), owner);
    Fingerprinter fingerprinter = owner.createFingerprinter();
    isExact = fingerprinter.scope() != Scope.VERSION;
    usesStoredDigests = !isExact && owner.trustsDigests();
    long storedCount =
        getSetIntervals().mapToLong(it -> store.countRecords(it.from(), it.to())).sum();
    fetcher =
        new ChangeFetcher(
            store, receiver, fingerprinter, findLowerBound(), upperBound, storedCount);
    descent = new DigestDescent(store, fetcher);
    for (Interval interval : owner.orderIntervals(getSetIntervals().toList())) {
      if (usesStoredDigests) {
        descent.addInterval(interval);
      } else {
        fetcher.queuedIntervals.add(interval);
      }
    }
  }

  private Watermark findLowerBound() {
    return owner.trustsWatermark()
        ? (usesStoredDigests ? context.watermarks : context.keyedWatermarks)
            .findWatermark(link.getDiskId(), replicaSet.ranges())
        : Watermark.START;
  }

  private Stream<Interval> getSetIntervals() {
    return replicaSet.ranges().stream()
        .map(range -> new Interval(range.getStartPosition(), range.getEndPosition()));
  }

  Link getLink() {
    return link;
  }

  /** Returns the point at which the pull began, or null if the source has not answered. */
  @Nullable Watermark getStart() {
    return start;
  }

  boolean isComplete() {
    return !isCancelled && activeExchanges.isEmpty() && !hasQueuedIntervals();
  }

  private boolean hasQueuedIntervals() {
    return !descent.comparisons.isEmpty() || !fetcher.queuedIntervals.isEmpty();
  }

  /** Returns the fraction of the replica set's positions, and so of its keys, that is complete. */
  double getCompletedFraction() {
    long pendingCount = Interval.countPositions(getPendingIntervals());
    return 1 - (double) pendingCount / Interval.countPositions(getSetIntervals());
  }

  private Stream<Interval> getPendingIntervals() {
    return Stream.of(
            descent.comparisons.stream().map(it -> it.interval),
            fetcher.queuedIntervals.stream(),
            activeExchanges.stream().flatMap(it -> it.getIntervals().stream()))
        .flatMap(intervals -> intervals);
  }

  /** Returns the partitions that are not complete, in ascending order. */
  List<PartitionRange> listPendingRanges() {
    var partitions = new BitSet();
    getPendingIntervals()
        .forEach(
            it ->
                partitions.set(
                    Positions.getPartition(it.from()), Positions.getPartition(it.to() - 1) + 1));
    List<PartitionRange> ranges = new ArrayList<>();
    for (int first = partitions.nextSetBit(0);
        first >= 0;
        first = partitions.nextSetBit(ranges.getLast().last() + 1)) {
      ranges.add(new PartitionRange(first, partitions.nextClearBit(first) - 1));
    }
    return ranges;
  }

  boolean isOutOfCapacity() {
    return receiver.isOutOfCapacity();
  }

  boolean hasOmittedRecords() {
    return receiver.hasOmittedRecords();
  }

  boolean hasRefusedStoredKey() {
    return receiver.hasRefusedStoredKey();
  }

  boolean isRestoring() {
    return receiver.isRestoring();
  }

  /** Returns a count that each step above its target latency raises, and each other lowers. */
  int getSlowStepCount() {
    return slowStepCount;
  }

  /** Returns the time without progress, of which yielding to live traffic is no part. */
  long getStallNanos() {
    return yieldingCount > 0 ? 0 : context.scheduler.getNanos() - progressNanos;
  }

  /** Ignores the replies to the requests in flight. The pull never completes. */
  void cancel() {
    isCancelled = true;
  }

  /**
   * Sends the requests that the budget allows, and calls back for each when it allows another. A
   * failed step calls back at once, and is redone.
   */
  void step(Consumer<Step> callback) {
    // Waiting for the free slots of a batch leaves at least three quarters of the window in use.
    int batchSize = Math.clamp(countSlots() / 4, 1, context.steps.getBatchSize());
    if (!isRequestQueued && canSendRequest(batchSize)) {
      isRequestQueued = true;
      // Behind a burst of replies, the request would leave the source idle.
      context.steps.submitFirstStep(
          () -> {
            isRequestQueued = false;
            if (canSendRequest(1)) {
              sendRequests(callback);
              step(callback);
            }
          });
    }
  }

  /** Builds a batch of requests for different partitions, whose replies can be stored at once. */
  private void sendRequests(Consumer<Step> callback) {
    long startNanos = context.scheduler.getNanos();
    List<Exchange.Scan> scans = new ArrayList<>();
    List<Interval> skippedIntervals = new ArrayList<>();
    for (int count = context.steps.getBatchSize(); count > 0 && canSendRequest(1); count--) {
      Exchange exchange = createExchange();
      activeExchanges.add(exchange);
      if (exchange instanceof Exchange.Scan scan) {
        scans.add(scan);
        skippedIntervals.addAll(count > 1 ? fetcher.removeRestOfPartition() : List.of());
      } else {
        sendRequest(exchange, startNanos, callback);
      }
    }
    skippedIntervals.reversed().forEach(fetcher.queuedIntervals::addFirst);
    store.scanChanges(scans);
    scans.forEach(scan -> sendRequest(scan, startNanos, callback));
  }

  private boolean canSendRequest(int requestCount) {
    return !isCancelled
        && hasQueuedIntervals()
        && countFreeSlots() >= requestCount
        && link.isEstablished()
        && !receiver.isAwaitingCapacity();
  }

  /**
   * Overlapping steps need not wait for this node's commit, which would send their requests in
   * bursts. Work at the minimum rate does.
   */
  private int countFreeSlots() {
    int slotCount = countSlots();
    int uncommittedSlotCount = owner.getPriority() == Priority.MINIMUM ? 0 : slotCount - 1;
    return slotCount - activeExchanges.size() - Math.max(0, yieldingCount - uncommittedSlotCount);
  }

  private int countSlots() {
    return stepLimitBytes < BackgroundBudget.MAX_OVERLAPPING_STEP_BYTES
        ? 1
        : Math.ceilDiv(getStepCount(), owner.countConcurrentPulls());
  }

  /** Returns how many steps share the budget's window. The commit buffer bounds their memory. */
  private int getStepCount() {
    return start == null || receiver.isOutOfCapacity()
        ? 1
        : Math.min(
            owner.getBudget().getOverlappingStepCount(),
            Math.max(
                MIN_STEP_LIMIT,
                store.getCommitBufferBytes() / 2 / BackgroundBudget.MAX_OVERLAPPING_STEP_BYTES));
  }

  private Exchange createExchange() {
    int stepBytes = (int) Math.min(owner.getBudget().getStepBytes(getStepCount()), stepLimitBytes);
    if (start == null) {
      return new WatermarkExchange();
    }
    descent.skipLeaves();
    if (descent.comparisons.isEmpty() || fetcher.queuedIntervals.size() >= MIN_FETCH_INTERVALS) {
      return fetcher.createExchange(Math.min(stepBytes, RepairSource.computeMaxFetchBytes(store)));
    }
    return descent.createExchange(stepBytes);
  }

  private void sendRequest(Exchange exchange, long startNanos, Consumer<Step> callback) {
    var request = new ByteSink();
    long scannedCount = exchange.buildRequest(request);
    int requestBytes = request.getSize();
    long sendNanos = context.scheduler.getNanos();
    context.statistics.repairRecordsScanned += scannedCount;
    context.statistics.repairBytesSent += Frame.HEADER_BYTES + requestBytes;
    link.send(
        exchange.getType(),
        replicaSet.fence(),
        request.toBuffer(),
        (_, reply) -> {
          long replyNanos = context.scheduler.getNanos();
          int replyBytes = reply == null ? 0 : reply.getSize();
          long costBytes =
              requestBytes + replyBytes + scannedCount * BackgroundBudget.SCAN_COST_BYTES;
          measureLink(reply != null, replyNanos - sendNanos, costBytes);
          handleReply(
              reply,
              exchange,
              hasSucceeded -> {
                var step = new Step(hasSucceeded, scannedCount);
                if (hasSucceeded && !isComplete()) {
                  long queueNanos =
                      exchange.getSourceNanos() + context.scheduler.getNanos() - replyNanos;
                  yieldToLiveTraffic(
                      startNanos, queueNanos, costBytes, () -> callback.accept(step));
                  if (owner.getPriority() != Priority.MINIMUM) {
                    step(callback);
                  }
                } else {
                  callback.accept(step);
                }
              });
        });
  }

  private void measureLink(boolean hasReply, long latencyNanos, long costBytes) {
    if (!hasReply) {
      stepLimitBytes = FIRST_STEP_BYTES;
      return;
    }
    minRoundTripNanos = Math.min(minRoundTripNanos, latencyNanos);
    if (STEP_GROWTH_FACTOR * (latencyNanos - minRoundTripNanos)
        < BackgroundBudget.MAX_LATENCY_NANOS) {
      stepLimitBytes = Math.max(stepLimitBytes, STEP_GROWTH_FACTOR * costBytes);
    }
  }

  private void handleReply(@Nullable Frame reply, Exchange exchange, Consumer<Boolean> callback) {
    Consumer<Boolean> completion =
        hasSucceeded -> {
          if (isCancelled) {
            return;
          }
          activeExchanges.remove(exchange);
          if (hasSucceeded) {
            progressNanos = context.scheduler.getNanos();
          } else {
            exchange.requeueIntervals();
          }
          if (isComplete() && canAdvanceWatermarks()) {
            advanceWatermarks();
          }
          callback.accept(hasSucceeded);
        };
    if (reply == null || reply.status() != Status.OK) {
      completion.accept(false);
      return;
    } else if (exchange instanceof Exchange.Scan scan && context.steps.getBatchSize() > 1) {
      waitingReplies.addItem(new WaitingReply(scan, StepQueue.retainBody(reply), completion));
      return;
    }
    context.steps.handleFrame(
        reply,
        frame -> {
          if (!isCancelled) {
            exchange.applyReply(new ByteSource(frame.body()), completion);
          }
        },
        reason -> {
          link.close(reason);
          completion.accept(false);
        });
  }

  private void applyReplies(List<WaitingReply> replies) {
    List<FetchedRecords> records =
        replies.stream().map(it -> it.exchange().findRecords(it.body())).toList();
    if (replies.size() > 1 && !isCancelled) {
      receiver.storeConcurrently(records);
    }
    for (int index = 0; index < replies.size() && !isCancelled; index++) {
      WaitingReply reply = replies.get(index);
      boolean isStored = records.get(index).endOffset == records.get(index).records.limit();
      ByteBuffer body = isStored ? reply.body() : context.steps.copyToDirectBuffer(reply.body());
      try {
        reply.exchange().applyReply(new ByteSource(body), reply.completion());
      } catch (ProtocolException e) {
        link.close(String.valueOf(e.getMessage()));
        reply.completion().accept(false);
      }
      BufferPool.recycle(reply.body());
    }
  }

  /** Once a partition's homes have changed, its fetched records may have been dropped. */
  private boolean canAdvanceWatermarks() {
    return !receiver.hasOmittedRecords()
        && owner.getPurpose() != Purpose.ERASURE
        && replicaSet.ranges().stream()
            .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
            .noneMatch(it -> context.currentRing.getReplicaSet(it).hasChangedSince(epoch));
  }

  private void advanceWatermarks() {
    Watermark reached = upperBound.selectEarlier(Objects.requireNonNull(start));
    if (isExact) {
      context.keyedWatermarks.advance(link.getDiskId(), replicaSet.ranges(), reached);
    }
    context.watermarks.advance(link.getDiskId(), replicaSet.ranges(), reached);
  }

  /**
   * Ends a step with its commit, so that its latency includes this node's disk. Without live
   * traffic to yield to, that commit overlaps the next step instead.
   *
   * @param queueNanos the time in the two {@link io.lumen.peer.StepQueue}s and the source's commit,
   *     where a step delays no live request. The rest shows the load of the link and of this disk.
   */
  private void yieldToLiveTraffic(
      long startNanos, long queueNanos, long costBytes, Runnable continuation) {
    yieldingCount++;
    BackgroundBudget budget = owner.getBudget();
    Priority priority = owner.getPriority();
    if (isRestoring() && !hasRequestedSourceBytes && owner.getPurpose() != Purpose.ERASURE) {
      requestSourceBytes();
    }
    budget.recordProgress(costBytes / owner.countConcurrentPulls());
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
          long exemptNanos =
              minRoundTripNanos
                  + Math.max(
                      batchingNanos, Math.min(queueNanos, MAX_QUEUE_NANOS) + batchingNanos / 2);
          context.scheduler.schedule(
              budget.finishStep(priority, costBytes, latencyNanos, exemptNanos, getStepCount()),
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
    yieldingCount--;
    progressNanos = context.scheduler.getNanos();
    if (!isCancelled) {
      continuation.run();
    }
  }

  /** Precedes the other requests, so that they see every change through its commit. */
  private final class WatermarkExchange implements Exchange {
    private final long localCommit = store.getDurableCommit();

    @Override
    public FrameType getType() {
      return FrameType.GET_WATERMARK;
    }

    @Override
    public long buildRequest(ByteSink request) {
      PartitionRange range = replicaSet.ranges().getFirst();
      request.putLong(range.getStartPosition()).putLong(range.getEndPosition());
      return 0;
    }

    @Override
    public List<Interval> getIntervals() {
      return List.of();
    }

    @Override
    public void applyReply(ByteSource reply, Consumer<Boolean> completion) {
      start = new Watermark(reply.getLong(), localCommit);
      completion.accept(true);
    }

    @Override
    public void requeueIntervals() {}
  }
}
