package io.lumen.storage;

import static io.lumen.storage.StoreHarness.MILLISECOND_NANOS;
import static io.lumen.storage.StoreHarness.SECOND_NANOS;
import static io.lumen.storage.TestRecords.createReadings;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ScrubStatus;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogScrubberTest {
  private static final int METER_COUNT = 2000;

  static LongStream getSeeds() {
    return LongStream.range(0, 30);
  }

  @Test
  void idleStoreRepairsDamageWithinADay() {
    StoreHarness harness = createLoadedStore(1);
    harness.disk.flipBit(harness.listSegments().get(2), 100);

    harness.simulation.runFor(TimeUnit.DAYS.toNanos(1));

    assertThat(harness.store.getScrubber().getStatus().damageCount()).isEqualTo(1);
    assertIntactAfterCrash(harness);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void repairsRandomBitFlips(long seed) {
    StoreHarness harness = createLoadedStore(seed);
    flipRandomBits(harness);

    assertThat(scrub(harness).damageCount()).isPositive();

    assertIntactAfterCrash(harness);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void repairsOnAFullDisk(long seed) {
    StoreHarness harness = createLoadedStore(seed);
    harness.disk.setFull(true);
    flipRandomBits(harness);

    assertThat(scrub(harness).damageCount()).isPositive();

    assertIntactAfterCrash(harness);
  }

  @Test
  void repairsTheLastCommitAndTheIdentity() {
    var harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, 1, 1, 200));
    harness.disk.flipBit(harness.listSegments().getFirst(), 100);
    harness.disk.flipBit(Identity.FILE_NAME, 20);

    assertThat(scrub(harness).damageCount()).isEqualTo(2);

    assertIntactAfterCrash(harness);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void findsNoDamageWhileTheLogIsRecycled(long seed) {
    var harness = new StoreHarness(seed);
    for (int sequence = 1; sequence < 100; sequence++) {
      // A slow read, during which commits retire and recycle its segment.
      harness.disk.setFsyncLatency(0, harness.random.nextLong(1, 50) * MILLISECOND_NANOS);
      harness.store.getScrubber().requestPass();
      harness.simulation.runFor(harness.random.nextLong(50) * MILLISECOND_NANOS);
      harness.disk.setFsyncLatency(0, MILLISECOND_NANOS);
      harness.writeDurably(createReadings(0, 150, sequence, harness.random.nextInt(1000)));
    }

    ScrubStatus status = scrub(harness);

    assertThat(status.scrubbedBytes()).isPositive();
    assertThat(status.damageCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 4 * Disk.BLOCK_BYTES})
  void doesNotRecycleAMissingOrTruncatedSegment(long sizeBytes) {
    StoreHarness harness = createLoadedStore(1);
    harness.disk.damageOpenFile(harness.listSegments().getFirst(), sizeBytes);
    assertThat(scrub(harness).damageCount()).isPositive();

    for (int sequence = 2; sequence < 8; sequence++) {
      harness.writeDurably(createReadings(0, METER_COUNT, sequence, 200));
    }

    assertIntactAfterCrash(harness);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Disk.BLOCK_BYTES})
  void restoresTheSegmentsAheadOfTheLog(long sizeBytes) {
    StoreHarness harness = createLoadedStore(1);
    List<String> segments = harness.listSegments();
    harness.disk.damageOpenFile(segments.get(segments.size() - 2), sizeBytes);

    assertThat(scrub(harness).damageCount()).isEqualTo(1);

    assertIntactAfterCrash(harness);
  }

  @Test
  void truncationOfTheSegmentBeingWrittenStopsTheLog() {
    var harness = new StoreHarness(1);
    harness.writeDurably(createReadings(0, 1, 1, 200));
    harness.disk.damageOpenFile(harness.listSegments().getFirst(), Disk.BLOCK_BYTES);

    harness.store.getScrubber().requestPass();
    harness.simulation.runFor(60 * SECOND_NANOS);

    assertThat(harness.failures).singleElement().asString().contains("missing or truncated");
    assertThat(harness.store.getScrubber().getStatus().completedPass()).isZero();
  }

  /** A start reads every block after the log's end, and some before its start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overwritesABadSectorOutsideTheLog(boolean isAhead) {
    var harness = new StoreHarness(1);
    Set<String> badSectors = new HashSet<>();
    reopenWithBadSectors(harness, badSectors);
    harness.writeDurably(createReadings(0, 1, 1, 200));
    // The scrub retires the first commit, which leaves its sector just before the log's start.
    String fileName =
        isAhead ? harness.listSegments().getLast() : harness.listSegments().getFirst();
    badSectors.add(fileName);

    assertThat(scrub(harness).damageCount()).isPositive();

    reopenWithBadSectors(harness, badSectors);
    assertThat(harness.store.getLossReason()).isNull();
    harness.assertContent();
  }

  /** The first block of each file in {@code fileNames} is unreadable until it is zeroed. */
  private static void reopenWithBadSectors(StoreHarness harness, Set<String> fileNames) {
    harness.disk.killProcess();
    Disk disk = harness.disk.open(harness);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("zeroRange") && arguments[1].equals(0L)) {
            fileNames.remove((String) arguments[0]);
          } else if (method.getName().equals("read")
              && arguments[1].equals(0L)
              && fileNames.contains((String) arguments[0])) {
            throw new StorageException("Input/output error: path=" + arguments[0]);
          }
          return method.invoke(disk, arguments);
        };
    var failingDisk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
    harness.store =
        RecordStore.open(
            failingDisk, harness.config, "node", "rack", harness.random, harness, harness.workers);
    harness.store.setListener(harness);
  }

  private static StoreHarness createLoadedStore(long seed) {
    var harness = new StoreHarness(seed);
    harness.store.putMetadata("ring", new byte[] {7});
    harness.writeDurably(createReadings(0, METER_COUNT, 1, 200));
    return harness;
  }

  private static void flipRandomBits(StoreHarness harness) {
    List<String> segments = harness.listSegments();
    for (int count = 0; count < 20; count++) {
      String segment = segments.get(harness.random.nextInt(segments.size()));
      harness.disk.flipBit(segment, harness.random.nextLong(harness.disk.listFiles().get(segment)));
    }
  }

  private static ScrubStatus scrub(StoreHarness harness) {
    LogScrubber scrubber = harness.store.getScrubber();
    long pass = scrubber.requestPass().requestedPass();
    harness.simulation.runUntil(
        () -> scrubber.getStatus().completedPass() >= pass, 60 * SECOND_NANOS);
    assertThat(scrubber.getStatus().completedPass()).isEqualTo(pass);
    return scrubber.getStatus();
  }

  private static void assertIntactAfterCrash(StoreHarness harness) {
    byte[] ring = harness.store.getMetadata("ring");
    harness.crashAndReopen();
    assertThat(harness.failures).isEmpty();
    assertThat(harness.store.getLossReason()).isNull();
    assertThat(harness.store.getMetadata("ring")).isEqualTo(ring);
    harness.assertContent();
  }
}
