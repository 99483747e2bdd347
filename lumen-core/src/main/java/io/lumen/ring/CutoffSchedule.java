package io.lumen.ring;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.ProtocolException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;

/**
 * One cut-off on each day of a time zone. A time of day that a clock change skips moves ahead by
 * the length of the gap, and of one that occurs twice, the first counts.
 *
 * @param zoneId text, because a client must decode the ring also if its JDK lacks that zone
 * @param closeAfterSeconds from each cut-off's time to the start of its closing
 * @param keepCount how many closed cut-offs of the schedule stay
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard hidden tag.
public record CutoffSchedule(
    LocalTime timeOfDay, String zoneId, long closeAfterSeconds, int keepCount) {
  private static final long DAY_SECONDS = TimeUnit.DAYS.toSeconds(1);
  private static final long MAX_CLOSE_AFTER_SECONDS = 30 * DAY_SECONDS;

  /** Throws {@link IllegalArgumentException} if an argument is out of range. */
  public CutoffSchedule {
    timeOfDay = timeOfDay.withNano(0);
    checkCloseAfter(closeAfterSeconds);
    if (keepCount < 1 || keepCount > CutoffList.MAX_COUNT) {
      throw new IllegalArgumentException(
          "keep must be 1 to %d, but is %d".formatted(CutoffList.MAX_COUNT, keepCount));
    }
  }

  public CutoffSchedule(LocalTime timeOfDay, ZoneId zone, long closeAfterSeconds, int keepCount) {
    this(timeOfDay, zone.getId(), closeAfterSeconds, keepCount);
  }

  /** Returns whether this JDK can resolve the zone, as {@link #findTimeAfter} requires. */
  public boolean hasKnownZone() {
    try {
      return !ZoneId.of(zoneId).getId().isEmpty();
    } catch (DateTimeException e) {
      return false;
    }
  }

  /** Throws {@link IllegalArgumentException} unless a closing may be delayed by this much. */
  public static void checkCloseAfter(long seconds) {
    if (seconds < 0 || seconds > MAX_CLOSE_AFTER_SECONDS) {
      throw new IllegalArgumentException(
          "close-after must be 0 to %d s (30 days), but is %d s"
              .formatted(MAX_CLOSE_AFTER_SECONDS, seconds));
    }
  }

  /** Returns the first cut-off time after {@code unixSeconds}. */
  public long findTimeAfter(long unixSeconds) {
    ZoneId zone = ZoneId.of(zoneId);
    // A zone's date differs from that of UTC by a day at most.
    for (long day = Math.floorDiv(unixSeconds, DAY_SECONDS) - 2; ; day++) {
      long time = LocalDate.ofEpochDay(day).atTime(timeOfDay).atZone(zone).toEpochSecond();
      if (time > unixSeconds) {
        return time;
      }
    }
  }

  /**
   * @hidden
   */
  public void encode(ByteSink sink) {
    sink.putInt(timeOfDay.toSecondOfDay()).putString(zoneId);
    sink.putLong(closeAfterSeconds).putInt(keepCount);
  }

  /**
   * @hidden
   */
  public static CutoffSchedule decode(ByteSource source) {
    try {
      return new CutoffSchedule(
          LocalTime.ofSecondOfDay(source.getInt()),
          source.getString(),
          source.getLong(),
          source.getInt());
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new ProtocolException("Invalid cut-off schedule: " + e.getMessage());
    }
  }
}
