package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.AdminClient;
import io.lumen.client.CutoffInfo;
import io.lumen.ring.Cutoff;
import io.lumen.ring.CutoffList;
import io.lumen.ring.CutoffSchedule;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cutoff",
    description = "Keep every key's reading as of a time, for billing.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExample:",
      "  lumen cutoff schedule --daily 00:00 --time-zone Europe/Berlin",
      "  lumen export --cutoff 2027-01-10T00:00+01:00 bills.csv"
    },
    subcommands = {
      CutoffCommand.Create.class,
      CutoffCommand.Schedule.class,
      CutoffCommand.ListCutoffs.class,
      CutoffCommand.Close.class,
      CutoffCommand.Drop.class
    })
final class CutoffCommand {
  static final String TIME_DESCRIPTION = "The cut-off's time, such as 2027-01-10T00:00+01:00.";
  private static final String CLOSE_AFTER_DESCRIPTION =
      "How long a cut-off takes late readings before it closes. Default: 1h.";
  private static final Duration DEFAULT_CLOSE_AFTER = Duration.ofHours(1);

  private CutoffCommand() {}

  /** The options of a subcommand that changes the ring. */
  abstract static class Change implements Runnable {
    @Mixin ConnectionOptions connection;
    @Mixin Output output;
    @Mixin WaitOptions waitOptions;

    @Override
    public final void run() {
      try (AdminClient admin = connection.connectAdminToMajority()) {
        changeCutoffs(admin);
      }
    }

    abstract void changeCutoffs(AdminClient admin);

    void waitFor(AdminClient admin, Function<AdminClient, String> request) {
      waitOptions.repeatRequest(output, () -> request.apply(admin));
    }

    static CutoffInfo getCutoff(AdminClient admin, Instant time) {
      return admin.listCutoffs().stream()
          .filter(cutoff -> cutoff.time().equals(time))
          .findFirst()
          .orElseThrow(() -> new CommandException(Cutoff.describeAbsence(time.getEpochSecond())));
    }
  }

  @Command(
      name = "create",
      description = {
        "Schedule one cut-off.",
        "It is refused if a node lacks the memory or disk space, or has stored a later reading."
      },
      footer = {"%nExample:", "  lumen cutoff create --at 2027-01-10T00:00+01:00 --close-after 2h"})
  static final class Create extends Change {
    @Option(
        names = "--at",
        required = true,
        paramLabel = "TIME",
        description = TIME_DESCRIPTION + " It must be at least 15 s ahead.")
    Instant time;

    @Option(names = "--close-after", paramLabel = "DURATION", description = CLOSE_AFTER_DESCRIPTION)
    Duration closeAfter = DEFAULT_CLOSE_AFTER;

    @Override
    void changeCutoffs(AdminClient admin) {
      waitFor(admin, it -> it.requestCutoff(time, closeAfter));
      CutoffInfo cutoff = getCutoff(admin, time);
      output.printResult(
          encodeCutoff(cutoff),
          () ->
              "The cut-off at %s is %s, and closes at %s."
                  .formatted(time, cutoff.state().getLabel(), cutoff.closeTime()));
    }
  }

  @Command(
      name = "schedule",
      description = {
        "Take a cut-off on each day, also across clock changes, or end that.",
        "It replaces an earlier schedule. Each cut-off is listed 36 hours before its time."
      },
      footer = {
        "%nExamples:",
        "  lumen cutoff schedule --daily 00:00 --time-zone Europe/Berlin --keep 2",
        "  lumen cutoff schedule --end"
      })
  static final class Schedule extends Change {
    @ArgGroup(multiplicity = "1")
    Action action = new Action();

    static final class Action {
      @ArgGroup(exclusive = false)
      @Nullable Daily daily;

      @Option(names = "--end", description = "End the schedule. Its past cut-offs stay.")
      boolean isEnd;
    }

    static final class Daily {
      @Option(names = "--daily", required = true, paramLabel = "HH:MM", description = "Local time.")
      LocalTime timeOfDay;

      @Option(
          names = "--time-zone",
          required = true,
          paramLabel = "ZONE",
          description = "Such as Europe/Berlin or UTC.")
      ZoneId zone;

      @Option(
          names = "--close-after",
          paramLabel = "DURATION",
          description = CLOSE_AFTER_DESCRIPTION)
      Duration closeAfter = DEFAULT_CLOSE_AFTER;

      @Option(
          names = "--keep",
          paramLabel = "N",
          description = "Drop the oldest closed cut-offs of the schedule beyond N. Default: 2.")
      int keepCount = 2;
    }

    @Override
    void changeCutoffs(AdminClient admin) {
      Daily daily = action.daily;
      CutoffSchedule schedule =
          daily == null
              ? null
              : new CutoffSchedule(
                  daily.timeOfDay, daily.zone, daily.closeAfter.toSeconds(), daily.keepCount);
      waitFor(admin, it -> it.requestCutoffSchedule(schedule));
      CutoffList result = admin.getTopology().ring().getCutoffs();
      output.printResult(putSchedule(Output.createObject(), result), () -> formatSchedule(result));
    }
  }

  @Command(
      name = "list",
      description = "Show the cut-offs, their states and the schedule.",
      footer = {"%nExample:", "  lumen cutoff list --json"})
  static final class ListCutoffs implements Runnable {
    @Mixin ConnectionOptions connection;
    @Mixin Output output;

    @Override
    public void run() {
      try (AdminClient admin = connection.connectAdminToMajority()) {
        List<CutoffInfo> cutoffs = admin.listCutoffs();
        CutoffList list = admin.getTopology().ring().getCutoffs();
        ObjectNode json = Output.createObject();
        ArrayNode array = json.putArray("cutoffs");
        cutoffs.forEach(cutoff -> array.add(encodeCutoff(cutoff)));
        output.printResult(
            list.schedule() == null ? json : putSchedule(json, list),
            () -> formatCutoffs(cutoffs) + "\n" + formatSchedule(list));
      }
    }
  }

  @Command(
      name = "close",
      description = {
        "Close a cut-off now, but not before its time, and wait until it can be read.",
        "Later readings no longer reach it."
      },
      footer = {"%nExample:", "  lumen cutoff close 2027-01-10T00:00+01:00"})
  static final class Close extends Change {
    @Parameters(paramLabel = "TIME", description = TIME_DESCRIPTION)
    Instant time;

    @Override
    void changeCutoffs(AdminClient admin) {
      waitFor(admin, it -> it.requestCutoffClose(time));
      CutoffInfo cutoff = getCutoff(admin, time);
      output.printResult(
          encodeCutoff(cutoff),
          () ->
              "The cut-off at %s is closed, with %,d records."
                  .formatted(time, cutoff.recordCount()));
    }
  }

  @Command(
      name = "drop",
      description = {
        "Drop a cut-off, and free its memory and disk space. A daily one must be past its time.",
        "Its values leave all disks within 10 minutes."
      },
      footer = {"%nExample:", "  lumen cutoff drop 2027-01-10T00:00+01:00"})
  static final class Drop extends Change {
    @Parameters(paramLabel = "TIME", description = TIME_DESCRIPTION)
    Instant time;

    @Override
    void changeCutoffs(AdminClient admin) {
      Instant listedTime = getCutoff(admin, time).time();
      waitFor(admin, it -> it.requestCutoffDrop(listedTime));
      output.printResult(
          Output.createObject().put("time", time.getEpochSecond()).put("state", "dropped"),
          () -> "The cut-off at %s is dropped.".formatted(time));
    }
  }

  private static ObjectNode encodeCutoff(CutoffInfo cutoff) {
    ObjectNode json =
        Output.createObject()
            .put("time", cutoff.time().getEpochSecond())
            .put("state", cutoff.state().getLabel())
            .put("record_count", cutoff.recordCount())
            .put("close_time", cutoff.closeTime().getEpochSecond())
            .put("daily", cutoff.isDaily());
    return cutoff.failure().isEmpty() ? json : json.put("failure", cutoff.failure());
  }

  private static ObjectNode putSchedule(ObjectNode json, CutoffList list) {
    Optional.ofNullable(list.schedule())
        .ifPresentOrElse(
            it ->
                json.putObject("schedule")
                    .put("daily", it.timeOfDay().toString())
                    .put("time_zone", it.zoneId())
                    .put("close_after_seconds", it.closeAfterSeconds())
                    .put("keep", it.keepCount())
                    .put("next_time", findNextTime(list, it).getEpochSecond()),
            () -> json.putNull("schedule"));
    return json;
  }

  /** A schedule skips a first time that is too near, and lists each later one in advance. */
  private static Instant findNextTime(CutoffList list, CutoffSchedule schedule) {
    long time = schedule.findTimeAfter(Instant.now().getEpochSecond());
    return Instant.ofEpochSecond(
        time > list.scheduledTime() || list.findCutoff(time) != null
            ? time
            : schedule.findTimeAfter(time));
  }

  private static String formatSchedule(CutoffList list) {
    return Optional.ofNullable(list.schedule())
        .map(
            it ->
                "Daily at %s %s, next at %s; each closes after %d s, and %d are kept."
                    .formatted(
                        it.timeOfDay(),
                        it.zoneId(),
                        findNextTime(list, it),
                        it.closeAfterSeconds(),
                        it.keepCount()))
        .orElse("There is no daily schedule.");
  }

  private static String formatCutoffs(List<CutoffInfo> cutoffs) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("TIME", "STATE", "RECORDS", "DETAIL"));
    for (CutoffInfo cutoff : cutoffs) {
      CutoffInfo.State state = cutoff.state();
      boolean isOpen = state == CutoffInfo.State.SCHEDULED || state == CutoffInfo.State.OPEN;
      rows.add(
          List.of(
              cutoff.time().toString(),
              state.getLabel(),
              state == CutoffInfo.State.CLOSED ? "%,d".formatted(cutoff.recordCount()) : "-",
              isOpen ? "closes at " + cutoff.closeTime() : Output.escapeText(cutoff.failure())));
    }
    return cutoffs.isEmpty() ? "There are no cut-offs." : Output.formatTable(rows);
  }
}
