package io.lumen.network;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A fork-join pool for the steps that an event loop can run in parallel. Its threads block while
 * they are idle.
 *
 * <p>Invariant: {@link Job#join} runs every task that no worker has started, so a job never waits
 * for a thread that is asleep or busy with another job.
 */
public final class WorkerThreads {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  /** A full queue discards further requests for a worker, whose tasks the owner then runs. */
  private static final int QUEUE_CAPACITY = 64;

  /** Runs every task on the calling thread. */
  public static final WorkerThreads NONE = new WorkerThreads(0);

  private final int workerCount;
  private final Executor executor;

  /** Its threads start on demand, and end after a minute without work. */
  public WorkerThreads(int workerCount) {
    this(workerCount, createPool(workerCount));
  }

  /** {@code executor} may discard a task, or run it on the calling thread, as a simulation does. */
  public WorkerThreads(int workerCount, Executor executor) {
    this.workerCount = workerCount;
    this.executor = executor;
  }

  /**
   * Returns a pool whose threads run until its shutdown. A node starts all threads at its own
   * start, because at a limit such as {@code pids.max} a later one would halt it under load.
   */
  public static ThreadPoolExecutor startFixedPool(String threadName, int threadCount) {
    var executor =
        new ThreadPoolExecutor(
            threadCount,
            Math.max(1, threadCount),
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true));
    executor.prestartAllCoreThreads();
    return executor;
  }

  /** As {@link #startFixedPool}, for the constructor's {@code executor}. */
  public static ThreadPoolExecutor startWorkerPool(int workerCount) {
    ThreadPoolExecutor executor = createPool(workerCount);
    executor.allowCoreThreadTimeOut(false);
    executor.setCorePoolSize(workerCount);
    executor.prestartAllCoreThreads();
    return executor;
  }

  private static ThreadPoolExecutor createPool(int workerCount) {
    var executor =
        new ThreadPoolExecutor(
            Math.max(1, workerCount),
            Math.max(1, workerCount),
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            new DefaultThreadFactory("lumen-worker", true),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  public int getWorkerCount() {
    return workerCount;
  }

  /**
   * Runs {@code task} for each index below {@code taskCount}, on at most {@code maxThreadCount}
   * threads including the caller's, and returns when all have ended.
   */
  public void runTasks(int taskCount, int maxThreadCount, IntConsumer task) {
    startTasks(taskCount, Math.min(taskCount, maxThreadCount) - 1, task).join();
  }

  /** Starts the tasks on at most {@code maxWorkerCount} workers. The caller must join the job. */
  public Job startTasks(int taskCount, int maxWorkerCount, IntConsumer task) {
    var job = new Job(taskCount, task);
    for (int count = Math.min(maxWorkerCount, workerCount); count > 0; count--) {
      executor.execute(job::runUnclaimedTasks);
    }
    return job;
  }

  /** The tasks of one fork. What precedes the fork is visible to them, and their writes to join. */
  public static final class Job {
    private final int taskCount;
    private final IntConsumer task;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger endedCount = new AtomicInteger();
    private final Semaphore completion = new Semaphore(0);
    private volatile @Nullable Throwable failure;

    private Job(int taskCount, IntConsumer task) {
      this.taskCount = taskCount;
      this.task = task;
    }

    private void runUnclaimedTasks() {
      for (int index; (index = nextIndex.getAndIncrement()) < taskCount; ) {
        try {
          task.accept(index);
        } catch (RuntimeException | Error e) {
          failure = e;
        }
        if (endedCount.incrementAndGet() == taskCount) {
          completion.release();
        }
      }
    }

    /** Returns when every task has ended, and then throws if one of them has thrown. */
    public void join() {
      runUnclaimedTasks();
      if (endedCount.get() < taskCount) {
        completion.acquireUninterruptibly();
      }
      if (failure != null) {
        throw new IllegalStateException("A parallel task failed: taskCount=" + taskCount, failure);
      }
    }
  }
}
