package io.lumen.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Scheduler;
import io.lumen.quorum.Failure;
import io.lumen.ring.Ring;
import io.lumen.routing.Router;
import io.lumen.routing.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The workers of a client: one, or more while one core does not suffice. A worker that has failed
 * is replaced at the next call. Thread-safe.
 */
final class WorkerPool {
  private static final int MAX_WORKER_COUNT = 8;
  private static final long LOAD_SAMPLE_NANOS = MILLISECONDS.toNanos(250);

  /** While the cause of a failure lasts, calls fail at once instead of each starting a thread. */
  private static final long MIN_REPLACEMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  final RoleTracker roleTracker = new RoleTracker();
  final KeyRanges keyRanges = new KeyRanges();

  private final ClientPlatform platform;
  private final ClientOptions options;
  private final Backpressure writes;
  private final Backpressure reads;
  private final List<ClientWorker> workers = new ArrayList<>();

  private final WorkerCount workerCount;

  private @Nullable Topology topology;

  private volatile int activeCount = 1;
  private int nextIndex;
  private long replacementNanos;

  /** Starts the first worker. Calls must follow the completion of {@link #connect}. */
  WorkerPool(
      ClientPlatform platform, ClientOptions options, Backpressure writes, Backpressure reads) {
    this.platform = platform;
    this.options = options;
    this.writes = writes;
    this.reads = reads;
    // One core is left for the application.
    workerCount = new WorkerCount(Math.min(MAX_WORKER_COUNT, platform.processorCount() - 1));
    workers.add(startWorker(0));
    replacementNanos = workers.get(0).getNanos();
  }

  /** Returns a future that completes once the ring is known. */
  CompletableFuture<Boolean> connect() {
    return getWorker(0).fetchRing(options.timeout()).thenApply(unused -> findTopology() != null);
  }

  /** Waits for {@link #connect}. If that fails, it ends the worker's thread. */
  void awaitConnection() {
    WorkerThread firstThread = getWorker(0).eventLoop;
    try {
      ClientEventLoop.await(this::connect);
    } catch (RuntimeException e) {
      firstThread.close();
      firstThread.checkAuthentication();
      throw e;
    }
  }

  /** Returns the worker for the next call that is no write. */
  synchronized ClientWorker selectWorker() {
    nextIndex = nextIndex + 1 < activeCount ? nextIndex + 1 : 0;
    return getWorker(nextIndex);
  }

  /** Returns the worker at {@code workerIndex}, after starting or replacing it if necessary. */
  synchronized ClientWorker getWorker(int workerIndex) {
    checkThreads();
    while (workerIndex >= workers.size()) {
      workers.add(startWorker(workers.size()));
    }
    ClientWorker worker = workers.get(workerIndex);
    if (worker.hasFailed() && worker.getNanos() - replacementNanos >= 0) {
      replacementNanos = worker.getNanos() + MIN_REPLACEMENT_INTERVAL_NANOS;
      workers.set(workerIndex, startWorker(workerIndex));
    }
    return workers.get(workerIndex);
  }

  /** Ends the calls of each worker whose thread has ended. */
  synchronized void checkThreads() {
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).checkThreads(); // A failed call's callback may add a worker.
    }
  }

  /** Returns the failed records of the present workers, by cause. */
  synchronized Map<Failure, Long> countFailures() {
    Map<Failure, Long> counts = new HashMap<>();
    workers.stream()
        .map(ClientWorker::findState)
        .filter(Objects::nonNull)
        .flatMap(
            state ->
                state.router().getEnvironment().metrics().getFailureCounts().entrySet().stream())
        .forEach(entry -> counts.merge(entry.getKey(), entry.getValue(), Long::sum));
    return counts;
  }

  Ring getRing() {
    return Objects.requireNonNull(findTopology()).ring();
  }

  private synchronized @Nullable Topology findTopology() {
    ClientWorker.State first = workers.isEmpty() ? null : workers.get(0).findState();
    topology = first == null ? topology : first.directory().getTopology();
    return topology;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed worker is replaced.
  private ClientWorker startWorker(int index) {
    var worker = new ClientWorker(platform, options, findTopology(), roleTracker);
    worker.submitCall(
        state -> {
          state.router().setRouterCount(() -> activeCount);
          if (index == 0) {
            observeWorker(worker.eventLoop, state.router());
          }
          return CompletableFuture.completedFuture(true);
        });
    return worker;
  }

  /** The workers get equal shares of the keys and of the reads, so the first one stands for all. */
  private void observeWorker(WorkerThread thread, Router router) {
    router.setProducerLimitListener(true, limit -> writes.setProducerLimit(scaleLimit(limit)));
    router.setProducerLimitListener(false, limit -> reads.setProducerLimit(scaleLimit(limit)));
    sampleLoad(thread);
  }

  private long scaleLimit(long workerLimitBytes) {
    return Math.min(workerLimitBytes, Integer.MAX_VALUE) * activeCount;
  }

  /** Another thread would add no CPU time while clients share this one. */
  private void sampleLoad(WorkerThread thread) {
    Scheduler scheduler = thread.getScheduler();
    long startNanos = scheduler.getNanos();
    long startCpuNanos = platform.threadCpuClock().getAsLong();
    scheduler.schedule(
        LOAD_SAMPLE_NANOS,
        () -> {
          double cpuNanos = (double) (platform.threadCpuClock().getAsLong() - startCpuNanos);
          activeCount =
              workerCount.recordLoad(
                  cpuNanos
                      / thread.countActiveWorkers()
                      / (double) (scheduler.getNanos() - startNanos));
          keyRanges.setWorkerCount(activeCount);
          sampleLoad(thread);
        });
  }

  /** No call may be in progress. */
  void close() {
    List<ClientWorker> closedWorkers;
    synchronized (this) {
      closedWorkers = List.copyOf(workers);
      workers.clear();
    }
    closedWorkers.forEach(ClientWorker::close);
  }
}
