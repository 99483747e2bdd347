package io.lumen.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.client.AdminClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show members, states, suspicion levels, ring epoch and load.",
      "This is the view of the first seed that answers. PHI is shown for the nodes it observes."
    },
    footer = {"%nExample:", "  lumen status --seed 127.0.0.1:7403"})
final class StatusCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public Integer call() throws JsonProcessingException {
    try (AdminClient admin = connection.connectAdmin()) {
      JsonNode status = new ObjectMapper().readTree(admin.getStatus());
      output.printResult(status, () -> formatStatus(status));
      return 0;
    }
  }

  private static String formatStatus(JsonNode status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "RACK", "ADDRESS", "STATE", "PHI", "VOTING", "LOAD", "EVIDENCE"));
    int votingCount = 0;
    for (JsonNode node : status.path("nodes")) {
      boolean isVoting = node.path("voting").asBoolean();
      votingCount += isVoting ? 1 : 0;
      rows.add(
          List.of(
              formatText(node.path("name")),
              formatText(node.path("rack")),
              formatText(node.path("address")),
              formatText(node.path("state")),
              formatNumber(node.path("phi"), "%.1f", 1),
              isVoting ? "yes" : node.path("in_ring").asBoolean() ? "no" : "not in ring",
              formatNumber(node.path("share"), "%.1f%%", 100),
              formatText(node.path("evidence"))));
    }
    int epoch = status.path("epoch").asInt();
    String heading =
        epoch == 0
            ? "No ring yet; %d nodes have met. Create it with 'lumen init'."
                .formatted(rows.size() - 1)
            : "Cluster %s, epoch %d: %d of %d nodes vote"
                .formatted(
                    formatText(status.path("cluster_id")), epoch, votingCount, rows.size() - 1);
    return heading + "\n" + Output.formatTable(rows);
  }

  private static String formatText(JsonNode field) {
    return Output.escapeText(field.asText("-"));
  }

  private static String formatNumber(JsonNode field, String format, double factor) {
    return field.isNumber() ? String.format(Locale.ROOT, format, field.asDouble() * factor) : "-";
  }
}
