package io.lumen.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.protocol.ConflictMarkers;
import io.lumen.protocol.Outcome;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = {
      "Read the latest reading of each key.",
      "Prints key, sequence and value, separated by tabs, with unprintable bytes as \\xNN. --json adds the generation."
    },
    footer = {"%nExample:", "  lumen get meter-1 meter-2 --json"})
final class GetCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(arity = "1..*", paramLabel = "KEY", description = "Up to 10,000 keys.")
  List<String> keys;

  @Option(
      names = "--cutoff",
      paramLabel = "TIME",
      description = "Read this closed cut-off, such as 2027-01-10T00:00+01:00.")
  @Nullable Instant cutoffTime;

  @Override
  public void run() {
    var keyList = new RecordList();
    keys.forEach(key -> keyList.addKey(key.getBytes(UTF_8)));
    RecordList readings;
    try (LumenClient client = connection.connectClient()) {
      readings =
          cutoffTime == null
              ? client.getAll(keyList)
              : client.getCutoff(cutoffTime).getAll(keyList);
    }
    ObjectNode json = Output.createObject();
    ArrayNode records = json.putArray("records");
    var lines = new StringJoiner("\n");
    for (int index = 0; index < keys.size(); index++) {
      ObjectNode record = records.addObject().put("key", keys.get(index));
      String key = Output.escapeText(keys.get(index));
      Reading reading = readings.isConflict(index) ? null : readings.getReading(index);
      if (readings.isConflict(index)) {
        record.put("sequence", readings.getSequence(index)).put("outcome", Outcome.CONFLICT.name());
        lines.add(key + "\t(CONFLICT)");
      } else if (reading == null) {
        record.putNull("sequence").putNull("value");
        lines.add(key + "\t(not found)");
      } else {
        Output.putBytes(record.put("sequence", reading.sequence()), "value", reading.value())
            .put("received_at", reading.receivedAt().getEpochSecond());
        lines.add(key + "\t" + reading.sequence() + "\t" + Output.escapeBytes(reading.value()));
      }
      record.put("generation", readings.getGeneration(index));
    }
    output.printResult(json, lines::toString);
    if (IntStream.range(0, keys.size()).anyMatch(readings::isConflict)) {
      throw new CommandException(Outcome.CONFLICT + " " + ConflictMarkers.DESCRIPTION);
    }
  }
}
