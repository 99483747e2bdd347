package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Network;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Frame;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.ring.PartitionRange;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests for any keys, in the Java client and in every node. It batches them by replica
 * set, and has each batch coordinated: in this process (the direct path), or by a home, which it
 * reaches at once (the forwarded path) or through another node (the relayed path).
 *
 * <p>Not thread-safe: call it on its scheduler's thread, which also completes the futures, in a
 * later task. Writes of one key get their outcomes in the order that {@link WriteSequencer}
 * describes; a read may pass an unanswered write. A failed future holds a {@link LumenException},
 * which {@link LumenException#unwrap} extracts.
 */
public final class Router {
  /** The lists of a joint quorum of four homes still fit in one read request. */
  private static final int MAX_SCAN_COUNT = Limits.MAX_REQUEST_RECORDS / 5;

  private static final long DRAIN_POLL_NANOS = MILLISECONDS.toNanos(1);

  /** The objects of a request, which for one key take 30 times its encoded size. */
  public static final int REQUEST_OVERHEAD_BYTES = 512;

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final RouterConfig config;
  private final Dispatcher dispatcher;
  private final RequestShrinker shrinker;
  private final PlainOperations plainOperations = new InternalOperations();
  private final RecordLifeCycle lifeCycle;
  private final WriteSequencer sequencer;
  private final ResultQuota relayedResultQuota;
  private final ByteSemaphore listingSemaphore;
  private int pendingCount;

  /** The requests since the last flush, and those of that flush. */
  private int unflushedCount;

  private int flushedCount;

  public Router(RouterEnvironment environment, RouterConfig config) {
    this.environment = environment;
    this.config = config;
    scheduler = environment.scheduler();
    relayedResultQuota = new ResultQuota(2L * config.maxResultBytes());
    listingSemaphore = new ByteSemaphore(scheduler, config.maxResultBytes());
    dispatcher = new Dispatcher(environment, config);
    shrinker = new RequestShrinker(scheduler, dispatcher.getBacklog(true));
    lifeCycle = new RecordLifeCycle(environment, config.timeoutNanos(), plainOperations);
    sequencer = new WriteSequencer(environment, plainOperations, dispatcher);
    environment.pacer().setSource(new BatchSource());
  }

  /** Creates the router of a client. */
  public static Router forClient(
      Scheduler scheduler,
      Network network,
      Directory directory,
      RouterConfig config,
      RandomGenerator random) {
    return new Router(
        RouterEnvironment.forClient(scheduler, network, directory, config, random), config);
  }

  public RouterEnvironment getEnvironment() {
    return environment;
  }

  /** Returns the limit on the replies to all passes over silent keys, which no gateway charges. */
  public ByteSemaphore getListingSemaphore() {
    return listingSemaphore;
  }

  public int getMaxResultBytes() {
    return config.maxResultBytes();
  }

  public long getTimeoutNanos() {
    return config.timeoutNanos();
  }

  public CutoffReader getCutoffs() {
    return new CutoffReader(environment, config);
  }

  public RecordLifeCycle getLifeCycle() {
    return lifeCycle;
  }

  /**
   * Writes readings, deletions and reset markers unchanged; the future has one outcome for each. It
   * fails, and nothing is sent, if {@link RecordLifeCycle#checkWritable} refuses a record.
   */
  public CompletableFuture<Outcome[]> write(RecordList records) {
    return write(records, new Outcome[records.size()], false);
  }

  /**
   * As {@link #write(RecordList)}, into the first elements of the caller's {@code outcomes}.
   *
   * @param isAwaited see {@link SequentialWriteDetector}
   */
  public CompletableFuture<Outcome[]> write(
      RecordList records, Outcome[] outcomes, boolean isAwaited) {
    return write(records, outcomes, isAwaited, scheduler.getNanos(), null);
  }

  /**
   * The same, with a deadline that runs from {@code startNanos}.
   *
   * @param shrinkListener if it is called, {@code records} is no longer read, and the request has
   *     only this many bytes
   */
  public CompletableFuture<Outcome[]> write(
      RecordList records,
      Outcome[] outcomes,
      boolean isAwaited,
      long startNanos,
      @Nullable IntConsumer shrinkListener) {
    var request =
        new Request.Write(
            records, outcomes, Request.Origin.CALLER, startNanos, config.timeoutNanos());
    request.isAwaited = isAwaited;
    return lifeCycle.runIfWritable(
        records, () -> submitOwn(request, shrinkListener, () -> outcomes));
  }

  /**
   * Reads the keys; the result has a record or a conflict marker for each, with sequence -1 if it
   * has no reading.
   */
  public CompletableFuture<RecordList> read(RecordList keys) {
    return readEach(keys).thenApply(ReadResult::getVersionsOrThrow);
  }

  /** As {@link #read}, but each key succeeds or fails by itself, and the future never fails. */
  public CompletableFuture<ReadResult> readEach(RecordList keys) {
    return readEach(keys, scheduler.getNanos());
  }

  /** The same, with a deadline that runs from {@code startNanos}. */
  public CompletableFuture<ReadResult> readEach(RecordList keys, long startNanos) {
    var request =
        new Request.Read(
            keys,
            Request.Origin.CALLER,
            startNanos,
            config.timeoutNanos(),
            config.maxResultBytes());
    return submitOwn(request, null, request::getResult);
  }

  /** The same, as a step of a request with this deadline. The metrics do not count it. */
  public CompletableFuture<ReadResult> readUntil(RecordList keys, long deadlineNanos) {
    return plainOperations.read(keys, deadlineNanos);
  }

  /**
   * Serves a forwarded or relayed frame, whose sender counts it in the metrics.
   *
   * @param batch the index of the frame's records, which are copied
   * @param maxResultBytes once a read's result exceeds this, its other keys are omitted
   * @param callback runs when every record has a result; the answer is invalid afterwards
   */
  public ForwardedAnswer serveFrame(
      Frame frame, RecordBatch batch, int maxResultBytes, Consumer<ForwardedAnswer> callback) {
    RecordList records = RecordList.copyOf(batch);
    Request.Origin origin =
        frame.type().isRelayed() ? Request.Origin.RELAYED : Request.Origin.FORWARDED;
    long nowNanos = scheduler.getNanos();
    long timeoutNanos = Math.min(frame.getRemainingNanos(), config.timeoutNanos());
    boolean isWrite = frame.type().getRequiredRole() == Role.WRITE;
    Request request =
        isWrite
            ? new Request.Write(
                records, new Outcome[records.size()], origin, nowNanos, timeoutNanos)
            : new Request.Read(records, origin, nowNanos, timeoutNanos, maxResultBytes);
    if (origin == Request.Origin.RELAYED && request instanceof Request.Read read) {
      read.setQuota(relayedResultQuota);
    }
    request.isAwaited = frame.status() == Status.AWAITED;
    var answer = new ForwardedAnswer(request);
    submit(
        request,
        REQUEST_OVERHEAD_BYTES + (isWrite ? 0 : records.size() * Request.Read.TYPICAL_RECORD_BYTES),
        isWrite && origin == Request.Origin.RELAYED ? unused -> records.release() : null,
        () -> {
          callback.accept(answer);
          records.release();
        });
    return answer;
  }

  /**
   * Reads about {@code count} records of the partitions, starting at {@code cursor}: 0 at first,
   * and then the cursor of the previous page. It lists the keys at a quorum of their homes, and
   * then reads them like any other keys.
   *
   * @throws IllegalArgumentException if an argument is out of range
   */
  public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
    return scanPage(cursor, partitions, count, false, null)
        .thenApply(
            page -> {
              page.records().removeAbsent();
              return page;
            });
  }

  /**
   * As {@link #scan}, with the tombstones. The audit log shows it as an export.
   *
   * @param pattern if not null, homes omit the keys that do not match; those of release 0.3.0 do
   *     not
   */
  public CompletableFuture<ScanPage> scanVersions(
      long cursor, PartitionRange partitions, int count, byte @Nullable [] pattern) {
    return scanPage(cursor, partitions, count, true, pattern);
  }

  private CompletableFuture<ScanPage> scanPage(
      long cursor,
      PartitionRange partitions,
      int count,
      boolean isExport,
      byte @Nullable [] pattern) {
    KeyListing.checkScanArguments(cursor, partitions, count);
    var query =
        KeyUnion.createQuery(
            cursor == 0 ? partitions.getStartPosition() : cursor,
            partitions.getEndPosition(),
            Math.min(count, MAX_SCAN_COUNT),
            null,
            pattern,
            isExport,
            cursor == 0 && !isExport); // One export has many ranges, the first at position 0.
    return queryQuorum(query).thenCompose(union -> readPage(union, query.to()));
  }

  /** The future has the collector of the attempt that a quorum has answered. */
  public <C extends IntervalQuery.Collector> CompletableFuture<C> queryQuorum(
      IntervalQuery<C> query) {
    return plainOperations.queryQuorum(query, scheduler.getNanos() + config.timeoutNanos());
  }

  private CompletableFuture<ScanPage> readPage(KeyUnion union, long scanEnd) {
    long cursor = union.getEnd() == scanEnd ? 0 : union.getEnd();
    return read(union.takeKeys())
        .thenApply(
            records -> {
              // A write that timed out on one home can be listed, and then be absent at the read's
              // quorum.
              records.removeUnstored();
              return new ScanPage(records, cursor);
            });
  }

  /** Asks each home of the key what it holds, with no quorum and no write-back. */
  public CompletableFuture<List<Location>> locate(byte[] key) {
    return new Locator(environment, key, scheduler.getNanos() + config.timeoutNanos()).start();
  }

  /** Returns whether no request is waiting for an answer. */
  public boolean isIdle() {
    return pendingCount == 0;
  }

  /** Returns whether a new request would wait for a flush that is already due. Any thread. */
  public boolean isFlushPending() {
    return environment.pacer().isFlushPending();
  }

  /** Returns whether a node would admit a write or a read of this size. */
  public boolean hasRoom(boolean isWrite, int byteCount) {
    return dispatcher.getBacklog(isWrite).hasRoom(byteCount);
  }

  /** Returns whether writes have recently waited for credit. */
  public boolean isCongested() {
    return dispatcher.getBacklog(true).isCongested(scheduler.getNanos());
  }

  /** Returns whether most queues of writes have. */
  public boolean isSaturated() {
    return dispatcher.getBacklog(true).isSaturated(scheduler.getNanos());
  }

  /**
   * While most queues wait for credit, the listener gets the bytes of writes or reads that can be
   * answered well within the timeout, and otherwise {@link Long#MAX_VALUE}.
   */
  public void setProducerLimitListener(boolean isWrite, LongConsumer listener) {
    dispatcher.getBacklog(isWrite).setLimitListener(listener);
  }

  /**
   * Completes when the third copies of the answered writes, and the metrics, have arrived at every
   * node that is not stalled, or after the timeout. A client waits for this before it closes.
   */
  public CompletableFuture<Boolean> drain() {
    var drained = new CompletableFuture<Boolean>();
    environment.metrics().flush();
    pollDrained(drained, scheduler.getNanos() + config.timeoutNanos());
    return drained;
  }

  private void pollDrained(CompletableFuture<Boolean> drained, long deadlineNanos) {
    boolean isDrained = !environment.links().isAwaitingResponsiveNode();
    if (isDrained || scheduler.getNanos() - deadlineNanos >= 0) {
      drained.complete(isDrained);
    } else {
      scheduler.schedule(DRAIN_POLL_NANOS, () -> pollDrained(drained, deadlineNanos));
    }
  }

  /** Sets how many routers of a client share {@link RouterConfig#maxPendingBytes} equally. */
  public void setRouterCount(IntSupplier routerCount) {
    dispatcher.getBacklog(true).setRouterCount(routerCount);
    dispatcher.getBacklog(false).setRouterCount(routerCount);
  }

  /** Returns why a node forbade this router's writes, or null if none has. */
  public @Nullable String getRefusalReason() {
    return dispatcher.getRefusalReason();
  }

  /** Only the caller's own router counts a request, so that the metrics have it once. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules a task.
  private <T> CompletableFuture<T> submitOwn(
      Request request, @Nullable IntConsumer shrinkListener, Supplier<T> result) {
    var future = new CompletableFuture<T>();
    Runnable answer =
        () -> {
          long latencyMicros = NANOSECONDS.toMicros(scheduler.getNanos() - request.startNanos);
          request.recordMetrics(
              environment.metrics(), (int) Math.min(latencyMicros, Integer.MAX_VALUE));
          future.complete(result.get());
        };
    submit(request, environment.isNode() ? 0 : REQUEST_OVERHEAD_BYTES, shrinkListener, answer);
    return future;
  }

  /** {@code overheadBytes} counts as pending too; a node's gateway bounds that of its requests. */
  private void submit(
      Request request, int overheadBytes, @Nullable IntConsumer shrinkListener, Runnable callback) {
    int recordCount = request.recordCount;
    Backlog backlog = dispatcher.getBacklog(request.isWrite());
    boolean hasRoom = !environment.isNode() || backlog.hasRoom(request.getRetainedBytes());
    backlog.addPendingBytes((long) request.getRetainedBytes() + overheadBytes);
    pendingCount++;
    boolean mayShrink = shrinkListener != null && recordCount > 1;
    if (mayShrink) {
      shrinker.addRequest(request, Objects.requireNonNull(shrinkListener));
    }
    request.completionListener =
        () ->
            scheduler.execute(
                () -> {
                  if (mayShrink) {
                    shrinker.removeRequest(request);
                  }
                  backlog.addPendingBytes(-(long) request.getRetainedBytes() - overheadBytes);
                  pendingCount--;
                  callback.run();
                });
    if (recordCount == 0) {
      request.completionListener.run();
    } else if (!dispatcher.updateRing()) {
      request.failAll(Outcome.UNAVAILABLE);
    } else if (!hasRoom) {
      request.failAll(Outcome.OVERLOADED);
    } else {
      unflushedCount++;
      environment.pacer().requestFlush();
      if (request instanceof Request.Write write) {
        write.resolver = new UndecidedRecords(environment, plainOperations, dispatcher, write);
        if (write.origin == Request.Origin.CALLER) {
          sequencer.addRequest(write);
        }
      }
      dispatcher.addRequest(request);
    }
  }

  private final class BatchSource implements Pacer.Source {
    /** A caller that waits for each answer before its next request is never delayed. */
    @Override
    public boolean isBusy() {
      return pendingCount > unflushedCount || flushedCount > 1;
    }

    @Override
    public void sendBatches() {
      flushedCount = unflushedCount;
      unflushedCount = 0;
      dispatcher.flush();
    }
  }

  private final class InternalOperations implements PlainOperations {
    @Override
    public CompletableFuture<Outcome[]> write(RecordList records, long deadlineNanos) {
      var outcomes = new Outcome[records.size()];
      long startNanos = deadlineNanos - config.timeoutNanos();
      var request =
          new Request.Write(
              records, outcomes, Request.Origin.CALLER, startNanos, config.timeoutNanos());
      request.isAwaited = true;
      return submitOwn(request, null, () -> outcomes);
    }

    @Override
    public CompletableFuture<ReadResult> read(RecordList keys, long deadlineNanos) {
      long nowNanos = scheduler.getNanos();
      return submitUncounted(
              new Request.Read(
                  keys,
                  Request.Origin.CALLER,
                  nowNanos,
                  deadlineNanos - nowNanos,
                  config.maxResultBytes()))
          .thenApply(Request.Read::getResult);
    }

    @Override
    public CompletableFuture<ReadResult> readForComparison(RecordList records, long deadlineNanos) {
      long nowNanos = scheduler.getNanos();
      return submitUncounted(
              Request.Read.createForComparison(records, nowNanos, deadlineNanos - nowNanos))
          .thenApply(Request.Read::getResult);
    }

    @Override
    public <C extends IntervalQuery.Collector> CompletableFuture<C> queryQuorum(
        IntervalQuery<C> request, long deadlineNanos) {
      if (!dispatcher.updateRing()) {
        return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
      }
      var query = new KeyListing.Query<>(request, deadlineNanos, new CompletableFuture<>());
      dispatcher.addListing(query);
      environment.pacer().requestFlush();
      return query.result();
    }

    private CompletableFuture<Request.Read> submitUncounted(Request.Read request) {
      var future = new CompletableFuture<Request.Read>();
      submit(request, REQUEST_OVERHEAD_BYTES, null, () -> future.complete(request));
      return future;
    }
  }
}
