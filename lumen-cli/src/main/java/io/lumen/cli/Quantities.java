package io.lumen.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the times, durations and sizes of options. */
final class Quantities {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,15}(?:\\.\\d{1,9})?) ?([a-z]*)");
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "", Duration.ofSeconds(1).toNanos(),
          "ms", Duration.ofMillis(1).toNanos(),
          "s", Duration.ofSeconds(1).toNanos(),
          "m", Duration.ofMinutes(1).toNanos(),
          "h", Duration.ofHours(1).toNanos(),
          "d", Duration.ofDays(1).toNanos());
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

  private Quantities() {}

  static Duration parseDuration(String text) {
    String expected = "seconds, or a number with the unit ms, s, m, h or d";
    return Duration.ofNanos(
        parseQuantity(text, NANOS_BY_UNIT).orElseThrow(() -> createError(expected, text)));
  }

  /** Takes Unix seconds too, because JSON shows those. */
  static Instant parseTime(String text) {
    String expected = "a time in whole seconds with an offset, such as 2027-01-10T00:00+01:00";
    try {
      Instant time =
          text.matches("\\d{10}")
              ? Instant.ofEpochSecond(Long.parseLong(text))
              : OffsetDateTime.parse(text).toInstant();
      if (time.equals(Instant.ofEpochSecond(time.getEpochSecond()))) {
        return time;
      }
    } catch (DateTimeParseException e) {
      throw createError(expected, text);
    }
    throw createError(expected, text);
  }

  static long parseByteCount(String text) {
    String expected = "bytes, or a number with the unit k, m, g or t";
    return parseQuantity(text.replaceFirst("(?i)(?<=[kmgt])i?b$", ""), BYTES_BY_UNIT)
        .orElseThrow(() -> createError(expected, text));
  }

  private static OptionalLong parseQuantity(String text, Map<String, Long> factorsByUnit) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2)) : null;
    if (factor == null) {
      return OptionalLong.empty();
    }
    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
    // The bound leaves room to add the value to a clock reading.
    return value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / 2)) > 0
        ? OptionalLong.empty()
        : OptionalLong.of(value.longValue());
  }

  private static IllegalArgumentException createError(String expected, String text) {
    return new IllegalArgumentException("expected %s, but got '%s'".formatted(expected, text));
  }
}
