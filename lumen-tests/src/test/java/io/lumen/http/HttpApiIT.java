package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.client.LumenClient;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.http.NodeHttpClient.Reply;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP API of real nodes. */
class HttpApiIT {
  private static LocalCluster cluster;
  private static NodeHttpClient http;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.start(directory, ClusterOptions.onFreePorts(3));
    http = NodeHttpClient.forPlaintext(cluster.getNode("node-0"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String createBatch(String keyPrefix, int recordCount) {
    return IntStream.range(0, recordCount)
        .mapToObj(
            index ->
                "{\"key\":\"%s%d\",\"sequence\":1,\"value\":\"v\"}".formatted(keyPrefix, index))
        .collect(joining(",", "{\"records\":[", "]}"));
  }

  @Test
  void reportsEachOutcomeOfAWrite() throws Exception {
    assertThat(http.get("/v1/meters/outcomes").status()).isEqualTo(404);
    assertThat(http.putRecord("outcomes", 5, "a").getText()).isEqualTo("{\"outcome\":\"SAVED\"}");
    assertThat(http.putRecord("outcomes", 5, "a").getText()).contains("SAVED");
    assertThat(http.putRecord("outcomes", 4, "b").getText()).contains("SUPERSEDED");
    // A conflict is certain only once all three homes hold the sequence.
    try (var client = LumenClient.connect(cluster.getClientOptions())) {
      await()
          .until(
              () ->
                  client.locate("outcomes".getBytes(UTF_8)).stream()
                      .allMatch(home -> home.sequence() == 5));
    }
    Reply conflict = http.putRecord("outcomes", 5, "b");
    assertThat(conflict.status()).isEqualTo(409);
    assertThat(conflict.getJson().get("outcome").asText()).isEqualTo("CONFLICT");
    assertThat(http.get("/v1/meters/outcomes").getText()).isEqualTo("a");
  }

  @Test
  void runsTheSwapOfTheManual() throws Exception {
    String manual = Files.readString(Path.of("../docs/clients/http.md"));
    String section = manual.substring(manual.indexOf("## Swapping a meter"));
    String script =
        section.split("```(sh)?", -1)[1].replace(
            "7402", Integer.toString(cluster.getNode("node-0").httpPort()));

    Process shell =
        new ProcessBuilder("sh", "-e", "-c", script).redirectError(Redirect.DISCARD).start();

    assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8))
        .startsWith("{\"outcome\":\"SAVED\"}".repeat(2) + "HTTP/1.1 409")
        .contains("Lumen-Version: 1767225600000:1", "STALE_GENERATION");
    assertThat(shell.waitFor()).isZero();
    assertThat(http.get("/v1/meters/meter-8").getText()).isEqualTo("new");
  }

  @Test
  void binaryKeyLargestValueAndLargestSequenceRoundTrip() throws Exception {
    byte[] value = new byte[65_536];
    new Random(1).nextBytes(value);
    String path = "/v1/meters/%FF%00+a%2Fb";
    String sequence = Long.toString(Long.MAX_VALUE);
    assertThat(http.sendRequest("PUT", path, value, "Lumen-Sequence", sequence).status())
        .isEqualTo(200);

    Reply single = http.get(path);
    assertThat(single.body()).isEqualTo(value);
    assertThat(single.headers().firstValue("Lumen-Sequence")).hasValue(sequence);
    assertThat(http.sendRequest("HEAD", path, new byte[0]).headers().firstValue("Content-Length"))
        .hasValue("65536");
    JsonNode records =
        http.post("/v1/meters:batchGet", "{\"keys\":[\"absent\",{\"key_base64\":\"/wArYS9i\"}]}")
            .getJson()
            .get("records");
    assertThat(records.get(0).isNull()).isTrue();
    assertThat(records.get(1).get("key_base64").binaryValue())
        .containsExactly(0xFF, 0, '+', 'a', '/', 'b');
    assertThat(records.get(1).get("sequence").textValue()).isEqualTo(sequence);
    assertThat(records.get(1).get("value_base64").binaryValue()).isEqualTo(value);
  }

  @Test
  void base64MayHaveEscapedSlashesAndTheBodyMayBeChunked() throws Exception {
    String body =
        "{\"records\":[{\"key_base64\":\"\\/wE=\",\"sequence\":1,\"value_base64\":\"Pz8\\/\"}]}";
    String request =
        "POST /v1/meters:batchPut HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n";
    assertThat(
            RawSocket.exchangeText(
                cluster.getNode("node-0").httpPort(), request.formatted(body.length(), body)))
        .contains("SAVED");
    assertThat(http.get("/v1/meters/%FF%01").getText()).isEqualTo("???");
  }

  @Test
  void scanReturnsEveryKeyOfTheLargestBatchOnce() throws Exception {
    JsonNode outcomes =
        http.post("/v1/meters:batchPut", createBatch("scan-", 10_000)).getJson().get("outcomes");
    assertThat(outcomes).hasSize(10_000).allMatch(outcome -> outcome.asText().equals("SAVED"));

    List<String> keys = new ArrayList<>();
    for (String range : List.of("last_partition=99", "first_partition=100")) {
      String cursor = "0";
      do {
        JsonNode page = http.get("/v1/meters?count=700&" + range + "&cursor=" + cursor).getJson();
        keys.addAll(page.get("records").findValuesAsText("key"));
        cursor = page.get("cursor").textValue();
      } while (!cursor.equals("0"));
    }
    assertThat(keys)
        .filteredOn(key -> key.startsWith("scan-"))
        .hasSize(10_000)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"key":"k","sequence":"-1","value":""}                  | records[1]: sequence must be
          {"key":"k","sequence":9223372036854775808,"value":""}   | records[1]: sequence must be
          {"key":"k","sequence":1.5,"value":""}                   | records[1]: sequence must be
          {"key":"","sequence":1,"value":""}                      | key must be 1 to 256 bytes, but is 0
          {"key":"k","sequence":1}                                | value_base64, are required
          {"key":"k","key_base64":"aw==","sequence":1,"value":""} | given once
          {"key":"k","sequence":1,"value":5}                      | value must be a string
          {"key":"k","sequence":1,"value_base64":"**"}            | Illegal base64
          {"key":"\\ud800","sequence":1,"value":""}               | unpaired surrogate
          {"key":"k","seq":1,"value":""}                          | unknown field
          {"key":"k",                                             | invalid JSON
          """)
  void invalidRecordRejectsTheWholeBatch(String record, String expectedError) throws Exception {
    String valid = "{\"key\":\"rejected\",\"sequence\":1,\"value\":\"\"}";
    Reply reply = http.post("/v1/meters:batchPut", "{\"records\":[" + valid + "," + record + "]}");
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.getJson().get("error").asText()).contains(expectedError);
    assertThat(http.get("/v1/meters/rejected").status()).isEqualTo(404);
  }

  @Test
  void refusesRequestsBeyondTheLimits() throws Exception {
    assertThat(http.putRecord("k".repeat(257), 1, "").getText()).contains("256 bytes, but is 257");
    assertThat(http.putRecord("k", "x", "").status()).isEqualTo(400);
    assertThat(http.sendRequest("PUT", "/v1/meters/k", new byte[1]).getText())
        .contains("Lumen-Sequence");
    assertThat(http.putRecord("k", 1, "v".repeat(65_537)).status()).isEqualTo(413);
    assertThat(http.post("/v1/meters:batchPut", createBatch("k", 10_001)).status()).isEqualTo(413);
    assertThat(http.get("/v1/meters?last_partition=16384").status()).isEqualTo(400);
    assertThat(http.get("/v1/meters?curser=1").getText()).contains("curser");
    assertThat(http.post("/v1/meters/k", "").status()).isEqualTo(405);
    assertThat(http.get("/unknown").status()).isEqualTo(404);
  }

  @Test
  void pipelinedRequestsTakeEffectInOrder() throws Exception {
    String pair =
        "PUT /v1/meters/pipelined HTTP/1.1\r\nLumen-Sequence: %d\r\nContent-Length: 1\r\n\r\nv"
            + "GET /unknown HTTP/1.1\r\n\r\nGET /v1/meters/pipelined HTTP/1.1\r\n\r\n";
    String replies =
        RawSocket.exchangeText(
            cluster.getNode("node-0").httpPort(),
            IntStream.range(0, 200).mapToObj(pair::formatted).collect(joining()));

    assertThat(
            Pattern.compile("Lumen-Sequence: (\\d+)")
                .matcher(replies)
                .results()
                .map(match -> Integer.valueOf(match.group(1))))
        .containsExactlyElementsOf(IntStream.range(0, 200).boxed().toList());
  }

  @Test
  void openApiDescribesOnlyPathsThatExist() throws Exception {
    List<String> paths =
        Pattern.compile("(?m)^  (/\\S+):$")
            .matcher(http.get("/v1/openapi.yaml").getText())
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(paths).contains("/v1/meters/{key}", "/v1/meters:batchPut", "/v1/status");
    for (String path : paths) {
      assertThat(http.sendRequest("PATCH", path.replace("{key}", "k"), new byte[0]).status())
          .as(path)
          .isEqualTo(405);
    }
  }

  @Test
  void statusAndErrorsFollowTheLifeOfACluster(@TempDir Path directory) throws Exception {
    try (var young = LocalCluster.create(directory, ClusterOptions.onFreePorts(3))) {
      young.startNodes();
      NodeHttpClient node = NodeHttpClient.forPlaintext(young.getNode("node-0"));
      assertThat(node.get("/v1/status").getJson().get("epoch").asInt()).isZero();
      assertThat(node.get("/health/ready").status()).isEqualTo(503);
      assertThat(node.get("/metrics").getText()).contains("lumen_repair_records_total 0");
      assertThat(node.putRecord("k", 1, "").status()).isEqualTo(503);

      young.initializeRing();
      young.waitUntilVoting();
      assertThat(node.get("/health/ready").status()).isEqualTo(200);

      young.stopNodes("node-1", "node-2");
      await()
          .atMost(Duration.ofSeconds(60))
          .until(
              () -> node.get("/v1/status").getJson().findValuesAsText("state"),
              List.of("ALIVE", "DOWN", "DOWN")::equals);
      assertThat(node.get("/v1/status").getJson().get("nodes").findValuesAsText("voting"))
          .containsExactly("true", "false", "false");
      Reply refused = node.putRecord("k", 1, "");
      assertThat(refused.status()).isEqualTo(503);
      assertThat(refused.getJson().get("outcome").asText()).isEqualTo("UNAVAILABLE");
    }
  }
}
