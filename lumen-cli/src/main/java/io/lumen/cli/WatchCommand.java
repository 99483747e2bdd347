package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.LumenClient;
import io.lumen.client.RecordList;
import io.lumen.client.SilenceEvent;
import io.lumen.mirror.FeedFollower;
import io.lumen.mirror.FeedProgress;
import io.lumen.mirror.Warnings;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "watch",
    description = {
      "Print changes, or meters that go silent and return, as JSON Lines until stopped.",
      "It begins with every key, or every silent key. Changes may repeat, and intermediate versions are skipped."
    },
    footer = {
      "%nExamples:",
      "  lumen watch --match 'north-*' --cursor-file north.cursor",
      "  lumen watch --silent-for 15m"
    })
final class WatchCommand implements Callable<Integer> {
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  @Spec CommandSpec command;
  @Mixin ConnectionOptions connection;

  @Option(
      names = "--match",
      paramLabel = "GLOB",
      description = "Only the keys that match this pattern, with *, ? and [a-z].")
  String pattern = "*";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Keep the position in this file, and resume from it.")
  @Nullable Path cursorFile;

  @Option(
      names = "--silent-for",
      paramLabel = "DURATION",
      description = "Print the events silent, returned, removed and unknown. It checks every 5 s.")
  @Nullable Duration silence;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (silence != null && cursorFile != null) {
      throw new ParameterException(
          command.commandLine(),
          "--silent-for takes no --cursor-file; it begins with every silent key");
    }
    var output = new StandardOutput(command.commandLine().getOut());
    try (LumenClient client = connection.connectClient()) {
      if (silence == null) {
        followChanges(client, output);
      } else {
        client
            .watchSilent(silence, pattern)
            .forEach(event -> output.printLines(encodeEvent(event) + "\n"));
      }
    }
    return ExitCode.OK;
  }

  private void followChanges(LumenClient client, StandardOutput output)
      throws IOException, InterruptedException {
    Optional<FeedProgress> stored =
        cursorFile == null ? Optional.empty() : FeedProgress.readFile(cursorFile);
    if (stored.isPresent() && stored.get().target() != null) {
      throw new CommandException(cursorFile + " is the cursor file of a mirror; name another one");
    }
    new FeedFollower(
            List.of(FeedFollower.PageSource.forClient(client)),
            new FeedFollower.Settings(pattern, ROUND_INTERVAL, cursorFile),
            stored.orElse(FeedProgress.createFirst(null)),
            new Warnings(command.commandLine().getErr()::println))
        .followFeed(new ChangePrinter(output), () -> false);
  }

  private record ChangePrinter(StandardOutput output) implements FeedFollower.PageConsumer {
    /** Every range may wait for the output with this much, and JSON can be six times a value. */
    private static final int MAX_BUFFERED_CHARS = 32 << 10;

    @Override
    public boolean processRecords(RecordList records) {
      var lines = new StringBuilder();
      for (int index = 0; index < records.size(); index++) {
        lines.append(encodeChange(records, index)).append('\n');
        if (lines.length() >= MAX_BUFFERED_CHARS || index == records.size() - 1) {
          output.printLines(lines.toString());
          lines.setLength(0);
        }
      }
      return true;
    }

    @Override
    public void processRecovery(List<PartitionRange> partitions) {
      partitions.forEach(it -> output.printLines(encodeRangeEvent("recovered", it) + "\n"));
    }

    @Override
    public FeedFollower.OutputMark markOutput() {
      long length = output.getPrintedLength();
      return () -> output.confirmDelivery(length);
    }
  }

  private static ObjectNode encodeChange(RecordList records, int index) {
    ObjectNode line =
        putVersion(
            Output.createObject(),
            records.getKey(index),
            records.getVersion(index),
            Instant.ofEpochSecond(records.getReceiveTime(index)));
    if (records.getSequence(index) == Records.ABSENT) {
      line.putNull("value");
    } else if (records.isConflict(index)) {
      line.put("outcome", Outcome.CONFLICT.name());
    } else {
      Output.putBytes(line, "value", records.getValue(index));
    }
    return line;
  }

  private static ObjectNode encodeRangeEvent(String name, PartitionRange partitions) {
    return Output.createObject()
        .put("event", name)
        .put("first_partition", partitions.first())
        .put("last_partition", partitions.last());
  }

  private static ObjectNode encodeEvent(SilenceEvent event) {
    ObjectNode line = Output.createObject();
    return switch (event) {
      case SilenceEvent.Silent(byte[] key, KeyVersion version, Instant time) ->
          putVersion(line.put("event", "silent"), key, version, time);
      case SilenceEvent.Returned(byte[] key, KeyVersion version, Instant time) ->
          putVersion(line.put("event", "returned"), key, version, time);
      case SilenceEvent.Removed(byte[] key) ->
          Output.putBytes(line.put("event", "removed"), "key", key);
      case SilenceEvent.Unknown(PartitionRange partitions) ->
          encodeRangeEvent("unknown", partitions);
    };
  }

  private static ObjectNode putVersion(
      ObjectNode line, byte[] key, KeyVersion version, Instant time) {
    return Output.putBytes(line, "key", key)
        .put("version", version.toString())
        .put("time", time.getEpochSecond());
  }
}
