package io.lumen.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.AdminClient;
import io.lumen.protocol.KeyVersion;
import io.lumen.verify.ClusterScrub;
import io.lumen.verify.Verification;
import io.lumen.verify.Verification.Difference;
import io.lumen.verify.Verifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = {
      "Compare the replicas of every key, without repairing them.",
      "Each node also rereads its log, and rewrites damaged parts from its own memory.",
      "Exits 0 when all homes answer, are equal, and have every cut-off. Writes may continue meanwhile."
    },
    footer = {"%nExample:", "  lumen verify --json"})
final class VerifyCommand implements Callable<Integer> {
  private static final int SHOWN_KEY_COUNT = 10;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Option(
      names = "--settle-time",
      paramLabel = "DURATION",
      description = "How long a write in flight may take to reach every home. Default: 3s.")
  Duration settleTime = Duration.ofSeconds(3);

  @Option(
      names = "--no-scrub",
      description = "Only compare the replicas; do not make the nodes reread their logs.")
  boolean isScrubSkipped;

  @Override
  public Integer call() throws InterruptedException, JsonProcessingException {
    Verification result;
    ClusterScrub.Result scrub;
    List<String> lackingHomes;
    try (AdminClient admin = connection.connectAdmin()) {
      result = new Verifier(admin, settleTime, output::printProgress).verifyCluster();
      scrub =
          isScrubSkipped
              ? new ClusterScrub.Result(new TreeMap<>(), new TreeMap<>())
              : ClusterScrub.scrubLogs(
                  admin, result.unreachableHomes().keySet(), output::printProgress);
      lackingHomes = findHomesLackingCutoffs(admin.getStatus());
      if (!lackingHomes.isEmpty()) {
        Thread.sleep(settleTime);
        lackingHomes = findHomesLackingCutoffs(admin.getStatus());
      }
    }
    ObjectNode json = toJson(result, scrub);
    lackingHomes.forEach(json.putArray("homes_lacking_cutoffs")::add);
    boolean lacksCutoffs = !lackingHomes.isEmpty();
    json.put("equal", result.isEqual() && !lacksCutoffs);
    output.printResult(
        json,
        () ->
            formatScrub(scrub)
                + (lacksCutoffs && result.isEqual()
                    ? "The live records are equal."
                    : formatResult(result)));
    if (!result.isEqual()) {
      throw new CommandException(
          "%s%d keys differ in %d partitions, and %d homes could not be compared"
              .formatted(
                  result.isComplete() ? "" : "at least ",
                  result.differingKeyCount(),
                  result.differingPartitions().size(),
                  result.unreachableHomes().size()));
    } else if (!scrub.failures().isEmpty()) {
      throw new CommandException(
          "the logs of %s could not be verified".formatted(scrub.failures().keySet()));
    } else if (lacksCutoffs) {
      throw new CommandException(
          "%s have yet to copy records of cut-offs; see 'lumen status'".formatted(lackingHomes));
    }
    return 0;
  }

  static List<String> findHomesLackingCutoffs(String status) throws JsonProcessingException {
    List<String> names = new ArrayList<>();
    for (JsonNode node : new ObjectMapper().readTree(status).path("nodes")) {
      if (node.path("lacks_cutoff_records").asBoolean()) {
        names.add(node.path("name").asText());
      }
    }
    return names;
  }

  private static String formatScrub(ClusterScrub.Result scrub) {
    var text = new StringBuilder();
    String repairFormat = "%s rewrote %d damaged parts of its data directory; check its disk.\n";
    scrub.repairCounts().forEach((name, count) -> text.append(repairFormat.formatted(name, count)));
    scrub
        .failures()
        .forEach((name, reason) -> text.append(name + " did not verify its log: " + reason + "\n"));
    return text.toString();
  }

  static ObjectNode toJson(Verification result, ClusterScrub.Result scrub) {
    ObjectNode json =
        Output.createObject()
            .put("equal", result.isEqual())
            .put("epoch", result.epoch())
            .put("complete", result.isComplete())
            .put("differing_key_count", result.differingKeyCount());
    result.differingPartitions().forEach(json.putArray("differing_partitions")::add);
    ArrayNode keys = json.putArray("differing_keys");
    for (Difference difference : result.examples()) {
      ObjectNode key =
          Output.putBytes(keys.addObject(), "key", difference.key())
              .put("partition", difference.partition());
      ObjectNode sequences = key.putObject("sequences");
      ObjectNode versions = key.putObject("versions");
      difference
          .versions()
          .forEach(
              (home, version) -> {
                sequences.put(home.name(), version.sequence() < 0 ? null : version.sequence());
                versions.put(home.name(), version.toString());
              });
    }
    ArrayNode homes = json.putArray("unreachable_homes");
    result
        .unreachableHomes()
        .forEach(
            (home, reason) -> homes.addObject().put("name", home.name()).put("reason", reason));
    scrub.repairCounts().forEach(json.putObject("scrub_repairs")::put);
    scrub.failures().forEach(json.putObject("scrub_failures")::put);
    return json;
  }

  static String formatResult(Verification result) {
    if (result.isEqual()) {
      return "All replicas are equal (ring epoch " + result.epoch() + ").";
    }
    List<String> lines = new ArrayList<>();
    result
        .unreachableHomes()
        .forEach((home, reason) -> lines.add(home.name() + " was not compared: " + reason));
    result.examples().stream()
        .limit(SHOWN_KEY_COUNT)
        .map(VerifyCommand::formatDifference)
        .forEach(lines::add);
    if (result.differingKeyCount() > SHOWN_KEY_COUNT) {
      lines.add("... and " + (result.differingKeyCount() - SHOWN_KEY_COUNT) + " more keys");
    }
    return String.join("\n", lines);
  }

  private static String formatVersion(KeyVersion version) {
    return version.equals(KeyVersion.NEVER_WRITTEN) ? "none" : version.toString();
  }

  private static String formatDifference(Difference difference) {
    return difference.versions().entrySet().stream()
        .map(it -> it.getKey().name() + " has " + formatVersion(it.getValue()))
        .collect(
            joining(
                ", ",
                "%s (partition %d) differs: "
                    .formatted(Output.escapeBytes(difference.key()), difference.partition()),
                ""));
  }
}
