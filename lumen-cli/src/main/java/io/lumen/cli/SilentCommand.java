package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.SilentCount;
import io.lumen.client.SilentKey;
import io.lumen.outage.CountRequest;
import java.io.BufferedWriter;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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
      "  lumen silent --for 1h --match 'north-*' --count",
      "  lumen silent --for 15m --count --prefix-length 6"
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

  @Option(
      names = "--prefix-length",
      paramLabel = "N",
      description = "With --count: one line for each value of the keys' first N bytes.")
  @Nullable Integer prefixLength;

  @Override
  public void run() {
    if (prefixLength != null && !isCountOnly) {
      throw new ParameterException(command.commandLine(), "--prefix-length needs --count");
    }
    ClientOptions options = connection.getClientOptions();
    try (LumenClient client =
        LumenClient.connect(
            isCountOnly ? options.withTimeout(CountRequest.LONG_TIMEOUT) : options)) {
      if (isCountOnly) {
        printCounts(client.countSilent(duration, pattern, prefixLength == null ? 0 : prefixLength));
        return;
      }
      Stream<SilentKey> keys = client.scanSilent(duration, pattern, LumenClient.ALL_PARTITIONS);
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

  private void printCounts(List<SilentCount> counts) {
    long total = counts.stream().mapToLong(SilentCount::count).sum();
    ObjectNode json = Output.createObject().put("count", total);
    if (prefixLength == null) {
      output.printResult(json, () -> Long.toString(total));
      return;
    }
    ArrayNode prefixes = json.putArray("prefixes");
    counts.forEach(
        it ->
            Output.putBytes(prefixes.addObject(), "prefix", it.prefix()).put("count", it.count()));
    output.printResult(
        json,
        () ->
            counts.stream()
                .map(it -> Output.escapeBytes(it.prefix()) + "\t" + it.count())
                .collect(Collectors.joining("\n")));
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
