package io.lumen.faults;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lumen.cli.CommandResult;
import io.lumen.client.AdminClient;
import io.lumen.client.CutoffInfo;
import io.lumen.client.CutoffView;
import io.lumen.client.LumenClient;
import io.lumen.client.LumenException;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.http.Browser;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.routing.ReadResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A checker that knows every write finds a cut-off exact, after faults of real processes. */
class CutoffIT extends ClusterTestBase {
  private static final int METER_COUNT = 20_000;
  private static final int BATCH_SIZE = 200;
  private static final int MIN_LEAD_SECONDS = 15;
  private static final Set<Outcome> ACKNOWLEDGED = Set.of(Outcome.SAVED, Outcome.SUPERSEDED);

  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicBoolean isWriting = new AtomicBoolean(true);

  /**
   * Each meter's highest sequence up to the cut-off's time. Only the writer's thread changes it.
   */
  private final Map<String, Long> expectedSequences = new HashMap<>();

  @Test
  void isExactAfterAKillAReplacedDiskAndACrashOfAllNodes() throws Exception {
    startCluster(3);
    AdminClient admin = closeAfterTest(new AdminClient(cluster.getClientOptions()));
    Instant time = createCutoff();
    CutoffView cutoff = client.getCutoff(time);
    closeAfterTest(() -> isWriting.set(false));
    CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> writeReadings(time));

    waitUntil(() -> Instant.now().isAfter(time));
    cluster.killNodes("node-0");
    waitUntil(() -> Instant.now().isAfter(time.plusSeconds(2)));
    startAndWait("node-0");
    assertThatThrownBy(() -> cutoff.get("meter-0"))
        .isInstanceOf(AdminClient.RefusedException.class)
        .hasMessageContaining("is open");
    runCommand("export", "--cutoff", time, directory.resolve("open.csv")).assertFailure("is open");
    replaceDisk("node-1");
    restartAllNodes();
    isWriting.set(false);
    writer.get();
    importLateReading(time);
    runCommand("cutoff", "close", time).assertSuccess();

    assertExact(cutoff);
    assertThat(admin.listCutoffs())
        .containsExactly(
            new CutoffInfo(
                time,
                time.plusSeconds(3600),
                false,
                CutoffInfo.State.CLOSED,
                expectedSequences.size(),
                ""));
    assertThat(client.put("meter-0", 0, Long.MAX_VALUE, time, toBytes("too late")))
        .isEqualTo(Outcome.SAVED);
    checkCommands(time);
    checkPorts(time.getEpochSecond());
    restartAllNodes();
    replaceDisk("node-2");
    cluster.killNodes("node-0", "node-1");
    assertExact(cutoff);
    startAndWait();
    followGuide(time);
    runCommand("get", "--cutoff", time, "meter-0").assertFailure("there is no cut-off");
  }

  @Test
  void exportsThePartitionsThatARecoveryHasLeft() throws Exception {
    startCluster(6);
    Instant time = createCutoff();
    var records = new RecordList();
    IntStream.range(0, 500)
        .forEach(it -> records.add(toBytes("meter-" + it), 0, 1, time, toBytes("billed")));
    waitUntil(() -> ACKNOWLEDGED.containsAll(client.putAll(records)));
    Ring ring = getRing();
    List<Member> lostHomes = ring.getReplicaSet(0).homes().subList(0, 2);
    List<String> expectedKeys =
        IntStream.range(0, 500)
            .mapToObj(it -> "meter-" + it)
            .filter(
                it ->
                    !ring.getReplicaSet(Partitions.compute(toBytes(it)))
                        .homes()
                        .containsAll(lostHomes))
            .toList();
    waitUntil(() -> Instant.now().isAfter(time));
    lostHomes.forEach(home -> cluster.eraseNode(home.name()));
    cluster.startNodes();
    Member proposer =
        ring.getMembers().stream().filter(it -> !lostHomes.contains(it)).findFirst().orElseThrow();
    waitForLog(cluster.getNode(proposer.name()), "recover --accept-data-loss");
    runCommand("recover", "--accept-data-loss").assertSuccess();
    runCommand("cutoff", "close", time).assertFailure("partitions can be read");

    Path file = Files.writeString(directory.resolve("bills.csv"), "previous export");
    runCommand("export", "--cutoff", time, file).assertFailure("lacks some partitions");

    assertThat(file).hasContent("previous export");
    List<String> lines = Files.readAllLines(directory.resolve("partial-bills.csv"));
    assertThat(lines.stream().skip(1).map(line -> line.split(",", 2)[0]))
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  @Test
  void splitsABatchWithTooManyKeysOrTooLargeAResult() {
    startCluster(3);
    int largeKeyCount = ReadResult.MAX_BYTES / Limits.MAX_VALUE_BYTES + 50;
    int keyCount = 2 * Limits.MAX_REQUEST_RECORDS + 1;
    List<byte[]> keys =
        IntStream.range(0, keyCount).mapToObj(it -> toBytes("meter-" + it)).toList();
    var records = new RecordList();
    for (int index = 0; index < keyCount - 1; index++) {
      records.add(
          keys.get(index), index, new byte[index < largeKeyCount ? Limits.MAX_VALUE_BYTES : 1]);
    }
    waitUntil(() -> ACKNOWLEDGED.containsAll(client.putAll(records)));
    Instant time = createCutoff();
    CutoffView cutoff = client.getCutoff(time);
    assertThatThrownBy(() -> cutoff.getAll(keys)).isInstanceOf(AdminClient.RefusedException.class);
    waitUntil(() -> Instant.now().isAfter(time));
    runCommand("cutoff", "close", time).assertSuccess();

    List<Optional<Reading>> readings =
        await()
            .atMost(TIMEOUT)
            .ignoreException(LumenException.class)
            .until(() -> cutoff.getAll(keys), _ -> true);

    assertThat(readings.getLast()).isEmpty();
    assertThat(readings.subList(0, keyCount - 1))
        .map(reading -> reading.orElseThrow().sequence())
        .isEqualTo(LongStream.range(0, keyCount - 1).boxed().toList());
    assertThat(readings.subList(0, largeKeyCount))
        .allMatch(reading -> reading.orElseThrow().value().length == Limits.MAX_VALUE_BYTES);
  }

  /** Returns its time. If the command took too long for that time, the lead doubles. */
  private Instant createCutoff() {
    for (Duration lead = Duration.ofSeconds(18); ; lead = lead.multipliedBy(2)) {
      Instant time = Instant.now().plus(lead).truncatedTo(ChronoUnit.SECONDS);
      CommandResult result = runCommand("cutoff", "create", "--at", time);
      boolean isRefusedAsLate =
          result.errors().contains("must be at least 15 s ahead")
              || result.errors().contains("could not list the cut-off in time");
      // Such a refusal is correct only if less than the minimum lead remains.
      if (!isRefusedAsLate
          || Instant.now().plusSeconds(MIN_LEAD_SECONDS).isBefore(time)
          || lead.compareTo(TIMEOUT) > 0) {
        result.assertSuccess();
        return time;
      }
    }
  }

  private void importLateReading(Instant time) throws IOException {
    long sequence = time.toEpochMilli();
    Path file = directory.resolve("late.csv");
    Files.writeString(
        file, "Meter,Time,kWh\nlate-meter,%s,late-meter@%d\n".formatted(time, sequence));
    runCommand(
            "import",
            file,
            "--key-column=Meter",
            "--sequence-column=Time",
            "--value-column=kWh",
            "--time-format=iso")
        .assertSuccess();
    expectedSequences.put("late-meter", sequence);
  }

  private void checkCommands(Instant time) throws IOException {
    assertThat(runCommand("cutoff", "list", "--json").assertSuccess().output())
        .contains(
            "\"time\":%d,\"state\":\"closed\",\"record_count\":%d"
                .formatted(time.getEpochSecond(), expectedSequences.size()));
    assertThat(runCommand("delete", "meter-1").assertSuccess().errors())
        .contains("cut-off at " + time);
    assertThat(runCommand("get", "--cutoff", time, "meter-1").assertSuccess().output())
        .contains("meter-1@" + expectedSequences.get("meter-1"));

    List<String> lines = exportLines("--cutoff", time);
    assertThat(parseSequences(lines)).isEqualTo(expectedSequences);
    assertThat(exportLines("--cutoff", time)).hasSameElementsAs(lines);
    assertThat(parseSequences(exportLines("--cutoff", time, "--match", "*7")).keySet())
        .isEqualTo(
            expectedSequences.keySet().stream()
                .filter(it -> it.endsWith("7"))
                .collect(Collectors.toSet()));
    assertThat(parseSequences(exportLines("--match", "meter-[2-4]")))
        .containsOnlyKeys("meter-2", "meter-3", "meter-4");

    Path keyFile = directory.resolve("keys.txt");
    Files.writeString(
        keyFile,
        "\uFEFFmeter-1\r\n\r\n\"meter-2\"\r\n\uFEFFmeter-1\u00A0;\r\n\"\"\r\nunknown",
        UTF_16LE);
    assertThat(parseSequences(exportLines("--cutoff", time, "--keys", keyFile)))
        .isEqualTo(
            Map.of(
                "meter-1",
                expectedSequences.get("meter-1"),
                "meter-2",
                expectedSequences.get("meter-2")));
    Files.writeString(keyFile, "meter-1;north\n");
    runCommand("export", "--keys", keyFile).assertFailure("looks like several columns");
    Files.write(keyFile, new byte[] {'a', '\n', (byte) 0xE4});
    runCommand("export", "--keys", keyFile).assertFailure("line 2: the key is not valid UTF-8");
  }

  /** Runs the commands of the manual's guide, with this time. The last one drops the cut-off. */
  private void followGuide(Instant time) throws IOException {
    Files.writeString(directory.resolve("meters.txt"), "meter-2\n");
    Path guide = Path.of(System.getProperty("lumen.checkout"), "docs/operations/billing.md");
    for (String line : Files.readAllLines(guide)) {
      if (line.startsWith("lumen ")) {
        runCommand(
                Stream.of(
                        line.replace("2027-01-10T00:00+01:00", time.toString())
                            .replace("'", "")
                            .split(" "))
                    .skip(1)
                    .map(word -> word.matches(".*\\.(csv|txt)") ? directory.resolve(word) : word)
                    .toArray())
            .assertSuccess();
      }
    }
    assertThat(parseSequences(Files.readAllLines(directory.resolve("bills.csv"))))
        .isEqualTo(expectedSequences);
    assertThat(parseSequences(Files.readAllLines(directory.resolve("listed.csv"))))
        .containsOnlyKeys("meter-2");
  }

  private void checkPorts(long time) throws Exception {
    String value = "meter-1@" + expectedSequences.get("meter-1");
    int port = cluster.getNode("node-0").getAddress().port();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
      String commands =
          "METER.GET meter-1 CUTOFF %1$d\nMETER.GET none CUTOFF %1$d\nMETER.GET meter-1\nMETER.GET meter-1 CUTOFF 5\nMETER.GET meter-1 CUTOFF\nMETER.SCAN 0 CUTOFF %1$d MATCH meter-1 PARTITIONS %2$d %2$d\nQUIT\n";
      socket
          .getOutputStream()
          .write(
              toBytes(commands.formatted(time, LumenClient.computePartition(toBytes("meter-1")))));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence(
              value, "*-1", "*-1", "-ERR there is no cut-off", "-ERR", "*1\r\n*3", value, "+OK");
    }
    try (var http = HttpClient.newHttpClient()) {
      String base = "http://127.0.0.1:" + (port + 2);
      assertThat(sendRequest(http, base + "/v1/meters/meter-1?cutoff=" + time, null))
          .isEqualTo("200 " + value);
      assertThat(sendRequest(http, base + "/v1/meters/meter-1?cutoff=5", null)).startsWith("409");
      assertThat(sendRequest(http, base + "/v1/meters/meter-1?cut_off=" + time, null))
          .startsWith("400");
      String encodedValue = Base64.getEncoder().encodeToString(toBytes(value));
      assertThat(
              sendRequest(
                  http,
                  base + "/v1/meters:batchGet?cutoff=" + time,
                  "{\"keys\": [\"meter-1\", \"none\"]}"))
          .containsAnyOf(value, encodedValue)
          .contains("null");
      int partition = LumenClient.computePartition(toBytes("meter-1"));
      assertThat(
              sendRequest(
                  http,
                  base
                      + "/v1/meters?match=meter-1&first_partition=%d&cutoff=%d"
                          .formatted(partition, time),
                  null))
          .containsAnyOf(value, encodedValue);
      assertThat(sendRequest(http, base + "/v1/status", null))
          .contains("\"time\":%d,\"state\":\"closed\"".formatted(time));
      assertThat(sendRequest(http, base + "/metrics", null))
          .contains("lumen_cutoffs{state=\"closed\"} 1", "lumen_cutoff_late_writes_total 1");
      try (var browser = new Browser()) {
        browser.openPage(base + "/");
        browser.waitForText(
            "#notices", "closed, with %,d readings".formatted(expectedSequences.size()));
      }
    }
  }

  /** Returns the status and the body. A request with a {@code body} is a POST. */
  private static String sendRequest(HttpClient http, String url, @Nullable String body)
      throws Exception {
    var request = HttpRequest.newBuilder(URI.create(url));
    if (body != null) {
      request.header("Content-Type", "application/json").POST(BodyPublishers.ofString(body));
    }
    HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  private List<String> exportLines(Object... options) throws IOException {
    Path file = directory.resolve("export.csv");
    runCommand(Stream.concat(Stream.of("export", file), Stream.of(options)).toArray())
        .assertSuccess();
    return Files.readAllLines(file);
  }

  private static Map<String, Long> parseSequences(List<String> lines) {
    return lines.stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .collect(Collectors.toMap(cells -> cells[0], cells -> Long.parseLong(cells[1])));
  }

  /**
   * A reading's sequence is its time in milliseconds. One in ten is up to 30 s late, and low meter
   * numbers report more often. A batch is repeated until all of it is acknowledged.
   */
  private void writeReadings(Instant cutoffTime) {
    while (isWriting.get()) {
      var records = new RecordList();
      for (int index = 0; index < BATCH_SIZE; index++) {
        String key = "meter-" + random.nextInt(1 + random.nextInt(METER_COUNT));
        Instant time =
            Instant.now().minusMillis(random.nextInt(10) == 0 ? random.nextInt(30_000) : 0);
        long sequence = time.toEpochMilli();
        records.add(toBytes(key), 0, sequence, time, toBytes(key + "@" + sequence));
        if (time.getEpochSecond() <= cutoffTime.getEpochSecond()) {
          expectedSequences.merge(key, sequence, Math::max);
        }
      }
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ofMillis(10))
          .pollInSameThread()
          .ignoreExceptions()
          .until(() -> ACKNOWLEDGED.containsAll(client.putAll(records)));
    }
  }

  private void replaceDisk(String name) {
    long diskId = getDiskId(name);
    cluster.killNodes(name);
    cluster.eraseNode(name);
    startAndWait(name);
    waitUntil(() -> getRing().isStable() && getDiskId(name) != diskId);
  }

  private void restartAllNodes() {
    cluster.killNodes();
    startAndWait();
  }

  private void assertExact(CutoffView cutoff) {
    Map<String, Long> scanned =
        await()
            .atMost(TIMEOUT)
            .ignoreException(LumenException.class)
            .until(
                () ->
                    cutoff
                        .scan()
                        .collect(Collectors.toMap(CutoffIT::checkReading, Reading::sequence)),
                _ -> true);
    assertThat(scanned).hasSizeGreaterThan(METER_COUNT / 10).isEqualTo(expectedSequences);
    assertThat(cutoff.scan("meter-?", LumenClient.ALL_PARTITIONS).map(CutoffIT::checkReading))
        .containsExactlyInAnyOrderElementsOf(
            scanned.keySet().stream().filter(it -> it.length() == 7).toList());
    List<String> keys = scanned.keySet().stream().limit(5000).toList();
    assertThat(cutoff.getAll(keys.stream().map(ClusterTestBase::toBytes).toList()))
        .map(reading -> reading.orElseThrow().sequence())
        .isEqualTo(keys.stream().map(scanned::get).toList());
    assertThat(cutoff.get("never written")).isEmpty();
  }

  /** Returns the key. */
  private static String checkReading(Reading reading) {
    String key = new String(reading.key(), UTF_8);
    assertThat(reading.value()).isEqualTo(toBytes(key + "@" + reading.sequence()));
    return key;
  }
}
