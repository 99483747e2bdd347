package io.lumen.http;

import static io.lumen.protocol.Limits.MAX_REQUEST_BYTES;
import static io.lumen.protocol.Limits.MAX_VALUE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.cluster.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Requests of exactly the size limit, and of one byte more, on nodes with the small profile. */
class RequestLimitIT {
  private static final int SOCKET_TIMEOUT_MILLIS = 120_000;

  private static LocalCluster cluster;
  private static LocalNode node;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.start(directory, ClusterOptions.onFreePorts(3).withSmallProfile());
    node = cluster.getNode("node-0");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void respSavesTheLargestRequest() {
    int recordCount = MAX_REQUEST_BYTES / MAX_VALUE_BYTES;
    String value = "v".repeat(MAX_VALUE_BYTES - "resp-000".length());
    String[] arguments =
        IntStream.range(0, recordCount)
            .boxed()
            .flatMap(index -> Stream.of("resp-%03d".formatted(index), "1", value))
            .toArray(String[]::new);
    try (var jedis = new Jedis(node.host(), node.respPort(), SOCKET_TIMEOUT_MILLIS)) {
      var outcomes = (List<?>) jedis.sendCommand(() -> "METER.MPUT".getBytes(UTF_8), arguments);

      assertThat(outcomes.stream().map(outcome -> new String((byte[]) outcome, UTF_8)))
          .hasSize(recordCount)
          .containsOnly("SAVED");
      assertThat(jedis.get("resp-255")).isEqualTo(value);

      arguments[0] += "x";
      assertThatThrownBy(() -> jedis.sendCommand(() -> "METER.MPUT".getBytes(UTF_8), arguments))
          .hasMessageContainingAll("ERR", "at most 16777216 bytes", "16777217");
    }
  }

  @Test
  void httpSavesTheLargestRequest() throws Exception {
    int recordCount = 10_000;
    String value = "v".repeat(1630);
    String json =
        IntStream.range(0, recordCount)
            .mapToObj(
                index ->
                    "{\"key\":\"http-%d\",\"sequence\":1,\"value\":\"%s\"}".formatted(index, value))
            .collect(joining(",", "{\"records\":[", "]}"));
    String body = json + " ".repeat(MAX_REQUEST_BYTES - json.length());
    NodeHttpClient http = NodeHttpClient.forPlaintext(node);

    NodeHttpClient.Reply reply = http.post("/v1/meters:batchPut", body);

    assertThat(reply.status()).as(reply.getText()).isEqualTo(200);
    assertThat(reply.getJson().path("outcomes").valueStream().map(JsonNode::asText))
        .hasSize(recordCount)
        .containsOnly("SAVED");
    assertThat(http.get("/v1/meters/http-9999").getText()).isEqualTo(value);
    assertThat(
            RawSocket.exchangeText(
                node.httpPort(),
                "POST /v1/meters:batchPut HTTP/1.1\r\nContent-Length: 16777217\r\n\r\n"))
        .contains("HTTP/1.1 413", "at most 16777216 bytes", "16777217");
  }
}
