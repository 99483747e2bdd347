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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The I/O thread of one client, and the passage of calls to it from other threads. */
final class ClientEventLoop implements WorkerThread {
  private static final ThreadLocal<Boolean> IS_IO_THREAD = ThreadLocal.withInitial(() -> false);

  private final EventLoop eventLoop = NettyNetwork.startEventLoop("lumen-client");
  private final EventLoop handshakeLoop = NettyNetwork.startEventLoop("lumen-client-handshake");
  private final Scheduler scheduler = new NettyScheduler(eventLoop);
  private final AuthenticationMonitor monitor = new AuthenticationMonitor(System::nanoTime);
  private final Network network;

  ClientEventLoop(ClientOptions options) {
    Credentials credentials =
        options.credentials() == null ? null : options.credentials().withMonitor(monitor);
    network = new NettyNetwork(eventLoop, handshakeLoop, null, credentials);
    scheduler.execute(() -> IS_IO_THREAD.set(true));
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public RandomGenerator createRandom() {
    return new SplittableRandom();
  }

  @Override
  public void setFailureListener(Consumer<Throwable> listener) {
    Thread.currentThread().setUncaughtExceptionHandler((thread, cause) -> listener.accept(cause));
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
    if (eventLoop.isShuttingDown()) {
      throw new IllegalStateException("The client is closed");
    }
    return CompletableFuture.supplyAsync(operation, eventLoop).thenCompose(future -> future);
  }

  /** A wake-up costs more than a small request. */
  @Override
  public void execute(Runnable task, BooleanSupplier isWakeUpDue) {
    ((AbstractEventExecutor) eventLoop).lazyExecute(task);
    // Checked after queueing the task, so that a wake-up that has just passed cannot miss it.
    if (!isWakeUpDue.getAsBoolean()) {
      scheduler.execute(() -> {});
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
    return eventLoop.isShuttingDown() || handshakeLoop.isShuttingDown();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the threads' end.
  public void beginClose() {
    handshakeLoop.parent().shutdownGracefully(0, 1, SECONDS);
    eventLoop.parent().shutdownGracefully(0, 1, SECONDS);
  }

  @Override
  public void close() {
    NettyNetwork.stopEventLoop(handshakeLoop);
    NettyNetwork.stopEventLoop(eventLoop);
  }
}
