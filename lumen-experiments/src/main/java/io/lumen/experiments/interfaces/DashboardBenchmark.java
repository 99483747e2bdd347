package io.lumen.experiments.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.client.AdminClient;
import io.lumen.client.ChangePage;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.client.SilenceEvent;
import io.lumen.client.SilentCount;
import io.lumen.protocol.Outcome;
import io.lumen.ring.PartitionRange;
import io.lumen.security.Credentials;
import io.lumen.verify.Verification;
import io.lumen.verify.Verifier;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures silent counts, silence events and the change feed on a running cluster. See
 * lumen-experiments/scripts/measure_dashboards, which starts the cluster and its load.
 *
 * <p>Arguments: the node PIDs, separated by commas, and then steps. {@code silence:N} writes N keys
 * with an old time, {@code count:V} counts with V viewers, {@code event} times the events of a
 * watch, and {@code feed:S} and {@code idle:S} follow the feed, or only wait, for S seconds. {@code
 * counts:S} and {@code verify:S} repeat those for S seconds. {@link StepLatencies} adds the write
 * latency to the printed lines.
 */
public final class DashboardBenchmark {
  private static final Duration SILENCE = Duration.ofHours(1);
  private static final int BATCH_SIZE = 2000;
  private static final int FEED_PART_COUNT = 16;

  private final LumenClient client;
  private final List<ProcessHandle> nodes;
  private final String[] cursors = new String[FEED_PART_COUNT];
  private long silentCount;

  private DashboardBenchmark(LumenClient client, List<ProcessHandle> nodes) {
    this.client = client;
    this.nodes = nodes;
    Arrays.fill(cursors, ChangePage.FIRST_CURSOR);
  }

  public static void main(String[] arguments) throws InterruptedException {
    List<ProcessHandle> nodes =
        Arrays.stream(arguments[0].split(","))
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    try (LumenClient client = LumenClient.connect(createOptions())) {
      var benchmark = new DashboardBenchmark(client, nodes);
      for (String step : Arrays.copyOfRange(arguments, 1, arguments.length)) {
        benchmark.measureStep(step);
      }
    }
  }

  private void measureStep(String step) throws InterruptedException {
    String[] words = (step + ":0").split(":", -1);
    int number = Integer.parseInt(words[1]);
    long startCpuMillis = sumCpuMillis();
    long startNanos = System.nanoTime();
    String result =
        switch (words[0]) {
          case "silence" -> writeSilentKeys(number);
          case "count" -> countKeys(number);
          case "counts" -> repeatStep(number, () -> countKeys(1));
          case "verify" -> repeatStep(number, this::verifyReplicas);
          case "event" -> measureEventDelay();
          case "feed" -> followFeed(Duration.ofSeconds(number));
          case "idle" -> {
            Thread.sleep(Duration.ofSeconds(number));
            yield "";
          }
          default -> throw new IllegalArgumentException("unknown step: " + step);
        };
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = (sumCpuMillis() - startCpuMillis) / 1e3;
    System.out.printf(
        "%d %s seconds=%.2f server_cpu_seconds=%.2f server_cores=%.2f %s%n",
        System.currentTimeMillis(), step, seconds, cpuSeconds, cpuSeconds / seconds, result);
  }

  private static String repeatStep(int seconds, Supplier<String> step) {
    long endNanos = System.nanoTime() + SECONDS.toNanos(seconds);
    List<String> results = new ArrayList<>();
    do {
      results.add(step.get());
    } while (System.nanoTime() < endNanos);
    return "runs=%d %s".formatted(results.size(), Set.copyOf(results));
  }

  private String verifyReplicas() {
    try (var admin = new AdminClient(createOptions())) {
      Verification result = new Verifier(admin, Duration.ofSeconds(5), _ -> {}).verifyCluster();
      return result.isEqual() ? "equal" : "%.400s".formatted(result);
    }
  }

  private static ClientOptions createOptions() {
    return ClientOptions.forSeeds(System.getenv("LUMEN_SEED"))
        .withCredentials(Credentials.load(Path.of(System.getenv("LUMEN_CREDENTIALS"))));
  }

  private long sumCpuMillis() {
    return nodes.stream()
        .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }

  /** The first 4 bytes of a key name one of 1,000 feeders. */
  private String writeSilentKeys(int count) {
    Instant time = Instant.now().minus(SILENCE.multipliedBy(2));
    IntStream.range(0, count / BATCH_SIZE)
        .parallel()
        .forEach(
            batchIndex -> {
              var records = new RecordList();
              for (int index = 0; index < BATCH_SIZE; index++) {
                long number = silentCount + (long) batchIndex * BATCH_SIZE + index;
                records.add(
                    ("f" + (1000 + number % 1000) + "-" + number).getBytes(UTF_8),
                    0,
                    1,
                    time,
                    new byte[200]);
              }
              while (!client.putAll(records).stream().allMatch(Outcome::isAcknowledged)) {
                LockSupport.parkNanos(SECONDS.toNanos(1) / 10);
              }
            });
    silentCount += count - count % BATCH_SIZE;
    return "silent=" + silentCount;
  }

  private String countKeys(int viewerCount) {
    try (ExecutorService viewers = Executors.newFixedThreadPool(viewerCount)) {
      List<CompletableFuture<Long>> counts =
          IntStream.range(0, viewerCount)
              .mapToObj(
                  _ ->
                      CompletableFuture.supplyAsync(
                          () ->
                              client.countSilent(SILENCE, "*", 5).stream()
                                  .mapToLong(SilentCount::count)
                                  .sum(),
                          viewers))
              .toList();
      return "exact=" + counts.stream().allMatch(count -> count.join() == silentCount);
    }
  }

  /** Takes the events of the keys that are silent already, and then lets one more go silent. */
  private String measureEventDelay() {
    try (Stream<SilenceEvent> stream = client.watchSilent(SILENCE, "*")) {
      Iterator<SilenceEvent> events = stream.iterator();
      long startMillis = System.currentTimeMillis();
      LongStream.range(0, silentCount).forEach(_ -> events.next());
      long listedMillis = System.currentTimeMillis();
      Instant silentTime = Instant.ofEpochSecond(listedMillis / 1000 + 6);
      client.put("f1000-late-" + silentCount++, 0, 1, silentTime.minus(SILENCE), new byte[200]);
      String type = events.next().getClass().getSimpleName();
      return "first_events_ms=%d event=%s delay_ms=%d"
          .formatted(
              listedMillis - startMillis,
              type,
              System.currentTimeMillis() - silentTime.toEpochMilli());
    }
  }

  /** Each part starts a round at most once a second. */
  private String followFeed(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    var recordCount = new AtomicLong();
    var roundCount = new AtomicLong();
    try (ExecutorService parts = Executors.newFixedThreadPool(FEED_PART_COUNT)) {
      IntStream.range(0, FEED_PART_COUNT)
          .mapToObj(
              part ->
                  CompletableFuture.runAsync(
                      () -> {
                        do {
                          long nextNanos = System.nanoTime() + SECONDS.toNanos(1);
                          recordCount.addAndGet(readRound(part));
                          roundCount.incrementAndGet();
                          LockSupport.parkNanos(Math.min(nextNanos, endNanos) - System.nanoTime());
                        } while (System.nanoTime() < endNanos);
                      },
                      parts))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return "records=%d rounds=%d".formatted(recordCount.get(), roundCount.get() / FEED_PART_COUNT);
  }

  private long readRound(int part) {
    int size = LumenClient.PARTITION_COUNT / FEED_PART_COUNT;
    var partitions = new PartitionRange(part * size, (part + 1) * size - 1);
    long recordCount = 0;
    ChangePage page;
    do {
      page = client.pollChanges(cursors[part], partitions, "*", BATCH_SIZE);
      cursors[part] = page.cursor();
      recordCount += page.records().size();
      page.records().release();
    } while (!page.isRoundEnded());
    return recordCount;
  }
}
