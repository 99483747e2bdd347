package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.cli.Output;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The statements of the status page, in Chromium, on real nodes. */
class StatusPageIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private static final Browser BROWSER = new Browser();

  /** For the tests that inject no fault. */
  private static LocalCluster sharedCluster;

  @TempDir Path directory;

  @BeforeAll
  static void startSharedCluster(@TempDir Path sharedDirectory) {
    sharedCluster = startCluster(sharedDirectory);
  }

  @AfterAll
  static void stopSharedCluster() {
    sharedCluster.close();
  }

  @BeforeEach
  void openSharedPage() {
    openPage(sharedCluster, "node-0");
  }

  @Test
  void showsOnlyTheAnswerOfTheLatestLookup() {
    writeReading("first", 11, "a".getBytes(UTF_8));
    writeReading("second", 22, "b".getBytes(UTF_8));
    lookUpKey("first", "sequence 11");
    // Holds the responses for one key, with their bodies read, as a paused home would delay them.
    BROWSER.runScript(
        """
        const originalFetch = fetch;
        const released = new Promise((resolve) => { window.releaseResponses = resolve; });
        window.heldCount = 0;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (!`${path}${options.body}`.includes('first')) return response;
          const bytes = await response.arrayBuffer();
          response.arrayBuffer = async () => bytes;
          response.json = async () => JSON.parse(new TextDecoder().decode(bytes));
          heldCount++;
          await released;
          return response;
        };
        return true;
        """);

    submitKey("first");
    await().atMost(TIMEOUT).until(() -> BROWSER.runScript("return heldCount").equals(2L));
    String pendingText = BROWSER.getText("#reading");
    lookUpKey("second", "sequence 22");
    BROWSER.runScript(
        "releaseResponses(); return new Promise((resolve) => setTimeout(resolve, 0, 1))");

    assertThat(BROWSER.getText("#reading")).startsWith("second: sequence 22");
    assertThat(pendingText).doesNotContain("sequence 11");
  }

  @Test
  void showsKeysAndValuesAsTheCommandLineDoes() {
    List<byte[]> values =
        List.of(
            "12\r34".getBytes(UTF_8),
            "\ufeff230".getBytes(UTF_8),
            new byte[] {0, 1},
            "hex 00 01".getBytes(UTF_8),
            "\\x00  ü\n".getBytes(UTF_8),
            new byte[] {(byte) 0xc3, (byte) 0xbc, (byte) 0xff, '\\', 'a'});
    for (int index = 0; index < values.size(); index++) {
      writeReading("two  spaces", index, values.get(index));

      lookUpKey("two  spaces", "sequence " + index);

      assertThat(BROWSER.getText("#reading pre")).isEqualTo(Output.escapeBytes(values.get(index)));
      assertThat(BROWSER.getText("#reading")).startsWith("two  spaces: ");
    }
  }

  @Test
  void looksUpKeysThatAreDotSegments() {
    writeReading(".", 1, "one".getBytes(UTF_8));
    writeReading("..", 2, "two".getBytes(UTF_8));

    lookUpKey(".", ".: sequence 1");
    lookUpKey("..", "..: sequence 2");

    assertThat(BROWSER.getText("#reading pre")).isEqualTo("two");
  }

  @Test
  void showsTheYearOfAnOldReading() throws Exception {
    String[] headers = {"Lumen-Sequence", "1", "Lumen-Time", "1690000000"};
    createClient(sharedCluster, "node-0")
        .sendRequest("PUT", "/v1/meters/old", new byte[1], headers);

    lookUpKey("old", "sequence 1");

    assertThat(BROWSER.getText("#reading")).contains(", 2023");
  }

  @Test
  void showsTheSequenceOfADelete() throws Exception {
    NodeHttpClient http = createClient(sharedCluster, "node-0");
    assertThat(
            http.sendRequest("DELETE", "/v1/meters/deleted", new byte[0], "Lumen-Sequence", "30")
                .status())
        .isEqualTo(200);

    lookUpKey("deleted", "key has no reading");

    assertThat(BROWSER.getText("#reading")).contains("deleted up to 30");
  }

  @Test
  void showsTheGenerationOfASwappedMeter() throws Exception {
    NodeHttpClient http = createClient(sharedCluster, "node-0");
    try (var client = LumenClient.connect(sharedCluster.getClientOptions())) {
      client.reset("swapped", 1_000);
    }
    lookUpKey("swapped", "has no reading in generation 1000");
    String record = "{\"key\":\"swapped\",\"generation\":1000,\"sequence\":7,\"value\":\"new\"}";
    assertThat(http.post("/v1/meters:batchPut", "{\"records\":[" + record + "]}").status())
        .isEqualTo(200);

    lookUpKey("swapped", "swapped: generation 1000, sequence 7");

    assertThat(BROWSER.getText("#reading")).contains("has 1000:7");
  }

  @Test
  void claimsHealthyHomesButNoCopies() {
    BROWSER.waitForText("#headline.ALIVE", "All keys have three healthy homes");
  }

  @Test
  void doesNotCountAConflictOrAStaleGenerationAsAFailure() throws Exception {
    try (LocalCluster cluster = startCluster(directory)) {
      NodeHttpClient http = createClient(cluster, "node-0");
      openPage(cluster, "node-0");
      var sequence = new AtomicLong();
      try (var client = LumenClient.connect(cluster.getClientOptions())) {
        client.reset("swapped", 1_000);
      }

      // Each acknowledged write is followed by a conflict, so both are in the same means.
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(20))
          .until(
              () -> {
                http.putRecord("meter", sequence.incrementAndGet(), "saved");
                http.putRecord("meter", sequence.get(), "conflicting");
                http.putRecord("swapped", sequence.get(), "stale");
                return !BROWSER.getText("#totals span:nth-child(2) b").equals("0");
              });

      JsonNode writeCounts = http.get("/v1/status").getJson().at("/counters/writes");
      assertThat(writeCounts.path("CONFLICT").asInt()).isPositive();
      assertThat(writeCounts.path("STALE_GENERATION").asInt()).isPositive();
      assertThat(BROWSER.getText("#headline")).doesNotContain("failing");
      assertThat(BROWSER.getText("#totals span:nth-child(4) b")).isEqualTo("0");
    }
  }

  @Test
  void showsAnUnknownKeyCountWhileNoHomeVotes() throws Exception {
    try (LocalCluster cluster = startCluster(directory)) {
      createClient(cluster, "node-0").putRecord("meter", 1, "value");
      cluster.stopNodes();
      cluster.startNodes("node-0");

      openPage(cluster, "node-0");

      assertThat(BROWSER.getText("#totals b")).isEqualTo("unknown");
    }
  }

  @Test
  void doesNotCountPausedNodesAsVoting() {
    try (LocalCluster cluster = startCluster(directory)) {
      openPage(cluster, "node-0");
      BROWSER.waitForText("#summary", "3 of 3 nodes voting");
      cluster.pauseNodes("node-1", "node-2");

      openPage(cluster, "node-0");

      assertThat(BROWSER.getText("#headline")).isEqualTo("100% of the keys are unavailable");
      assertThat(BROWSER.getText("#summary")).matches("[01] of 3 nodes voting.*");
      assertThat(BROWSER.getText("#notices")).contains("node-0: not ready; ");
      assertThat(BROWSER.countElements("#ring .ALIVE, .tile.ALIVE")).isZero();
      cluster.resumeNodes("node-1", "node-2");
    }
  }

  @Test
  void listsAPauseThatHappenedWhileNoPageWasOpen() throws Exception {
    try (LocalCluster cluster = startCluster(directory)) {
      String diskId =
          createClient(cluster, "node-0")
              .get("/v1/status")
              .getJson()
              .at("/nodes/2/disk_id")
              .asText();
      List<String> observers = List.of("node-0", "node-1");
      observers.forEach(name -> openPage(cluster, name));
      openSharedPage();
      cluster.pauseNodes("node-2");
      for (String name : observers) {
        waitForSamples(createClient(cluster, name), diskId, "BUSY", 4);
      }
      cluster.resumeNodes("node-2");

      for (String name : observers) {
        waitForSamples(createClient(cluster, name), diskId, "ALIVE", 1);
      }
      for (String name : List.of("node-0", "node-1", "node-2")) {
        openPage(cluster, name);
        assertThat(BROWSER.getText("#history")).as(name).contains("node-2 is BUSY");
        BROWSER.enterText("#filter", "node-2");
        await().atMost(TIMEOUT).until(() -> BROWSER.countElements(".timeline rect.BUSY") > 0);
      }
    }
  }

  @Test
  void namesTheCauseOfAFailedLookupOnceAndRepeatsItAfterRecovery() throws Exception {
    try (LocalCluster cluster = startCluster(directory)) {
      createClient(cluster, "node-0").putRecord("meter", 7, "value");
      openPage(cluster, "node-0");

      cluster.pauseNodes("node-0");
      lookUpKey("meter", "does not answer within 10 s");
      assertThat(BROWSER.getText("#reading"))
          .containsOnlyOnce("does not answer")
          .contains("Looked up ");
      cluster.resumeNodes("node-0");
      BROWSER.waitForText("#reading", "sequence 7");

      cluster.killNodes("node-0");
      lookUpKey("meter", "the connection failed");
      assertThat(BROWSER.getText("#reading")).containsOnlyOnce("does not answer");
    }
  }

  /** Unlike the status, the samples cause no survey, which would record a current pause. */
  private static void waitForSamples(NodeHttpClient http, String diskId, String state, int count) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                http.get("/v1/status/history").getJson().findValues("peers").reversed().stream()
                        .takeWhile(peers -> peers.path(diskId).path("state").asText().equals(state))
                        .count()
                    >= count);
  }

  @Test
  void showsTheReturnOfANodeWithAnEmptyDirectory() {
    try (LocalCluster cluster = startCluster(directory)) {
      openPage(cluster, "node-0");
      cluster.killNodes("node-2");
      BROWSER.waitForText("#history", "node-2 is DOWN");
      cluster.eraseNode("node-2");
      cluster.startNodes("node-2");
      BROWSER.waitForText("#history", "node-2 was added");

      await()
          .atMost(TIMEOUT)
          .until(() -> BROWSER.countElements("#nodes .timeline rect.ALIVE:last-of-type") == 3);
      assertThat(
              BROWSER.runScript("return document.getElementById('history').textContent").toString())
          .containsSubsequence("node-2 is DOWN", "node-2 is ALIVE");
    }
  }

  private static LocalCluster startCluster(Path parentDirectory) {
    return LocalCluster.start(parentDirectory.resolve("cluster"), ClusterOptions.onFreePorts(3));
  }

  private static NodeHttpClient createClient(LocalCluster cluster, String nodeName) {
    return NodeHttpClient.forPlaintext(cluster.getNode(nodeName));
  }

  private static void openPage(LocalCluster cluster, String nodeName) {
    BROWSER.openPage(createClient(cluster, nodeName).baseUrl() + "/");
    BROWSER.waitForText("#totals", "keys");
  }

  private static void writeReading(String key, long sequence, byte[] value) {
    try (var client = LumenClient.connect(sharedCluster.getClientOptions())) {
      client.putAll(List.of(new Reading(key, sequence, value)));
    }
  }

  private static void submitKey(String key) {
    BROWSER.runScript("return document.getElementById('key').value = ''");
    BROWSER.enterText("#key", key);
  }

  private static void lookUpKey(String key, String expectedPart) {
    submitKey(key);
    BROWSER.waitForText("#reading", expectedPart);
  }
}
