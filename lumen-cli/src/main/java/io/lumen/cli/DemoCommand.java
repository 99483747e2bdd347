package io.lumen.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.bench.ClientTransport;
import io.lumen.bench.FaultLatency;
import io.lumen.bench.LoadRun;
import io.lumen.bench.LoadSchedule;
import io.lumen.bench.LoadStatistics;
import io.lumen.bench.Violations;
import io.lumen.bench.Workload;
import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenException;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = {
      "Start 9 local nodes, run meter load with swaps, pause one node and kill another.",
      "Checks every answer, and leaves nothing behind. The load follows the number of cores.",
      "Fails on a wrong answer, if over 0.1%% of the requests after the warm-up fail, or if a node"
          + " does not vote again."
    },
    footer = {"%nExample:", "  lumen demo"})
final class DemoCommand implements Callable<Integer> {
  private static final int CLUSTER_SIZE = 9;
  private static final int FLEET_WRITES_PER_NODE = 9000;
  private static final int WRITES_PER_CORE = 3000;
  private static final int REPORTING_PERIOD_SECONDS = 15;
  private static final int MIN_REQUESTS_PER_ERROR = 1000;
  private static final double SWAP_PERCENT = 0.1;
  private static final String PAUSED_NODE = "node-4";
  private static final String KILLED_NODE = "node-8";

  // The script, in seconds from the start of the load.
  private static final int WARMUP_SECONDS = 5;
  private static final int PAUSE_SECOND = 8;
  private static final int RESUME_SECOND = 10;
  private static final int KILL_SECOND = 13;
  private static final int RESTART_SECOND = 17;
  private static final int END_SECOND = 25;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of 27 consecutive ports. Default: any that are free.")
  int port;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    ClusterOptions options =
        port == 0
            ? ClusterOptions.onFreePorts(CLUSTER_SIZE)
            : ClusterOptions.onPort(CLUSTER_SIZE, port);
    Path directory = Files.createTempDirectory("lumen-demo-");
    output.printProgress("Starting %d nodes in 3 racks, in %s".formatted(CLUSTER_SIZE, directory));
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, options);
        var admin = new AdminClient(cluster.getClientOptions())) {
      output.printProgress(
          "Status page: http://127.0.0.1:%d/".formatted(cluster.getNode("node-0").httpPort()));
      runDemo(cluster, admin);
    }
    return 0;
  }

  private void runDemo(LocalCluster cluster, AdminClient admin) {
    var workload = new Workload();
    int coreCount = Runtime.getRuntime().availableProcessors();
    workload.writeRate =
        Math.min(CLUSTER_SIZE * FLEET_WRITES_PER_NODE, coreCount * WRITES_PER_CORE);
    workload.meterCount = (int) (workload.writeRate * REPORTING_PERIOD_SECONDS);
    workload.swapPercent = SWAP_PERCENT;
    workload.warmupSeconds = WARMUP_SECONDS;
    workload.durationSeconds = END_SECOND - WARMUP_SECONDS;
    output.printProgress(
        "%,d meters report every %d s. The first %d s warm the JVMs up, and are not measured."
            .formatted(workload.meterCount, REPORTING_PERIOD_SECONDS, WARMUP_SECONDS));
    output.printProgress(
        "%.0f meters a second are swapped. A late reading of each old meter must be refused."
            .formatted(workload.writeRate * SWAP_PERCENT / 100));
    ClientOptions options = cluster.getClientOptions();
    Ring ring = admin.getTopology().ring();
    try (var run = new LoadRun(workload, () -> ClientTransport.connectNonBlocking(options))) {
      LoadSchedule schedule = run.createSchedule(options.timeout());
      var faultLatency = new FaultLatency(ring, schedule);
      var script = LoadRun.runInThread("demo", () -> runScript(cluster, schedule, faultLatency));
      run.runLoad(
          schedule,
          List.of(faultLatency),
          progress -> output.printProgress(progress.format() + "  " + describeStates(admin)));
      script.join();
      output.printProgress("Reading every meter back");
      Violations violations = run.getViolations();
      Map<String, Object> report = run.createReport();
      try (var transport = new ClientTransport(options)) {
        report.put(
            "verified_meter_count",
            run.getHighWaterMarks().verify(transport, Duration.ofMinutes(1), violations));
      }
      faultLatency.describe(report);
      report.put("wrong_answer_count", violations.getCount());
      JsonNode json = new ObjectMapper().valueToTree(report);
      output.printResult(json, () -> formatSummary(json, run.getMeasured()));
      Reports.failOnViolations(
          output, "wrong answers", violations.getCount(), violations.getExamples());
      checkErrorRate(json, run.getMeasured().getSuccessCount());
      if (run.getMeasured().getStaleCount() == 0) {
        throw new CommandException("No late reading of a swapped meter got STALE_GENERATION");
      }
    }
    cluster.waitUntilVoting();
    output.printProgress("All %d nodes vote again".formatted(CLUSTER_SIZE));
  }

  /**
   * Throws if no request succeeded or over 0.1% failed. Failing every request that the paused node
   * should have coordinated would be about 1%.
   */
  static void checkErrorRate(JsonNode report, long successCount) {
    long errorCount = report.path("error_count").asLong();
    long requestCount = successCount + errorCount;
    if (successCount == 0 || errorCount * MIN_REQUESTS_PER_ERROR > requestCount) {
      throw new CommandException(
          String.format(
              Locale.ROOT,
              "%,d of %,d requests failed (%,d UNAVAILABLE, %,d OVERLOADED, %,d TIMEOUT), but at most"
                  + " 0.1%% may. Check whether other processes saturate the CPU or the disk.",
              errorCount,
              requestCount,
              report.path("unavailable_count").asLong(),
              report.path("overloaded_count").asLong(),
              report.path("timeout_count").asLong()));
    }
  }

  private LocalCluster runScript(
      LocalCluster cluster, LoadSchedule schedule, FaultLatency latency) {
    long pauseNanos = schedule.startNanos() + Workload.toNanos(PAUSE_SECOND);
    long resumeNanos = schedule.startNanos() + Workload.toNanos(RESUME_SECOND);
    long killNanos = schedule.startNanos() + Workload.toNanos(KILL_SECOND);
    long restartNanos = schedule.startNanos() + Workload.toNanos(RESTART_SECOND);
    latency.addWindow(PAUSED_NODE, pauseNanos, resumeNanos);
    latency.addWindow(KILLED_NODE, killNanos, restartNanos);
    runStep(pauseNanos, "Paused " + PAUSED_NODE, () -> cluster.pauseNodes(PAUSED_NODE));
    runStep(resumeNanos, "Resumed " + PAUSED_NODE, () -> cluster.resumeNodes(PAUSED_NODE));
    runStep(killNanos, "Killed " + KILLED_NODE, () -> cluster.killNodes(KILLED_NODE));
    runStep(restartNanos, "Restarted " + KILLED_NODE, () -> cluster.startNodes(KILLED_NODE));
    return cluster;
  }

  private void runStep(long nanos, String description, Runnable step) {
    LoadRun.sleepUntil(nanos);
    step.run();
    output.printProgress(">>> " + description);
  }

  /** Returns the nodes that node-0 does not see as alive and voting. */
  private static String describeStates(AdminClient admin) {
    try {
      String states =
          new ObjectMapper()
              .readTree(admin.getStatus())
              .path("nodes")
              .valueStream()
              .sorted(Comparator.comparing(node -> node.path("name").asText()))
              .filter(node -> !isAlive(node) || !node.path("voting").asBoolean())
              .map(
                  node ->
                      node.path("name").asText()
                          + " "
                          + (isAlive(node) ? "catching up" : node.path("state").asText()))
              .collect(joining(", "));
      return states.isEmpty() ? "all ALIVE" : states;
    } catch (JsonProcessingException | LumenException e) {
      return "no status";
    }
  }

  private static boolean isAlive(JsonNode node) {
    return node.path("state").asText().equals("ALIVE");
  }

  private static String formatSummary(JsonNode report, LoadStatistics measured) {
    return String.format(
        Locale.ROOT,
        """

        Writes  %,7.0f/s  p50 %.1f ms  p99 %.1f ms  p99 on a paused or dead node's keys %.1f ms
        Reads   %,7.0f/s  p50 %.1f ms  p99 %.1f ms  p99 on a paused or dead node's keys %.1f ms
        %,d meters swapped, %,d late readings of old meters refused as STALE_GENERATION
        %,d acknowledged writes, %,d meters read back, %d errors, %d wrong answers""",
        report.path("writes_per_second").asDouble(),
        measured.getWrites().getPercentileMillis(50),
        measured.getWrites().getPercentileMillis(99),
        report.path("fault_homed_write_p99_ms").asDouble(),
        report.path("reads_per_second").asDouble(),
        measured.getReads().getPercentileMillis(50),
        measured.getReads().getPercentileMillis(99),
        report.path("fault_homed_read_p99_ms").asDouble(),
        report.path("swap_count").asLong(),
        report.path("stale_generation_count").asLong(),
        report.path("acknowledged_writes").asLong(),
        report.path("verified_meter_count").asLong(),
        measured.getErrorCount(),
        report.path("wrong_answer_count").asLong());
  }
}
