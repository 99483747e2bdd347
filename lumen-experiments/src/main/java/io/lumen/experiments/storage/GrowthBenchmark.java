package io.lumen.experiments.storage;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Replays a directory, and then inserts keys into it in an open loop. It prints the time from each
 * batch's schedule until the table has it. See journal/decisions/table-growth-and-replay.md.
 *
 * <p>Arguments: a directory, the final key count, the value size, and the inserts per second.
 */
public final class GrowthBenchmark {
  private static final int BATCH_SIZE = 250;
  private static final int COMMIT_BATCHES = 20;
  private static final int REPORT_BATCHES = 4000;
  private static final int KEY_DIGITS = 9;

  private final ByteBuffer key =
      ByteBuffer.wrap("meter000000000".getBytes(StandardCharsets.US_ASCII));
  private final ByteBuffer values = ByteBuffer.allocate(1 << 17).order(ByteOrder.LITTLE_ENDIAN);
  private final ByteSink sink = new ByteSink();
  private final RecordBatch batch = new NativeRecordBatch();
  private final ByteBuffer frame;
  private final StoreEngine engine;
  private final int valueBytes;

  private GrowthBenchmark(StoreEngine engine, int valueBytes) {
    this.engine = engine;
    this.valueBytes = valueBytes;
    int recordBytes = Records.HEADER_BYTES + key.limit() + valueBytes;
    frame = ByteBuffer.allocateDirect(BATCH_SIZE * recordBytes).order(ByteOrder.LITTLE_ENDIAN);
    new SplittableRandom(1).nextBytes(values.array());
  }

  public static void main(String[] arguments) {
    long startNanos = System.nanoTime();
    try (var engine = new StoreEngine(Path.of(arguments[0]), StorageConfig.DEFAULT, false)) {
      RecordStore store = engine.getStore();
      System.out.printf(
          "replay_seconds=%.2f cpu_seconds=%.1f %s%n",
          (System.nanoTime() - startNanos) / 1e9,
          ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3,
          describeStore(store));
      var benchmark = new GrowthBenchmark(engine, Integer.parseInt(arguments[2]));
      long dueNanos = System.nanoTime();
      long intervalNanos = BATCH_SIZE * 1_000_000_000L / Long.parseLong(arguments[3]);
      while (store.getRecordCount() < Long.parseLong(arguments[1])) {
        dueNanos = benchmark.insertKeys(dueNanos, intervalNanos);
      }
      engine.flush();
      System.out.println(describeStore(store));
    }
  }

  private static String describeStore(RecordStore store) {
    return "records=%d memory_bytes=%d log_bytes=%d digest=%x"
        .formatted(
            store.getRecordCount(),
            store.getMemoryBytes(),
            store.getDiskBytes(),
            store.getDigest(0, Positions.END));
  }

  /** Inserts a million keys, and returns when the next batch is due. */
  private long insertKeys(long startNanos, long intervalNanos) {
    long[] delays = new long[REPORT_BATCHES];
    long storeNanos = 0;
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int index = 0; index < REPORT_BATCHES; index++) {
      long dueNanos = startNanos + index * intervalNanos;
      batch.wrapRecords(createRecords(engine.getStore().getRecordCount()));
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      engine.waitForCapacity(batch.getByteCount());
      storeNanos -= System.nanoTime();
      engine.write(batch);
      if (index % COMMIT_BATCHES == 0) {
        engine.commit();
      }
      storeNanos += System.nanoTime();
      delays[index] = System.nanoTime() - dueNanos;
    }
    cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuNanos;
    Arrays.sort(delays);
    System.out.printf(
        "records=%d store_ns=%d thread_cpu_ns=%d p99_ms=%.1f bytes_per_record=%.1f%n",
        engine.getStore().getRecordCount(),
        storeNanos / (REPORT_BATCHES * BATCH_SIZE),
        cpuNanos / (REPORT_BATCHES * BATCH_SIZE),
        delays[REPORT_BATCHES * 99 / 100] / 1e6,
        (double) engine.getStore().getMemoryBytes() / engine.getStore().getRecordCount());
    return startNanos + REPORT_BATCHES * intervalNanos;
  }

  private ByteBuffer createRecords(long firstMeter) {
    sink.clear();
    for (long meter = firstMeter; meter < firstMeter + BATCH_SIZE; meter++) {
      long rest = meter;
      for (int digit = 1; digit <= KEY_DIGITS; digit++, rest /= 10) {
        key.put(key.limit() - digit, (byte) ('0' + rest % 10));
      }
      Records.append(sink, key, 0, key.limit(), 1, values, (int) meter & 0xFFFF, valueBytes);
    }
    return frame.clear().put(sink.toBuffer()).flip();
  }
}
