package io.lumen.cli;

import io.lumen.client.LumenClient;
import io.lumen.client.SilentKey;
import java.io.BufferedWriter;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "silent",
    description = {
      "List the keys that have had no new reading for a duration.",
      "Prints key, sequence and receive time, separated by tabs, in no useful order."
    },
    footer = {
      "%nExamples:",
      "  lumen silent --for 5m",
      "  lumen silent --for 1h --match 'north-*' --count"
    })
final class SilentCommand implements Runnable {
  @Spec CommandSpec command;
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Option(
      names = "--for",
      required = true,
      paramLabel = "DURATION",
      description = "Such as 90s, 5m, 2h or 7d, by the nodes' clocks.")
  Duration duration;

  @Option(
      names = "--match",
      paramLabel = "GLOB",
      description = "Only the keys that match this pattern, with *, ? and [a-z].")
  String pattern = "*";

  @Option(names = "--count", description = "Print only the number of keys.")
  boolean isCountOnly;

  @Override
  public void run() {
    try (LumenClient client = connection.connectClient()) {
      Stream<SilentKey> keys = client.scanSilent(duration, pattern, LumenClient.ALL_PARTITIONS);
      if (isCountOnly) {
        long keyCount = keys.count();
        output.printResult(
            Output.createObject().put("count", keyCount), () -> Long.toString(keyCount));
        return;
      }
      var writer = new PrintWriter(new BufferedWriter(command.commandLine().getOut()));
      if (output.isJson()) {
        printJson(keys, writer);
      } else {
        keys.forEach(
            key ->
                writer.println(
                    Output.escapeBytes(key.getKey())
                        + "\t"
                        + key.getSequence()
                        + "\t"
                        + key.getReceivedAt()));
      }
      writer.flush();
    }
  }

  /** Streams one object, because the keys may not fit in memory. A failure leaves it unclosed. */
  private static void printJson(Stream<SilentKey> keys, PrintWriter writer) {
    var keyCount = new AtomicLong();
    writer.print("{\"records\":[");
    keys.forEach(
        key -> {
          writer.print(keyCount.getAndIncrement() == 0 ? "" : ",");
          writer.print(
              Output.putBytes(Output.createObject(), "key", key.getKey())
                  .put("sequence", key.getSequence())
                  .put("received_at", key.getReceivedAt().getEpochSecond())
                  .put("generation", key.getGeneration()));
        });
    writer.println("],\"count\":" + keyCount + "}");
  }
}
