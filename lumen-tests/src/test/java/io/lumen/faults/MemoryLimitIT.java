package io.lumen.faults;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runLumen;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lumen.client.AdminClient;
import io.lumen.client.ChangePage;
import io.lumen.client.ClientOptions;
import io.lumen.client.CutoffInfo;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.cluster.FreePorts;
import io.lumen.faults.GatewayLoad.Request;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.security.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Three nodes of the tarball with default settings and TLS, each in a memory cgroup. The first one
 * gets every kind of client at its documented maximum, all at once. Any request may fail meanwhile.
 */
class MemoryLimitIT extends ClusterTestBase {
  private static final long LIMIT_BYTES = Long.getLong("lumen.memoryLimitMib", 512) << 20;
  private static final Duration PHASE_DURATION =
      Duration.ofSeconds(Long.getLong("lumen.phaseSeconds", 7));
  private static final int VIEWER_COUNT = 256;
  private static final int FILTER_COUNT = 4;
  private static final int BATCH_RECORD_COUNT = 10_000;

  /** Nearly the most prefixes of a count. A cut-off then has an index for most partitions. */
  private static final int SMALL_KEY_COUNT = 49_000;

  private static final int COUNT_QUERY_COUNT = 8;

  private static final String LARGE_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  private final int port = FreePorts.reserve(9);
  private final List<CgroupNode> nodes = new ArrayList<>();
  private final AtomicLong sequence = new AtomicLong(1);
  private final List<String> smallKeys = createKeys("c%d", SMALL_KEY_COUNT);
  private final List<String> largeKeys = createKeys("large-%d", 32);

  /** With the largest values, these fill a request. */
  private final List<String> batchKeys = repeatKeys(largeKeys, 254);

  private Path credentials;
  private ClientOptions options;
  private AdminClient admin;

  @Test
  void noNodeDiesWithEveryLimitReachedAtOnce() throws Exception {
    startNodes();
    List<String> threadIds = nodes.getFirst().listThreadIds();
    long heapBytes = nodes.getFirst().readPlanValue("heapMiB") << 20;
    saveKeys(smallKeys, 0);
    Instant cutoffTime = fillCutoffs();
    saveKeys(largeKeys, Limits.MAX_VALUE_BYTES);
    // Each filter's silent keys may take a sixteenth of the heap, at 24 bytes plus the key.
    List<String> silentKeys = createKeys("s%0255d", (int) (heapBytes / 16 / (24 + 256) * 9 / 10));
    saveKeys(silentKeys, 0);
    fillTable();

    try (var load = new GatewayLoad(port, credentials)) {
      List<Request> requests = createRequests(load, heapBytes, cutoffTime);
      List<LumenClient> readers =
          Stream.generate(() -> closeAfterTest(LumenClient.connect(options))).limit(4).toList();
      startViewers(load);
      for (int index = 1; index <= COUNT_QUERY_COUNT; index++) {
        String path = "/v1/meters:silentCount?match=c*&seconds=1&prefix_length=" + (8 + index);
        load.startReaders(1, load.createHttpRequest(path, ""));
      }
      startJavaClients(load, readers, silentKeys);
      requests.forEach(request -> load.startReaders(2, request));
      requests.forEach(request -> load.startStalledClients(2, request));
      runPhase();
      openRemainingConnections(load, requests.getFirst());
      runPhaseWithStalledDisks(nodes.subList(0, 1));
      runPhaseWithStalledDisks(nodes.subList(1, 3));
      assertThat(nodes.getFirst().listThreadIds()).as("threads").isSubsetOf(threadIds);
      nodes.getFirst().killAndRestart();
      runPhase();
      // The watches then get the heap of the cut-offs.
      load.startClients(1, () -> dropCutoffsBefore(cutoffTime));
      runPhase();
      runPhaseWithStalledDisks(nodes.subList(1, 2));
    }
    for (CgroupNode node : nodes) {
      node.killAndRestart();
    }

    saveKeys(largeKeys, Limits.MAX_VALUE_BYTES);
    List<byte[]> keys = smallKeys.stream().map(ClusterTestBase::toBytes).toList();
    waitUntil(
        () -> client.getCutoff(cutoffTime).getAll(keys).stream().allMatch(Optional::isPresent));
    for (int index = 0; index < nodes.size(); index++) {
      waitUntilServing(index);
      long peakBytes = nodes.get(index).samplePeakBytes();
      System.out.printf("node-%d: peakMiB=%d%n", index, peakBytes >> 20);
      assertThat(peakBytes).as("memory as cgroup version 2 counts it").isLessThan(LIMIT_BYTES);
    }
  }

  private void startNodes() throws Exception {
    String tarball =
        "%s/lumen-cli/target/lumen-%s.tar.gz"
            .formatted(System.getProperty("lumen.checkout"), System.getProperty("lumen.version"));
    runProcess(createProcess("tar", "--strip-components=1", "-xzf", tarball, "-C", directory))
        .assertSuccess();
    Path library = directory.resolve("fsync-fault.so");
    Path source = Path.of(getClass().getResource("/fsync-fault.c").toURI());
    runProcess(createProcess("cc", "-shared", "-fPIC", "-o", library, source)).assertSuccess();
    credentials = directory.resolve("credentials");
    runLumen("credentials", "create", "--directory", credentials).assertSuccess();
    String seed = "127.0.0.1:" + port;
    for (int index = 0; index < 3; index++) {
      String name = "node-" + index;
      ProcessBuilder builder =
          createProcess(
              directory.resolve("bin/lumen"),
              "node",
              "--name=" + name,
              "--rack=" + name,
              "--port=" + (port + 3 * index),
              "--seeds=" + seed,
              "--warm-up=3s",
              "--credentials=" + credentials,
              "--data-directory=" + directory.resolve(name));
      builder.environment().put("LD_PRELOAD", library.toString());
      builder.environment().put("FSYNC_FAULT_DIRECTORY", directory.toString());
      // With this many CPUs, a node has all the threads that its memory allows.
      builder
          .environment()
          .merge(
              "LUMEN_JAVA_OPTIONS",
              "-XX:ActiveProcessorCount=32",
              (old, added) -> added + " " + old);
      nodes.add(
          closeAfterTest(new CgroupNode(builder, directory.resolve(name + ".log"), LIMIT_BYTES)));
    }
    runLumen("init", "--nodes=3", "--seed=" + seed, "--credentials=" + credentials, "--timeout=5m")
        .assertSuccess();
    options = ClientOptions.forSeeds(seed).withCredentials(Credentials.load(credentials));
    client = closeAfterTest(LumenClient.connect(options));
    admin = closeAfterTest(new AdminClient(options));
  }

  /**
   * Creates cut-offs until one is refused, and waits until they are closed. Returns the last one's
   * time.
   */
  private Instant fillCutoffs() throws Exception {
    Instant lastTime = Instant.EPOCH;
    Instant deadline = Instant.now().plus(TIMEOUT);
    for (String refusal = ""; !refusal.matches(".*(lacks the memory|cut-offs already).*"); ) {
      Instant earliest = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(17);
      Instant time = Collections.max(List.of(earliest, lastTime.plusSeconds(1)));
      try {
        await()
            .atMost(TIMEOUT)
            .pollInSameThread()
            .until(() -> admin.requestCutoff(time, Duration.ZERO).isEmpty());
        lastTime = time;
      } catch (AdminClient.RefusedException | LumenException e) {
        // On a loaded machine, the time may no longer be 15 s ahead.
        refusal = e.getMessage();
        assertThat(Instant.now()).as(refusal).isBefore(deadline);
      }
    }
    System.out.println("cutoffCount=" + admin.listCutoffs().size());
    // A full table would displace open ones.
    waitUntil(
        () -> admin.listCutoffs().stream().allMatch(it -> it.state() == CutoffInfo.State.CLOSED));
    return admin.listCutoffs().getLast().time();
  }

  private void dropCutoffsBefore(Instant time) throws InterruptedException {
    Instant firstTime = admin.listCutoffs().getFirst().time();
    if (firstTime.isBefore(time)) {
      admin.requestCutoffDrop(firstTime);
    }
    Thread.sleep(100);
  }

  /** Uses many value sizes, because each size class has a partly used page. */
  private void fillTable() {
    var keyCount = new AtomicLong();
    await()
        .atMost(TIMEOUT.multipliedBy(1 + (LIMIT_BYTES >> 30)))
        .pollInterval(Duration.ofMillis(1))
        .until(
            () ->
                client
                    .putAll(
                        IntStream.range(0, 1000)
                            .mapToObj(
                                index ->
                                    new Reading(
                                        "f" + keyCount.incrementAndGet(), 1, new byte[4 * index]))
                            .toList())
                    .contains(Outcome.OVERLOADED));
  }

  /** Returns the largest request of each kind, each of which has succeeded once. */
  private List<Request> createRequests(GatewayLoad load, long heapBytes, Instant cutoffTime) {
    int resultKeyCount = (int) (Math.min(heapBytes / 16, 32 << 20) / (LARGE_VALUE.length() + 400));
    List<String> resultKeys = repeatKeys(largeKeys, resultKeyCount);
    List<String> mostKeys = smallKeys.subList(0, BATCH_RECORD_COUNT);
    String cutoffSeconds = Long.toString(cutoffTime.getEpochSecond());
    String version = Long.toString(sequence.incrementAndGet());
    Stream<List<List<String>>> pipelines =
        Stream.of(
            List.of(createCommand("METER.MPUT", batchKeys, version, LARGE_VALUE)),
            List.of(createCommand("METER.MPUT", mostKeys, version, "")),
            List.of(createCommand("METER.MGET", resultKeys)),
            List.of(createCommand("METER.MGET", mostKeys)),
            batchKeys.stream().map(key -> List.of("GET", key)).toList(),
            List.of(List.of("METER.SCAN", "0", "COUNT", "10000")),
            List.of(List.of("METER.SCAN", "0", "COUNT", "10000", "CUTOFF", cutoffSeconds)),
            List.of(List.of("METER.SILENT", "0", "1", "COUNT", "10000")),
            List.of(List.of("METER.SILENTCOUNT", "1", "MATCH", "c*", "PREFIX", "8")),
            List.of(List.of("METER.CHANGES", "0", "COUNT", "10000")),
            List.of(List.of("DBSIZE")));
    String record =
        "{\"key\":\"%s\",\"sequence\":" + version + ",\"value\":\"" + LARGE_VALUE + "\"}";
    Stream<Request> httpRequests =
        Stream.of(
            load.createHttpRequest("/v1/meters:batchPut", encodeJson("records", record, batchKeys)),
            load.createHttpRequest("/v1/meters:batchGet", encodeJson("keys", "\"%s\"", resultKeys)),
            load.createHttpRequest("/v1/meters?count=10000", ""),
            load.createHttpRequest("/v1/meters:changes", "0"),
            load.createHttpRequest("/v1/ring", ""),
            load.createHttpRequest("/metrics", ""));
    List<Request> requests =
        Stream.concat(pipelines.map(load::createRespRequest), httpRequests).toList();
    for (Request request : requests) {
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(load.fetchReply(request, 100))
                      .matches("(?s)(\\+OK\r\n[*$:]|HTTP/1.1 200).*"));
    }
    return requests;
  }

  private void startViewers(GatewayLoad load) {
    String path = "/v1/meters:watchSilent?match=%s*&seconds=%d";
    Request first = load.createHttpRequest(path.formatted("large", 1), "");
    waitUntil(() -> load.fetchReply(first, 2000).contains("event: silent"));
    for (int seconds = 1; seconds <= FILTER_COUNT; seconds++) {
      Request request = load.createHttpRequest(path.formatted("s", seconds), "");
      load.startReaders(2, request);
      load.startStalledClients(VIEWER_COUNT / FILTER_COUNT - 2, request);
    }
  }

  private void startJavaClients(
      GatewayLoad load, List<LumenClient> readers, List<String> silentKeys) {
    load.startClients(1, () -> client.putAll(createReadings(batchKeys, Limits.MAX_VALUE_BYTES)));
    List<String> mostKeys = smallKeys.subList(0, BATCH_RECORD_COUNT);
    load.startClients(2, () -> client.putAll(createReadings(mostKeys, 0)));
    // Each refresh of a watch then finds another set.
    load.startClients(
        1,
        () -> {
          int count = silentKeys.size() / 10;
          int start = (int) (Instant.now().getEpochSecond() / 2 % 10) * count;
          client.putAll(createReadings(silentKeys.subList(start, start + count), 0));
          Thread.sleep(Duration.ofSeconds(2));
        });
    List<byte[]> keys = batchKeys.stream().map(ClusterTestBase::toBytes).toList();
    for (LumenClient reader : readers) {
      load.startClients(1, () -> reader.getAll(keys));
      load.startClients(1, () -> reader.scan(0, LumenClient.ALL_PARTITIONS, BATCH_RECORD_COUNT));
      load.startClients(
          16,
          () -> reader.pollChanges(ChangePage.FIRST_CURSOR, LumenClient.ALL_PARTITIONS, "*", 5000));
    }
  }

  /** Each further connection stalls in the middle of {@code upload}. */
  private void openRemainingConnections(GatewayLoad load, Request upload) throws Exception {
    int clientCount = (int) nodes.getFirst().readPlanValue("maxClientCount") - VIEWER_COUNT;
    load.startStalledClients(
        clientCount, new Request(upload.port(), Arrays.copyOf(upload.bytes(), 60_000)));
  }

  private void runPhaseWithStalledDisks(List<CgroupNode> stalledNodes) throws Exception {
    List<Path> controlFiles = new ArrayList<>();
    for (CgroupNode node : stalledNodes) {
      controlFiles.add(Files.writeString(directory.resolve("" + node.getPid()), "3600000"));
    }
    runPhase();
    for (Path file : controlFiles) {
      Files.delete(file);
    }
  }

  private void runPhase() throws Exception {
    for (Instant end = Instant.now().plus(PHASE_DURATION); Instant.now().isBefore(end); ) {
      for (CgroupNode node : nodes) {
        node.samplePeakBytes();
        node.assertAlive();
      }
      Thread.sleep(50);
    }
  }

  private void waitUntilServing(int nodeIndex) throws Exception {
    try (var load = new GatewayLoad(port + 3 * nodeIndex, credentials)) {
      Request request = load.createRespRequest(List.of(List.of("GET", largeKeys.getFirst())));
      waitUntil(() -> load.fetchReply(request, 100).contains("$" + Limits.MAX_VALUE_BYTES));
    }
    nodes.get(nodeIndex).assertAlive();
  }

  private void saveKeys(List<String> keys, int valueBytes) {
    for (int start = 0; start < keys.size(); start += BATCH_RECORD_COUNT) {
      List<Reading> readings =
          createReadings(
              keys.subList(start, Math.min(keys.size(), start + BATCH_RECORD_COUNT)), valueBytes);
      waitUntil(() -> client.putAll(readings).stream().allMatch(Outcome.SAVED::equals));
    }
  }

  private List<Reading> createReadings(List<String> keys, int valueBytes) {
    byte[] value = new byte[valueBytes];
    return keys.stream().map(key -> new Reading(key, sequence.incrementAndGet(), value)).toList();
  }

  private static List<String> createKeys(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).toList();
  }

  private static List<String> repeatKeys(List<String> keys, int count) {
    return IntStream.range(0, count).mapToObj(index -> keys.get(index % keys.size())).toList();
  }

  /** Returns the command with each key, followed by {@code arguments}. */
  private static List<String> createCommand(String name, List<String> keys, String... arguments) {
    return Stream.concat(
            Stream.of(name),
            keys.stream().flatMap(key -> Stream.concat(Stream.of(key), Stream.of(arguments))))
        .toList();
  }

  private static String encodeJson(String field, String elementFormat, List<String> keys) {
    return keys.stream()
        .map(elementFormat::formatted)
        .collect(Collectors.joining(",", "{\"" + field + "\":[", "]}"));
  }
}
