package io.gridfold.input.text;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.GenerationMode;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class TimesTest {
  private static final long YEAR_9999_SECONDS = 253_370_764_800L;

  @Property(tries = 10_000)
  void readsWhatJavaTimeWrites(
      @ForAll @LongRange(min = -1_000_000, max = YEAR_9999_SECONDS) long seconds,
      @ForAll @IntRange(max = 999_999_999) int nanos,
      @ForAll @IntRange(min = -1080, max = 1080) int offsetMinutes) {
    Instant time = Instant.ofEpochSecond(seconds, nanos);
    var local = time.atOffset(ZoneOffset.ofTotalSeconds(60 * offsetMinutes));
    assertReads(local);
    assertEquals(
        DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX")
            .format(time.atOffset(ZoneOffset.UTC)),
        Times.format(time.toEpochMilli()));
  }

  /** The changes stop short of the forms that only one of the two parsers takes. */
  @Property(tries = 20_000)
  void judgesDamagedTimesAsJavaTimeDoes(
      @ForAll @IntRange(max = 1500) int day,
      @ForAll @IntRange(max = 28) int at,
      @ForAll @IntRange(max = 10) int choice) {
    char change = "012369-+Zx\u0663".charAt(choice);
    String date = LocalDate.of(2097, 1, 1).plusDays(day).toString();
    char[] text = (date + "T14:31:41.592+01:30").toCharArray();
    text[at] = change;
    long expected;
    try {
      expected = OffsetDateTime.parse(new String(text)).toInstant().toEpochMilli();
    } catch (DateTimeParseException e) {
      expected = Times.NOT_A_TIME;
    }
    boolean offsetPast18Hours = at == 24 && change == '2';
    if (!offsetPast18Hours) {
      assertEquals(expected, Times.scan(text, 0, text.length, null), new String(text));
    }
  }

  @Property(generation = GenerationMode.EXHAUSTIVE)
  void readsEveryOffsetAfterTheMinutes(@ForAll @IntRange(min = -1080, max = 1080) int minutes) {
    assertReads(OffsetDateTime.of(2027, 1, 5, 7, 0, 0, 0, ZoneOffset.ofTotalSeconds(60 * minutes)));
  }

  /** With no seconds before it, a negative offset that no place has is an interval's end. */
  private static void assertReads(OffsetDateTime time) {
    int west = -time.getOffset().getTotalSeconds() / 60;
    boolean real =
        west <= 0 || (west % 60 == 0 && west <= 720) || Set.of(150, 210, 270, 570).contains(west);
    long millis = time.toInstant().toEpochMilli();
    if (real || time.getSecond() > 0 || time.getNano() > 0) {
      assertEquals(millis, Times.parse(time.toString(), null));
    } else {
      var refusal = assertThrows(BadInputException.class, () -> Times.parse(time.toString(), null));
      assertTrue(refusal.getMessage().contains("interval"), refusal.getMessage());
    }
    assertEquals(millis, Times.parse(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time), null));
  }
}
