package io.lumen.experiments.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.NativeRecordBatch;
import io.lumen.storage.RecordStore;
import io.lumen.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Writes the data directory of the node "node" in the rack "rack", for scripts/measure_replay. Each
 * meter reports once in each period, and the log ends after two and a half periods.
 *
 * <p>Arguments: a directory, the meter count, the value size, and the number of partitions.
 */
public final class MeterLogWriter {
  private static final int BATCH_SIZE = 250;
  private static final int COMMIT_BATCHES = 8;
  private static final int KEY_DIGITS = 9;
  private static final ByteBuffer KEY =
      ByteBuffer.wrap("meter000000000".getBytes(US_ASCII)).order(LITTLE_ENDIAN);

  private MeterLogWriter() {}

  public static void main(String[] arguments) {
    int valueBytes = Integer.parseInt(arguments[2]);
    int partitionCount = Integer.parseInt(arguments[3]);
    int[] meters =
        IntStream.iterate(0, meter -> meter + 1)
            .filter(meter -> Partitions.compute(encodeKey(meter), 0, KEY.limit()) < partitionCount)
            .limit(Integer.parseInt(arguments[1]))
            .toArray();
    ByteBuffer values = ByteBuffer.allocate(1 << 17).order(LITTLE_ENDIAN);
    new SplittableRandom(1).nextBytes(values.array());
    int recordBytes = Records.HEADER_BYTES + KEY.limit() + valueBytes;
    ByteBuffer frame = ByteBuffer.allocateDirect(BATCH_SIZE * recordBytes).order(LITTLE_ENDIAN);
    var sink = new ByteSink();
    RecordBatch batch = new NativeRecordBatch();
    try (var engine = new StoreEngine(Path.of(arguments[0]), StorageConfig.DEFAULT, false)) {
      for (long count = 0; count < meters.length * 5L / 2; ) {
        sink.clear();
        for (int index = 0; index < BATCH_SIZE; index++, count++) {
          ByteBuffer key = encodeKey(meters[(int) (count % meters.length)]);
          long sequence = 1 + count / meters.length;
          Records.append(sink, key, 0, key.limit(), sequence, values, (char) count, valueBytes);
        }
        batch.wrapRecords(frame.clear().put(sink.toBuffer()).flip());
        engine.waitForCapacity(batch.getByteCount());
        engine.write(batch);
        if (count % (BATCH_SIZE * COMMIT_BATCHES) == 0) {
          engine.flush();
        }
      }
      engine.flush();
      RecordStore store = engine.getStore();
      System.out.printf(
          "record_bytes=%d log_bytes=%d%n",
          store.getRecordBytes(), store.getWrittenBytes() - store.getLogStartPosition());
    }
  }

  private static ByteBuffer encodeKey(int meter) {
    for (int digit = 1, rest = meter; digit <= KEY_DIGITS; digit++, rest /= 10) {
      KEY.put(KEY.limit() - digit, (byte) ('0' + rest % 10));
    }
    return KEY;
  }
}
