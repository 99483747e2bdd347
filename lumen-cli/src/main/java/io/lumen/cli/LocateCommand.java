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
    description = "Show a key's home replicas and the version that each holds, repairing nothing.",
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
    List<List<String>> rows = new ArrayList<>(List.of(List.of("HOME", "RACK", "VERSION")));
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
              location.deletedSequence() < 0 ? null : (Long) location.deletedSequence())
          .put("generation", location.isReachable() ? (Long) location.generation() : null)
          .put("value_hash", sequence == null ? null : formatValueHash(location));
      String version = describeVersion(location) + describeValue(location, locations);
      rows.add(List.of(location.home().name(), location.home().rack(), version));
    }
    output.printResult(json, () -> "Partition " + partition + "\n" + Output.formatTable(rows));
  }

  /** Returns an empty string unless the home's version has two values. */
  private static String describeValue(Location location, List<Location> locations) {
    boolean hasOtherValue =
        locations.stream()
            .filter(it -> it.getVersion().equals(location.getVersion()))
            .anyMatch(it -> it.valueHash() != location.valueHash());
    return hasOtherValue || location.isConflict()
        ? " (value %s)".formatted(formatValueHash(location))
        : "";
  }

  private static String formatValueHash(Location location) {
    return location.isConflict() ? "unknown" : "%016x".formatted(location.valueHash());
  }

  private static String describeVersion(Location location) {
    String prefix = location.generation() == 0 ? "" : location.generation() + ":";
    if (!location.isReachable()) {
      return "UNREACHABLE";
    } else if (location.deletedSequence() >= 0) {
      return "deleted up to " + prefix + location.deletedSequence();
    }
    return prefix + (location.sequence() < 0 ? "none" : Long.toString(location.sequence()));
  }
}
