package io.lumen.simulation;

import io.lumen.network.Scheduler;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A real-time event loop that the calling thread drives, for code that runs on real files. */
public final class BlockingScheduler implements Scheduler {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final LongSupplier nanoClock;
  private volatile LongSupplier unixClock = System::currentTimeMillis;

  public BlockingScheduler() {
    this(System::nanoTime);
  }

  /** {@code nanoClock} supplies {@link #getNanos}. Timers still run in real time. */
  public BlockingScheduler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  @Override
  public long getNanos() {
    return nanoClock.getAsLong();
  }

  @Override
  public long getUnixMillis() {
    return unixClock.getAsLong();
  }

  /** {@code millisSupplier} supplies {@link #getUnixMillis} from now on. */
  public void setUnixClock(LongSupplier millisSupplier) {
    unixClock = millisSupplier;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, this::execute)
        .execute(task);
  }

  /** Runs the tasks that are ready, without waiting. */
  public void runReadyTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }

  /** Runs tasks, and waits for more, until {@code condition} holds. */
  public void runUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        tasks.take().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while waiting for a task", e);
    }
  }
}
