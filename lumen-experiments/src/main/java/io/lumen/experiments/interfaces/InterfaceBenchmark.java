package io.lumen.experiments.interfaces;

import io.lumen.bench.NodeMetricsClient;
import io.lumen.client.LumenClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import io.lumen.experiments.interfaces.CheckedWorker.Meters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Prints the table of docs/internals/benchmarks.md. Each cell is a closed-loop run for throughput
 * and CPU, then an open-loop run for latency, at a rate that is the same for every interface.
 */
@Command(
    name = "interfaces.InterfaceBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class InterfaceBenchmark implements Callable<Integer> {
  private static final long MISS_MICROS = 5_000_000;

  private enum Interface {
    JAVA,
    RESP,
    HTTP
  }

  @FunctionalInterface
  private interface Request {
    int send(CheckedWorker worker) throws IOException;
  }

  /** {@code latencyRate} is in requests per second. */
  private record Operation(String name, int workerCount, int latencyRate, Request request) {}

  private record Run(
      double recordRate,
      double serverMicros,
      double clientMicros,
      Histogram latencyMicros,
      long errorCount) {}

  private record Cell(Run closedLoop, Run openLoop) {}

  @Option(names = "--directory", required = true, description = "For the nodes' temporary data.")
  Path directory;

  @Option(names = "--port")
  int port = 7400;

  @Option(names = "--rounds", description = "After one round of warm-up.")
  int roundCount = 3;

  @Option(names = "--seconds", description = "The length of each run.")
  double seconds = 2;

  @Option(names = "--value-size", split = ",")
  List<Integer> valueSizes = List.of(200, 65_536);

  @Option(names = "--only", description = "A regular expression that selects rows.")
  Pattern rowPattern = Pattern.compile("");

  public static void main(String[] arguments) {
    System.setProperty("http.maxConnections", "64");
    System.exit(new CommandLine(new InterfaceBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    System.out.println(
        "| Value | Operation | Interface | Records/s | Worst | Server µs | Client µs | p50 ms | p99 ms | Worst | Errors |");
    System.out.println("|---|---|---|" + "--:|".repeat(8));
    for (int valueBytes : valueSizes) {
      Path data = Files.createTempDirectory(Files.createDirectories(directory), "cluster");
      try (var cluster = LocalCluster.start(data, ClusterOptions.onPort(3, port));
          var javaClient = LumenClient.connect(cluster.getClientOptions())) {
        measureAll(cluster.getNodes(), javaClient, valueBytes)
            .forEach(InterfaceBenchmark::printRow);
        Map<String, Double> metrics =
            new NodeMetricsClient(null).fetchMetrics(cluster.getNode("node-0"));
        metrics.entrySet().stream()
            .filter(
                metric ->
                    metric
                        .getKey()
                        .matches(".*(commit_latency_seconds_(sum|count)|replica_writes.*)"))
            .forEach(System.err::println);
      } finally {
        LocalCluster.deleteTree(data);
      }
    }
    return 0;
  }

  private Map<String, List<Cell>> measureAll(
      List<LocalNode> nodes, LumenClient javaClient, int valueBytes) throws Exception {
    boolean isSmall = valueBytes <= 1_024;
    int batchSize = isSmall ? 100 : 16;
    var meters = new Meters(isSmall ? 256_000 : 2_048, valueBytes);
    var loader = new CheckedWorker(meters, new JavaStoreClient(javaClient), 0, 1);
    for (int loadedCount = 0; loadedCount < meters.acknowledged.length; ) {
      loadedCount += loader.putReadings(isSmall ? 2_000 : batchSize);
    }
    int singleRate = isSmall ? 1_000 : 250;
    int batchRate = isSmall ? 200 : 25;
    List<Operation> operations =
        List.of(
            new Operation("put", 64, singleRate, worker -> worker.putReadings(1)),
            new Operation("get", 64, singleRate, worker -> worker.getReadings(1)),
            new Operation(
                "put " + batchSize, 16, batchRate, worker -> worker.putReadings(batchSize)),
            new Operation(
                "get " + batchSize, 16, batchRate, worker -> worker.getReadings(batchSize)),
            new Operation("scan", 16, batchRate / 4, worker -> worker.scanPage(1_000)));
    Map<String, List<Cell>> rows = measureOperations(nodes, javaClient, meters, operations);
    if (isSmall) {
      // These need meters that nobody writes, and then leave tombstones, which scans would pass.
      var locate = new Operation("locate", 64, singleRate, CheckedWorker::locateKey);
      var silent = new Operation("silent", 16, 10, CheckedWorker::listSilentKeys);
      var delete = new Operation("delete", 64, singleRate, CheckedWorker::deleteKey);
      var reset = new Operation("reset", 64, singleRate, CheckedWorker::resetKey);
      rows.putAll(measureOperations(nodes, javaClient, meters, List.of(locate, silent)));
      rows.putAll(measureOperations(nodes, javaClient, meters, List.of(delete, reset)));
    }
    return rows;
  }

  private Map<String, List<Cell>> measureOperations(
      List<LocalNode> nodes, LumenClient javaClient, Meters meters, List<Operation> operations)
      throws Exception {
    Map<String, List<Cell>> rows = new LinkedHashMap<>();
    for (int round = 0; round <= roundCount; round++) {
      for (Operation operation : operations) {
        for (Interface kind : Interface.values()) {
          String row = "%d B | %s | %s".formatted(meters.valueBytes, operation.name(), kind);
          if (!rowPattern.matcher(row).find()) {
            continue;
          }
          List<StoreClient> clients = new ArrayList<>();
          while (clients.size() < operation.workerCount()) {
            LocalNode node = nodes.get(clients.size() % nodes.size());
            clients.add(
                switch (kind) {
                  case JAVA -> new JavaStoreClient(javaClient);
                  case RESP -> new RespStoreClient(node);
                  case HTTP -> new HttpStoreClient(node);
                });
          }
          Run closedLoop = runLoad(nodes, meters, clients, operation, false);
          if (round > 0) {
            Run openLoop = runLoad(nodes, meters, clients, operation, true);
            rows.computeIfAbsent(row, unused -> new ArrayList<>())
                .add(new Cell(closedLoop, openLoop));
          }
          clients.forEach(StoreClient::close);
        }
      }
    }
    return rows;
  }

  private Run runLoad(
      List<LocalNode> nodes,
      Meters meters,
      List<StoreClient> clients,
      Operation operation,
      boolean isOpenLoop)
      throws Exception {
    var latencyMicros = new ConcurrentHistogram(2);
    var recordCount = new LongAdder();
    var errorCount = new LongAdder();
    double serverMicros = -sumCpuMicros(nodes.stream().mapToLong(LocalNode::pid));
    double clientMicros = -sumCpuMicros(LongStream.of(ProcessHandle.current().pid()));
    long gapNanos = isOpenLoop ? 1_000_000_000L / operation.latencyRate() : 0;
    long startNanos = System.nanoTime();
    long endNanos = startNanos + (long) (seconds * 1e9);
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (StoreClient client : clients) {
      var worker = new CheckedWorker(meters, client, tasks.size(), clients.size());
      long firstNanos = startNanos + tasks.size() * gapNanos;
      tasks.add(
          () -> {
            for (long dueNanos = firstNanos; dueNanos - endNanos < 0; ) {
              while (System.nanoTime() - dueNanos < 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
              }
              try {
                recordCount.add(operation.request().send(worker));
                latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1_000);
              } catch (IOException e) {
                errorCount.increment();
                latencyMicros.recordValue(MISS_MICROS);
              }
              dueNanos = isOpenLoop ? dueNanos + clients.size() * gapNanos : System.nanoTime();
            }
            return true;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(tasks.size())) {
      for (Future<Boolean> task : threads.invokeAll(tasks)) {
        task.get();
      }
    }
    double records = recordCount.doubleValue();
    return new Run(
        records * 1e9 / (System.nanoTime() - startNanos),
        (serverMicros + sumCpuMicros(nodes.stream().mapToLong(LocalNode::pid))) / records,
        (clientMicros + sumCpuMicros(LongStream.of(ProcessHandle.current().pid()))) / records,
        latencyMicros,
        errorCount.sum());
  }

  private static double sumCpuMicros(LongStream pids) {
    return pids.mapToDouble(
            pid ->
                ProcessHandle.of(pid)
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toNanos()
                    / 1e3)
        .sum();
  }

  private static void printRow(String row, List<Cell> cells) {
    double[] rates = sortValues(cells, cell -> cell.closedLoop().recordRate());
    double[] p99s =
        sortValues(cells, cell -> cell.openLoop().latencyMicros().getValueAtPercentile(99) / 1e3);
    int median = cells.size() / 2;
    System.out.printf(
        Locale.ROOT,
        "| %s | %,.0f | %,.0f | %.1f | %.1f | %.1f | %.0f | %.0f | %d |%n",
        row,
        rates[median],
        rates[0],
        sortValues(cells, cell -> cell.closedLoop().serverMicros())[median],
        sortValues(cells, cell -> cell.closedLoop().clientMicros())[median],
        sortValues(cells, cell -> cell.openLoop().latencyMicros().getValueAtPercentile(50) / 1e3)[
            median],
        p99s[median],
        Arrays.stream(p99s).max().orElseThrow(),
        cells.stream()
            .mapToLong(cell -> cell.closedLoop().errorCount() + cell.openLoop().errorCount())
            .sum());
  }

  private static double[] sortValues(List<Cell> cells, ToDoubleFunction<Cell> field) {
    return cells.stream().mapToDouble(field).sorted().toArray();
  }
}
