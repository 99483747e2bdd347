package io.lumen.client;

import io.lumen.network.Network;
import io.lumen.network.Scheduler;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The thread and the sockets of a {@link ClientWorker}: an event loop, or its simulation. */
interface WorkerThread extends AutoCloseable {
  Scheduler getScheduler();

  Network getNetwork();

  RandomGenerator createRandom();

  /** Passes the uncaught exceptions of this thread to {@code listener}. Call it on this thread. */
  void setFailureListener(Consumer<Throwable> listener);

  /** Runs {@code task} on this thread, which it need not wake if {@code isWakeUpDue}. */
  void execute(Runnable task, BooleanSupplier isWakeUpDue);

  /** Returns how many workers with recent calls divide this thread's time; at least 1. */
  default int countActiveWorkers() {
    return 1;
  }

  /** Call it after a failure: it throws if the credentials are the cause. */
  void checkAuthentication();

  /** Returns whether the thread is ending, also after an error of its own. */
  boolean isShuttingDown();

  /** As {@link #close}, without waiting, so this thread may call it. */
  void beginClose();

  @Override
  void close();
}
