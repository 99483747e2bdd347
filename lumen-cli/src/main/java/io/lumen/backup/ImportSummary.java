package io.lumen.backup;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** The final results of an import's rows so far. Thread-safe. */
public final class ImportSummary {
  private static final int MAX_REPORTED_LINES = 10;

  /** What happened to one row. After a conflict, the stored version stays. */
  enum Result {
    SAVED(""),
    /** A higher sequence or generation is stored. */
    SUPERSEDED(""),
    VALUE_CONFLICT("the sequence is already stored with a different value"),
    ORDER_CONFLICT(
        "a different version is stored, and the order is unknown, because a generation is a reset"
            + " count (1 to 31) or the row is from an unconverted directory; if the file is from"
            + " this cluster, and that has had no recover since, add --trust-generations"),
    TIME_CONFLICT(
        "the local time is ambiguous, because a clock change makes it occur twice, and the key has"
            + " no later reading, or only one after a cut-off that is not closed; import these rows"
            + " with offsets, or with their offset as --time-zone"),
    FUTURE_GENERATION(
        "the generation is over one day ahead of the clock; check that clock, or write the reading"
            + " with a correct generation"),
    SEQUENCE_CONFLICT(
        "--time-format makes the time the sequence, which would replace a later reading, or block"
            + " a meter whose sequences are not Unix milliseconds; import these rows with the"
            + " meter's own sequences, and their Unix seconds in a column named time");

    /** Empty unless this is a conflict. */
    private final String conflictCause;

    Result(String conflictCause) {
      this.conflictCause = conflictCause;
    }
  }

  private final long[] countsByResult = new long[Result.values().length];
  private final Map<Result, TreeSet<Long>> firstLinesByConflict = new EnumMap<>(Result.class);

  synchronized void addResult(ImportRow row, Result result) {
    countsByResult[result.ordinal()] += row.rowCount();
    if (!result.conflictCause.isEmpty()) {
      TreeSet<Long> lines = firstLinesByConflict.computeIfAbsent(result, _ -> new TreeSet<>());
      lines.add(row.lineNumber());
      if (lines.size() > MAX_REPORTED_LINES) {
        lines.removeLast();
      }
    }
  }

  public synchronized long getRecordCount() {
    return LongStream.of(countsByResult).sum();
  }

  public synchronized long getSavedCount() {
    return countsByResult[Result.SAVED.ordinal()];
  }

  public synchronized long getSupersededCount() {
    return countsByResult[Result.SUPERSEDED.ordinal()];
  }

  public synchronized long getConflictCount() {
    return getRecordCount() - getSavedCount() - getSupersededCount();
  }

  /** Returns one message for each kind of conflict, with its lowest line numbers. */
  public synchronized List<String> describeConflicts() {
    List<String> messages = new ArrayList<>();
    firstLinesByConflict.forEach(
        (result, lines) ->
            messages.add(
                "CONFLICT, first on lines %s: %s.".formatted(lines, result.conflictCause)));
    return messages;
  }
}
