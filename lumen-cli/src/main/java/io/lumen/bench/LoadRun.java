package io.lumen.bench;

import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Ring;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run of checked load. The thread that calls {@link #runLoad} owns it, except {@link #stop}.
 */
public final class LoadRun implements AutoCloseable {
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What was answered in the last {@code lengthSeconds} before {@code elapsedSeconds}. */
  public record Progress(
      double elapsedSeconds, double lengthSeconds, LoadStatistics interval, long wrongAnswerCount) {
    /** Returns one line for a terminal. */
    public String format() {
      return String.format(
          Locale.ROOT,
          "%4.0f s %,10.0f writes/s p99 %6.1f ms %,9.0f reads/s p99 %6.1f ms  %d errors  %d wrong",
          elapsedSeconds,
          interval.getWrites().getSuccessCount() / lengthSeconds,
          interval.getWrites().getPercentileMillis(99),
          interval.getReads().getSuccessCount() / lengthSeconds,
          interval.getReads().getPercentileMillis(99),
          interval.getErrorCount(),
          wrongAnswerCount);
    }
  }

  private final Workload workload;
  private final int[] routes = new int[Partitions.COUNT];
  private final List<MeterLedger> ledgers = new ArrayList<>();
  private final List<Transport> transports = new ArrayList<>();
  private final Violations violations = new Violations();
  private final LoadStatistics warmup = new LoadStatistics();
  private final LoadStatistics measured = new LoadStatistics();
  private volatile boolean isStopped;

  /**
   * Successes that arrive over a second late lengthen the interval, or they would inflate rates.
   */
  private double extraSeconds;

  /** Allocates the ledgers and connects. {@code ring} only groups records into requests. */
  public LoadRun(Workload workload, Ring ring, Supplier<Transport> transportFactory) {
    workload.validate();
    this.workload = workload;
    Arrays.setAll(
        routes,
        partition ->
            ring.getReplicaSetIndex(partition) * Ring.RACK_COUNT
                + ring.getPreferredHome(partition));
    MeterRange share = workload.getShare();
    long ledgerBytes = (long) share.count() * MeterLedger.BYTES_PER_METER;
    if (ledgerBytes > Runtime.getRuntime().maxMemory() * 3 / 4) {
      throw new IllegalArgumentException(
          "%d meters need %d MiB, too much for a heap of %d MiB; raise -Xmx or --share-count"
              .formatted(share.count(), ledgerBytes >> 20, Runtime.getRuntime().maxMemory() >> 20));
    }
    long baseSequence = MeterData.createBaseSequence();
    int threadCount = workload.computeThreadCount();
    for (int index = 0; index < threadCount; index++) {
      MeterRange range = share.getPart(index, threadCount);
      ledgers.add(new MeterLedger(range, baseSequence, workload.valueSize));
      transports.add(transportFactory.get());
    }
  }

  /** Returns the schedule of a run that starts now, with requests that have this deadline. */
  public LoadSchedule createSchedule(Duration timeout) {
    long startNanos = System.nanoTime();
    long measureNanos = startNanos + Workload.toNanos(workload.warmupSeconds);
    long endNanos = measureNanos + Workload.toNanos(workload.durationSeconds);
    return new LoadSchedule(startNanos, measureNanos, endNanos, timeout.toNanos());
  }

  /** Runs the load to its end, reporting progress every second. */
  public void runLoad(
      LoadSchedule schedule, List<BatchListener> listeners, Consumer<Progress> progressConsumer) {
    List<StatisticsRecorder> recorders = new ArrayList<>();
    List<CompletableFuture<LoadStatistics>> results = new ArrayList<>();
    for (int index = 0; index < ledgers.size(); index++) {
      recorders.add(new StatisticsRecorder(schedule));
      List<BatchListener> workerListeners = new ArrayList<>(listeners);
      workerListeners.add(recorders.getLast());
      var worker =
          new LoadWorker(
              index,
              workload,
              ledgers.get(index),
              transports.get(index),
              routes,
              workerListeners,
              violations);
      var pacer = new LoadPacer(workload, ledgers.size(), worker, schedule);
      results.add(runInThread("bench-" + index, () -> pacer.runLoad(() -> isStopped)));
    }
    var finished = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    long lastNanos = schedule.startNanos();
    for (int second = 1; !finished.isDone(); second++) {
      long waitNanos = schedule.startNanos() + second * PROGRESS_NANOS - System.nanoTime();
      finished.copy().completeOnTimeout(null, waitNanos, TimeUnit.NANOSECONDS).join();
      long nowNanos = System.nanoTime();
      var interval = new LoadStatistics();
      recorders.forEach(recorder -> recorder.collect(warmup, measured, interval));
      if (!finished.isDone()) {
        progressConsumer.accept(
            new Progress(
                schedule.toElapsedSeconds(nowNanos),
                (nowNanos - lastNanos) / 1e9,
                interval,
                violations.getCount()));
      }
      lastNanos = nowNanos;
    }
    listeners.forEach(BatchListener::onEnd);
    for (StatisticsRecorder recorder : recorders) {
      extraSeconds = Math.max(extraSeconds, recorder.getOverrunNanos() / 1e9 - 1);
    }
    results.forEach(result -> measured.add(result.join()));
    recorders.forEach(recorder -> recorder.collect(warmup, measured, new LoadStatistics()));
  }

  /** Runs a task on a new daemon thread. */
  public static <T> CompletableFuture<T> runInThread(String name, Supplier<T> task) {
    return CompletableFuture.supplyAsync(
        task, runnable -> Thread.ofPlatform().name(name).daemon().start(runnable));
  }

  /** Sleeps until {@link System#nanoTime} reaches {@code nanos}. */
  public static void sleepUntil(long nanos) {
    while (nanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }

  /** Ends the load early. Thread-safe. */
  public void stop() {
    isStopped = true;
  }

  public Violations getViolations() {
    return violations;
  }

  /** Returns the statistics of the operations that were due after the warm-up. */
  public LoadStatistics getMeasured() {
    return measured;
  }

  /** Returns the highest sequence that was acknowledged or read, for each meter. */
  public HighWaterMarks getHighWaterMarks() {
    return HighWaterMarks.of(ledgers);
  }

  /** Returns the figures of the finished run, by their JSON names. */
  public Map<String, Object> createReport() {
    Map<String, Object> report = new LinkedHashMap<>();
    long writeCount = measured.getWrites().getSuccessCount();
    long readCount = measured.getReads().getSuccessCount();
    report.put("acknowledged_writes", writeCount + warmup.getWrites().getSuccessCount());
    report.put("writes_per_second", writeCount / (workload.durationSeconds + extraSeconds));
    report.put("reads_per_second", readCount / (workload.durationSeconds + extraSeconds));
    measured.describeLatency("", report);
    report.put("error_count", measured.getErrorCount());
    for (Outcome outcome : List.of(Outcome.UNAVAILABLE, Outcome.OVERLOADED, Outcome.TIMEOUT)) {
      report.put(
          outcome.name().toLowerCase(Locale.ROOT) + "_count",
          measured.getWrites().getCount(outcome) + measured.getReads().getCount(outcome));
    }
    report.put("warmup_error_count", warmup.getErrorCount());
    report.put("thread_count", ledgers.size());
    report.put("batch_size", workload.batchSize);
    return report;
  }

  @Override
  public void close() {
    stop();
    transports.forEach(Transport::close);
  }
}
