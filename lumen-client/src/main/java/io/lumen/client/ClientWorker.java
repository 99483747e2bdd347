package io.lumen.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lumen.network.Address;
import io.lumen.network.Scheduler;
import io.lumen.protocol.Outcome;
import io.lumen.routing.RemoteDirectory;
import io.lumen.routing.Router;
import io.lumen.routing.RouterConfig;
import io.lumen.routing.Topology;
import io.lumen.security.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread of a client, with its own connections, directory and router.
 *
 * <p>Invariant: every call ends. After an exception on that thread, such as a lack of direct
 * memory, the router's state is unknown. The worker then fails its calls with {@link
 * FailureException}, and stops for good.
 */
final class ClientWorker {
  private static final long CONNECT_POLL_NANOS = MILLISECONDS.toNanos(2);
  private static final long FULL_HEAP_RETRY_NANOS = MILLISECONDS.toNanos(50);

  /** Beside a latency of this length, waiting for a poll adds little. */
  private static final long MIN_POLLED_LATENCY_NANOS = MILLISECONDS.toNanos(6);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  static {
    // Resolving a class allocates, so the retry on a full heap must not be the first use.
    LockSupport.parkNanos(0);
  }

  /** The worker has stopped. A write may or may not have been sent. */
  static final class FailureException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FailureException(Throwable cause) {
      super("the client's I/O thread failed: " + cause, cause);
    }
  }

  final WorkerThread eventLoop;

  /** Completed by the thread's first task, so every call finds it complete. */
  private final CompletableFuture<State> state;

  private final Set<CompletableFuture<?>> openCalls = ConcurrentHashMap.newKeySet();
  private volatile @Nullable FailureException failure;

  /** What lives on the I/O thread. */
  record State(RemoteDirectory directory, Router router, BatchSplitter splitter) {}

  /** Without a {@code topology} from another worker, requests must follow {@link #fetchRing}. */
  ClientWorker(
      ClientPlatform platform,
      ClientOptions options,
      @Nullable Topology topology,
      RoleTracker roleTracker) {
    Credentials credentials = options.credentials();
    eventLoop =
        platform
            .threadFactory()
            .apply(
                credentials == null
                    ? options
                    : options.withCredentials(
                        credentials.withChannelListener(roleTracker::recordChannel)));
    state = new CompletableFuture<>();
    eventLoop
        .getScheduler()
        .execute(
            () -> {
              eventLoop.setFailureListener(this::stopAfterFailure);
              state.complete(createState(options, topology, roleTracker));
            });
  }

  private State createState(
      ClientOptions options, @Nullable Topology topology, RoleTracker roleTracker) {
    Scheduler scheduler = eventLoop.getScheduler();
    // In a fixed order, the first seed would run the handshakes of all new clients.
    List<Address> seeds = new ArrayList<>(options.seeds());
    Collections.shuffle(seeds, new Random(eventLoop.createRandom().nextLong()));
    var directory =
        new RemoteDirectory(
            scheduler,
            eventLoop.getNetwork(),
            eventLoop.createRandom(),
            seeds,
            options.timeout().toNanos(),
            options.credentials() == null ? null : roleTracker::recordRole);
    if (topology != null) {
      directory.adoptTopology(topology);
    }
    var config =
        RouterConfig.forClient(
            options.timeout().toNanos(), options.linger().toNanos(), options.maxPendingBytes());
    if (options.credentials() != null && options.credentials().usesTls()) {
      config = config.withMinDeferralClientCount(RouterConfig.MANY_CLIENTS);
    }
    var router =
        Router.forClient(
            scheduler, eventLoop.getNetwork(), directory, config, eventLoop.createRandom());
    BatchSplitter.PartWriter writer = router::write;
    Executor timeoutExecutor = task -> scheduler.schedule(options.timeout().toNanos(), task);
    return new State(
        directory,
        router,
        new BatchSplitter(scheduler::execute, timeoutExecutor, writer, router::readEach));
  }

  /** Returns null until the thread has started. */
  @Nullable State findState() {
    return state.isDone() ? state.join() : null;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns a future that completes when a seed has supplied the ring. */
  CompletableFuture<Boolean> fetchRing(Duration timeout) {
    long deadlineNanos = getNanos() + timeout.toNanos();
    var found = new CompletableFuture<Boolean>();
    return submitCall(
        current -> {
          pollRing(current.directory(), deadlineNanos, found);
          return found;
        });
  }

  long getNanos() {
    return eventLoop.getScheduler().getNanos();
  }

  /** The deadline excludes the four round trips with which a seed has opened a TLS connection. */
  private void pollRing(
      RemoteDirectory directory, long deadlineNanos, CompletableFuture<Boolean> found) {
    if (directory.getRing() != null) {
      found.complete(true);
    } else if (getNanos() - deadlineNanos >= directory.getMaxOpeningNanos()) {
      String detail = "no seed supplied a ring; " + directory.getLastFailure();
      found.completeExceptionally(new LumenException(Outcome.UNAVAILABLE, detail));
    } else {
      eventLoop
          .getScheduler()
          .schedule(CONNECT_POLL_NANOS, () -> pollRing(directory, deadlineNanos, found));
    }
  }

  /** Starts an operation on the I/O thread. */
  <T> CompletableFuture<T> submitCall(Function<State, CompletableFuture<T>> operation) {
    var call = new CompletableFuture<T>();
    openCalls.add(call);
    // Read after the call was added, so that either this thread or the failing one ends it.
    FailureException knownFailure = failure;
    if (knownFailure != null) {
      call.completeExceptionally(knownFailure);
      return call;
    }
    try {
      eventLoop.execute(() -> startCall(operation, call), this::isWakeUpDue);
    } catch (RejectedExecutionException e) {
      call.completeExceptionally(new FailureException(e));
    }
    return call;
  }

  private boolean isWakeUpDue() {
    State current = findState();
    return current != null && current.router().isFlushPending();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The result goes to call.
  private <T> void startCall(
      Function<State, CompletableFuture<T>> operation, CompletableFuture<T> call) {
    if (hasFailed()) {
      return;
    }
    long startNanos = getNanos();
    try {
      operation
          .apply(state.join())
          .whenComplete(
              (result, cause) -> {
                recordCallLatency(getNanos() - startNanos);
                endCall(call, result, cause);
              });
    } catch (IllegalArgumentException e) {
      endCall(call, null, e);
    } catch (RuntimeException | Error e) {
      stopAfterFailure(e);
    }
  }

  /** After a slow call, frequent replies are polled for, instead of each waking the thread. */
  private void recordCallLatency(long latencyNanos) {
    if (latencyNanos >= MIN_POLLED_LATENCY_NANOS) {
      eventLoop.getScheduler().pollInputFor(MIN_POLLED_LATENCY_NANOS, POLL_INTERVAL_NANOS);
    }
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Calls are compared by identity.
  private <T> void endCall(
      CompletableFuture<T> call, @Nullable T result, @Nullable Throwable cause) {
    openCalls.remove(call);
    if (cause == null) {
      call.complete(result);
    } else {
      call.completeExceptionally(cause);
    }
  }

  /** Fails the worker if one of its threads has ended with no uncaught exception. */
  void checkThreads() {
    if (!hasFailed() && eventLoop.isShuttingDown()) {
      failCalls(new IllegalStateException("the thread has ended"));
    }
  }

  /**
   * Runs on the I/O thread. The cause may be a full heap, and no other thread would end the calls.
   */
  private void stopAfterFailure(Throwable cause) {
    for (boolean isStopped = hasFailed(); !isStopped; ) {
      try {
        failCalls(cause);
        isStopped = true;
      } catch (OutOfMemoryError e) {
        LockSupport.parkNanos(FULL_HEAP_RETRY_NANOS);
      }
    }
  }

  private void failCalls(Throwable cause) {
    var exception = new FailureException(cause);
    failure = exception;
    eventLoop.beginClose();
    openCalls.forEach(call -> call.completeExceptionally(exception));
    System.getLogger(LumenClient.class.getName())
        .log(System.Logger.Level.ERROR, "An I/O thread failed, and will be replaced", cause);
  }

  /** Call it after a failure: it throws if the credentials or a new cluster ID are the cause. */
  void checkConnection() {
    eventLoop.checkAuthentication();
    State current = findState();
    String clusterChange = current == null ? null : current.directory().findClusterChange();
    if (clusterChange != null) {
      throw new ClusterChangedException(clusterChange);
    }
  }

  /**
   * Throws if a node has forbidden a write, which also covers connections with an earlier token.
   */
  void checkWritePermission() {
    String reason = state.join().router().getRefusalReason();
    if (reason != null) {
      throw new AdminClient.RefusedException(reason);
    }
  }

  /** Delivers the third copies of the answered writes, and closes the connections. */
  void close() {
    submitCall(current -> current.router().drain()).exceptionally(cause -> false).join();
    eventLoop.close();
  }
}
