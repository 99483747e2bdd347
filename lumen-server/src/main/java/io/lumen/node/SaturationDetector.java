package io.lumen.node;

import io.lumen.network.ReaderPool;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Decides whether an event loop needs its workers, with which a write costs more CPU. A loop that
 * shares its CPU with other processes stays below the thresholds, and would gain nothing from them.
 * See journal/decisions/node-threads.md.
 */
final class SaturationDetector implements BooleanSupplier {
  static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Above this CPU load of the loop's thread, the queueing delay rises steeply. */
  private static final double MAX_LOOP_LOAD = 0.85;

  /** Work that takes the loop and its workers fewer cores than this fits on the loop alone. */
  private static final double MAX_TOTAL_LOAD = 1.15;

  private final LongSupplier clockNanos;
  private final LoadAverage loopLoad;
  private final LoadAverage workerLoad;
  private long sampleStartNanos;
  private boolean isSaturated;

  /** Each sample has half the weight, so that one burst decides nothing. */
  private static final class LoadAverage {
    private final LongSupplier busyNanos;
    private long previousBusyNanos;
    private double load;

    LoadAverage(LongSupplier busyNanos) {
      this.busyNanos = busyNanos;
    }

    double addSample(long elapsedNanos) {
      long nanos = busyNanos.getAsLong();
      load = (load + (double) (nanos - previousBusyNanos) / (double) elapsedNanos) / 2;
      previousBusyNanos = nanos;
      return load;
    }
  }

  SaturationDetector(LongSupplier clockNanos, LongSupplier loopNanos, LongSupplier workerNanos) {
    this.clockNanos = clockNanos;
    loopLoad = new LoadAverage(loopNanos);
    workerLoad = new LoadAverage(workerNanos);
    sampleStartNanos = clockNanos.getAsLong();
  }

  /** Returns a detector for the thread that calls {@link #getAsBoolean}. */
  static SaturationDetector forCallingThread(ReaderPool readers) {
    return new SaturationDetector(
        System::nanoTime,
        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
        readers::getWorkerNanos);
  }

  /** Returns whether the loop is saturated. */
  @Override
  public boolean getAsBoolean() {
    long elapsedNanos = clockNanos.getAsLong() - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      sampleStartNanos += elapsedNanos;
      double load = loopLoad.addSample(elapsedNanos);
      double totalLoad = load + workerLoad.addSample(elapsedNanos);
      isSaturated = load > MAX_LOOP_LOAD || totalLoad > MAX_TOTAL_LOAD;
    }
    return isSaturated;
  }
}
