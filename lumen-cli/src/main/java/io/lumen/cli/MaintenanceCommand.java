package io.lumen.cli;

import io.lumen.client.AdminClient;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "maintenance",
    description = {
      "Keep a node from being evicted for some time, or end that.",
      "Works while the node is down, and aborts its eviction if that is in progress."
    },
    footer = {
      "%nExample:",
      "  lumen maintenance node-4 --for 2h",
      "  lumen maintenance node-4 --end"
    })
final class MaintenanceCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;
  @Mixin WaitOptions waitOptions;

  @Parameters(paramLabel = "NAME", description = "The node's name, as 'lumen status' shows it.")
  String name;

  @ArgGroup(multiplicity = "1")
  Action action = new Action();

  static final class Action {
    @Option(
        names = "--for",
        paramLabel = "DURATION",
        description = "From now, such as 30m or 2h; at most 720h. Replaces an earlier duration.")
    @Nullable Duration duration;

    @Option(names = "--end", description = "End the node's maintenance now.")
    boolean isEnd;
  }

  @Override
  public void run() {
    Duration duration = action.duration;
    if (duration != null && duration.toSeconds() < 1) {
      throw new CommandException("--for must be at least 1s, but is " + duration.toMillis() + "ms");
    }
    Instant end =
        duration == null
            ? null
            : Instant.now().plus(duration).plusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
    try (AdminClient admin = connection.connectAdminToMajority()) {
      // This selects a seed that has stored a ring.
      admin.getTopology();
      waitOptions.repeatRequest(output, () -> admin.requestMaintenance(name, end));
    }
    output.printResult(
        Output.createObject()
            .put("name", name)
            .put("maintenance_until", Objects.toString(end, null)),
        () ->
            end == null
                ? name + " is not in maintenance."
                : "%s is in maintenance until %s.".formatted(name, end));
  }
}
