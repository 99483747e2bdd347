package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.cluster.ClusterOptions;
import io.lumen.cluster.LocalCluster;
import io.lumen.credentials.CredentialsWriter;
import io.lumen.credentials.NamedTokenEditor;
import io.lumen.protocol.Role;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metrics, alert rules, dashboard and status page, against real nodes with TLS. */
class MonitoringIT {
  private static final Path ALERTS = Path.of("../monitoring/alerts.yml");
  private static final Path DASHBOARD = Path.of("../monitoring/dashboard.json");

  private static final List<String> UNUSUAL_TOKENS =
      List.of("'\"`" + "x".repeat(32), "x".repeat(32) + "§€à");
  private static LocalCluster cluster;
  private static NodeHttpClient http;
  private static String readToken;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    Path credentials = directory.resolve("credentials");
    new CredentialsWriter(credentials, List.of(), Duration.ofDays(1)).createCluster();
    readToken = Files.readString(credentials.resolve("read.token")).strip();
    Files.writeString(
        credentials.resolve("read.token"), readToken + "\n" + String.join("\n", UNUSUAL_TOKENS));
    new NamedTokenEditor(credentials)
        .addToken(
            "billing",
            Role.READ,
            Instant.now().plus(Duration.ofDays(1)),
            directory.resolve("billing"));
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.onFreePorts(3).withCredentials(credentials, false));
    http = NodeHttpClient.forTls(cluster.getNode("node-0"), credentials.resolve("ca.crt"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String scrapeMetrics() throws Exception {
    return http.get("/metrics", "Authorization", "Bearer " + readToken).getText();
  }

  private static void assertPromtoolAccepts(String input, String... arguments) throws Exception {
    Process promtool =
        new ProcessBuilder(Stream.concat(Stream.of("promtool"), Stream.of(arguments)).toList())
            .redirectErrorStream(true)
            .start();
    try (OutputStream output = promtool.getOutputStream()) {
      output.write(input.getBytes(UTF_8));
    }
    String report = new String(promtool.getInputStream().readAllBytes(), UTF_8);
    assertThat(promtool.waitFor()).as(report).isZero();
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .distinct()
        .toList();
  }

  @Test
  void promtoolAcceptsTheMetricsRulesAndDashboardQueries(@TempDir Path directory) throws Exception {
    assertPromtoolAccepts(scrapeMetrics(), "check", "metrics");
    assertPromtoolAccepts("", "check", "rules", ALERTS.toString());
    assertPromtoolAccepts("", "test", "rules", ALERTS.resolveSibling("alerts-test.yml").toString());

    List<Map<String, String>> rules =
        NodeHttpClient.MAPPER.readTree(DASHBOARD.toFile()).findValuesAsText("expr").stream()
            .map(query -> Map.of("alert", "Query", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Path rulesFile = directory.resolve("dashboard.yml");
    NodeHttpClient.MAPPER.writeValue(
        rulesFile.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));
    assertThat(rules).isNotEmpty();
    assertPromtoolAccepts("", "check", "rules", "--lint=none", rulesFile.toString());
  }

  @Test
  void everyMetricThatIsUsedIsExportedAndEveryExportedOneIsDocumented() throws Exception {
    String metrics = scrapeMetrics();
    List<String> used =
        findMatches(
            "\\b(lumen|process)_\\w+", Files.readString(ALERTS) + Files.readString(DASHBOARD));
    assertThat(used).isNotEmpty().isSubsetOf(findMatches("(?m)^\\w+", metrics));
    assertThat(Files.readString(Path.of("../docs/operations/monitoring.md")))
        .contains(findMatches("(?<=# TYPE lumen_)\\w+", metrics))
        .contains(findMatches("(?<=alert: )\\w+", Files.readString(ALERTS)));
  }

  @Test
  void statusPageAcceptsTokensWithQuotesAndNonAsciiCharacters() {
    try (var browser = new Browser()) {
      for (String token : UNUSUAL_TOKENS) {
        browser.openPage(http.baseUrl() + "/");
        browser.waitForText("#sign-in", "requires a token");
        browser.enterText("#token", token);
        browser.waitForText("#summary", "of 3 nodes voting");
        browser.runScript("sessionStorage.clear(); return true");
      }
    }
  }

  @Test
  void statusPageKeepsTheFocusAfterABadTokenAndAcceptsAPastedTokenFile() {
    try (var browser = new Browser()) {
      browser.openPage(http.baseUrl() + "/");
      browser.waitForText("#sign-in", "requires a token");
      Map.of("   ", "The token is empty", "wrong", "Sign-in failed")
          .forEach(
              (token, expectedError) -> {
                browser.enterText("#token", token);
                browser.waitForText("#error", expectedError);
                assertThat(browser.runScript("return document.activeElement.id"))
                    .isEqualTo("token");
              });

      browser.runScript(
          "return document.execCommand('insertText', false, arguments[0])",
          "# Rotated in May\n%s\n%s\n".formatted(readToken, UNUSUAL_TOKENS.getFirst()));
      browser.enterText("#token", "");

      browser.waitForText("#summary", "of 3 nodes voting");
      assertThat(browser.getText("#notices")).doesNotContain("rejects the token");
    }
  }

  @Test
  void statusPageAsksAgainAfterAnOversizedToken() {
    try (var browser = new Browser()) {
      browser.openPage(http.baseUrl() + "/");
      // The first length exceeds the limit on headers only together with the other headers.
      for (int length : List.of(8_100, 1 << 20)) {
        browser.waitForText("#sign-in", "requires a token");
        browser.runScript("return !(document.getElementById('error').textContent = '')");
        browser.runScript(
            "return (document.getElementById('token').value = 'x'.repeat(arguments[0])).length",
            length);
        browser.clickElement("#sign-in button");
        browser.waitForText("#error", "too long");
      }
      browser.enterText("#token", readToken);
      browser.waitForText("#summary", "of 3 nodes voting");
    }
  }

  @Test
  void statusPageWorksWithAReadTokenAndExplainsAFailure() throws Exception {
    try (var browser = new Browser()) {
      browser.openPage(http.baseUrl() + "/");
      browser.waitForText("#sign-in", "requires a token");
      browser.enterText("#token", "wrong");
      browser.waitForText("#error", "not valid");
      browser.enterText("#token", "\u201c" + readToken + "\u200b\u201d");
      browser.waitForText("#summary", "3 of 3 nodes voting");

      cluster.killNodes("node-2");
      browser.waitForText("#summary", "2 of 3 nodes voting");
      browser.waitForText("#history", "DOWN");
      browser.waitForText("#headline", "All keys are available; 100% of the keys are degraded");
      browser.enterText("#key", "meter/ü +1");
      browser.waitForText("#reading", "key has no reading");
      try (var client = LumenClient.connect(cluster.getClientOptions())) {
        client.putAll(List.of(new Reading("meter/ü +1", Long.MAX_VALUE, "<b>7.5".getBytes(UTF_8))));
      }
      browser.enterText("#key", "");
      browser.waitForText("#reading", "sequence " + Long.MAX_VALUE + ", received");
      assertThat(browser.getText("#reading"))
          .contains("<b>7.5", "node-1 has " + Long.MAX_VALUE, "node-2 is unreachable");
      assertThat(browser.getText("#nodes tr:last-child")).containsPattern("MiB of .*free");
      browser.saveScreenshot("3-nodes");
      assertThat(browser.getText("#nodes tr")).contains("node-2", "DOWN", "refuses connections");
      assertThat(browser.countElements("#ring path.DOWN")).isEqualTo(1);
      assertThat(
              browser.runScript(
                  "return performance.getEntriesByType('resource').filter(each => !each.name.startsWith(origin)).length"))
          .isEqualTo(0L);
    }
  }
}
