package io.lumen.simulation.health;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.cli.CommandResult;
import io.lumen.metrics.PrometheusText;
import io.lumen.simulation.cluster.SimulatedCluster;
import io.lumen.simulation.cluster.SimulatedNode;
import io.lumen.status.NodeMetrics;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates monitoring/alerts.yml with promtool, on the present metrics of simulated nodes. */
final class AlertRules {
  private static final Path RULE_FILE =
      Path.of("../monitoring/alerts.yml").toAbsolutePath().normalize();

  private AlertRules() {}

  /** Asserts whether the alert fires after the metrics have stayed as they are for 3 minutes. */
  static void assertFiring(
      SimulatedCluster cluster, Path directory, String alertSelector, boolean isExpected)
      throws Exception {
    List<Map<String, String>> series = new ArrayList<>();
    cluster.getRunningNodes().forEach(node -> addSeries(node, series));
    var query =
        Map.of(
            "expr", "group(ALERTS{alertstate=\"firing\",%s}) or vector(0)".formatted(alertSelector),
            "eval_time", "3m",
            "exp_samples", List.of(Map.of("labels", "{}", "value", isExpected ? 1 : 0)));
    var test = Map.of("interval", "1m", "input_series", series, "promql_expr_test", List.of(query));
    Path testFile = directory.resolve("alerts-test.yml");
    new ObjectMapper()
        .writeValue(
            testFile.toFile(),
            Map.of("rule_files", List.of(RULE_FILE.toString()), "tests", List.of(test)));
    CommandResult.runProcess(CommandResult.createProcess("promtool", "test", "rules", testFile))
        .assertSuccess();
  }

  private static void addSeries(SimulatedNode node, List<Map<String, String>> series) {
    String text = new String(PrometheusText.format(NodeMetrics.collect(node.getNode())), UTF_8);
    Matcher sample = Pattern.compile("(?m)^(\\w+)(?:\\{(.*)})? (\\S+)$").matcher(text);
    while (sample.find()) {
      String name =
          "%s{job=\"lumen\",instance=\"%s\",%s}"
              .formatted(sample.group(1), node, Objects.toString(sample.group(2), ""));
      series.add(Map.of("series", name, "values", (sample.group(3) + " ").repeat(4).strip()));
    }
  }
}
