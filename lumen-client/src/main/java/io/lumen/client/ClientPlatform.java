package io.lumen.client;

import java.lang.management.ManagementFactory;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The threads and processors of a client, which a simulation replaces.
 *
 * @param threadCpuClock returns the CPU nanoseconds of the current thread
 */
record ClientPlatform(
    Function<ClientOptions, WorkerThread> threadFactory,
    LongSupplier threadCpuClock,
    int processorCount) {
  private static final int MIN_SHARED_THREAD_COUNT = 4;
  private static final SharedThreads.Pool SHARED_THREADS =
      new SharedThreads.Pool(
          Math.max(MIN_SHARED_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));

  /** The lookup of the clock takes a lock of the whole JVM, for which no I/O thread may wait. */
  static ClientPlatform createSystemPlatform() {
    return new ClientPlatform(
        options -> new ClientEventLoop(options, SHARED_THREADS),
        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
        Runtime.getRuntime().availableProcessors());
  }
}
