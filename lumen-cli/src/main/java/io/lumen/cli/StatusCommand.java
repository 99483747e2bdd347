package io.lumen.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.client.AdminClient;
import io.lumen.protocol.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show whether every key is available, the cluster's totals, and each node's state and problems.",
      "The first seed that answers asks all other nodes. PHI is shown for the nodes that it observes."
    },
    footer = {"%nExample:", "  lumen status --check --seed 127.0.0.1:7403"})
final class StatusCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Option(
      names = "--check",
      description = "Exit with 1 unless every partition has three healthy homes and takes writes.")
  boolean isCheck;

  @Override
  public Integer call() throws JsonProcessingException {
    try (AdminClient admin = connection.connectAdmin()) {
      JsonNode status = new ObjectMapper().readTree(admin.getStatus());
      output.printResult(status, () -> formatStatus(status));
      boolean isHealthy = status.path("partitions").path("healthy").asInt() == Partitions.COUNT;
      return isCheck && !isHealthy ? 1 : 0;
    }
  }

  static String formatStatus(JsonNode status) {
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
    List<String> lines = new ArrayList<>(List.of(heading));
    if (epoch != 0) {
      lines.add(formatPartitions(status));
      lines.add(formatTotals(status.path("cluster")));
    }
    lines.add(Output.formatTable(rows));
    addNotices(status, lines);
    return String.join("\n", lines);
  }

  private static String formatPartitions(JsonNode status) {
    JsonNode partitions = status.path("partitions");
    int unavailableCount = partitions.path("unavailable").asInt();
    int fullCount = status.path("full_partitions").asInt();
    String text =
        "Partitions: %d healthy, %d degraded, %d unavailable"
            .formatted(
                partitions.path("healthy").asInt(),
                partitions.path("degraded").asInt(),
                unavailableCount);
    if (unavailableCount > 0) {
      text +=
          formatNumber(
              partitions.path("unavailable"), " (%.2f%% of the keys)", 100.0 / Partitions.COUNT);
    }
    return fullCount == 0 ? text : text + "; %d refuse new keys".formatted(fullCount);
  }

  private static String formatTotals(JsonNode totals) {
    int countedCount = totals.path("counted_partitions").asInt();
    String recordCount =
        (countedCount < Partitions.COUNT ? "about " : "") + totals.path("record_count").asLong();
    return "Totals: %s records, %d writes/s (%d more fail), %d reads/s (%d more fail)"
        .formatted(
            countedCount == 0 ? "an unknown number of" : recordCount,
            totals.path("writes_per_second").asLong(),
            totals.path("failed_writes_per_second").asLong(),
            totals.path("reads_per_second").asLong(),
            totals.path("failed_reads_per_second").asLong());
  }

  private static void addNotices(JsonNode status, List<String> lines) {
    for (JsonNode node : status.path("nodes")) {
      addActivity(node, lines);
      if (node.hasNonNull("maintenance_until")) {
        lines.add(
            "%s is in maintenance until %s."
                .formatted(
                    formatText(node.path("name")), formatText(node.path("maintenance_until"))));
      }
      for (JsonNode problem : node.path("problems")) {
        lines.add(
            "%s has the problem %s: %s.\n  Remedy: %s."
                .formatted(
                    formatText(node.path("name")),
                    formatText(problem.path("code")),
                    formatText(problem.path("cause")),
                    formatText(problem.path("remedy"))));
      }
    }
    for (JsonNode node : status.path("former_nodes")) {
      if (node.path("reason").asText().equals("EVICTED")) {
        lines.add(
            "%1$s was evicted.\n  Remedy: repair and restart it, or run 'lumen remove %1$s'."
                .formatted(formatText(node.path("name"))));
      }
    }
  }

  /** Adds the progress of a catch-up or copy, or else why a live node is not ready. */
  private static void addActivity(JsonNode node, List<String> lines) {
    String name = formatText(node.path("name"));
    int pendingCount = node.path("pending_partitions").asInt();
    if (pendingCount > 0) {
      int plannedCount = node.path("planned_partitions").asInt();
      JsonNode seconds = node.path("remaining_seconds");
      lines.add(
          "%s: %s; %s%s."
              .formatted(
                  name,
                  formatText(node.path("activity")),
                  plannedCount == 0
                      ? "%d partitions remain".formatted(pendingCount)
                      : "%d%% done".formatted(100 * (plannedCount - pendingCount) / plannedCount),
                  seconds.isNumber() ? ", about %d s left".formatted(seconds.asInt()) : ""));
    } else if (node.hasNonNull("not_ready_reason") && node.path("responsive").asBoolean()) {
      lines.add("%s is not ready: %s.".formatted(name, formatText(node.path("not_ready_reason"))));
    } else if (node.path("lacks_cutoff_records").asBoolean()) {
      lines.add("%s has yet to copy records of cut-offs.".formatted(name));
    }
  }

  private static String formatText(JsonNode field) {
    return Output.escapeText(field.asText("-"));
  }

  private static String formatNumber(JsonNode field, String format, double factor) {
    return field.isNumber() ? String.format(Locale.ROOT, format, field.asDouble() * factor) : "-";
  }
}
