package io.lumen.experiments.storage;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.lumen.protocol.RecordBatch;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Prints the figures of the storage-* entries of the journal: one replica's storage, without a
 * network.
 */
@Command(name = "StorageBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StorageBenchmark implements Callable<Integer> {
  enum EngineKind {
    STORE,
    STORE_SMALL,
    STORE_BUFFERED,
    ROCKSDB,
    ROCKSDB_BLIND,
    LOG_VALUES,
    LOG_VALUES_BUFFERED
  }

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final long READ_NANOS = 1_000_000_000;

  @Option(names = "--directory", required = true, description = "An empty directory for the data.")
  Path directory = Path.of("");

  @Option(names = "--engine", description = "${COMPLETION-CANDIDATES}")
  EngineKind engineKind = EngineKind.STORE;

  @Option(names = "--order", description = "${COMPLETION-CANDIDATES}")
  Workload.Order order = Workload.Order.PERIODIC;

  @Option(names = "--keys")
  int keyCount = 2_000_000;

  @Option(names = "--batch", description = "Records per batch.")
  int batchSize = 256;

  @Option(names = "--warm-up-cycles", description = "Unmeasured writes, in multiples of --keys.")
  double warmUpCycles = 2;

  @Option(names = "--cycles", description = "Measured writes, in multiples of --keys.")
  double cycles = 4;

  @Option(names = "--rate", description = "Writes per second; 0 saturates.")
  double rate;

  @Option(names = "--commit-interval-ms")
  double commitIntervalMillis = 5;

  @Option(names = "--restart", description = "Only open the directory of an earlier run.")
  boolean isRestart;

  private final RecordBatch batch = new RecordBatch();

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new StorageBenchmark());
    System.exit(command.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Workload workload = new Workload(isRestart ? 1 : keyCount, batchSize, order);
    Files.createDirectories(directory);
    long residentBytes = readResidentBytes();
    long openStartNanos = System.nanoTime();
    try (Engine engine = openEngine()) {
      System.out.printf("open: %.3f s%n", (System.nanoTime() - openStartNanos) / 1e9);
      if (!isRestart) {
        runWrites("insert", engine, workload, 1, rate);
        runWrites("warm-up", engine, workload, warmUpCycles, rate);
        runWrites("overwrite", engine, workload, cycles, rate);
        runReads(engine, workload);
      }
      System.out.printf("resident growth: %.0f MB%n", (readResidentBytes() - residentBytes) / 1e6);
      if (engine instanceof StoreEngine storeEngine) {
        RecordStore store = storeEngine.getStore();
        System.out.printf(
            "store: %d records, %.1f table bytes per record, disk %.2f times the live bytes%n",
            store.getRecordCount(),
            (double) store.getMemoryBytes() / store.getRecordCount(),
            (double) store.getDiskBytes() / store.getRecordBytes());
      }
    }
    return 0;
  }

  private Engine openEngine() throws IOException {
    return switch (engineKind) {
      case STORE -> new StoreEngine(directory, StorageConfig.DEFAULT, false);
      case STORE_SMALL -> new StoreEngine(directory, StorageConfig.SMALL, false);
      case STORE_BUFFERED -> new StoreEngine(directory, StorageConfig.DEFAULT, true);
      case ROCKSDB -> new RocksEngine(directory, true);
      case ROCKSDB_BLIND -> new RocksEngine(directory, false);
      case LOG_VALUES -> new LogValueEngine(directory, keyCount, Workload.RECORD_BYTES, true);
      case LOG_VALUES_BUFFERED ->
          new LogValueEngine(directory, keyCount, Workload.RECORD_BYTES, false);
    };
  }

  /** Counts all CPU of the process, except that of generating and indexing the batches. */
  private void runWrites(
      String phase, Engine engine, Workload workload, double cycleCount, double writesPerSecond)
      throws IOException {
    Histogram pauses = new Histogram(2);
    long diskBytes = readProcessValue("io", "write_bytes:");
    long processCpuNanos = SYSTEM.getProcessCpuTime();
    long startNanos = System.nanoTime();
    long commitNanos = startNanos;
    long inputCpuNanos = 0;
    long indexCpuNanos = 0;
    long callerCpuNanos = 0;
    long maxBatchCpuNanos = 0;
    long allocatedBytes = 0;
    long count = 0;
    for (; count < cycleCount * keyCount; count += batchSize) {
      long generateStart = THREADS.getCurrentThreadCpuTime();
      if (writesPerSecond > 0) {
        LockSupport.parkNanos(
            startNanos + (long) (count * 1e9 / writesPerSecond) - System.nanoTime());
      }
      ByteBuffer frame = workload.createWrites();
      long indexStart = THREADS.getCurrentThreadCpuTime();
      batch.wrapRecords(frame);
      long writeStart = THREADS.getCurrentThreadCpuTime();
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      engine.waitForCapacity(batch.getByteCount());
      long pauseStartNanos = System.nanoTime();
      engine.write(batch);
      if (pauseStartNanos - commitNanos >= commitIntervalMillis * 1e6) {
        engine.commit();
        commitNanos = System.nanoTime();
      }
      pauses.recordValue(System.nanoTime() - pauseStartNanos);
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
      long batchCpuNanos = THREADS.getCurrentThreadCpuTime() - writeStart;
      callerCpuNanos += batchCpuNanos;
      if (count > 0) { // The first batch loads classes and links method handles.
        maxBatchCpuNanos = Math.max(maxBatchCpuNanos, batchCpuNanos);
      }
      indexCpuNanos += writeStart - indexStart;
      inputCpuNanos += writeStart - generateStart;
    }
    engine.flush();
    double recordCount = (double) count;
    System.out.printf(
        "%s: %.0f k writes/s; CPU ns per write: total %.0f, caller %.0f, indexing (not in total)"
            + " %.0f; write amplification %.2f; heap bytes per write %.2f;"
            + " pause ms: p99.99 %.2f, max %.2f, max CPU %.2f%n",
        phase,
        recordCount * 1e6 / (System.nanoTime() - startNanos),
        (SYSTEM.getProcessCpuTime() - processCpuNanos - inputCpuNanos) / recordCount,
        callerCpuNanos / recordCount,
        indexCpuNanos / recordCount,
        (readProcessValue("io", "write_bytes:") - diskBytes) / recordCount / Workload.RECORD_BYTES,
        allocatedBytes / recordCount,
        pauses.getValueAtPercentile(99.99) / 1e6,
        pauses.getMaxValue() / 1e6,
        maxBatchCpuNanos / 1e6);
  }

  private void runReads(Engine engine, Workload workload) throws IOException {
    long cpuNanos = 0;
    long wallNanos = 0;
    long count = 0;
    for (; wallNanos < READ_NANOS; count += batchSize) {
      batch.wrapVersions(workload.createReads());
      wallNanos -= System.nanoTime();
      cpuNanos -= THREADS.getCurrentThreadCpuTime();
      engine.lookUp(batch, (index, buffer, offset, _) -> workload.checkRead(index, buffer, offset));
      cpuNanos += THREADS.getCurrentThreadCpuTime();
      wallNanos += System.nanoTime();
    }
    System.out.printf(
        "checked Zipf reads: CPU %d ns, elapsed %d ns per read%n",
        cpuNanos / count, wallNanos / count);
  }

  private static long readResidentBytes() throws IOException {
    return 1024 * readProcessValue("status", "VmRSS:");
  }

  private static long readProcessValue(String fileName, String label) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
        .findFirst()
        .orElseThrow();
  }
}
