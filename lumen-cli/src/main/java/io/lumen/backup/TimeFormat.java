package io.lumen.backup;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.OFFSET_SECONDS;
import static java.util.Objects.requireNonNullElse;

import io.lumen.protocol.WriterTimes;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a date and time as a sequence in Unix milliseconds. */
public final class TimeFormat implements SequenceFormat {
  private static final String ISO_NAME = "iso";
  static final DateTimeFormatter ISO_FORMATTER = createFormatter(ISO_NAME);

  /** The zone database has these as regions, which apply daylight saving time in summer. */
  private static final Set<String> ABBREVIATED_REGIONS = Set.of("CET", "EET", "MET", "WET");

  private final String pattern;
  private final DateTimeFormatter formatter;
  private final ZoneId defaultZone;
  private final InstantSource clock;

  /**
   * Creates the format.
   *
   * @param pattern {@code iso}, or a {@link DateTimeFormatter} pattern
   * @param defaultZone applies to a time that has neither an offset nor a zone
   * @param clock limits the times, because one in the future supersedes every reading until then
   * @throws IllegalArgumentException if the pattern is malformed
   */
  public TimeFormat(String pattern, ZoneId defaultZone, InstantSource clock) {
    this.clock = clock;
    this.pattern = pattern;
    this.defaultZone = defaultZone;
    formatter = createFormatter(pattern);
  }

  private static DateTimeFormatter createFormatter(String pattern) {
    var builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    if (pattern.equalsIgnoreCase(ISO_NAME)) {
      builder
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXX][X]['['VV']']");
    } else {
      builder.appendPattern(pattern);
    }
    return builder.toFormatter(Locale.ENGLISH);
  }

  @Override
  public boolean matchesSyntax(String text) {
    return findFields(normalizeSpaces(text)) != null;
  }

  @Override
  public Sequence parseSequence(String text) {
    String normalized = normalizeSpaces(text);
    TemporalAccessor fields = findFields(normalized);
    if (fields == null) {
      throw new IllegalArgumentException(
          "the sequence %s is not %s".formatted(Row.quote(text), describeSyntax()));
    }
    try {
      checkZone(fields, normalized);
      List<Instant> instants = resolveInstants(fields, formatter.parse(normalized));
      long unixMillis = instants.getLast().toEpochMilli();
      checkRange(unixMillis);
      return new Sequence(Long.toString(unixMillis), instants.size() > 1);
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "the time %s is invalid for --time-format '%s': %s"
              .formatted(
                  Row.quote(text), pattern, requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }

  @Override
  public String describeSyntax() {
    return "a time that matches --time-format '%s'".formatted(pattern);
  }

  /** Current locale data put a narrow no-break space before AM and PM. */
  private static String normalizeSpaces(String text) {
    return Row.trim(text.replace('\u202F', ' '));
  }

  /** Returns the fields as they are written, or null unless the pattern matches the whole text. */
  private @Nullable TemporalAccessor findFields(String text) {
    var position = new ParsePosition(0);
    try {
      TemporalAccessor fields = formatter.parseUnresolved(text, position);
      return position.getIndex() == text.length() ? fields : null;
    } catch (DateTimeException e) {
      return null; // An offset that is out of range.
    }
  }

  /** Returns whether the ID reads as a fixed offset, but is a region's. */
  public static boolean isAbbreviation(ZoneId zone) {
    return ABBREVIATED_REGIONS.contains(zone.getId());
  }

  /** The formatter maps a zone's name or abbreviation to one of the regions that use it. */
  private static void checkZone(TemporalAccessor fields, String text) {
    ZoneId zone = fields.query(TemporalQueries.zoneId());
    if (zone != null
        && !(zone instanceof ZoneOffset)
        && !fields.isSupported(OFFSET_SECONDS)
        && (isAbbreviation(zone)
            || !text.toLowerCase(Locale.ROOT).contains(zone.getId().toLowerCase(Locale.ROOT)))) {
      throw new DateTimeException(
          "its zone abbreviation is ambiguous; use an offset (XXX) or a region (VV), or put the abbreviation in quotes"
              + " in the pattern and give its offset as --time-zone");
    }
  }

  private void checkRange(long unixMillis) {
    if (unixMillis < 0) {
      throw new DateTimeException("a sequence cannot be before 1970");
    }
    if (unixMillis / 1000 > WriterTimes.computeLimit(clock.millis())) {
      throw new DateTimeException(
          "%s is over a minute in the future, and would supersede every reading until then; check --time-zone"
              .formatted(Instant.ofEpochMilli(unixMillis)));
    }
  }

  /** Returns the instant, or in ascending order the two instants of a repeated local time. */
  private List<Instant> resolveInstants(TemporalAccessor fields, TemporalAccessor resolved) {
    LocalDateTime dateTime = resolveDate(fields, resolved).atTime(resolveTime(resolved));
    if (resolved.isSupported(OFFSET_SECONDS)) {
      return List.of(dateTime.toInstant(ZoneOffset.from(resolved)));
    }
    ZoneId zone = requireNonNullElse(resolved.query(TemporalQueries.zone()), defaultZone);
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(dateTime);
    if (offsets.isEmpty()) {
      throw new DateTimeException("a clock change in %s skips it".formatted(zone));
    }
    return offsets.stream().map(dateTime::toInstant).toList();
  }

  /**
   * The default resolver style is needed for 24:00, but it also turns 30 February into the 28th.
   */
  private static LocalDate resolveDate(TemporalAccessor fields, TemporalAccessor resolved) {
    LocalDate date = resolved.query(TemporalQueries.localDate());
    if (date == null) {
      throw new DateTimeException("the pattern needs a year (yyyy), a month (MM) and a day (dd)");
    }
    if (fields.isSupported(ChronoField.CLOCK_HOUR_OF_DAY)
        && fields.getLong(ChronoField.CLOCK_HOUR_OF_DAY) == 24
        && resolveTime(resolved).equals(LocalTime.MIDNIGHT)) {
      throw new DateTimeException(
          "with kk, 24:00 may be the start or the end of the day; HH reads it as the end");
    }
    boolean isEndOfDay = fields.isSupported(HOUR_OF_DAY) && fields.getLong(HOUR_OF_DAY) == 24;
    LocalDate writtenDate = isEndOfDay ? date.minusDays(1) : date;
    if (fields.isSupported(DAY_OF_MONTH)
        && fields.getLong(DAY_OF_MONTH) != writtenDate.getDayOfMonth()) {
      throw new DateTimeException("that month has %d days".formatted(writtenDate.lengthOfMonth()));
    }
    return date;
  }

  private static LocalTime resolveTime(TemporalAccessor resolved) {
    LocalTime time = resolved.query(TemporalQueries.localTime());
    if (time == null
        && Stream.of(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && resolved.isSupported(field))) {
      throw new DateTimeException("the hour is ambiguous; use HH, or hh with a for AM and PM");
    }
    return requireNonNullElse(time, LocalTime.MIDNIGHT);
  }
}
