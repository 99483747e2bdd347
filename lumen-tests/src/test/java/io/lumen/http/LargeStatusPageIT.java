package io.lumen.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lumen.allocation.RingChanges;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.status.JsonWriter;
import io.lumen.status.RingJson;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLConnection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The status page in Chromium, on synthetic responses of a 1,000-node cluster. */
class LargeStatusPageIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final int SAMPLE_COUNT = 300;

  private final ObjectMapper mapper = new ObjectMapper();
  private final List<Member> members =
      IntStream.range(0, 1_000)
          .mapToObj(
              index ->
                  new Member(
                      index == 500 ? MARKUP : "node-" + index, "rack-" + index % 3, index + 1))
          .toList();
  private final Ring ring = RingChanges.create(members);

  @Test
  void showsProblemsFirstAndNamesAsText() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveRequest);
    server.start();
    try (var browser = new Browser()) {
      browser.openPage("http://127.0.0.1:" + server.getAddress().getPort() + "/");
      browser.waitForText("#summary", "994 of 1,000 nodes voting · 3 busy · 1 suspect · 6 down");
      browser.saveScreenshot("1000-nodes");

      assertThat(browser.countElements(".tile")).isEqualTo(1_000);
      assertThat(browser.countElements("#nodes tr")).isEqualTo(30);
      assertThat(browser.getText("#nodes tr")).contains(MARKUP, "DOWN");
      assertThat(browser.countElements("img")).isZero();
      assertThat(browser.getText("#changes li")).contains("BUSY");

      browser.enterText("#filter", "node-99");
      assertThat(browser.countElements("#nodes tr")).isEqualTo(1);

      server.stop(0);
      browser.waitForText("#error", "does not answer");
    } finally {
      server.stop(0);
    }
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    boolean isFirstPoll = "after=0".equals(exchange.getRequestURI().getQuery());
    byte[] body =
        switch (path) {
          case "/v1/status" -> mapper.writeValueAsBytes(createStatus());
          case "/v1/ring" -> JsonWriter.encodeObject(new RingJson(ring));
          case "/v1/status/history" ->
              mapper.writeValueAsBytes(createHistory(isFirstPoll ? SAMPLE_COUNT : 0));
          default -> readResource(exchange, path.equals("/") ? "index.html" : path.substring(1));
        };
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] readResource(HttpExchange exchange, String name) throws IOException {
    exchange.getResponseHeaders().add("Content-Type", URLConnection.guessContentTypeFromName(name));
    try (InputStream input = Objects.requireNonNull(HttpService.class.getResourceAsStream(name))) {
      return input.readAllBytes();
    }
  }

  private static String computeState(int nodeIndex, int sampleIndex) {
    if (nodeIndex >= 500 && nodeIndex < 518 && nodeIndex % 3 == 2 && sampleIndex > 200) {
      return "DOWN";
    } else if (nodeIndex % 333 == 4 && sampleIndex > 296) {
      return "BUSY";
    }
    return nodeIndex == 7 && sampleIndex > 290 ? "SUSPECT" : "ALIVE";
  }

  private static ObjectNode putHealth(ObjectNode node, int nodeIndex, int sampleIndex) {
    String state = computeState(nodeIndex, sampleIndex);
    Double phi = state.equals("ALIVE") ? (nodeIndex + sampleIndex) % 7 / 10.0 : 4;
    return node.put("state", state)
        .put("phi", nodeIndex > 0 && nodeIndex < 9 ? phi : null)
        .put("evidence", "synthetic evidence for " + state);
  }

  private ObjectNode createStatus() {
    ObjectNode status = mapper.createObjectNode();
    status.put("cluster_id", "0123456789abcdef").put("epoch", 1).put("ring_kind", "STABLE");
    status.put("name", "node-0").put("voting", true).put("record_count", 120_000);
    ArrayNode nodes = status.putArray("nodes");
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      putHealth(nodes.addObject(), index, SAMPLE_COUNT)
          .put("name", member.name())
          .put("rack", member.rack())
          .put("address", "10.0.%d.%d:7400".formatted(index / 250, index % 250))
          .put("disk_id", HexFormat.of().toHexDigits(member.diskId()))
          .put("voting", !computeState(index, SAMPLE_COUNT).equals("DOWN"))
          .put("in_ring", true)
          .put("transition", "NONE")
          .put("share", 0.003);
    }
    return status;
  }

  private ObjectNode createHistory(int sampleCount) {
    ObjectNode history = mapper.createObjectNode();
    ArrayNode samples = history.putArray("samples");
    for (int id = 1; id <= sampleCount; id++) {
      ObjectNode sample =
          samples.addObject().put("id", id).put("age_ms", 1_000 * (sampleCount - id));
      sample.put("writes", 2_700 * id).put("replica_writes", 5_400 * id).put("reads", 400 * id);
      List.of("failed_writes", "failed_reads", "repair_bytes", "repair_records")
          .forEach(name -> sample.put(name, 0));
      ObjectNode peers = sample.put("write_p99_ms", 12 + id % 3).putObject("peers");
      for (int index = 1; index < members.size(); index++) {
        if (index < 9 || !computeState(index, id).equals("ALIVE")) {
          putHealth(peers.putObject(HexFormat.of().toHexDigits(index + 1L)), index, id);
        }
      }
    }
    return history;
  }
}
