package io.lumen.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.network.Link;
import io.lumen.network.Network;
import io.lumen.network.Pacer;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests for any keys, in the Java client and in every node. It batches them by replica
 * set, and has each batch coordinated: in this process (the direct path), or by a home (the
 * forwarded path).
 *
 * <p>Not thread-safe: call it on its scheduler's thread, which also completes the futures, in a
 * later task. Writes of one key take effect in the order of the calls unless one is hedged or
 * retried. A failed future holds a {@link LumenException}, which {@link LumenException#unwrap}
 * extracts.
 */
public final class Router {
  /** The lists of a joint quorum of four homes still fit in one read request. */
  private static final int MAX_SCAN_COUNT = Limits.MAX_REQUEST_RECORDS / 5;

  private static final long DRAIN_POLL_NANOS = MILLISECONDS.toNanos(1);

  /** The objects of a forwarded request, which for one key take 30 times its encoded size. */
  private static final int FORWARDED_OVERHEAD_BYTES = 512;

  private final RouterEnvironment environment;
  private final Scheduler scheduler;
  private final RouterConfig config;
  private final Dispatcher dispatcher;
  private long pendingBytes;
  private int pendingCount;

  /** The requests since the last flush, and those of that flush. */
  private int unflushedCount;

  private int flushedCount;

  public Router(RouterEnvironment environment, RouterConfig config) {
    this.environment = environment;
    this.config = config;
    scheduler = environment.scheduler();
    dispatcher = new Dispatcher(environment, config);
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

  /** Writes the records; the future has one outcome for each, and never fails. */
  public CompletableFuture<Outcome[]> write(RecordList records) {
    return write(records, new Outcome[records.size()]);
  }

  /** As {@link #write(RecordList)}, into the first elements of the caller's {@code outcomes}. */
  public CompletableFuture<Outcome[]> write(RecordList records, Outcome[] outcomes) {
    var request = new Request.Write(records, outcomes, scheduler.getNanos(), config.timeoutNanos());
    return submitOwn(request, () -> outcomes);
  }

  /** Reads the keys; the result has a record for each, with sequence -1 if it was never written. */
  public CompletableFuture<RecordList> read(RecordList keys) {
    return readEach(keys).thenApply(ReadResult::getRecordsOrThrow);
  }

  /** As {@link #read}, but each key succeeds or fails by itself, and the future never fails. */
  public CompletableFuture<ReadResult> readEach(RecordList keys) {
    var request =
        new Request.Read(
            keys, scheduler.getNanos(), config.timeoutNanos(), config.maxResultBytes());
    return submitOwn(request, request::getResult);
  }

  /** Writes for another router, which waits for {@code remainingNanos} and counts the request. */
  public void writeForwarded(
      RecordList records, long remainingNanos, Consumer<Outcome[]> callback) {
    var outcomes = new Outcome[records.size()];
    long timeoutNanos = Math.min(remainingNanos, config.timeoutNanos());
    submit(
        new Request.Write(records, outcomes, scheduler.getNanos(), timeoutNanos),
        FORWARDED_OVERHEAD_BYTES,
        () -> callback.accept(outcomes));
  }

  /** Reads for another router, which waits for {@code remainingNanos} and counts the request. */
  public void readForwarded(RecordList keys, long remainingNanos, Consumer<ReadResult> callback) {
    long timeoutNanos = Math.min(remainingNanos, config.timeoutNanos());
    var request =
        new Request.Read(keys, scheduler.getNanos(), timeoutNanos, config.maxResultBytes());
    int overheadBytes = FORWARDED_OVERHEAD_BYTES + keys.size() * Request.Read.TYPICAL_RECORD_BYTES;
    submit(request, overheadBytes, () -> callback.accept(request.getResult()));
  }

  /**
   * Reads about {@code count} records of the partitions, starting at {@code cursor}: 0 at first,
   * and then the cursor of the previous page. It lists the keys at a quorum of their homes, and
   * then reads them like any other keys.
   *
   * @throws IllegalArgumentException if an argument is out of range
   */
  public CompletableFuture<ScanPage> scan(long cursor, PartitionRange partitions, int count) {
    checkScanArguments(cursor, partitions, count);
    if (!dispatcher.updateRing()) {
      return CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE));
    }
    var query =
        new KeyListing.Query(
            cursor == 0 ? partitions.getStartPosition() : cursor,
            partitions.getEndPosition(),
            Math.min(count, MAX_SCAN_COUNT),
            scheduler.getNanos() + config.timeoutNanos(),
            new CompletableFuture<>());
    dispatcher.addListing(query);
    environment.pacer().requestFlush();
    return query.result().thenCompose(union -> readPage(union, query.to()));
  }

  private CompletableFuture<ScanPage> readPage(KeyUnion union, long scanEnd) {
    long cursor = union.getEnd() == scanEnd ? 0 : union.getEnd();
    return read(union.takeKeys())
        .thenApply(
            records -> {
              records.removeAbsent();
              return new ScanPage(records, cursor);
            });
  }

  private static void checkScanArguments(long cursor, PartitionRange partitions, int count) {
    if (partitions.first() < 0
        || partitions.getSize() < 1
        || partitions.last() >= Partitions.COUNT) {
      throw new IllegalArgumentException(
          "partitions must satisfy 0 <= first <= last <= %d, but first=%d, last=%d"
              .formatted(Partitions.COUNT - 1, partitions.first(), partitions.last()));
    }
    if (cursor != 0
        && (cursor < partitions.getStartPosition() || cursor >= partitions.getEndPosition())) {
      throw new IllegalArgumentException(
          "cursor %d does not belong to partitions %d to %d"
              .formatted(cursor, partitions.first(), partitions.last()));
    }
    if (count < 1) {
      throw new IllegalArgumentException("count must be positive, but is " + count);
    }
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

  /** Returns whether a request of this size would be admitted. */
  public boolean hasRoom(int byteCount) {
    return pendingBytes == 0 || pendingBytes + byteCount <= config.maxPendingBytes();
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
    boolean isDrained =
        environment.links().findResponsiveLinks().stream().noneMatch(Link::hasPendingRequests);
    if (isDrained || scheduler.getNanos() - deadlineNanos >= 0) {
      drained.complete(isDrained);
    } else {
      scheduler.schedule(DRAIN_POLL_NANOS, () -> pollDrained(drained, deadlineNanos));
    }
  }

  /** Returns why a node forbade this router's writes, or null if none has. */
  public @Nullable String getRefusalReason() {
    return dispatcher.getRefusalReason();
  }

  /** Only the caller's own router counts a request, so that the metrics have it once. */
  private <T> CompletableFuture<T> submitOwn(Request request, Supplier<T> result) {
    var future = new CompletableFuture<T>();
    submit(
        request,
        0,
        () -> {
          long latencyMicros = NANOSECONDS.toMicros(scheduler.getNanos() - request.startNanos);
          request.recordMetrics(
              environment.metrics(), (int) Math.min(latencyMicros, Integer.MAX_VALUE));
          future.complete(result.get());
        });
    return future;
  }

  /** {@code overheadBytes} counts as pending too; the caller of an own request bounds that. */
  private void submit(Request request, int overheadBytes, Runnable callback) {
    int recordCount = request.records.size();
    int byteCount = request.records.getByteCount();
    boolean hasRoom = hasRoom(byteCount);
    pendingBytes += byteCount + overheadBytes;
    pendingCount++;
    request.completionListener =
        () ->
            scheduler.execute(
                () -> {
                  pendingBytes -= byteCount + overheadBytes;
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
      for (int index = 0; index < recordCount; index++) {
        dispatcher.addRecord(request, index, true);
      }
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
}
