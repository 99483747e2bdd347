package io.lumen.client;

import io.lumen.protocol.Outcome;
import io.lumen.quorum.Failure;
import io.lumen.ring.Ring;
import io.lumen.routing.ReadResult;
import io.lumen.routing.RecordLifeCycle;
import io.lumen.routing.Router;
import io.lumen.routing.SequentialWriteDetector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the calls of any thread to a client's router, with backpressure, splitting and statistics.
 *
 * <p>Every method returns a copy of its future, so that a caller who cancels or completes it skips
 * none of the bookkeeping.
 */
final class RequestSubmitter {
  /** The least charge of a record, for the memory with which a router orders it. */
  private static final int MIN_WRITE_BYTES = 128;

  /** Not static, because simulated clients share a thread, and must share no state. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<SequentialWriteDetector> sequentialWriteDetector =
      ThreadLocal.withInitial(SequentialWriteDetector::new);

  private final Backpressure writeBackpressure;
  private final Backpressure readBackpressure;
  final WorkerPool workers;
  private final Duration maxBlock;
  private final StatisticsRecorder writes = new StatisticsRecorder();
  private final StatisticsRecorder reads = new StatisticsRecorder();
  private final Map<Failure, Long> refusalCounts = new ConcurrentHashMap<>();

  /** Calls must follow {@link WorkerPool#connect}. */
  RequestSubmitter(ClientPlatform platform, ClientOptions options) {
    writeBackpressure = new Backpressure(options.maxPendingBytes());
    readBackpressure = new Backpressure(options.maxPendingBytes());
    maxBlock = Objects.requireNonNullElse(options.maxBlock(), options.timeout());
    workers = new WorkerPool(platform, options, writeBackpressure, readBackpressure);
  }

  CompletableFuture<List<Outcome>> submitWrite(RecordList records) {
    long startNanos = System.nanoTime();
    if (!admitRequest(writeBackpressure, computeWriteBytes(records))) {
      recordRefusal(true, records.size());
      Outcome[] outcomes = repeatOutcome(records.size(), Outcome.OVERLOADED);
      writes.recordWrite(startNanos, outcomes);
      return CompletableFuture.completedFuture(outcomes)
          .thenApply(refusals -> checkRole(startNanos, refusals));
    }
    AssignedWrite write = assignWorkers(records);
    SequentialWriteDetector detector = sequentialWriteDetector.get();
    return write
        .startCalls(records.size(), detector.startWrite(records.size()))
        .whenComplete(
            (outcomes, failure) -> {
              detector.finishWrite();
              workers.keyRanges.releaseKeys(write.assignment());
            })
        .thenApply(
            outcomes -> {
              writes.recordWrite(startNanos, outcomes);
              if (outcomes.length > 0 && Arrays.stream(outcomes).allMatch(Outcome::isRefusal)) {
                write.calls().forEach(call -> call.worker.checkConnection());
                write.calls().forEach(call -> call.worker.checkWritePermission());
              }
              return checkRole(startNanos, outcomes);
            })
        .copy();
  }

  /** Returns {@code outcomes}, or throws; see {@link RoleTracker#checkWrite}. */
  List<Outcome> checkRole(long startNanos, Outcome... outcomes) {
    workers.roleTracker.checkWrite(startNanos, outcomes);
    return Arrays.asList(outcomes);
  }

  /** Divides an admitted write, and its part of the backpressure, among the workers of its keys. */
  private AssignedWrite assignWorkers(RecordList records) {
    KeyRanges.Assignment assignment = null;
    try {
      BatchKeyIndex keyIndex = BatchKeyIndex.createIfLarge(records);
      assignment = workers.keyRanges.acquireKeys(records);
      int[] byteCounts = new int[Integer.bitCount(assignment.getWorkerMask())];
      var write = new AssignedWrite(assignment, new ArrayList<>(byteCounts.length));
      for (int mask = assignment.getWorkerMask(); mask != 0; mask &= mask - 1) {
        AdmittedCall call =
            createWriteCall(records, assignment, Integer.numberOfTrailingZeros(mask));
        call.keyIndex = keyIndex;
        byteCounts[write.calls().size()] = call.byteCount;
        write.calls().add(call);
      }
      writeBackpressure.replaceRequest(computeWriteBytes(records), byteCounts);
      return write;
    } catch (RuntimeException | Error e) {
      if (assignment != null) {
        workers.keyRanges.releaseKeys(assignment);
      }
      writeBackpressure.finishRequest(computeWriteBytes(records));
      throw e;
    }
  }

  private AdmittedCall createWriteCall(
      RecordList records, KeyRanges.Assignment assignment, int workerIndex) {
    int callCount = Integer.bitCount(assignment.getWorkerMask());
    int[] indexes = callCount == 1 ? null : assignment.listRecordIndexes(workerIndex);
    // The splitter copies a larger batch part by part.
    boolean isCopied = indexes != null && BatchSplitter.fitsOnePart(records);
    RecordList source = isCopied ? records.copyRecords(Objects.requireNonNull(indexes)) : records;
    var call =
        new AdmittedCall(workers.getWorker(workerIndex), writeBackpressure, source.openSnapshot());
    call.byteCount = computeWriteBytes(source) / (isCopied ? 1 : callCount);
    call.indexes = indexes;
    return call;
  }

  private int computeWriteBytes(RecordList records) {
    long byteCount = Math.max(records.getByteCount(), (long) records.size() * MIN_WRITE_BYTES);
    return (int) Math.min(byteCount, writeBackpressure.getMaxRequestBytes());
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

  /** Reads any number of {@code keys}, which must stay unchanged, from a closed cut-off. */
  CompletableFuture<ReadResult> submitCutoffRead(long time, RecordList keys) {
    return submitOperation(
        state ->
            state
                .splitter()
                .withReader(part -> state.router().getCutoffs().readEach(time, part))
                .readKeys(keys));
  }

  /** Submits a request that carries no records, and succeeds or fails as a whole. */
  <T> CompletableFuture<T> submitQuery(Function<Router, CompletableFuture<T>> query) {
    return submitOperation(state -> query.apply(state.router()));
  }

  private <T> CompletableFuture<T> submitOperation(
      Function<ClientWorker.State, CompletableFuture<T>> operation) {
    AdmittedCall call = admitCall(readBackpressure, new RecordList(0, 0));
    if (call == null) {
      return CompletableFuture.failedFuture(createOverloadException());
    }
    return call.start(
            operation,
            cause -> {
              throw cause;
            })
        .exceptionallyCompose(
            failure -> {
              call.worker.checkConnection();
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** See {@link ClientWorker#checkConnection}. */
  void checkConnection() {
    workers.selectWorker().checkConnection();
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

  private void recordRefusal(boolean isWrite, long recordCount) {
    var failure = new Failure(isWrite, Outcome.OVERLOADED, Failure.Stage.CLIENT_BACKLOG, -1, null);
    refusalCounts.merge(failure, recordCount, Long::sum);
  }

  Map<Failure, Long> countFailures() {
    Map<Failure, Long> counts = workers.countFailures();
    counts.putAll(refusalCounts);
    return counts;
  }

  void close() {
    readBackpressure.refuseRequests();
    workers.checkThreads();
    writeBackpressure.close();
    readBackpressure.close();
    workers.close();
  }

  private boolean admitRequest(Backpressure backpressure, int byteCount) {
    return backpressure.admitRequest(
        byteCount, ClientEventLoop.isIoThread() ? Duration.ZERO : maxBlock);
  }

  private @Nullable AdmittedCall admitCall(Backpressure backpressure, RecordList records) {
    int byteCount = records.getByteCount();
    if (!admitRequest(backpressure, byteCount)) {
      recordRefusal(false, records.size());
      return null;
    }
    try {
      return new AdmittedCall(workers.selectWorker(), backpressure, records.openSnapshot());
    } catch (RuntimeException | Error e) {
      backpressure.finishRequest(byteCount);
      throw e;
    }
  }

  /** A write as one call for each worker that has some of its keys. */
  private record AssignedWrite(KeyRanges.Assignment assignment, List<AdmittedCall> calls) {
    CompletableFuture<Outcome[]> startCalls(int recordCount, boolean isAwaited) {
      if (calls.size() == 1) {
        return calls.get(0).startWrite(recordCount, isAwaited);
      }
      var outcomes = new Outcome[recordCount];
      var futures = new CompletableFuture<?>[calls.size()];
      for (int callIndex = 0; callIndex < futures.length; callIndex++) {
        AdmittedCall call = calls.get(callIndex);
        int[] indexes = Objects.requireNonNull(call.indexes);
        futures[callIndex] =
            call.startWrite(indexes.length, isAwaited)
                .exceptionally(
                    failure -> RecordLifeCycle.refuseWrites(failure, new Outcome[indexes.length]))
                .thenAccept(result -> scatterOutcomes(result, indexes, outcomes));
      }
      return CompletableFuture.allOf(futures).thenApply(unused -> outcomes);
    }

    private static void scatterOutcomes(Outcome[] source, int[] indexes, Outcome[] target) {
      for (int index = 0; index < indexes.length; index++) {
        target[indexes[index]] = source[index];
      }
    }
  }

  /** A call that holds its part of the backpressure, and a snapshot of its records. */
  private static final class AdmittedCall {
    final ClientWorker worker;
    final Backpressure backpressure;

    /** The deadline runs from here, so it includes the wait for a busy I/O thread. */
    final long startNanos;

    /** Null once the router has copied the records that have no answer yet. */
    @Nullable RecordList snapshot;

    /** The indexes of its records in a write that has several calls, and otherwise null. */
    int @Nullable [] indexes;

    @Nullable BatchKeyIndex keyIndex;

    int byteCount;

    private int recordBytes;

    AdmittedCall(ClientWorker worker, Backpressure backpressure, RecordList snapshot) {
      this.worker = worker;
      startNanos = worker.getNanos();
      this.backpressure = backpressure;
      this.snapshot = snapshot;
      recordBytes = snapshot.getByteCount();
      byteCount = recordBytes;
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

    CompletableFuture<Outcome[]> startWrite(int recordCount, boolean isAwaited) {
      return start(
          state -> writeRecords(state, isAwaited),
          cause -> repeatOutcome(recordCount, Outcome.TIMEOUT));
    }

    private CompletableFuture<Outcome[]> writeRecords(ClientWorker.State state, boolean isAwaited) {
      RecordList records = Objects.requireNonNull(snapshot);
      if (indexes != null && indexes.length < records.size()) {
        return state.splitter().writeRecords(records, keyIndex, indexes);
      }
      return state.splitter().canWriteDirectly(records)
          ? state
              .router()
              .write(records, new Outcome[records.size()], isAwaited, startNanos, this::onShrunk)
          : state.splitter().writeRecords(records, keyIndex);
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

    /** The charge for small records shrinks in proportion to the records. */
    private void onShrunk(int newRecordBytes) {
      int newByteCount =
          (int) Math.max(newRecordBytes, (long) byteCount * newRecordBytes / recordBytes);
      recordBytes = newRecordBytes;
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
