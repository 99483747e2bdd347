package io.lumen.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.network.NettyNetwork;
import io.lumen.network.NettyScheduler;
import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import io.lumen.security.AuthenticationMonitor;
import io.lumen.security.Credentials;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The use of an I/O thread by one client, and the passage of calls to it from other threads. */
final class ClientEventLoop implements WorkerThread, SharedThreads.User {
  private static final ThreadLocal<Boolean> IS_IO_THREAD = ThreadLocal.withInitial(() -> false);
  private static final long ACTIVITY_NANOS = SECONDS.toNanos(1);

  private final AuthenticationMonitor monitor = new AuthenticationMonitor(System::nanoTime);
  private final SharedThreads threads;
  private final EventLoop eventLoop;
  private final WorkerScope scope;
  private volatile Consumer<Throwable> failureListener = cause -> {};
  private volatile long lastCallNanos = System.nanoTime() - ACTIVITY_NANOS;
  private volatile boolean isClosed;

  /** Starts threads that it shares with no other client. */
  ClientEventLoop(ClientOptions options) {
    this(options, new SharedThreads.Pool(1));
  }

  ClientEventLoop(ClientOptions options, SharedThreads.Pool pool) {
    Credentials credentials =
        options.credentials() == null ? null : options.credentials().withMonitor(monitor);
    threads = pool.addUser(this);
    eventLoop = threads.eventLoop;
    scope =
        new WorkerScope(
            new NettyScheduler(eventLoop),
            new NettyNetwork(eventLoop, threads.handshakeLoop, null, credentials));
    scope.execute(() -> IS_IO_THREAD.set(true));
  }

  @Override
  public Scheduler getScheduler() {
    return scope;
  }

  @Override
  public Network getNetwork() {
    return scope;
  }

  @Override
  public boolean isActive() {
    return System.nanoTime() - lastCallNanos < ACTIVITY_NANOS;
  }

  @Override
  public int countActiveWorkers() {
    return Math.max(1, threads.countActiveUsers());
  }

  @Override
  public void onThreadFailure(Throwable cause) {
    failureListener.accept(cause);
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom();
  }

  @Override
  public void setFailureListener(Consumer<Throwable> listener) {
    failureListener = listener;
    threads.installFailureHandler();
  }

  @Override
  public void checkAuthentication() {
    String reason = monitor.findFailureReason();
    if (reason != null) {
      throw new AuthenticationException(reason);
    }
  }

  /** Returns whether the current thread is the I/O thread of any client. */
  static boolean isIoThread() {
    return IS_IO_THREAD.get();
  }

  /** Starts an asynchronous operation on the I/O thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose unwraps the nested future.
  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    if (isShuttingDown()) {
      throw new IllegalStateException("The client is closed");
    }
    return CompletableFuture.supplyAsync(operation, eventLoop).thenCompose(future -> future);
  }

  /** A wake-up costs more than a small request. */
  @Override
  public void execute(Runnable task, BooleanSupplier isWakeUpDue) {
    if (isClosed) {
      throw new RejectedExecutionException("The client is closed");
    }
    lastCallNanos = System.nanoTime();
    ((AbstractEventExecutor) eventLoop).lazyExecute(task);
    // Checked after queueing the task, so that a wake-up that has just passed cannot miss it.
    if (!isWakeUpDue.getAsBoolean()) {
      scope.execute(() -> {});
    }
  }

  /** Runs an operation and waits for its result, throwing its exception unwrapped. */
  static <T> T await(Supplier<CompletableFuture<T>> operation) {
    if (isIoThread()) {
      throw new IllegalStateException("A blocking call on a client's I/O thread could deadlock");
    }
    try {
      return operation.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public boolean isShuttingDown() {
    return isClosed || threads.isShuttingDown();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Only close waits.
  public void beginClose() {
    isClosed = true;
    scope.close();
    threads.removeUser(this);
  }

  /** The wait has a timeout, because a thread that has ended runs no task. */
  @Override
  public void close() {
    beginClose();
    threads.awaitEndIfUnused();
    if (!threads.isShuttingDown()) {
      scope.close().completeOnTimeout(false, 1, SECONDS).join();
    }
  }
}
