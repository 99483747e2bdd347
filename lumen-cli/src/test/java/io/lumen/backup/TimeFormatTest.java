package io.lumen.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lumen.backup.SequenceFormat.Sequence;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeFormatTest {
  /** In 2026, its clocks skip 02:00 to 03:00 on 29 March, and repeat that hour on 25 October. */
  private static final ZoneId ZONE = ZoneId.of("Europe/Paris");

  static final InstantSource CLOCK = InstantSource.fixed(Instant.parse("2026-12-01T00:00:00Z"));

  private static Sequence parseSequence(String pattern, String text) {
    return new TimeFormat(pattern, ZONE, CLOCK).parseSequence(text);
  }

  private static Sequence createSequence(Instant instant, boolean isRepeatedTime) {
    return new Sequence(Long.toString(instant.toEpochMilli()), isRepeatedTime);
  }

  @ParameterizedTest
  @CsvSource({
    "iso, 2026-10-25T02:30, 2026-10-25T01:30:00Z",
    "yyyy-MM-dd HH:mm VV, 2026-11-01 01:00 America/New_York, 2026-11-01T06:00:00Z"
  })
  void marksARepeatedLocalTime(String pattern, String text, Instant laterInstant) {
    assertThat(parseSequence(pattern, text)).isEqualTo(createSequence(laterInstant, true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          iso                  | 2026-01-05T10:20:30.250Z              | 2026-01-05T10:20:30.250Z
          iso                  | 2026-01-05 10:20:30.1234567           | 2026-01-05T09:20:30.123Z
          iso                  | 2026-01-05T10:20-0530                 | 2026-01-05T15:50:00Z
          iso                  | 2026-01-05 10:20:30+03                | 2026-01-05T07:20:30Z
          iso                  | 2026-01-05                            | 2026-01-04T23:00:00Z
          iso                  | 2026-10-25T03:00                      | 2026-10-25T02:00:00Z
          iso                  | 2026-12-01T00:01Z                     | 2026-12-01T00:01:00Z
          iso                  | 2026-10-25T02:30+01:00[Europe/Paris]  | 2026-10-25T01:30:00Z
          iso                  | 2026-03-29T02:30+01:00                | 2026-03-29T01:30:00Z
          dd/MM/yyyy HH:mm     | 28/02/2026 24:00                      | 2026-02-28T23:00:00Z
          dd-MMM-yy h:mm a     | 05-JAN-26 1:05\u202Fpm                | 2026-01-05T12:05:00Z
          yyyyMMddHHmm         | 202607011200                          | 2026-07-01T10:00:00Z
          yyyy-MM-dd HH:mm VV  | 2026-07-01 12:00 Asia/Tokyo           | 2026-07-01T03:00:00Z
          yyyy-MM-dd HH:mm z   | 2026-07-01 12:00 UTC                  | 2026-07-01T12:00:00Z
          yyyy-MM-dd HH:mm z   | 2026-07-01 12:00 GMT                  | 2026-07-01T12:00:00Z
          yyyy-MM-dd HH:mm z   | 2026-07-01 12:00 GMT+02:00            | 2026-07-01T10:00:00Z
          """)
  void parsesTimeAsUnixMillis(String pattern, String text, Instant expected) {
    assertThat(parseSequence(pattern, text)).isEqualTo(createSequence(expected, false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          iso              | 2026-03-29T02:30 | a clock change in Europe/Paris skips it
          iso              | 2026-02-30T00:00 | that month has 28 days
          iso              | 1969-12-31T00:00 | before 1970
          iso              | 9999-12-31 23:59 | in the future
          iso              | 2026-12-01 01:02 | in the future
          dd.MM.yy         | 31.12.99         | 2099-12-30T23:00:00Z is over a minute in the future
          iso              | +999999999-01-01 | overflow
          iso              | 01/02/2026       | is not a time that matches --time-format
          MM/dd/yyyy       | 28/02/2026       | MonthOfYear
          dd/MM/yyyy       | 01/02/2026 10:00 | is not a time that matches --time-format
          dd/mm/yyyy       | 01/02/2026       | a month (MM)
          YYYY-MM-dd       | 2026-01-02       | a year (yyyy)
          yyyy-MM-dd hh:mm | 2026-01-02 03:00 | the hour is ambiguous
          yyyy-MM-dd kk:mm | 2026-01-02 24:00 | the start or the end of the day
          yyyy-MM-dd z     | 2026-07-01 IST   | abbreviation is ambiguous
          yyyy-MM-dd z     | 2026-07-01 CET   | abbreviation is ambiguous
          yyyy-MM-dd z     | 2026-07-01 MST   | abbreviation is ambiguous
          yyyy-MM-dd VV    | 2026-07-01 CET   | abbreviation is ambiguous
          """)
  void namesTheCauseOfARejection(String pattern, String text, String expectedCause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseSequence(pattern, text))
        .withMessageContainingAll(text, expectedCause);
  }

  @Property(seed = "1")
  void isoTimeWithAnyOffsetRoundTrips(
      @ForAll @LongRange(max = 200_000_000_000_000L) long unixMillis,
      @ForAll @IntRange(min = -18 * 60, max = 18 * 60) int offsetMinutes) {
    var offset = ZoneOffset.ofTotalSeconds(60 * offsetMinutes);
    String text = Instant.ofEpochMilli(unixMillis).atOffset(offset).toString();
    var format = new TimeFormat("iso", ZONE, InstantSource.fixed(Instant.ofEpochMilli(unixMillis)));

    assertThat(format.parseSequence(text))
        .isEqualTo(new Sequence(Long.toString(unixMillis), false));
  }
}
