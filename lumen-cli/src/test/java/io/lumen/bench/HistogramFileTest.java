package io.lumen.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.protocol.Outcome;
import io.lumen.quorum.Failure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistogramFileTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  @TempDir Path directory;

  private Path writeFile(LatencyLog log) throws IOException {
    Path file = Files.createTempFile(directory, "bench", ".hlog");
    try (OutputStream output = Files.newOutputStream(file)) {
      HistogramFile.writeLog(log, output);
    }
    return file;
  }

  private static void addRandomOperations(LatencyLog log, int seed) {
    var random = new SplittableRandom(seed);
    List<IntervalSeries> series = List.of(log.warmup, log.measured, log.answered);
    log.measuredSeconds = 2.5;
    for (int index = 0; index < 20_000; index++) {
      Outcome outcome = OUTCOMES.get(random.nextInt(OUTCOMES.size()));
      series
          .get(random.nextInt(series.size()))
          .getInterval(START_MILLIS + 700L * seed + random.nextInt(3000))
          .getOperations(random.nextBoolean())
          .record(outcome, random.nextLong(2L << random.nextInt(20 + 7 * seed)), 1);
    }
  }

  @Test
  void mergedFilesEqualOneLogOfAllOperations() throws IOException {
    var expected = new LatencyLog();
    var merged = new LatencyLog();
    for (int seed = 0; seed < 3; seed++) {
      var part = new LatencyLog();
      addRandomOperations(part, seed);
      addRandomOperations(expected, seed);
      merged.addLog(HistogramFile.readLog(writeFile(part)));
    }

    LatencyLog reread = HistogramFile.readLog(writeFile(merged));
    assertThat(reread.createReport()).isEqualTo(expected.createReport());
    assertThat(reread.createTimeline()).hasSize(5).isEqualTo(expected.createTimeline());
  }

  @Test
  void mergedFilesCountLocalRefusalsApartFromRemoteErrors() throws IOException {
    var part = new LatencyLog();
    part.errorCauses.addLocal("never_sent", Outcome.OVERLOADED, 1);
    part.errorCauses.addFailures(
        new Failure(true, Outcome.OVERLOADED, Failure.Stage.UNSENT, 7, null), 10);
    part.errorCauses.addFailures(
        new Failure(false, Outcome.TIMEOUT, Failure.Stage.RELAYED, 7, "node 1"), 100);
    var merged = HistogramFile.readLog(writeFile(part));
    merged.addLog(HistogramFile.readLog(writeFile(part)));

    assertThat(merged.createReport())
        .containsEntry("local_refusal_count", 22L)
        .containsEntry(
            "local_errors", Map.of("never_sent/OVERLOADED", 2L, "unsent_write/OVERLOADED", 20L))
        .containsEntry("remote_errors", Map.of("relayed_read/TIMEOUT", 200L))
        .containsEntry("errors_by_node", Map.of("node 1", 200L))
        .containsEntry("errors_by_replica_set", Map.of("7", 220L));
  }

  @Test
  void selectsAFaultWindowOfAWatchedNode() throws IOException {
    var log = new LatencyLog();
    for (int millis = 0; millis < 5000; millis++) {
      Outcome outcome = millis >= 1300 && millis < 3300 ? Outcome.TIMEOUT : Outcome.SAVED;
      log.getNodeSeries("node-1")
          .getInterval(START_MILLIS + millis)
          .getWrites()
          .record(outcome, 1, 1);
    }
    LatencyLog reread = HistogramFile.readLog(writeFile(log));
    Map<String, Object> report = new HashMap<>();

    reread.describeFaults(List.of(FaultWindow.parse("node-1,1800000001.32,1800000003.28")), report);

    assertThat(report)
        .containsEntry("fault_request_count", 2000L)
        .containsEntry("fault_error_count", 2000L);
    List<FaultWindow> unwatched = List.of(FaultWindow.parse("node-2,1800000001,1800000003"));
    assertThatThrownBy(() -> reread.describeFaults(unwatched, report))
        .hasMessageContaining("--watch-node node-2");
  }

  @Test
  void rejectsATruncatedFile() throws IOException {
    var log = new LatencyLog();
    addRandomOperations(log, 0);
    Path file = writeFile(log);
    Files.write(file, Files.readAllLines(file).subList(0, 10));

    assertThatThrownBy(() -> HistogramFile.readLog(file)).hasMessageContaining("is truncated");
  }
}
