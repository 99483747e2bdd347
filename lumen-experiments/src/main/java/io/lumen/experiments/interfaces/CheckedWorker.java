package io.lumen.experiments.interfaces;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.Reading;
import io.lumen.protocol.Partitions;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * One thread's requests. It is the only writer of its share of the meters, and checks every answer;
 * a wrong one throws {@link AssertionError}. Each method returns the number of records.
 */
final class CheckedWorker {
  /** What was written to each meter. A value is a slice of random bytes chosen by its version. */
  static final class Meters {
    private static final int OFFSET_COUNT = 1_000_003;

    final int valueBytes;
    final long[] acknowledged;
    private final long[] attempted;
    private final int[] countsByPartition = new int[Partitions.COUNT];
    private final byte[] randomBytes;

    Meters(int meterCount, int valueBytes) {
      this.valueBytes = valueBytes;
      acknowledged = new long[meterCount];
      attempted = new long[meterCount];
      randomBytes = new byte[OFFSET_COUNT + valueBytes];
      new SplittableRandom(1).nextBytes(randomBytes);
      IntStream.range(0, meterCount)
          .forEach(meter -> countsByPartition[Partitions.compute(toKey(meter))]++);
    }

    private static int computeOffset(int meter, long sequence) {
      return (int) ((7_919L * meter + sequence) % OFFSET_COUNT);
    }

    Reading createNextReading(int meter) {
      int offset = computeOffset(meter, ++attempted[meter]);
      return new Reading(
          toKey(meter),
          attempted[meter],
          Arrays.copyOfRange(randomBytes, offset, offset + valueBytes));
    }

    void checkReading(Reading reading) {
      int meter = toMeter(reading.key());
      int offset = computeOffset(meter, reading.sequence());
      if (reading.sequence() < acknowledged[meter]
          || reading.sequence() > attempted[meter]
          || !Arrays.equals(
              reading.value(),
              0,
              reading.value().length,
              randomBytes,
              offset,
              offset + valueBytes)) {
        throw new AssertionError(
            "Wrong answer: %s, acknowledged=%d".formatted(reading, acknowledged[meter]));
      }
    }
  }

  private static final AtomicLong UNUSED_KEY_COUNT = new AtomicLong();

  private final Meters meters;
  private final StoreClient client;
  private final int firstMeter;
  private final int meterCount;
  private final PartitionRange partitions;
  private final SplittableRandom random;
  private long writeCount;
  private long cursor;
  private int scannedCount;

  CheckedWorker(Meters meters, StoreClient client, int workerIndex, int workerCount) {
    this.meters = meters;
    this.client = client;
    meterCount = meters.acknowledged.length / workerCount;
    firstMeter = workerIndex * meterCount;
    int partitionCount = Partitions.COUNT / workerCount;
    partitions =
        new PartitionRange(workerIndex * partitionCount, (workerIndex + 1) * partitionCount - 1);
    random = new SplittableRandom(workerIndex);
  }

  private static byte[] toKey(int meter) {
    return Integer.toString(100_000_000 + meter).getBytes(US_ASCII);
  }

  private static int toMeter(byte[] key) {
    return Integer.parseInt(new String(key, US_ASCII)) - 100_000_000;
  }

  /** Writes the next meters in turn. */
  int putReadings(int count) throws IOException {
    List<Reading> readings = new ArrayList<>();
    while (readings.size() < count) {
      readings.add(meters.createNextReading(firstMeter + (int) (writeCount++ % meterCount)));
    }
    client.putReadings(readings);
    readings.forEach(reading -> meters.acknowledged[toMeter(reading.key())] = reading.sequence());
    return count;
  }

  /** Reads meters whose rank is log-uniform, which is close to Zipf with exponent 1. */
  int getReadings(int count) throws IOException {
    List<byte[]> keys = new ArrayList<>();
    while (keys.size() < count) {
      keys.add(toKey((int) Math.pow(meters.acknowledged.length, random.nextDouble())));
    }
    List<Reading> readings = client.getReadings(keys);
    for (int index = 0; index < count; index++) {
      if (!Arrays.equals(keys.get(index), readings.get(index).key())) {
        throw new AssertionError("Wrong key: " + readings.get(index));
      }
      meters.checkReading(readings.get(index));
    }
    return count;
  }

  /** Reads the next page of this worker's partitions, and starts over after the last. */
  int scanPage(int count) throws IOException {
    StoreClient.Page page = client.scanPage(cursor, partitions, count);
    page.readings().forEach(meters::checkReading);
    scannedCount += page.readings().size();
    cursor = page.cursor();
    if (cursor == 0) {
      checkKeyCount(scannedCount);
      scannedCount = 0;
    }
    return page.readings().size();
  }

  private void checkKeyCount(int actualCount) {
    int expectedCount =
        Arrays.stream(meters.countsByPartition, partitions.first(), partitions.last() + 1).sum();
    if (actualCount != expectedCount) {
      throw new AssertionError(
          "Wrong scan: expected=%d, actual=%d".formatted(expectedCount, actualCount));
    }
  }

  /** Lists this worker's partitions, in which every meter must be silent. */
  int listSilentKeys() throws IOException {
    int keyCount = client.countSilentKeys(partitions);
    checkKeyCount(keyCount);
    return keyCount;
  }

  int locateKey() throws IOException {
    int homeCount = client.countHomes(toKey(firstMeter + random.nextInt(meterCount)));
    if (homeCount != Ring.RACK_COUNT) {
      throw new AssertionError("Wrong location: homeCount=" + homeCount);
    }
    return 1;
  }

  int deleteKey() throws IOException {
    String outcome = client.deleteKey(createUnusedKey(), 1);
    if (!outcome.equals("SAVED")) {
      throw new IOException(outcome);
    }
    return 1;
  }

  int resetKey() throws IOException {
    client.resetKey(createUnusedKey());
    return 1;
  }

  private static byte[] createUnusedKey() {
    return ("unused-" + UNUSED_KEY_COUNT.incrementAndGet()).getBytes(US_ASCII);
  }
}
