package io.lumen.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.Locale;

/**
 * One line of a history: eight tab-separated fields, in the order of these components.
 *
 * @param startNanos a time before the request was sent, on one clock for the whole history
 * @param endNanos a time after its answer arrived
 * @param client who sent it; for an inspection, the replica
 * @param version what was written or returned. Its generation is {@link #UNKNOWN_GENERATION} in an
 *     answer that shows only a sequence or none, and in a delete of the current reading.
 * @param valueHash any 32-bit hash of the value, in hexadecimal; in a listing, its seconds of
 *     silence
 * @param outcome a write's outcome; for a read, {@code SAVED} is written as {@code OK}
 */
public record Operation(
    long startNanos,
    long endNanos,
    String client,
    Kind kind,
    String key,
    KeyVersion version,
    int valueHash,
    Outcome outcome) {
  static final long UNKNOWN_GENERATION = -1;

  /** An answer with no reading and no generation, or the version of a delete that names none. */
  static final KeyVersion NO_VERSION = createSequenceAnswer(Records.ABSENT);

  private static final int FIELD_COUNT = 8;
  private static final int HEXADECIMAL = 16;
  private static final String SUCCESS = "OK";

  /** The type of an operation. */
  public enum Kind {
    WRITE,
    READ,
    /** What one replica held once faults and load had stopped. Its value hash is not used. */
    INSPECT,
    DELETE,
    RESET,
    /** What a complete listing of silent keys said about one key; the sequence is -1 if nothing. */
    SILENT;

    boolean isMutation() {
      return this == WRITE || this == DELETE || this == RESET;
    }
  }

  /** Parses a line, or throws {@link IllegalArgumentException}. */
  public static Operation parse(String line) {
    String[] fields = line.split("\t", -1);
    if (fields.length != FIELD_COUNT) {
      throw new IllegalArgumentException(
          "expected %d tab-separated fields, but found %d".formatted(FIELD_COUNT, fields.length));
    }
    Kind kind = Kind.valueOf(fields[3].toUpperCase(Locale.ROOT));
    var operation =
        new Operation(
            Long.parseLong(fields[0]),
            Long.parseLong(fields[1]),
            fields[2],
            kind,
            fields[4],
            parseVersion(kind, fields[5]),
            Integer.parseUnsignedInt(fields[6], HEXADECIMAL),
            fields[7].equals(SUCCESS) ? Outcome.SAVED : Outcome.valueOf(fields[7]));
    if (operation.endNanos < operation.startNanos) {
      throw new IllegalArgumentException("the end precedes the start");
    }
    return operation;
  }

  private static KeyVersion parseVersion(Kind kind, String text) {
    if (kind == Kind.RESET) {
      if (!text.endsWith(":none")) {
        throw new IllegalArgumentException(
            "the version of a reset must be GENERATION:none, but is '%s'".formatted(text));
      }
      return KeyVersion.parseText("version", text);
    } else if (kind != Kind.WRITE && text.equals(Long.toString(Records.ABSENT))) {
      return NO_VERSION;
    } else if (!kind.isMutation() && text.contains(":")) {
      return KeyVersion.parseText("version", text);
    }
    KeyVersion written = KeyVersion.parseWritten("version", text);
    return kind.isMutation()
        ? new KeyVersion(written.generation(), written.sequence(), kind == Kind.DELETE)
        : createSequenceAnswer(written.sequence());
  }

  /** Returns the version of an answer that shows {@code sequence}, but not its generation. */
  static KeyVersion createSequenceAnswer(long sequence) {
    return new KeyVersion(UNKNOWN_GENERATION, sequence, false);
  }

  /** Returns the line, without its terminator. */
  public String format() {
    return String.join(
        "\t",
        Long.toString(startNanos),
        Long.toString(endNanos),
        client,
        kind.name().toLowerCase(Locale.ROOT),
        key,
        formatVersion(),
        Integer.toHexString(valueHash),
        !kind.isMutation() && outcome.isAcknowledged() ? SUCCESS : outcome.name());
  }

  String formatVersion() {
    if (!hasGeneration() || (kind.isMutation() && version.generation() == 0)) {
      return Long.toString(version.sequence());
    }
    return kind == Kind.DELETE
        ? version.generation() + ":" + version.sequence()
        : version.toString();
  }

  Operation withResult(long newEndNanos, Outcome newOutcome) {
    return new Operation(
        startNanos, newEndNanos, client, kind, key, version, valueHash, newOutcome);
  }

  boolean hasGeneration() {
    return version.generation() != UNKNOWN_GENERATION;
  }

  /** Returns the version, in generation 0 if its generation is unknown. */
  KeyVersion getLowestVersion() {
    return hasGeneration() ? version : new KeyVersion(0, version.sequence(), false);
  }

  long getSilenceNanos() {
    return SECONDS.toNanos(Integer.toUnsignedLong(valueHash));
  }

  /** Returns whether this write has the value of {@code answer}; only a read shows a value. */
  boolean hasValueOf(Operation answer) {
    return answer.kind != Kind.READ || valueHash == answer.valueHash;
  }

  /** Returns whether a quorum has answered; for an inspection, its replica. */
  boolean isDecided() {
    return !outcome.isRefusal()
        && outcome != Outcome.TIMEOUT
        && (kind.isMutation() || outcome != Outcome.CONFLICT);
  }
}
