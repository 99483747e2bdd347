package io.lumen.cli;

import static java.util.Objects.requireNonNullElse;

import io.lumen.backup.ColumnMapping;
import io.lumen.backup.SequenceFormat;
import io.lumen.backup.TimeFormat;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options with which import reads a file that has columns of its own. */
final class ColumnOptions {
  @Option(
      names = "--key-column",
      paramLabel = "COLUMN",
      split = ",",
      description =
          "The key's column, by name or by number from 1. Several are joined with a colon."
              + " Default: key.")
  @Nullable List<String> keyColumns;

  @Option(
      names = "--sequence-column",
      paramLabel = "COLUMN",
      split = ",",
      description = "The sequence's column. Several are joined with a space. Default: sequence.")
  @Nullable List<String> sequenceColumns;

  @Option(
      names = "--value-column",
      paramLabel = "COLUMN",
      description = "The value's column. Default: value.")
  @Nullable String valueColumn;

  @Option(
      names = "--generation-column",
      paramLabel = "COLUMN",
      description =
          "The generation's column, in Unix milliseconds; an empty cell is 0. A sequence may also"
              + " be GENERATION:SEQUENCE. Default: lumen_generation or generation, if present.")
  @Nullable String generationColumn;

  @Option(
      names = "--time-format",
      paramLabel = "PATTERN",
      description =
          "Read the sequence as a time, and store its Unix milliseconds: iso, or a Java"
              + " DateTimeFormatter pattern such as 'dd/MM/yyyy HH:mm'.")
  @Nullable String timePattern;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times with no offset, such as Europe/Paris. Default: UTC.")
  @Nullable ZoneId timeZone;

  /** Returns null if none of the options is given. */
  @Nullable ColumnMapping toMapping() {
    if (Stream.of(keyColumns, sequenceColumns, valueColumn, generationColumn, timePattern, timeZone)
        .allMatch(Objects::isNull)) {
      return null;
    }
    SequenceFormat sequenceFormat = createSequenceFormat();
    try {
      return new ColumnMapping(
          requireNonNullElse(keyColumns, List.of("key")),
          requireNonNullElse(sequenceColumns, List.of("sequence")),
          requireNonNullElse(valueColumn, "value"),
          generationColumn,
          sequenceFormat);
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), ExitCode.USAGE);
    }
  }

  private SequenceFormat createSequenceFormat() {
    if (timePattern == null) {
      if (timeZone != null || (sequenceColumns != null && sequenceColumns.size() > 1)) {
        throw new CommandException(
            "--time-zone and several sequence columns need --time-format", ExitCode.USAGE);
      }
      return SequenceFormat.INTEGER;
    }
    if (timeZone != null && TimeFormat.isAbbreviation(timeZone)) {
      throw new CommandException(
          "--time-zone %s is ambiguous in summer; give a region such as Europe/Paris, or an offset such as +01:00"
              .formatted(timeZone),
          ExitCode.USAGE);
    }
    try {
      return new TimeFormat(
          timePattern, requireNonNullElse(timeZone, ZoneOffset.UTC), InstantSource.system());
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          "--time-format '%s' is invalid: %s".formatted(timePattern, e.getMessage()),
          ExitCode.USAGE);
    }
  }
}
