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
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status page in Chromium, on synthetic responses of a 1,000-node cluster. */
class LargeStatusPageIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final int SAMPLE_COUNT = 300;

  private static final int EVENT_COUNT = 200;
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @AutoClose private static final Browser BROWSER = new Browser();

  private final ObjectMapper mapper = new ObjectMapper();
  private final List<Member> members =
      IntStream.range(0, 1_000)
          .mapToObj(
              index ->
                  new Member(
                      index == 500 ? MARKUP : "node-" + index, "rack-" + index % 3, index + 1))
          .toList();
  private final Ring ring = RingChanges.create(members);

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  /** Edits each response of /v1/status. */
  private volatile Consumer<ObjectNode> statusEditor = _ -> {};

  /** Edits each response of /v1/ring. */
  private volatile Consumer<ObjectNode> ringEditor = _ -> {};

  /** Selects the samples of /v1/status/history by ID. */
  private volatile IntPredicate isSamplePresent = _ -> true;

  LargeStatusPageIT() throws IOException {}

  @BeforeEach
  void startServer() {
    server.createContext("/", this::serveRequest);
    server.start();
    openPage();
  }

  private void openPage() {
    BROWSER.setWidth(1_400);
    BROWSER.openPage("http://127.0.0.1:" + server.getAddress().getPort() + "/");
    BROWSER.waitForText("#summary", "994 of 1,000 nodes voting · 3 busy · 1 suspect · 6 down");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void showsProblemsFirstAndNamesAsText() throws IOException {
    BROWSER.saveScreenshot("1000-nodes");

    assertThat(BROWSER.countElements(".tile")).isEqualTo(1_000);
    assertThat(BROWSER.countElements("#nodes tr")).isEqualTo(30);
    assertThat(BROWSER.getText("#nodes tr")).contains(MARKUP, "DOWN");
    assertThat(BROWSER.countElements("img")).isZero();

    BROWSER.clickElement("#show-all");
    assertThat(BROWSER.countElements("#nodes tr")).isEqualTo(1_000);
    BROWSER.enterText("#filter", "node-99");
    assertThat(BROWSER.countElements("#nodes tr")).isEqualTo(1);
  }

  @Test
  void leadsWithTheStateOfTheKeysUntilItsNodeDies() {
    assertThat(BROWSER.getText("#totals")).contains("40,000,000", "2.7M", "400K");
    statusEditor =
        status -> status.withObjectProperty("cluster").put("failed_writes_per_second", 1);
    BROWSER.waitForText("#headline.DOWN", "Requests are failing");
    statusEditor = status -> status.withObjectProperty("partitions").put("unavailable", 49);
    BROWSER.waitForText("#headline.DOWN", "0.299% of the keys are unavailable");

    server.stop(0);

    BROWSER.waitForText("#error", "does not answer");
    assertThat(BROWSER.getText("#headline.DOWN")).isEqualTo("No connection");
    assertThat(BROWSER.runScript("return document.title")).isEqualTo("No connection · Lumen");
  }

  @Test
  void countsAnEvictedNodeButNoRemovedOne() {
    statusEditor =
        status -> {
          for (String reason : List.of("EVICTED", "REMOVED")) {
            status
                .withArrayProperty("former_nodes")
                .addObject()
                .put("name", "former-" + reason)
                .put("rack", "rack-0")
                .put("disk_id", reason)
                .put("reason", reason);
          }
        };

    BROWSER.waitForText(
        "#summary", "994 of 1,001 nodes voting · 3 busy · 1 suspect · 1 evicted · 6 down");
    assertThat(BROWSER.getText("#nodes")).contains("former-EVICTED");
    assertThat(BROWSER.countElements(".tile.REMOVED")).isEqualTo(1);
  }

  @Test
  void showsEveryEventWithItsTimeAndAPeersCatchUpAndProblem() {
    assertThat(BROWSER.countElements("#history li")).isEqualTo(EVENT_COUNT);
    assertThat(BROWSER.getText("#history"))
        .contains("BUSY", "ring")
        .containsPattern("Jan 1\\d, \\d\\d:\\d\\d:00");
    assertThat(BROWSER.getText("#notices"))
        .contains(
            "node-20: catching up; 75% done, about 10 min left.",
            "node-21: its disk is full. Remedy: free space.");
  }

  @Test
  void showsTheProgressOfARingChangeBeforeAnyCopyIsComplete() {
    beginRingChange();

    assertThat(BROWSER.getText("#notices"))
        .contains("0 of 1 new homes have their copy; 75% done, about 10 min left.");
  }

  private void beginRingChange() {
    ringEditor =
        json -> {
          ObjectNode set = json.withArrayProperty("replica_sets").addObject();
          set.set("homes", json.at("/replica_sets/0/homes"));
          set.putArray("incoming_homes").add(formatDiskId(20));
          set.putArray("ranges").addArray().add(100).add(109);
          json.put("epoch", 2);
        };
    statusEditor =
        status -> status.put("epoch", 2).put("ring_kind", "JOINT").put("moving_partitions", 10);

    BROWSER.waitForText("#notices", "Ring change");
  }

  @Test
  void keepsTheProgressWhileANewDiskCopiesCutoffs() {
    beginRingChange();
    statusEditor =
        statusEditor.andThen(
            status -> {
              status
                  .withObject("/nodes/20")
                  .put("transition", "JOINING")
                  .put("pending_partitions", 0)
                  .putNull("remaining_seconds")
                  .put("activity", "copying the records of cut-offs");
              status.withObject("/nodes/500").put("name", "node-20").put("transition", "LOST");
            });

    BROWSER.waitForText("#notices", "99% done");

    assertThat(BROWSER.getText("#notices"))
        .contains(
            "node-20 (new disk) has the table, and is copying the records of cut-offs.",
            "node-20 (old disk) lost");
  }

  @Test
  void showsWhatAClosingAwaitsAndMarksAFailedCutoff() {
    statusEditor = status -> putCutoff(status, "closing");
    BROWSER.waitForText("#notices", "It has its share, and waits for the other nodes. Not voting:");
    assertThat(BROWSER.getText("#notices")).doesNotContain("100% done");

    statusEditor = status -> putCutoff(status, "failed");
    BROWSER.waitForText("#headline.DOWN", "a billing cut-off has failed");
    assertThat(BROWSER.getText("#notices .badge.DOWN")).isEqualTo("failed");
    assertThat(BROWSER.getText("#history")).containsPattern("\\d\\d:\\d\\d:\\d\\d [A-Z]{3}");
  }

  private static void putCutoff(ObjectNode status, String state) {
    status
        .putArray("cutoffs")
        .addObject()
        .put("time", NOW_MILLIS / 1000)
        .put("close_time", NOW_MILLIS / 1000)
        .put("state", state)
        .put("record_count", 0)
        .put("failure", "no memory")
        .put("memory_bytes", 0)
        .put("result_fraction", 1);
  }

  @Test
  void fetchesTheRingOfARecreatedClusterWithTheSameEpoch() {
    assertThat(BROWSER.getText("#ring-caption")).contains("rack-0, rack-1, rack-2");
    ringEditor =
        json -> {
          ArrayNode homes = json.withArray("/replica_sets/0/homes");
          homes.add(homes.remove(0));
        };
    statusEditor = status -> status.put("cluster_id", "fedcba9876543210");

    BROWSER.waitForText("#identity", "fedcba9876543210");

    assertThat(BROWSER.getText("#ring-caption")).contains("rack-1, rack-2, rack-0");
  }

  @Test
  void keepsFocusAndSelectionThroughARefresh() {
    BROWSER.enterText(".tile[data-name=node-99]", "");
    assertThat(BROWSER.countElements("#nodes tr")).isEqualTo(1);
    BROWSER.runScript(
        "getSelection().selectAllChildren(document.querySelector('#nodes td.muted')); return true");

    statusEditor = status -> status.withObject("/nodes/99").put("state", "SLOW");
    BROWSER.waitForText("#nodes", "SLOW");

    assertThat(BROWSER.countElements(".tile.SLOW:focus")).isEqualTo(1);
    assertThat(BROWSER.runScript("return getSelection().toString()")).isEqualTo("10.0.0.99:7400");
  }

  @Test
  void fitsAPhone() throws IOException {
    BROWSER.setWidth(390);
    BROWSER.saveScreenshot("1000-nodes-phone");

    assertThat(
            BROWSER.runScript(
                "return [...document.querySelectorAll('html, td.evidence, #history span')]"
                    + ".filter(each => each.getBoundingClientRect().right > 390 || each.scrollWidth > each.clientWidth).length"))
        .isEqualTo(0L);
  }

  @Test
  void namesAPausedNodeOnAPhonesFirstScreenAndScrollsToItsRow() {
    BROWSER.setWidth(390);

    assertThat(BROWSER.getText("#notices")).contains("node-4, node-337, node-670: BUSY");
    assertThat(isInViewport("#notices")).isTrue();
    assertThat(isInViewport("#nodes")).isFalse();
    BROWSER.clickElement(".tile[data-name=node-4]");
    assertThat(BROWSER.getText("#nodes")).startsWith("node-4");
    assertThat(isInViewport("#nodes")).isTrue();
  }

  @Test
  void filtersByTheWordsOfTilesAndRows() {
    Map.of("not voting", 6, "NOT READY", 10, "disk is full", 1, "DISK_FULL", 1)
        .forEach(
            (filter, expectedCount) -> {
              BROWSER.runScript("return document.getElementById('filter').value = ''");
              BROWSER.enterText("#filter", filter);
              assertThat(BROWSER.countElements("#nodes tr"))
                  .as(filter)
                  .isEqualTo((long) expectedCount);
            });
  }

  @Test
  void listsANodeThatIsNotReadyBeforeTheReadyOnesWithItsReason() {
    statusEditor =
        status ->
            status.withObject("/nodes/999").put("ready", false).put("not_ready_reason", "waiting");

    BROWSER.waitForText("#notices", "node-999: not ready; waiting.");

    assertThat(BROWSER.getText("#nodes tr:nth-child(11)"))
        .contains("node-999", "not ready: waiting")
        .doesNotContain("synthetic evidence");
    assertThat(BROWSER.countElements(".tile.NOT_READY")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unavailable_ranges", "full_ranges"})
  void showsNothingGreenWhileAllKeysAreImpaired(String rangesField) {
    statusEditor =
        status -> {
          status.withArrayProperty(rangesField).addArray().add(0).add(16_383);
          status.path("nodes").forEach(node -> ((ObjectNode) node).put("ready", false));
        };

    BROWSER.waitForText("#legend", "990 IMPAIRED");

    assertThat(BROWSER.countElements(".tile.ALIVE, .badge.ALIVE")).isZero();
    assertThat(BROWSER.countElements("#ring path.IMPAIRED")).isEqualTo(1);
  }

  @Test
  void paintsATimelineGreenOnlyWithEvidence() {
    assertThat(computeGreenFraction("node-0")).as("the serving node").isGreaterThan(0.99);
    assertThat(computeGreenFraction("node-1")).as("an observed node").isGreaterThan(0.99);
    assertThat(computeGreenFraction("node-99")).as("a surveyed node").isBetween(0.001, 0.01);

    isSamplePresent = id -> id <= 100 || id > 250;
    openPage();

    assertThat(computeGreenFraction("node-0")).as("the paused serving node").isBetween(0.45, 0.5);
    assertThat(computeGreenFraction("node-1")).as("an observed node").isBetween(0.45, 0.5);
  }

  private static double computeGreenFraction(String nodeName) {
    BROWSER.runScript("return document.getElementById('filter').value = ''");
    BROWSER.enterText("#filter", nodeName);
    Object width =
        BROWSER.runScript(
            "return [...document.querySelectorAll('.timeline rect.ALIVE')]"
                + ".reduce((sum, rect) => sum + rect.width.baseVal.value, 0)");
    return ((Number) width).doubleValue() / 300;
  }

  private static boolean isInViewport(String selector) {
    return (Boolean)
        BROWSER.runScript(
            "const { top, bottom } = document.querySelector(arguments[0]).getBoundingClientRect();"
                + " return top > -1 && bottom < innerHeight + 1",
            selector);
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    boolean isFirstPoll = "after=0".equals(exchange.getRequestURI().getQuery());
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    byte[] body =
        switch (path) {
          case "/v1/status" -> mapper.writeValueAsBytes(createStatus());
          case "/v1/ring" -> mapper.writeValueAsBytes(createRing());
          case "/v1/status/history" ->
              mapper.writeValueAsBytes(createHistory(isFirstPoll ? SAMPLE_COUNT : 0));
          case "/v1/meters:silentCount" -> mapper.writeValueAsBytes(Map.of("count", 10_000_000));
          default -> readResource(exchange, path.equals("/") ? "index.html" : path.substring(1));
        };
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] readResource(HttpExchange exchange, String name) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", URLConnection.guessContentTypeFromName(name));
    try (InputStream input = Objects.requireNonNull(HttpService.class.getResourceAsStream(name))) {
      return input.readAllBytes();
    }
  }

  private static String formatDiskId(int nodeIndex) {
    return HexFormat.of().toHexDigits(nodeIndex + 1L);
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

  private ObjectNode createRing() throws IOException {
    var json = (ObjectNode) mapper.readTree(JsonWriter.encodeObject(new RingJson(ring)));
    ringEditor.accept(json);
    return json;
  }

  private ObjectNode createStatus() {
    ObjectNode status = mapper.createObjectNode();
    status.put("cluster_id", "0123456789abcdef").put("epoch", 1).put("ring_kind", "STABLE");
    status.put("name", "node-0").put("voting", true).put("record_count", 120_000);
    status.put("time_ms", NOW_MILLIS).put("full_partitions", 0).putArray("former_nodes");
    status.put("disk_id", formatDiskId(0));
    status.putArray("unavailable_ranges");
    status.putArray("full_ranges");
    status
        .putObject("partitions")
        .put("healthy", 16_090)
        .put("degraded", 294)
        .put("unavailable", 0);
    status
        .putObject("cluster")
        .put("record_count", 40_000_000)
        .put("writes_per_second", 2_700_000)
        .put("reads_per_second", 400_000)
        .put("failed_writes_per_second", 0)
        .put("failed_reads_per_second", 0);
    for (int index = 0; index < EVENT_COUNT; index++) {
      boolean isRingEvent = index % 10 == 7;
      status
          .withArrayProperty("events")
          .addObject()
          .put("time_ms", NOW_MILLIS - 1_000L * (EVENT_COUNT - index))
          .put("kind", isRingEvent ? "ring" : "state")
          .put("node", isRingEvent ? null : "node-4")
          .put("new_state", isRingEvent ? null : "BUSY")
          .put("text", "synthetic event ".repeat(6));
    }
    ArrayNode nodes = status.putArray("nodes");
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      putHealth(nodes.addObject(), index, SAMPLE_COUNT)
          .put("name", member.name())
          .put("rack", member.rack())
          .put("address", "10.0.%d.%d:7400".formatted(index / 250, index % 250))
          .put("disk_id", formatDiskId(index))
          .put("voting", !computeState(index, SAMPLE_COUNT).equals("DOWN"))
          .put("in_ring", true)
          .put("transition", "NONE")
          .put("share", 0.003)
          .put("responsive", computeState(index, SAMPLE_COUNT).equals("ALIVE"))
          .put("ready", computeState(index, SAMPLE_COUNT).equals("ALIVE"))
          .put("state_since_ms", NOW_MILLIS)
          .put("partition_count", 49)
          .putArray("problems");
    }
    status
        .withObject("/nodes/20")
        .put("activity", "catching up")
        .put("pending_partitions", 10)
        .put("planned_partitions", 40)
        .put("remaining_seconds", 600);
    status
        .withArray("/nodes/21/problems")
        .addObject()
        .put("code", "DISK_FULL")
        .put("cause", "its disk is full")
        .put("remedy", "free space");
    statusEditor.accept(status);
    return status;
  }

  private ObjectNode createHistory(int sampleCount) {
    ObjectNode history = mapper.createObjectNode();
    ArrayNode samples = history.putArray("samples");
    for (int id : IntStream.rangeClosed(1, sampleCount).filter(isSamplePresent).toArray()) {
      ObjectNode sample =
          samples.addObject().put("id", id).put("age_ms", 1_000 * (sampleCount - id));
      sample.put("writes", 2_700 * id).put("replica_writes", 5_400 * id).put("reads", 400 * id);
      List.of("failed_writes", "stale_writes", "failed_reads", "repair_bytes", "repair_records")
          .forEach(name -> sample.put(name, 0));
      ObjectNode peers = sample.put("write_p99_ms", 12 + id % 3).putObject("peers");
      for (int index = 1; index < members.size(); index++) {
        if (index < 9 || !computeState(index, id).equals("ALIVE")) {
          putHealth(peers.putObject(formatDiskId(index)), index, id);
        }
      }
    }
    return history;
  }
}
