package io.lumen.faults;

import static io.lumen.cli.CommandResult.runLumen;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.cli.CommandResult;
import io.lumen.cluster.FreePorts;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code bench}, {@code check-history} and {@code demo}, against real processes. */
class LoadCommandsIT extends ClusterTestBase {
  private CommandResult runBench(Object... options) {
    Stream<Object> common =
        Stream.of("bench", "--json", "--meters=500", "--write-rate=1000", "--duration=2");
    return runCommand(Stream.concat(common, Stream.of(options)).toArray());
  }

  @Test
  void benchChecksEveryProtocolOnExistingData() throws IOException {
    startCluster(3);
    Path trace = directory.resolve("trace.tsv");
    Path history = directory.resolve("history.tsv");
    for (String protocol : List.of("java", "resp", "resp_seed", "resp_batch", "http")) {
      JsonNode report =
          runBench(
                  "--protocol",
                  protocol,
                  "--warmup=1",
                  "--read-rate=100",
                  "--verify",
                  "--trace",
                  trace,
                  "--history",
                  history)
              .assertSuccess()
              .parseJson();

      assertThat(report.get("acknowledged_writes").asLong()).isEqualTo(3000);
      // Only the part of a latency above 1 s may lengthen the measured interval of 2 s.
      double maxLatencyMillis =
          Math.max(report.get("write_max_ms").asDouble(), report.get("read_max_ms").asDouble());
      double maxIntervalSeconds = 2 + Math.max(0, maxLatencyMillis / 1000 - 1);
      assertThat(report.get("writes_per_second").asDouble())
          .isBetween(1998 / maxIntervalSeconds, 1001.0);
      assertThat(report.get("error_count").asLong()).isZero();
      assertThat(report.get("verified_meter_count").asLong()).isEqualTo(500);
      assertThat(Files.readAllLines(trace))
          .hasSize(3300)
          .allMatch(
              line ->
                  line.matches("\\d\\.\\d{6}\t(write|read)\tlumen-bench:\\d{8}\t-?\\d+\t200\t0"));
      runLumen("check-history", "--existing-data", history).assertSuccess();
    }
  }

  @Test
  void benchSwapsMetersOnEveryProtocol() throws IOException {
    startCluster(3);
    Path history = directory.resolve("history.tsv");
    for (String protocol : List.of("java", "resp", "resp_seed", "resp_batch", "http")) {
      JsonNode report =
          runBench("--protocol", protocol, "--swap-percent=5", "--verify", "--history", history)
              .assertSuccess()
              .parseJson();

      assertThat(report.get("error_count").asLong()).isZero();
      assertThat(report.get("stale_generation_count").asLong())
          .isBetween(1L, report.get("swap_count").asLong());
      runLumen("check-history", "--existing-data", history).assertSuccess();
    }
  }

  @Test
  void benchFailsOnAVersionThatItNeverSent() throws IOException {
    startCluster(3);
    Path marks = directory.resolve("marks");
    runBench("--save-marks", marks).assertSuccess();
    runBench("--verify-marks", marks).assertSuccess();

    client.put("lumen-bench:00000007", Long.MAX_VALUE, toBytes("foreign"));

    runBench("--verify-marks", marks).assertFailure("lumen-bench:00000007", "1 wrong answers");
    assertThat(
            runBench().assertFailure("SUPERSEDED").parseJson().get("wrong_answer_count").asLong())
        .isPositive();
  }

  @Test
  void benchReportsLatencyDuringAPauseAndServerUsage() throws IOException {
    startCluster(3);
    Path histogram = directory.resolve("bench.hlog");

    JsonNode report =
        runBench(
                "--cluster-directory",
                cluster.getDirectory(),
                "--fault=pause",
                "--fault-period=2",
                "--fault-duration=0.5",
                "--jitter=0",
                "--watch-node=node-2",
                "--timeline",
                "--histogram",
                histogram)
            .assertSuccess()
            .parseJson();

    assertThat(report.get("fault_count").asLong()).isEqualTo(1);
    // Every key is homed on the paused node: half a second of 1000 writes and 148 reads a second.
    assertThat(report.get("fault_request_count").asLong()).isBetween(570L, 578L);
    assertThat(
            List.of(
                "fault_homed_write_p99_ms",
                "client_cpu_seconds",
                "client_sent_packets",
                "client_received_packets",
                "writes_per_server_cpu_second",
                "fsync_mean_ms"))
        .allMatch(name -> report.get(name).asDouble() > 0);

    JsonNode merged =
        runLumen(
                "bench-merge",
                "--json",
                "--timeline",
                "--fault-window=node-2,0,9000000000",
                histogram)
            .assertSuccess()
            .parseJson();

    assertThat(List.of("timeline", "writes_per_second", "write_p99_ms", "read_max_ms"))
        .allSatisfy(name -> assertThat(merged.get(name)).isNotNull().isEqualTo(report.get(name)));
    assertThat(merged.get("fault_request_count").asLong()).isEqualTo(2000 + 297);
  }

  @Test
  void demoEndsWithNoWrongAnswer() throws IOException {
    CommandResult result = runLumen("demo").assertSuccess();

    assertThat(result.errors())
        .contains("Paused node-4", "Killed node-8", "All 9 nodes vote again");
    assertThat(result.output())
        .contains(" 0 wrong answers")
        .containsPattern("[1-9][\\d,]* meters swapped, [1-9][\\d,]* late readings");
  }

  @Test
  void demoCleansUpWhenItIsTerminated() throws Exception {
    Path log = directory.resolve("demo.log");
    ProcessBuilder builder = createLumenProcess("demo").redirectError(log.toFile());
    builder.command().add(1, "-Djava.io.tmpdir=" + directory);
    builder.command().add("--port=" + FreePorts.reserve(27));
    Process demo = builder.start();
    closeAfterTest(demo::destroy);
    waitUntil(() -> Files.readString(log).contains("Paused node-4"));
    Path clusterDirectory =
        Path.of(Files.readString(log).replaceAll("(?s).*?racks, in (\\S+).*", "$1"));
    List<LocalNode> nodes = LocalCluster.open(clusterDirectory).getNodes();

    // The JVM handles SIGINT the same way, but a background shell would have it ignored.
    demo.destroy();

    demo.waitFor();
    assertThat(nodes).hasSize(9).noneMatch(LocalNode::isRunning);
    assertThat(clusterDirectory).doesNotExist();
  }
}
