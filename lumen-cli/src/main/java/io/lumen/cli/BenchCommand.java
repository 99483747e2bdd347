package io.lumen.cli;

import io.lumen.bench.BatchListener;
import io.lumen.bench.ClientTransport;
import io.lumen.bench.FaultLatency;
import io.lumen.bench.FaultSchedule;
import io.lumen.bench.FaultWindow;
import io.lumen.bench.GatewayCredentials;
import io.lumen.bench.HighWaterMarks;
import io.lumen.bench.HistogramFile;
import io.lumen.bench.HttpTransport;
import io.lumen.bench.LoadRun;
import io.lumen.bench.LoadSchedule;
import io.lumen.bench.NodeMetricsClient;
import io.lumen.bench.ResourceUsage;
import io.lumen.bench.RespTransport;
import io.lumen.bench.RespTransport.Routing;
import io.lumen.bench.TraceWriter;
import io.lumen.bench.Transport;
import io.lumen.bench.Violations;
import io.lumen.bench.Workload;
import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.history.HistoryRecorder;
import io.lumen.network.Address;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = {
      "Run open-loop meter load, and check every answer.",
      "Uses only keys with the reserved prefix lumen-bench:. Exits non-zero on a wrong answer."
    },
    sortOptions = false,
    abbreviateSynopsis = true,
    showDefaultValues = true,
    footer = {
      "%nExamples:",
      "  lumen bench --meters 1000000 --write-rate 66000 --duration 60 --warmup 5",
      "  lumen bench --cluster-directory data --write-rate 0 --fault pause --duration 60 --json"
    })
final class BenchCommand implements Callable<Integer> {
  private static final Duration VERIFY_RETRY_TIMEOUT = Duration.ofMinutes(2);

  /** For the protocols whose clients do not merge small requests. */
  private static final Duration GATEWAY_BATCH_DELAY = Duration.ofMillis(2);

  enum Protocol {
    JAVA,
    RESP,
    RESP_SEED,
    RESP_BATCH,
    HTTP
  }

  @Mixin Workload workload;
  @Mixin ConnectionOptions connection;

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description =
          "java; resp (cluster-aware); resp_seed (all through the first seed); resp_batch or http (batches to any node).")
  Protocol protocol = Protocol.JAVA;

  @Option(
      names = "--never-block",
      description = "Make the Java client refuse a request instead of blocking under backpressure.")
  boolean isNeverBlocking;

  @Option(
      names = "--cluster-directory",
      paramLabel = "D",
      description = "A local cluster: it supplies the seeds, and its CPU and disk use is reported.")
  @Nullable Path clusterDirectory;

  @Mixin FaultSchedule faults;

  @Option(
      names = "--fault-window",
      paramLabel = "NAME,START,END",
      description = "Report latency for a fault that something else injects, in Unix seconds.")
  List<String> faultWindows = new ArrayList<>();

  @Option(
      names = "--histogram",
      paramLabel = "FILE",
      description = "Write an HdrHistogram interval log, the input of bench-merge.")
  @Nullable Path histogramFile;

  @Option(
      names = "--watch-node",
      paramLabel = "NAME",
      split = ",",
      description = "Add this node's keys to that log, for bench-merge --fault-window.")
  Set<String> watchedNodes = new LinkedHashSet<>();

  @Option(names = "--timeline", description = "Add each second's p99 and errors to the report.")
  boolean hasTimeline;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write each operation as it is sent.")
  @Nullable Path traceFile;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write the input of check-history.")
  @Nullable Path historyFile;

  @Option(names = "--verify", description = "Read every meter back after the load.")
  boolean isVerifying;

  @Option(
      names = "--save-marks",
      paramLabel = "FILE",
      description = "Save each meter's highest acknowledged or read sequence.")
  @Nullable Path savedMarksFile;

  @Option(
      names = "--verify-marks",
      paramLabel = "FILE",
      description = "Run no load; check that every meter has at least its saved sequence.")
  @Nullable Path verifiedMarksFile;

  @Mixin Output output;

  private final Map<String, Object> report = new LinkedHashMap<>();
  private List<Map<String, Object>> timeline = List.of();
  private @Nullable GatewayCredentials gatewayCredentials;
  private final List<Address> nodeAddresses = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    validateOptions();
    if (workload.batchDelay == null
        && (protocol == Protocol.RESP_BATCH || protocol == Protocol.HTTP)) {
      workload.batchDelay = GATEWAY_BATCH_DELAY;
    }
    LocalCluster cluster = clusterDirectory == null ? null : LocalCluster.open(clusterDirectory);
    ClientOptions base =
        cluster == null ? connection.getClientOptions() : cluster.getClientOptions();
    ClientOptions options =
        isNeverBlocking ? base.withBackpressure(base.maxPendingBytes(), Duration.ZERO) : base;
    if (protocol != Protocol.JAVA) {
      gatewayCredentials = loadGatewayCredentials(cluster);
    }
    Ring ring;
    try (var admin = new AdminClient(options)) {
      var topology = admin.getTopology();
      ring = topology.ring();
      topology.endpoints().values().forEach(endpoint -> nodeAddresses.add(endpoint.address()));
    }

    var violations = new Violations();
    if (verifiedMarksFile != null) {
      verifyMarks(HighWaterMarks.load(verifiedMarksFile), options, violations);
    } else {
      try (var run = new LoadRun(workload, () -> createTransport(options))) {
        violations = run.getViolations();
        runLoad(run, ring, options, cluster);
        if (isVerifying) {
          verifyMarks(run.getHighWaterMarks(), options, violations);
        }
      }
    }
    report.put("wrong_answer_count", violations.getCount());
    Reports.printReport(output, report, timeline);
    Reports.failOnViolations(
        output, "wrong answers", violations.getCount(), violations.getExamples());
    return 0;
  }

  private void validateOptions() {
    workload.validate();
    faults.validate();
    if (faults.kind != FaultSchedule.Kind.NONE && clusterDirectory == null) {
      throw new CommandException("--fault requires --cluster-directory");
    }
    if (!watchedNodes.isEmpty() && histogramFile == null) {
      throw new CommandException("--watch-node requires --histogram");
    }
    if (workload.windowRecords == 0 && (protocol != Protocol.JAVA || isNeverBlocking)) {
      throw new CommandException("--window 0 requires --protocol java, without --never-block");
    }
  }

  private void runLoad(
      LoadRun run, Ring ring, ClientOptions options, @Nullable LocalCluster cluster)
      throws IOException {
    var usage =
        new ResourceUsage(
            () -> cluster == null ? List.of() : cluster.getNodes(),
            new NodeMetricsClient(cluster == null ? null : cluster.getOptions()));
    try (Writer trace = openOutput(traceFile);
        OutputStream histograms = openStream(histogramFile);
        Writer history = openOutput(historyFile);
        OutputStream marks = openStream(savedMarksFile)) {
      LoadSchedule schedule = run.createSchedule(options.timeout());
      var faultLatency = new FaultLatency(ring, schedule);
      faultWindows.forEach(text -> faultLatency.addWindow(FaultWindow.parse(text)));
      watchedNodes.forEach(faultLatency::watchNode);
      List<BatchListener> listeners = new ArrayList<>(List.of(faultLatency));
      if (trace != null) {
        listeners.add(new TraceWriter(trace, schedule, workload.valueSize));
      }
      if (history != null) {
        listeners.add(new HistoryRecorder(history));
      }
      usage.startSampling(schedule);
      CompletableFuture<Integer> injection =
          LoadRun.runInThread(
              "faults",
              () ->
                  cluster == null
                      ? 0
                      : faults.injectFaults(
                          cluster, schedule, faultLatency, output::printProgress));
      run.runLoad(schedule, listeners, progress -> output.printProgress(progress.format()));
      if (marks != null) {
        run.getHighWaterMarks().save(marks);
      }
      if (histograms != null) {
        run.getLog().addLog(faultLatency.getWatchedLog());
        HistogramFile.writeLog(run.getLog(), histograms);
      }
      injection.join();
      if (hasTimeline) {
        timeline = run.getLog().createTimeline();
      }
      report.putAll(run.createReport());
      usage.describe(workload, run.getMeasured().getWrites().getSuccessCount(), report);
      faultLatency.describe(report);
    }
  }

  private static @Nullable Writer openOutput(@Nullable Path file) throws IOException {
    return file == null ? null : Files.newBufferedWriter(file);
  }

  private static @Nullable OutputStream openStream(@Nullable Path file) throws IOException {
    return file == null ? null : Files.newOutputStream(file);
  }

  private void verifyMarks(HighWaterMarks marks, ClientOptions options, Violations violations) {
    output.printProgress("reading every meter back");
    try (Transport transport = createTransport(options)) {
      report.put("verified_meter_count", marks.verify(transport, VERIFY_RETRY_TIMEOUT, violations));
    }
  }

  private @Nullable GatewayCredentials loadGatewayCredentials(@Nullable LocalCluster cluster)
      throws IOException {
    Path directory =
        cluster == null
            ? connection.credentials.directory
            : cluster.getOptions().findCredentialsDirectory();
    boolean isPlaintext =
        cluster == null ? connection.credentials.isPlaintext : cluster.getOptions().usesPlaintext();
    return directory == null ? null : new GatewayCredentials(directory, isPlaintext);
  }

  private Transport createTransport(ClientOptions options) {
    // Otherwise all clients would rotate through the nodes in the same order.
    Collections.shuffle(nodeAddresses);
    Duration timeout = options.timeout();
    return switch (protocol) {
      case JAVA -> new ClientTransport(options);
      case RESP ->
          new RespTransport(options.seeds(), Routing.SLOT_MAP, timeout, gatewayCredentials);
      case RESP_SEED ->
          new RespTransport(options.seeds(), Routing.FIRST_NODE, timeout, gatewayCredentials);
      case RESP_BATCH ->
          new RespTransport(nodeAddresses, Routing.ANY_NODE, timeout, gatewayCredentials);
      case HTTP -> new HttpTransport(nodeAddresses, timeout, gatewayCredentials);
    };
  }
}
