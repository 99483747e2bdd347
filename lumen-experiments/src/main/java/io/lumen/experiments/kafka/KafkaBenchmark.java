package io.lumen.experiments.kafka;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.cluster.LocalCluster;
import io.lumen.kafka.LumenSinkConnector;
import io.lumen.kafka.testing.ConnectWorker;
import io.lumen.kafka.testing.KafkaBroker;
import io.lumen.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.connect.converters.ByteArrayConverter;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs a producer, a broker and a Connect worker on this machine against a running Lumen cluster.
 * Results are in journal/decisions/kafka-sink.md.
 */
@Command(name = "kafka-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class KafkaBenchmark implements Callable<Integer> {
  private static final int DRAIN_SAMPLE_COUNT = 500;
  private static final long MIN_PARK_NANOS = MICROSECONDS.toNanos(200);

  @Option(names = "--seed", required = true, description = "Peer ports of Lumen nodes.")
  String seeds;

  @Option(names = "--credentials", description = "Holds ca.crt, read.token and write.token.")
  @Nullable Path credentials;

  @Option(names = "--plugin", required = true, description = "The plugin archive.")
  Path pluginArchive;

  @Option(names = "--directory", required = true, description = "A new one, for Kafka's files.")
  Path directory;

  @Option(
      names = "--partitioner",
      arity = "1",
      split = ",",
      description = "For each run, whether it is used.")
  List<Boolean> partitionerUses = List.of(true, false, true, false);

  @Option(
      names = "--backlog",
      description = "Drain this many records instead of measuring latency.")
  long backlogCount;

  @Option(names = "--rate", description = "Records per second.")
  int rate = 200_000;

  @Option(
      names = "--sample-rate",
      description = "Latency samples per second. Their reads count toward Lumen's CPU.")
  int sampleRate = 100;

  @Option(names = "--warmup", description = "Seconds before each measurement.")
  int warmupSeconds = 8;

  @Option(names = "--duration", description = "Seconds of each measurement.")
  int durationSeconds = 15;

  @Option(names = "--meters", description = "Distinct keys.")
  int meterCount = 4_000_000;

  @Option(names = "--tasks", description = "Sink tasks.")
  int taskCount = 5;

  @Option(names = "--topic-partitions", description = "Partitions of the topic.")
  int topicPartitionCount = 10;

  @Option(names = "--set", description = "A further connector setting, as NAME=VALUE.")
  Map<String, String> extraSettings = new HashMap<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new KafkaBenchmark())
            .setOverwrittenOptionsAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClientOptions options =
        ClientOptions.forSeeds(seeds)
            .withCredentials(credentials == null ? null : Credentials.load(credentials));
    Path brokerDirectory = Files.createDirectory(directory).resolve("broker");
    try (LumenClient client = LumenClient.connect(options);
        var broker = new KafkaBroker(brokerDirectory);
        var worker = new ConnectWorker(directory.resolve("worker"), broker, pluginArchive)) {
      var cpu = new ClusterCpu(options, credentials);
      for (int index = 0; index < partitionerUses.size(); index++) {
        String name = "run-" + index;
        boolean usesPartitioner = partitionerUses.get(index);
        broker.createTopic(name, topicPartitionCount);
        try (var producer = new ReadingProducer(broker, name, meterCount, usesPartitioner)) {
          var run = new Run(name, producer, broker, worker, client, cpu);
          String result = backlogCount > 0 ? measureDrain(run) : measureLatency(run);
          System.out.printf("partitioner=%s %s%n", usesPartitioner, result);
        }
        worker.deleteConnector(name);
      }
    } finally {
      LocalCluster.deleteTree(brokerDirectory.resolve("data"));
    }
    return 0;
  }

  /** One topic and one connector, both called {@code name}. */
  private record Run(
      String name,
      ReadingProducer producer,
      KafkaBroker broker,
      ConnectWorker worker,
      LumenClient client,
      ClusterCpu cpu) {
    CpuSample sampleCpu() {
      double workerSeconds =
          worker.getProcess().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
      return new CpuSample(System.nanoTime() / 1e9, workerSeconds, cpu.fetchCpuSeconds());
    }

    void waitUntilCaughtUp() {
      broker.waitUntilCommitted(name, broker.fetchEndOffsets(name));
    }
  }

  private record CpuSample(double clockSeconds, double workerSeconds, double lumenSeconds) {
    String describeUsageSince(CpuSample start) {
      double seconds = clockSeconds - start.clockSeconds;
      return "lumen_cores=%.3f worker_cores=%.2f"
          .formatted(
              (lumenSeconds - start.lumenSeconds) / seconds,
              (workerSeconds - start.workerSeconds) / seconds);
    }
  }

  /** The time runs from the request that creates the connector to the commit of the last offset. */
  private String measureDrain(Run run) {
    for (long index = 0; index < backlogCount; index++) {
      run.producer().sendReading(index);
    }
    run.producer().flushRecords();
    CpuSample start = run.sampleCpu();
    long startNanos = System.nanoTime();
    run.worker().putConnector(run.name(), createSettings(run.name()));
    run.waitUntilCaughtUp();
    double recordsPerSecond = backlogCount * 1e9 / (System.nanoTime() - startNanos);
    String usage = run.sampleCpu().describeUsageSince(start);
    for (int sample = 0; sample < DRAIN_SAMPLE_COUNT; sample++) {
      long index = backlogCount * sample / DRAIN_SAMPLE_COUNT;
      if (!run.producer()
          .isCovered(index, run.client().get(run.producer().getKey(index)).orElseThrow())) {
        throw new IllegalStateException("A committed reading is not stored: index=" + index);
      }
    }
    return "records_per_second=%.0f %s".formatted(recordsPerSecond, usage);
  }

  private String measureLatency(Run run) {
    run.worker().putConnector(run.name(), createSettings(run.name()));
    Awaitility.await()
        .atMost(LocalCluster.DEFAULT_TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> run.broker().fetchAssignments(run.name()),
            assignments -> assignments.size() == taskCount && !assignments.contains(List.of()));
    long warmupCount = (long) rate * warmupSeconds;
    long endIndex = warmupCount + (long) rate * durationSeconds;
    // The first scrape of a node loads classes, which must not count as the cost of the load.
    run.sampleCpu();
    long startNanos = System.nanoTime();
    VisibilityProbe warmup = produceAtRate(run, startNanos, 0, warmupCount);
    CompletableFuture<CpuSample> start = CompletableFuture.supplyAsync(run::sampleCpu);
    VisibilityProbe measured = produceAtRate(run, startNanos, warmupCount, endIndex);
    String usage = run.sampleCpu().describeUsageSince(start.join());
    run.waitUntilCaughtUp();
    return "rate=%d %s %s (warm-up: %s)"
        .formatted(rate, measured.describeLatencies(), usage, warmup.describeLatencies());
  }

  /**
   * Produces in an open loop: reading {@code index} is due {@code index / rate} after the start.
   */
  private VisibilityProbe produceAtRate(Run run, long startNanos, long firstIndex, long endIndex) {
    var probe = new VisibilityProbe(run.client(), run.producer());
    int sampleInterval = Math.max(1, rate / sampleRate);
    for (long index = firstIndex; index < endIndex; index++) {
      long scheduledNanos = startNanos + SECONDS.toNanos(index) / rate;
      while (scheduledNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(MIN_PARK_NANOS);
      }
      run.producer().sendReading(index);
      if (index % sampleInterval == 0) {
        probe.startSample(index, scheduledNanos);
      }
    }
    return probe;
  }

  private Map<String, String> createSettings(String topic) {
    Map<String, String> settings = new HashMap<>();
    settings.put("connector.class", LumenSinkConnector.class.getName());
    settings.put("topics", topic);
    settings.put("tasks.max", Integer.toString(taskCount));
    settings.put("lumen.seeds", seeds);
    settings.put("consumer.override.isolation.level", "read_committed");
    if (credentials != null) {
      settings.put("lumen.credentials.directory", credentials.toString());
    }
    for (String part : List.of("key", "value", "header")) {
      settings.put(part + ".converter", ByteArrayConverter.class.getName());
    }
    settings.putAll(extraSettings);
    return settings;
  }
}
