package io.lumen.client;

import io.lumen.protocol.Outcome;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RemoteDirectory;
import io.lumen.routing.Router;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Passes the calls of any thread to a client's router, with backpressure, splitting and statistics.
 *
 * <p>Every method returns a copy of its future, so that a caller who cancels or completes it skips
 * none of the bookkeeping.
 */
final class RequestSubmitter {
  private final ClientEventLoop eventLoop;
  private final RemoteDirectory directory;
  private final Router router;
  private final BatchSplitter splitter;
  private final Backpressure backpressure;
  private final Duration maxBlock;
  private final StatisticsRecorder writes = new StatisticsRecorder();
  private final StatisticsRecorder reads = new StatisticsRecorder();

  RequestSubmitter(
      ClientOptions options, ClientEventLoop eventLoop, RemoteDirectory directory, Router router) {
    this.directory = directory;
    this.eventLoop = eventLoop;
    this.router = router;
    splitter =
        new BatchSplitter(eventLoop.getScheduler()::execute, router::write, router::readEach);
    backpressure = new Backpressure(options.maxPendingBytes());
    maxBlock = Objects.requireNonNullElse(options.maxBlock(), options.timeout());
  }

  CompletableFuture<List<Outcome>> submitWrite(RecordList records) {
    long startNanos = System.nanoTime();
    return submitBatch(records, splitter::writeRecords, RequestSubmitter::refuseWrite)
        .thenApply(
            outcomes -> {
              writes.recordWrite(startNanos, outcomes);
              if (outcomes.length > 0
                  && Arrays.stream(outcomes).allMatch(Outcome.UNAVAILABLE::equals)) {
                checkConnection();
                checkWritePermission();
              }
              return Arrays.asList(outcomes);
            })
        .copy();
  }

  CompletableFuture<ReadResult> submitRead(RecordList keys) {
    long startNanos = System.nanoTime();
    return submitBatch(keys, splitter::readKeys, RequestSubmitter::refuseRead)
        .thenApply(
            result -> {
              reads.recordRead(startNanos, result);
              if (!result.failures().isEmpty()
                  && result.failures().size() == result.records().size()) {
                checkConnection();
              }
              return result;
            })
        .copy();
  }

  /** Submits a request that carries no records, and succeeds or fails as a whole. */
  <T> CompletableFuture<T> submitQuery(Function<Router, CompletableFuture<T>> query) {
    if (!admitRequest(0)) {
      return CompletableFuture.failedFuture(createOverloadException());
    }
    return eventLoop
        .submit(() -> query.apply(router))
        .whenComplete((result, failure) -> backpressure.finishRequest(0))
        .exceptionallyCompose(
            failure -> {
              checkConnection();
              return CompletableFuture.failedFuture(failure);
            });
  }

  ClientStatistics getStatistics() {
    return new ClientStatistics(writes.getStatistics(), reads.getStatistics());
  }

  synchronized void close() {
    if (!backpressure.isClosed()) {
      backpressure.close();
      eventLoop.await(() -> eventLoop.submit(router::drain));
      eventLoop.close();
    }
  }

  private <T> CompletableFuture<T> submitBatch(
      RecordList records,
      Function<RecordList, CompletableFuture<T>> operation,
      Function<RecordList, T> refusal) {
    int byteCount = records.getByteCount();
    if (!admitRequest(byteCount)) {
      return CompletableFuture.completedFuture(refusal.apply(records));
    }
    RecordList snapshot = records.openSnapshot();
    return eventLoop
        .submit(() -> operation.apply(snapshot), router::isFlushPending)
        .whenComplete(
            (result, failure) -> {
              snapshot.closeSnapshot();
              backpressure.finishRequest(byteCount);
            });
  }

  private boolean admitRequest(int byteCount) {
    return backpressure.admitRequest(
        byteCount, eventLoop.isCurrentThread() ? Duration.ZERO : maxBlock);
  }

  /** Call it after a failure: it throws if the credentials or a new cluster ID are the cause. */
  private void checkConnection() {
    eventLoop.checkAuthentication();
    String clusterChange = directory.findClusterChange();
    if (clusterChange != null) {
      throw new ClusterChangedException(clusterChange);
    }
  }

  /** A token that may not write is a configuration error, which no outcome describes. */
  private void checkWritePermission() {
    String reason = router.getRefusalReason();
    if (reason != null) {
      throw new AdminClient.RefusedException(reason);
    }
  }

  private static Outcome[] refuseWrite(RecordList records) {
    return Collections.nCopies(records.size(), Outcome.OVERLOADED).toArray(Outcome[]::new);
  }

  private static ReadResult refuseRead(RecordList keys) {
    var result = new ReadResult(new RecordList(keys.size(), keys.getByteCount()), new HashMap<>());
    LumenException failure = createOverloadException();
    for (int index = 0; index < keys.size(); index++) {
      result.records().set(index, keys.getBuffer(), keys.getOffset(index));
      result.failures().put(index, failure);
    }
    return result;
  }

  private static LumenException createOverloadException() {
    return new LumenException(Outcome.OVERLOADED, "the client has too many unanswered requests");
  }
}
