package io.lumen.experiments.storage;

import com.sun.management.ThreadMXBean;
import io.lumen.protocol.RecordBatch;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Commits the load of one node of the fleet every millisecond, in an empty directory. Prints the
 * figures of journal/measurements/storage-small-commits.md for each 10,000 commits.
 *
 * <p>Arguments: the directory, and the number of lines to print.
 */
public final class CommitBenchmark {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final int KEY_COUNT = 400_000;
  private static final int RECORDS_PER_COMMIT = 27;
  private static final int COMMIT_COUNT = 10_000;
  private static final long INTERVAL_NANOS = 1_000_000;

  private CommitBenchmark() {}

  public static void main(String[] arguments) {
    var workload = new Workload(KEY_COUNT, RECORDS_PER_COMMIT, Workload.Order.PERIODIC);
    try (var engine = new StoreEngine(Path.of(arguments[0]), StorageConfig.DEFAULT, false)) {
      for (int line = Integer.parseInt(arguments[1]); line > 0; line--) {
        runCommits(engine, workload);
      }
    }
  }

  private static void runCommits(StoreEngine engine, Workload workload) {
    RecordStore store = engine.getStore();
    var batch = new RecordBatch();
    var startCpuNanos = new Histogram(2);
    var latencyNanos = new Histogram(2);
    long writerCpuNanos = getWriterCpuNanos();
    long copiedBytes = store.getCopiedBytes();
    for (int count = 0; count < COMMIT_COUNT; count++) {
      long dueNanos = System.nanoTime() + INTERVAL_NANOS;
      engine.waitForCapacity(batch.wrapRecords(workload.createWrites()).getByteCount());
      engine.write(batch);
      long startNanos = System.nanoTime();
      long cpuNanos = THREADS.getCurrentThreadCpuTime();
      engine.commit();
      startCpuNanos.recordValue(THREADS.getCurrentThreadCpuTime() - cpuNanos);
      engine.flush();
      latencyNanos.recordValue(System.nanoTime() - startNanos);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    System.out.printf(
        "us: start CPU mean %.0f, p99.9 %d, max %d; writer CPU %d; latency p50 %d, p99 %d;"
            + " MB: copied %.1f, written in total %d, disk %d%n",
        startCpuNanos.getMean() / 1000,
        startCpuNanos.getValueAtPercentile(99.9) / 1000,
        startCpuNanos.getMaxValue() / 1000,
        (getWriterCpuNanos() - writerCpuNanos) / COMMIT_COUNT / 1000,
        latencyNanos.getValueAtPercentile(50) / 1000,
        latencyNanos.getValueAtPercentile(99) / 1000,
        (store.getCopiedBytes() - copiedBytes) / 1e6,
        store.getWrittenBytes() / 1_000_000,
        store.getDiskBytes() / 1_000_000);
  }

  private static long getWriterCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("lumen-log-writer"))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
