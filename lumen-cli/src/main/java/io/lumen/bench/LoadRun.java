package io.lumen.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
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

  /** Further clients share recorders, because collecting one costs milliseconds under overload. */
  private static final int MAX_RECORDERS = 8;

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
  private final List<MeterLedger> ledgers = new ArrayList<>();
  private final List<Transport> transports = new ArrayList<>();
  private final Violations violations = new Violations();
  private final LatencyLog log = new LatencyLog();

  /** The writes that were due in the measured interval and acknowledged. */
  private final long[] writeCountByClient;

  private volatile boolean isStopped;

  /** Allocates the ledgers and connects. */
  public LoadRun(Workload workload, Supplier<Transport> transportFactory) {
    workload.validate();
    this.workload = workload;
    MeterRange share = workload.getShare();
    long ledgerBytes = (long) share.count() * MeterLedger.BYTES_PER_METER;
    if (ledgerBytes > Runtime.getRuntime().maxMemory() * 3 / 4) {
      throw new IllegalArgumentException(
          "%d meters need %d MiB, too much for a heap of %d MiB; raise -Xmx or --share-count"
              .formatted(share.count(), ledgerBytes >> 20, Runtime.getRuntime().maxMemory() >> 20));
    }
    long baseSerial =
        Serials.createSerial(workload.computeStartUnixMillis(System.currentTimeMillis()));
    int clientCount = workload.computeClientCount(share.count());
    writeCountByClient = new long[clientCount];
    for (int index = 0; index < clientCount; index++) {
      MeterRange range = share.getPart(index, clientCount);
      ledgers.add(new MeterLedger(range, baseSerial, workload));
      transports.add(transportFactory.get());
    }
  }

  /**
   * Returns the schedule of a run that starts as soon as it may, with requests that have this
   * deadline.
   */
  public LoadSchedule createSchedule(Duration timeout) {
    long nowMillis = System.currentTimeMillis();
    long startMillis = workload.computeStartUnixMillis(nowMillis);
    long startNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(startMillis - nowMillis);
    long measureNanos = startNanos + Workload.toNanos(workload.warmupSeconds);
    long endNanos = measureNanos + Workload.toNanos(workload.durationSeconds);
    return new LoadSchedule(startNanos, measureNanos, endNanos, timeout.toNanos(), startMillis);
  }

  /** Runs the load to its end, reporting progress every second. */
  public void runLoad(
      LoadSchedule schedule, List<BatchListener> listeners, Consumer<Progress> progressConsumer) {
    List<StatisticsRecorder> recorders = new ArrayList<>();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < ledgers.size(); index++) {
      if (index < MAX_RECORDERS) {
        recorders.add(new StatisticsRecorder(schedule, writeCountByClient));
      }
      results.add(startClient(index, schedule, listeners, recorders.get(index % MAX_RECORDERS)));
    }
    var finished = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    long lastNanos = schedule.startNanos();
    while (!finished.isDone()) {
      long second = (lastNanos - schedule.startNanos()) / PROGRESS_NANOS + 1;
      long waitNanos = schedule.startNanos() + second * PROGRESS_NANOS - System.nanoTime();
      finished.copy().completeOnTimeout(null, waitNanos, TimeUnit.NANOSECONDS).join();
      long nowNanos = System.nanoTime();
      LoadStatistics interval = collectLogs(recorders);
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
    finished.join();
    collectLogs(recorders);
    transports.forEach(transport -> transport.addErrorCauses(log.errorCauses));
  }

  private CompletableFuture<?> startClient(
      int index,
      LoadSchedule schedule,
      List<BatchListener> listeners,
      StatisticsRecorder recorder) {
    MeterLedger ledger = ledgers.get(index);
    List<BatchListener> allListeners = new ArrayList<>(listeners);
    allListeners.add(recorder);
    var worker =
        new LoadWorker(
            index,
            ledgers.size(),
            workload,
            ledger,
            transports.get(index),
            allListeners,
            violations);
    var random =
        new SplittableRandom(MeterData.mix(workload.randomSeed) + ledger.getRange().getMeter(0));
    var pacer = new LoadPacer(workload, ledgers.size(), worker, schedule, random);
    return runInThread(
        "bench-" + index,
        () -> {
          pacer.runLoad(() -> isStopped, recorder);
          return recorder;
        });
  }

  /** Moves the clients' new results to the log, and returns those that were answers. */
  private LoadStatistics collectLogs(List<StatisticsRecorder> recorders) {
    LatencyLog sum = recorders.getFirst().takeLog();
    recorders.stream().skip(1).map(StatisticsRecorder::takeLog).forEach(sum::addLog);
    log.addLog(sum);
    return sum.answered.computeSum();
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
    return log.measured.computeSum();
  }

  public LatencyLog getLog() {
    return log;
  }

  /** Returns the highest sequence that was acknowledged or read, for each meter. */
  public HighWaterMarks getHighWaterMarks() {
    return HighWaterMarks.of(ledgers);
  }

  /** Returns the figures of the finished run, by their JSON names. */
  public Map<String, Object> createReport() {
    Map<String, Object> report = log.createReport();
    report.put("swap_count", ledgers.stream().mapToLong(MeterLedger::getSwapCount).sum());
    report.put("thread_count", ledgers.size());
    report.put("batch_size", workload.batchSize);
    LongSummaryStatistics counts = Arrays.stream(writeCountByClient).summaryStatistics();
    if (counts.getCount() > 1 && counts.getSum() > 0) {
      report.put("min_client_share", counts.getMin() / counts.getAverage());
      report.put("max_client_share", counts.getMax() / counts.getAverage());
      report.put("write_count_by_client", Arrays.stream(writeCountByClient).boxed().toList());
    }
    return report;
  }

  @Override
  public void close() {
    stop();
    transports.forEach(Transport::close);
  }
}
