package io.lumen.ring;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A ring's entry for one cut-off: each key's highest version whose time is at most {@code time}.
 * Times are Unix seconds.
 *
 * @param closeTime when the closing begins without a request, unless an outage postpones it. A
 *     daily cut-off that closed many hours late has the end of its closing.
 * @param createdEpoch the epoch that listed it, and no other cut-off
 * @param isDaily whether the schedule has created it, and will drop it
 * @param storedState never {@code SCHEDULED}; see {@link #getState}
 * @param failure the cause of {@code FAILED}, and otherwise empty
 * @param recordCount the readings of a closed cut-off, and otherwise 0
 * @param attempts in the order of their partitions. Once the closing has ended they are final. A
 *     failed cut-off has those of the partitions that can be read.
 */
public record Cutoff(
    long time,
    long closeTime,
    int createdEpoch,
    boolean isDaily,
    State storedState,
    String failure,
    long recordCount,
    List<Attempt> attempts) {

  /** Ordinals are stored: append only. */
  public enum State {
    SCHEDULED,
    OPEN,
    CLOSING,
    CLOSED,
    FAILED;

    /** Returns the name that commands and JSON show. */
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One run's task to compute the result of some partitions. It computes each at most once.
   *
   * @param epoch the one that assigned it, which identifies the result of a partition
   */
  public record Attempt(PartitionRange range, int epoch, long ownerRunId) {}

  public Cutoff {
    attempts = List.copyOf(attempts);
  }

  public static Cutoff createOpen(long time, long closeTime, int epoch, boolean isDaily) {
    return new Cutoff(time, closeTime, epoch, isDaily, State.OPEN, "", 0, List.of());
  }

  /** Returns the state at a clock reading. Homes treat a scheduled cut-off like an open one. */
  public State getState(long nowUnixMillis) {
    return storedState == State.OPEN && nowUnixMillis / 1000 < time ? State.SCHEDULED : storedState;
  }

  /** Returns whether its result is not final yet. */
  public boolean isUnclosed() {
    return storedState == State.OPEN || storedState == State.CLOSING;
  }

  /** Returns whether some or all partitions can be read. */
  public boolean hasResult() {
    return !isUnclosed() && !attempts.isEmpty();
  }

  /** Returns the parts of {@code range} that can be read, in order. */
  public List<PartitionRange> findReadableRanges(PartitionRange range) {
    return attempts.stream()
        .map(Attempt::range)
        .filter(it -> !isUnclosed() && it.first() <= range.last() && it.last() >= range.first())
        .map(
            it ->
                new PartitionRange(
                    Math.max(it.first(), range.first()), Math.min(it.last(), range.last())))
        .toList();
  }

  /** Returns whether it has failed without a result, and its time is after {@code unixSeconds}. */
  public boolean isRetryable(long unixSeconds) {
    return storedState == State.FAILED && attempts.isEmpty() && time > unixSeconds;
  }

  public boolean isReadable(int partition) {
    return !isUnclosed() && findAttempt(partition) != null;
  }

  public @Nullable Attempt findAttempt(int partition) {
    int low = 0;
    int high = attempts.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      PartitionRange range = attempts.get(middle).range();
      if (partition < range.first()) {
        high = middle - 1;
      } else if (partition > range.last()) {
        low = middle + 1;
      } else {
        return attempts.get(middle);
      }
    }
    return null;
  }

  public Cutoff withCloseTime(long newCloseTime) {
    return new Cutoff(
        time, newCloseTime, createdEpoch, isDaily, storedState, failure, recordCount, attempts);
  }

  public Cutoff markClosing(List<Attempt> newAttempts) {
    return new Cutoff(time, closeTime, createdEpoch, isDaily, State.CLOSING, "", 0, newAttempts);
  }

  public Cutoff markClosed(long readingCount) {
    return new Cutoff(
        time, closeTime, createdEpoch, isDaily, State.CLOSED, "", readingCount, attempts);
  }

  /** {@code readableAttempts} are those whose whole result two homes have stored. */
  public Cutoff markFailed(String cause, List<Attempt> readableAttempts) {
    return new Cutoff(
        time, closeTime, createdEpoch, isDaily, State.FAILED, cause, 0, readableAttempts);
  }

  /** Returns a sentence that names the state, and the cause of a failure. */
  public String describeState(long nowUnixMillis) {
    return "the cut-off at %s is %s%s"
        .formatted(
            formatTime(time),
            getState(nowUnixMillis).getLabel(),
            failure.isEmpty() ? "" : ": " + failure);
  }

  public static String describeAbsence(long time) {
    return "there is no cut-off at %s; it was dropped, or never scheduled"
        .formatted(formatTime(time));
  }

  /** Commands name a cut-off in one form, and RESP and HTTP in the other. */
  private static String formatTime(long time) {
    return time < 0 || time > CutoffRequest.MAX_TIME
        ? Long.toString(time)
        : "%sZ (%d)".formatted(LocalDateTime.ofEpochSecond(time, 0, ZoneOffset.UTC), time);
  }

  @SuppressWarnings("EnumOrdinal") // Ordinals are the stored codes.
  public void encode(ByteSink sink) {
    sink.putLong(time).putLong(closeTime).putInt(createdEpoch).putBoolean(isDaily);
    sink.putByte(storedState.ordinal()).putString(failure).putLong(recordCount);
    PartitionRange.encodeRanges(sink, attempts.stream().map(Attempt::range).toList());
    attempts.forEach(attempt -> sink.putInt(attempt.epoch()).putLong(attempt.ownerRunId()));
  }

  public static Cutoff decode(ByteSource source) {
    return new Cutoff(
        source.getLong(),
        source.getLong(),
        source.getInt(),
        source.getBoolean(),
        source.getEnum(State.values()),
        source.getString(),
        source.getLong(),
        PartitionRange.decodeRanges(source).stream()
            .map(range -> new Attempt(range, source.getInt(), source.getLong()))
            .toList());
  }

  static List<Cutoff> decodeList(ByteSource source) {
    return Stream.generate(() -> decode(source)).limit(source.getCount()).toList();
  }
}
