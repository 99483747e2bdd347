package io.lumen.network;

import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * A {@link Scheduler} on a Netty event loop. Netty would log a task's exception and go on; here it
 * reaches the thread's uncaught exception handler, so that a node can stop on a broken invariant.
 */
public record NettyScheduler(EventLoop eventLoop) implements Scheduler {
  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getUnixMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    submitUnlessShutDown(() -> eventLoop.execute(() -> runGuarded(task)));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // runGuarded reports every failure.
  public void schedule(long delayNanos, Runnable task) {
    submitUnlessShutDown(
        () -> eventLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS));
  }

  @Override
  public void pollInputFor(long durationNanos, long intervalNanos) {
    if (eventLoop instanceof PollingEventLoop polling) {
      polling.pollInputFor(durationNanos, intervalNanos);
    }
  }

  /**
   * Passes an unexpected exception to the current thread's uncaught exception handler. An executor
   * rejects a task only once it is shut down, which is no failure of a node that is stopping.
   */
  public static void reportUncaught(Throwable failure) {
    if (failure instanceof RejectedExecutionException) {
      return;
    }
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }

  private void submitUnlessShutDown(Runnable submission) {
    try {
      submission.run();
    } catch (RejectedExecutionException e) {
      if (!eventLoop.isShuttingDown()) {
        throw e;
      }
    }
  }

  private static void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      reportUncaught(e);
    }
  }
}
