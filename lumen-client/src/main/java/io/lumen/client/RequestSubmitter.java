package io.lumen.client;

import io.lumen.protocol.Outcome;
import io.lumen.ring.Ring;
import io.lumen.routing.ReadResult;
import io.lumen.routing.Router;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of any thread to a client's router, with backpressure, splitting and statistics.
 *
 * <p>Every method returns a copy of its future, so that a caller who cancels or completes it skips
 * none of the bookkeeping.
 */
final class RequestSubmitter {
  private final Backpressure writeBackpressure;
  private final Backpressure readBackpressure;
  private final WorkerPool workers;
  private final Duration maxBlock;
  private final StatisticsRecorder writes = new StatisticsRecorder();
  private final StatisticsRecorder reads = new StatisticsRecorder();

  /** Connects, and waits for the ring. */
  RequestSubmitter(ClientOptions options) {
    writeBackpressure = new Backpressure(options.maxPendingBytes());
    readBackpressure = new Backpressure(options.maxPendingBytes());
    maxBlock = Objects.requireNonNullElse(options.maxBlock(), options.timeout());
    workers = new WorkerPool(options, writeBackpressure, readBackpressure);
  }

  CompletableFuture<List<Outcome>> submitWrite(RecordList records) {
    long startNanos = System.nanoTime();
    int recordCount = records.size();
    AdmittedCall call = admitCall(writeBackpressure, records);
    CompletableFuture<Outcome[]> result =
        call == null
            ? CompletableFuture.completedFuture(repeatOutcome(recordCount, Outcome.OVERLOADED))
            : call.start(
                state -> call.writeRecords(state, startNanos),
                cause -> repeatOutcome(recordCount, Outcome.TIMEOUT));
    return result
        .thenApply(
            outcomes -> {
              writes.recordWrite(startNanos, outcomes);
              if (call != null
                  && recordCount > 0
                  && Arrays.stream(outcomes).allMatch(Outcome::isRefusal)) {
                call.worker.checkConnection();
                call.worker.checkWritePermission();
              }
              return Arrays.asList(outcomes);
            })
        .copy();
  }

  CompletableFuture<ReadResult> submitRead(RecordList keys) {
    long startNanos = System.nanoTime();
    AdmittedCall call = admitCall(readBackpressure, keys);
    CompletableFuture<ReadResult> future =
        call == null
            ? CompletableFuture.completedFuture(failKeys(keys, createOverloadException()))
            : call.start(
                call::readKeys, cause -> failKeys(Objects.requireNonNull(call.snapshot), cause));
    return future
        .thenApply(
            result -> {
              reads.recordRead(startNanos, result);
              if (call != null
                  && !result.failures().isEmpty()
                  && result.failures().size() == result.records().size()) {
                call.worker.checkConnection();
              }
              return result;
            })
        .copy();
  }

  /** Submits a request that carries no records, and succeeds or fails as a whole. */
  <T> CompletableFuture<T> submitQuery(Function<Router, CompletableFuture<T>> query) {
    AdmittedCall call = admitCall(readBackpressure, new RecordList(0, 0));
    if (call == null) {
      return CompletableFuture.failedFuture(createOverloadException());
    }
    return call.start(
            state -> query.apply(state.router()),
            cause -> {
              throw cause;
            })
        .exceptionallyCompose(
            failure -> {
              call.worker.checkConnection();
              return CompletableFuture.failedFuture(failure);
            });
  }

  int getMaxQueryCount() {
    return readBackpressure.getMaxQueryCount();
  }

  Ring getRing() {
    return workers.getRing();
  }

  ClientStatistics getStatistics() {
    return new ClientStatistics(writes.getStatistics(), reads.getStatistics());
  }

  void close() {
    readBackpressure.refuseRequests();
    writeBackpressure.close();
    readBackpressure.close();
    workers.close();
  }

  private @Nullable AdmittedCall admitCall(Backpressure backpressure, RecordList records) {
    int byteCount = records.getByteCount();
    if (!backpressure.admitRequest(
        byteCount, ClientEventLoop.isIoThread() ? Duration.ZERO : maxBlock)) {
      return null;
    }
    try {
      return new AdmittedCall(workers.selectWorker(), backpressure, records.openSnapshot());
    } catch (RuntimeException | Error e) {
      backpressure.finishRequest(byteCount);
      throw e;
    }
  }

  /** A call that holds its part of the backpressure, and a snapshot of its records. */
  private static final class AdmittedCall {
    final ClientWorker worker;
    final Backpressure backpressure;

    /** The deadline runs from here, so it includes the wait for a busy I/O thread. */
    final long startNanos = System.nanoTime();

    /** Null once the router has copied the records that have no answer yet. */
    @Nullable RecordList snapshot;

    int byteCount;

    AdmittedCall(ClientWorker worker, Backpressure backpressure, RecordList snapshot) {
      this.worker = worker;
      this.backpressure = backpressure;
      this.snapshot = snapshot;
      byteCount = snapshot.getByteCount();
    }

    /** {@code fallback} gives the result if the worker fails. */
    <T> CompletableFuture<T> start(
        Function<ClientWorker.State, CompletableFuture<T>> operation,
        Function<LumenException, T> fallback) {
      return worker
          .submitCall(operation)
          .handle(
              (result, cause) -> {
                backpressure.finishRequest(byteCount);
                if (cause instanceof ClientWorker.FailureException) {
                  // The snapshot stays open, because the stopping thread may still send its
                  // records.
                  return fallback.apply(
                      new LumenException(Outcome.TIMEOUT, String.valueOf(cause.getMessage())));
                }
                closeSnapshot();
                if (cause != null) {
                  throw new CompletionException(LumenException.unwrap(cause));
                }
                return result;
              });
    }

    CompletableFuture<Outcome[]> writeRecords(ClientWorker.State state, long arrivalNanos) {
      RecordList records = Objects.requireNonNull(snapshot);
      return BatchSplitter.fitsOnePart(records)
          ? state
              .router()
              .write(records, new Outcome[records.size()], arrivalNanos, startNanos, this::onShrunk)
          : state.splitter().writeRecords(records, arrivalNanos);
    }

    CompletableFuture<ReadResult> readKeys(ClientWorker.State state) {
      RecordList keys = Objects.requireNonNull(snapshot);
      return BatchSplitter.fitsOnePart(keys)
          ? state
              .router()
              .readEach(keys, startNanos)
              .thenCompose(result -> state.splitter().readOmittedKeys(keys, result))
          : state.splitter().readKeys(keys);
    }

    private void onShrunk(int newByteCount) {
      closeSnapshot();
      backpressure.shrinkRequest(byteCount, newByteCount);
      byteCount = newByteCount;
    }

    private void closeSnapshot() {
      if (snapshot != null) {
        snapshot.closeSnapshot();
        snapshot = null;
      }
    }
  }

  private static Outcome[] repeatOutcome(int count, Outcome outcome) {
    return Collections.nCopies(count, outcome).toArray(Outcome[]::new);
  }

  private static ReadResult failKeys(RecordList keys, LumenException failure) {
    var result = new ReadResult(new RecordList(keys.size(), keys.getByteCount()), new HashMap<>());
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
