package io.lumen.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/** Runs a bounded number of blocking tasks at a time, and reports the first failure. */
final class Workers implements AutoCloseable {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final int parallelism;
  private final Semaphore permits;
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  Workers(int parallelism) {
    this.parallelism = parallelism;
    permits = new Semaphore(parallelism);
  }

  /** Waits for a free worker and starts the task, or throws the failure of an earlier task. */
  void submit(Task task) {
    checkFailure();
    permits.acquireUninterruptibly();
    Thread.ofVirtual().start(() -> runTask(task));
  }

  private void runTask(Task task) {
    try {
      checkFailure();
      task.run();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      failure.compareAndSet(null, e);
    } finally {
      permits.release();
    }
  }

  /** Waits for every task, and throws the first failure. */
  void awaitAll() {
    close();
    checkFailure();
  }

  private void checkFailure() {
    switch (failure.get()) {
      case null -> {}
      case RuntimeException e -> throw e;
      case IOException e -> throw new UncheckedIOException(e);
      case Throwable e -> throw new IllegalStateException(e);
    }
  }

  /** Waits for the tasks that are running. */
  @Override
  public void close() {
    permits.acquireUninterruptibly(parallelism);
    permits.release(parallelism);
  }
}
