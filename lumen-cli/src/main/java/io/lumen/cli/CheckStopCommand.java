package io.lumen.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lumen.client.AdminClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-stop",
    description = {
      "Check whether these nodes may stop now; it stops nothing.",
      "Exits with 0 if every partition keeps a quorum without them, and otherwise with 1. A home cannot replace a stopped one if it is not ready, commits slowly, does not reach the other home, or has no disk space for the records that it lacks. A full home first fetches those, beyond its memory limit."
    },
    footer = {"%nExample:", "  lumen check-stop node-4 && systemctl restart lumen"})
final class CheckStopCommand implements Callable<Integer> {
  private static final String PENDING_FIELD = "pending_check_id";

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(arity = "1..*", paramLabel = "NAME", description = "The nodes to stop together.")
  List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws JsonProcessingException {
    try (AdminClient admin = connection.connectAdmin()) {
      JsonNode result = runCheck(admin);
      output.printResult(result, () -> formatResult(result));
      return result.path("safe").asBoolean() ? 0 : 1;
    }
  }

  /** The seed answers a pending check only after a delay, so this needs none. */
  private JsonNode runCheck(AdminClient admin) throws JsonProcessingException {
    var mapper = new ObjectMapper();
    JsonNode result = mapper.readTree(admin.checkStop(names));
    while (result.has(PENDING_FIELD)) {
      output.printProgress("Waiting for full nodes to fetch the records that they lack");
      result = mapper.readTree(admin.checkStop(names, result.get(PENDING_FIELD).asText()));
    }
    return result;
  }

  private String formatResult(JsonNode result) {
    String nameList = Output.escapeText(String.join(", ", names));
    if (result.path("safe").asBoolean()) {
      return "Every partition keeps a quorum without %s.".formatted(nameList);
    }
    var text =
        new StringBuilder(
            "Do not stop %s: %d partitions would have no quorum that takes their writes."
                .formatted(nameList, result.path("affected_partitions").asInt()));
    for (JsonNode node : result.path("blocking_nodes")) {
      String line =
          "%s is %s: %s"
              .formatted(
                  node.path("name").asText(),
                  node.path("state").asText(),
                  node.path("reason").asText());
      text.append("\n  ").append(Output.escapeText(line));
    }
    return text.toString();
  }
}
