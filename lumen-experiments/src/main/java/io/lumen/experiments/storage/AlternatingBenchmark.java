package io.lumen.experiments.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.storage.StorageConfig;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Compares builds of the store on a busy machine. They run in one process and take turns of 100,000
 * writes, so that all see the same interference. See journal/decisions/storage-sub-tables.md.
 *
 * <p>Arguments: an empty directory, the key count, the number of writes per key, and a class
 * directory for each build.
 */
public final class AlternatingBenchmark implements LongSupplier {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int BATCH_SIZE = 250;
  private static final int TURN_WRITES = 100_000;
  private static final int READ_INTERVAL_WRITES = 3 * BATCH_SIZE;
  private static final int COMMIT_WRITES = 5000;

  private final StoreEngine engine;
  private final Workload workload;
  private final RecordBatch batch = new RecordBatch();

  public AlternatingBenchmark(Path directory, int keyCount) {
    engine = new StoreEngine(directory, StorageConfig.DEFAULT, false);
    workload = new Workload(keyCount, BATCH_SIZE, Workload.Order.PERIODIC);
  }

  public static void main(String[] arguments) throws Exception {
    int keyCount = Integer.parseInt(arguments[1]);
    List<LongSupplier> builds = new ArrayList<>();
    for (int index = 3; index < arguments.length; index++) {
      builds.add(loadBuild(arguments[index], Path.of(arguments[0], "build-" + index), keyCount));
    }
    for (int cycle = 0; cycle < Integer.parseInt(arguments[2]); cycle++) {
      long[] cpuNanos = new long[builds.size()];
      for (int turn = 0; turn < keyCount / TURN_WRITES * builds.size(); turn++) {
        cpuNanos[turn % builds.size()] += builds.get(turn % builds.size()).getAsLong();
      }
      System.out.print(cycle == 0 ? "CPU ns per insert:" : "CPU ns per overwrite:");
      for (long nanos : cpuNanos) {
        System.out.print(" " + nanos / keyCount);
      }
      System.out.println();
    }
  }

  private static LongSupplier loadBuild(String classDirectory, Path directory, int keyCount)
      throws Exception {
    List<URL> urls = new ArrayList<>();
    String classPath = classDirectory + File.pathSeparator + System.getProperty("java.class.path");
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    return (LongSupplier)
        loader
            .loadClass(AlternatingBenchmark.class.getName())
            .getConstructor(Path.class, int.class)
            .newInstance(directory, keyCount);
  }

  /** Runs one turn, and returns the calling thread's CPU time in the store. */
  @Override
  public long getAsLong() {
    long cpuNanos = 0;
    for (int count = BATCH_SIZE; count <= TURN_WRITES; count += BATCH_SIZE) {
      engine.waitForCapacity(batch.wrapRecords(workload.createWrites()).getByteCount());
      cpuNanos -= THREADS.getCurrentThreadCpuTime();
      engine.write(batch);
      if (count % COMMIT_WRITES == 0) {
        engine.commit();
      }
      cpuNanos += THREADS.getCurrentThreadCpuTime();
      if (count % READ_INTERVAL_WRITES == 0) {
        batch.wrapVersions(workload.createReads());
        cpuNanos -= THREADS.getCurrentThreadCpuTime();
        engine.lookUp(batch, (_, _, _, _) -> {});
        cpuNanos += THREADS.getCurrentThreadCpuTime();
      }
    }
    return cpuNanos;
  }
}
