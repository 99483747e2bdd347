package io.lumen.ring;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An operator's change of the {@link CutoffList}. Fields that its kind does not use are 0 or null.
 *
 * @param time in Unix seconds
 * @param schedule null to end the schedule
 */
public record CutoffRequest(
    Kind kind, long time, long closeAfterSeconds, @Nullable CutoffSchedule schedule) {
  static final long MAX_TIME = 0xFFFF_FFFEL;

  /** Ordinals are wire codes: append only. */
  public enum Kind {
    CREATE,
    SCHEDULE,
    CLOSE,
    DROP
  }

  /** Throws {@link IllegalArgumentException} if an argument is out of range. */
  public CutoffRequest {
    CutoffSchedule.checkCloseAfter(closeAfterSeconds);
    if (time < 0 || time > MAX_TIME) {
      throw new IllegalArgumentException(
          "time must be in Unix seconds, from 0 to %d, but is %d".formatted(MAX_TIME, time));
    }
  }

  /** Returns the arguments of the command {@code lumen cutoff} that identify this request. */
  public String describe() {
    if (kind != Kind.SCHEDULE) {
      return kind.name().toLowerCase(Locale.ROOT) + " " + time;
    }
    return schedule == null
        ? "schedule --end"
        : "schedule --daily %s --time-zone %s --keep %d"
            .formatted(schedule.timeOfDay(), schedule.zoneId(), schedule.keepCount());
  }

  @SuppressWarnings("EnumOrdinal") // Ordinals are the wire codes.
  public ByteBuffer encode() {
    var sink = new ByteSink().putByte(kind.ordinal()).putLong(time).putLong(closeAfterSeconds);
    if (schedule != null) {
      schedule.encode(sink);
    }
    return sink.toBuffer();
  }

  public static CutoffRequest decode(ByteSource source) {
    try {
      return new CutoffRequest(
          source.getEnum(Kind.values()),
          source.getLong(),
          source.getLong(),
          source.hasRemaining() ? CutoffSchedule.decode(source) : null);
    } catch (IllegalArgumentException e) {
      throw new ProtocolException("Invalid cut-off request: " + e.getMessage());
    }
  }
}
