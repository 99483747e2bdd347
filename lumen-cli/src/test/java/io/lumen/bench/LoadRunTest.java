package io.lumen.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.bench.MemoryTransport.Defect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoadRunTest {
  private static final int METER_COUNT = 500;
  private static final int WRITE_COUNT = 20_000;
  private static final long BASE_SEQUENCE = MeterData.MIN_GENERATED_SEQUENCE;
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final Workload workload = new Workload();
  private final Violations violations = new Violations();
  private final LoadStatistics statistics = new LoadStatistics();

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "REFUSES_WRITES", "IGNORES_GENERATIONS", "STALE_IS_SUPERSEDED"})
  void detectsWrongAnswers(Defect defect) {
    runWorker(new MemoryTransport(defect), BASE_SEQUENCE);

    assertThat(violations.getCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "REFUSES_WRITES"})
  void detectsWrongAnswersAmongSwaps(Defect defect) {
    workload.swapPercent = 5;
    runWorker(new MemoryTransport(defect), BASE_SEQUENCE);

    assertThat(violations.getCount()).isPositive();
  }

  @Test
  void swapsAreSavedAndLateReadingsAreStaleButNoErrors() {
    var store = new MemoryTransport(Defect.NONE);
    runWorker(store, BASE_SEQUENCE);
    workload.swapPercent = 5;
    workload.retryLimit = 3;
    MeterLedger ledger = runWorker(store, BASE_SEQUENCE + Serials.createSerial(1));
    HighWaterMarks.of(List.of(ledger)).verify(store, Duration.ZERO, violations);

    assertThat(violations.getExamples()).isEmpty();
    assertThat(statistics.getErrorCount()).isZero();
    assertThat(ledger.getSwapCount()).isGreaterThan(500);
    // The late readings of the last of the 20 s are not yet due.
    assertThat(statistics.getStaleCount())
        .isBetween(ledger.getSwapCount() * 9 / 10, ledger.getSwapCount());
  }

  @Test
  void defaultLoadNamesNoGenerationAndExplainsStaleOutcomes() {
    var store = new MemoryTransport(Defect.NONE);
    runWorker(store, BASE_SEQUENCE);
    assertThat(store.generations.values()).containsOnly(0L);

    store.generations.put("lumen-bench:00000123", 32L);
    runWorker(store, BASE_SEQUENCE + WRITE_COUNT);

    assertThat(violations.getExamples()).first().asString().contains("--generations");
  }

  @Test
  void acceptsACorrectStoreAgainWithAnotherValueSize() {
    var store = new MemoryTransport(Defect.NONE);
    runWorker(store, BASE_SEQUENCE);
    workload.valueSize = 13;
    runWorker(store, BASE_SEQUENCE + WRITE_COUNT);

    assertThat(violations.getExamples()).isEmpty();
    assertThat(statistics.getSuccessCount()).isEqualTo(4L * WRITE_COUNT);
    assertThat(store.readings).hasSize(METER_COUNT).containsKey("lumen-bench:00000499");
  }

  @Test
  void countsRefusalsAsMisses() {
    runWorker(new MemoryTransport(Defect.REFUSES_WRITES), BASE_SEQUENCE);

    assertThat(violations.getExamples()).isEmpty();
    assertThat(statistics.getErrorCount()).isEqualTo(WRITE_COUNT / 7);
    assertThat(statistics.getWrites().getPercentileMillis(99)).isGreaterThanOrEqualTo(5000);
  }

  @Test
  void countsARetriedWriteOnce() {
    workload.retryLimit = 20;
    runWorker(new MemoryTransport(Defect.REFUSES_WRITES), BASE_SEQUENCE);

    assertThat(violations.getExamples()).isEmpty();
    assertThat(statistics.getErrorCount()).isZero();
    assertThat(statistics.getWrites().getCount()).isEqualTo(WRITE_COUNT);
  }

  @Test
  void writesSilentMetersOnce() {
    workload.silentPercent = 20;
    var store = new MemoryTransport(Defect.NONE);
    runWorker(store, BASE_SEQUENCE);

    assertThat(store.readings.values())
        .filteredOn(reading -> reading.sequence() == BASE_SEQUENCE + 2)
        .hasSizeBetween(75, 125);
  }

  @Test
  void savedMarksRevealALostMeter(@TempDir Path directory) throws IOException {
    var store = new MemoryTransport(Defect.NONE);
    Path file = directory.resolve("marks");
    HighWaterMarks.of(List.of(runWorker(store, BASE_SEQUENCE))).save(Files.newOutputStream(file));
    store.readings.remove("lumen-bench:00000123");

    long checkedCount = HighWaterMarks.load(file).verify(store, Duration.ZERO, violations);

    assertThat(checkedCount).isEqualTo(METER_COUNT);
    assertThat(violations.getExamples())
        .singleElement()
        .asString()
        .contains("lumen-bench:00000123");
  }

  @Test
  void readsFollowZipfsLaw() {
    workload.zipfExponent = 1;
    var range = new MeterRange(0, 10_000);
    var fleet = new MeterFleet(workload, 1, new MeterLedger(range, BASE_SEQUENCE, workload));
    int[] readCounts = new int[range.count()];
    IntStream.range(0, 1_000_000).forEach(_ -> readCounts[fleet.chooseRead()]++);

    int[] ascending = IntStream.of(readCounts).sorted().toArray();
    assertThat(ascending[range.count() - 10]).isBetween(9_000, 11_000);
    assertThat(ascending[range.count() - 100]).isBetween(900, 1_100);
  }

  @Test
  void sharesCoverEveryMeterOnce() {
    List<Integer> meters = new ArrayList<>();
    for (int shareIndex = 0; shareIndex < 7; shareIndex++) {
      MeterRange share = new MeterRange(5, 1000).getPart(shareIndex, 7);
      IntStream.range(0, share.count()).map(share::getMeter).forEach(meters::add);
    }

    assertThat(meters.stream().sorted().toList())
        .isEqualTo(IntStream.range(5, 1005).boxed().toList());
  }

  @Test
  void reportsTheWarmupAndEachClientSeparately() {
    workload.writeRate = 2000;
    workload.clientCount = 2;
    workload.warmupSeconds = 0.25;
    workload.durationSeconds = 0.125;

    try (var run = new LoadRun(workload, () -> new MemoryTransport(Defect.REFUSES_WRITES))) {
      run.runLoad(run.createSchedule(Duration.ofNanos(TIMEOUT_NANOS)), List.of(), _ -> {});

      assertThat(run.createReport())
          .containsEntry("warmup_error_count", 2L * (250 / 7))
          .containsEntry("error_count", 2L * (375 / 7 - 250 / 7))
          .containsEntry("write_count_by_client", List.of(107L, 107L));
    }
  }

  @Test
  void supersedesARunThatEndsWhileItWaitsForItsStart() {
    var store = new MemoryTransport(Defect.NONE);
    workload.writeRate = 2000;
    workload.durationSeconds = 0.125;
    workload.startUnixSeconds = System.currentTimeMillis() / 1e3 + 3600;

    try (var waitingRun = new LoadRun(workload, () -> store)) {
      workload.startUnixSeconds = 0;
      try (var run = new LoadRun(workload, () -> store)) {
        run.runLoad(run.createSchedule(Duration.ofNanos(TIMEOUT_NANOS)), List.of(), _ -> {});
      }
      waitingRun.runLoad(
          waitingRun.createSchedule(Duration.ofNanos(TIMEOUT_NANOS)), List.of(), _ -> {});

      assertThat(waitingRun.createReport()).containsEntry("acknowledged_writes", 250L);
      assertThat(waitingRun.getViolations().getExamples()).isEmpty();
    }
  }

  @Test
  void jitterMovesEachMeterWithinItsIntervalInEachCycle() {
    workload.writeRate = 100;
    workload.jitterSeconds = 1;
    workload.silentPercent = workload.duplicatePercent = workload.reorderPercent = 0;
    var fleet =
        new MeterFleet(
            workload, 1, new MeterLedger(new MeterRange(0, 1050), BASE_SEQUENCE, workload));

    int[] firstCycle = IntStream.generate(() -> fleet.chooseWrite(0)).limit(1050).toArray();
    int[] secondCycle = IntStream.generate(() -> fleet.chooseWrite(0)).limit(1050).toArray();

    assertThat(secondCycle).doesNotHaveDuplicates().isNotEqualTo(firstCycle);
    assertThat(IntStream.range(0, 1050)).allMatch(index -> secondCycle[index] / 100 == index / 100);
  }

  @Test
  void sixteenMetersSendTheHotWrites() {
    workload.hotPercent = 20;
    workload.silentPercent = 0;
    var store = new MemoryTransport(Defect.NONE);
    runWorker(store, BASE_SEQUENCE);

    // Each write adds 2 to the sequence. A hot meter sends about 280 writes, and another about 28.
    assertThat(store.readings.values())
        .filteredOn(reading -> reading.sequence() > BASE_SEQUENCE + 2 * 140)
        .hasSize(16);
    assertThat(violations.getExamples()).isEmpty();
  }

  @Test
  void namesTheOptionThatIsOutOfRange() {
    workload.writeRate = Double.NaN;

    assertThatThrownBy(workload::validate).hasMessageContainingAll("--write-rate", "NaN");
  }

  private MeterLedger runWorker(Transport transport, long baseSequence) {
    workload.reorderPercent = 10;
    var ledger = new MeterLedger(new MeterRange(0, METER_COUNT), baseSequence, workload);
    long startNanos = System.nanoTime();
    BatchListener recorder =
        new BatchListener() {
          @Override
          public void onCompletion(LoadBatch batch) {
            for (int index = 0; index < batch.getRecords().size(); index++) {
              statistics.record(batch, index, TIMEOUT_NANOS);
            }
          }
        };
    var worker = new LoadWorker(0, 1, workload, ledger, transport, List.of(recorder), violations);
    for (int index = 0; index < WRITE_COUNT; index++) {
      worker.addWrite(startNanos, index / 1000.0);
      worker.addRead(startNanos);
      if (index % 20 == 0) {
        worker.flush();
        worker.poll();
      }
    }
    worker.drain();
    return ledger;
  }
}
