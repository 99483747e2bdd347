package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.Location;
import io.lumen.client.LumenClient;
import io.lumen.protocol.Partitions;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "locate",
    description = "Show a key's home replicas and the sequence that each holds, repairing nothing.",
    footer = {"%nExample:", "  lumen locate meter-1"})
final class LocateCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(paramLabel = "KEY", description = "1 to 256 bytes.")
  String key;

  @Override
  public void run() {
    byte[] keyBytes = key.getBytes(UTF_8);
    List<Location> locations;
    try (LumenClient client = connection.connectClient()) {
      locations = client.locate(keyBytes);
    }
    int partition = Partitions.compute(keyBytes);
    ObjectNode json = Output.createObject().put("key", key).put("partition", partition);
    ArrayNode homes = json.putArray("homes");
    List<List<String>> rows = new ArrayList<>(List.of(List.of("HOME", "RACK", "SEQUENCE")));
    for (Location location : locations) {
      Long sequence = location.sequence() < 0 ? null : location.sequence();
      homes
          .addObject()
          .put("name", location.home().name())
          .put("rack", location.home().rack())
          .put("reachable", location.isReachable())
          .put("sequence", sequence)
          .put(
              "deleted_sequence",
              location.deletedSequence() < 0 ? null : (Long) location.deletedSequence());
      rows.add(
          List.of(
              location.home().name(),
              location.home().rack(),
              sequence == null ? describeAbsence(location) : sequence.toString()));
    }
    output.printResult(json, () -> "Partition " + partition + "\n" + Output.formatTable(rows));
  }

  private static String describeAbsence(Location location) {
    if (!location.isReachable()) {
      return "UNREACHABLE";
    }
    return location.deletedSequence() < 0 ? "none" : "deleted up to " + location.deletedSequence();
  }
}
