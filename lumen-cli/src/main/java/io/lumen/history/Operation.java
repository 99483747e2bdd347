package io.lumen.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import java.util.Locale;

/**
 * One line of a history: eight tab-separated fields, in the order of these components.
 *
 * @param startNanos a time before the request was sent, on one clock for the whole history
 * @param endNanos a time after its answer arrived
 * @param client who sent it; for an inspection, the replica
 * @param sequence what was written or returned; -1 for no version, and in a reset or a delete of
 *     the current reading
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
    long sequence,
    int valueHash,
    Outcome outcome) {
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
    var operation =
        new Operation(
            Long.parseLong(fields[0]),
            Long.parseLong(fields[1]),
            fields[2],
            Kind.valueOf(fields[3].toUpperCase(Locale.ROOT)),
            fields[4],
            Long.parseLong(fields[5]),
            Integer.parseUnsignedInt(fields[6], HEXADECIMAL),
            fields[7].equals(SUCCESS) ? Outcome.SAVED : Outcome.valueOf(fields[7]));
    if (operation.endNanos < operation.startNanos || operation.sequence < Records.ABSENT) {
      throw new IllegalArgumentException("the end precedes the start, or the sequence is below -1");
    }
    return operation;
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
        Long.toString(sequence),
        Integer.toHexString(valueHash),
        !kind.isMutation() && isSuccess() ? SUCCESS : outcome.name());
  }

  Operation withResult(long newEndNanos, Outcome newOutcome) {
    return new Operation(
        startNanos, newEndNanos, client, kind, key, sequence, valueHash, newOutcome);
  }

  boolean hasSequence() {
    return sequence != Records.ABSENT;
  }

  long getSilenceNanos() {
    return SECONDS.toNanos(Integer.toUnsignedLong(valueHash));
  }

  /**
   * Returns whether this is a write of the answer's sequence that began before the answer ended.
   */
  boolean mayExplain(Operation answer) {
    return kind == Kind.WRITE && sequence == answer.sequence && startNanos <= answer.endNanos;
  }

  boolean isSuccess() {
    return outcome.isAcknowledged();
  }

  boolean isRefused() {
    return outcome == Outcome.UNAVAILABLE || outcome == Outcome.OVERLOADED;
  }
}
