package io.gridfold.input.text;

import static io.gridfold.input.text.BadInputException.quote;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.JulianFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@code time_format}. The zone's name is cut out of each time and given to {@link ZoneNames},
 * because {@code java.time} would pick any one of the zones that share it. Immutable.
 */
public final class TimePattern {
  private static final int MAX_CHARS = 100;
  private static final Pattern QUOTED = Pattern.compile("'[^']*'");
  private static final Pattern ZONE_LETTERS = Pattern.compile("z+|v+|VV");

  /** Text that names UTC, as a pattern's author may write in place of a zone's letter. */
  private static final Pattern NAMES_UTC =
      Pattern.compile(
          "(?<![A-Za-z])(?:Z|(?i:UTC|GMT))"
              // Neither UTC-5 nor GMT Daylight Time does.
              + "(?![A-Za-z/]| \\w+ Time|(?:[ '(\\[]*|[ '\\]]*)(?:\\+|[\\p{Pd}−][ ']*\\d))"
              + "|\\+00?(?::?00)?(?![\\d:.])");

  /** Text that gives an offset other than zero. A minus may as well stand before a day. */
  private static final Pattern WRITTEN_OFFSET =
      Pattern.compile(
          "(?:(?=\\+)|(?<=(?:(?i:UTC|GMT)|[sS]|:\\d\\d|\\.000)[ '(\\[\\]]{0,4})|(?=[-−]\\d\\d:?\\d\\d))"
              + "(?<sign>[-+−])(?!0+(?::00)?(?![\\d:]))"
              + "(?<hours>0?\\d|1[0-4])(?::?(?<minutes>00|30|45))?(?![\\d:.])");

  /** An offset that the pattern has as text, and a formatter that marks its place. */
  private record Written(ZoneOffset offset, DateTimeFormatter marking) {}

  /** No letter gives this field, so it can show that a parse has passed a place in the pattern. */
  private static final TemporalField MARK = JulianFields.RATA_DIE;

  private static final Pattern GIVES_ZONE = Pattern.compile("[XxZOzvV]");

  /** A month where minutes belong, and a count of nanoseconds where a fraction belongs. */
  private static final Pattern SLIP =
      Pattern.compile("[Hh](:M|[-._]?MM?(?!M))|s[^A-Za-z]+n{1,8}(?!n)");

  /** This is a month only if nothing else in the pattern gives one. */
  private static final Pattern MONTH_AFTER_HOUR = Pattern.compile("[Hh][^A-Za-z\\[\\]]*MM?(?!M)");

  private static final Pattern GIVES_MONTH = Pattern.compile("[MLDw]");

  /** American names with the weeks of ISO 8601, which is what {@code 2027-W01-2} counts. */
  private static final Locale ISO_WEEKS = Locale.forLanguageTag("en-US-u-rg-gbzzzz");

  private final String pattern;
  private final @Nullable ZoneId zone;
  private final DateTimeFormatter withoutZoneName;
  private final @Nullable DateTimeFormatter beforeZoneName;

  /** Null unless just some of the times may have a text that names UTC. */
  private final @Nullable DateTimeFormatter markingUtc;

  private final List<Written> written = new ArrayList<>();

  public TimePattern(String pattern, @Nullable ZoneId zone) {
    this.pattern = pattern;
    if (pattern.length() > MAX_CHARS) {
      throw new BadInputException("time_format may have " + MAX_CHARS + " characters");
    }
    String letters = letters(pattern);
    boolean saysUtc =
        !GIVES_ZONE.matcher(letters).find()
            && endsOfUtc(pattern).stream().anyMatch(end -> !isOptional(letters, end));
    if (saysUtc && zone != null && !zone.normalized().equals(ZoneOffset.UTC)) {
      throw wrong("says that the times are in UTC, but tz= names another zone; leave tz= out");
    }
    this.zone = saysUtc ? ZoneOffset.UTC : zone;
    Matcher month = MONTH_AFTER_HOUR.matcher(letters);
    if (SLIP.matcher(letters).find()
        || (month.find() && GIVES_MONTH.matcher(month.replaceFirst("")).find())) {
      throw wrong("would misread the time; minutes are mm, and a fraction of a second is SSS");
    }
    Matcher name = ZONE_LETTERS.matcher(letters);
    String rest = pattern;
    if (name.find()) {
      String before = pattern.substring(0, name.start());
      beforeZoneName = formatter(before, List.of(before.length()));
      String after = pattern.substring(name.end());
      // Two quotes that met would stand for one. Between numbers, a section would hide their
      // widths.
      boolean quotesMeet = before.endsWith("'") && after.startsWith("'");
      rest = before + (quotesMeet ? "[]" : "") + after;
      if (name.find()) {
        throw wrong("names the zone twice");
      }
    } else {
      beforeZoneName = null;
    }
    withoutZoneName = formatter(rest, List.of());
    List<Integer> utc = endsOfUtc(rest);
    markingUtc = saysUtc || utc.isEmpty() ? null : formatter(rest, utc);
    for (Matcher text = WRITTEN_OFFSET.matcher(rest); text.find(); ) {
      int minutes =
          60 * Integer.parseInt(text.group("hours"))
              + Integer.parseInt(Objects.requireNonNullElse(text.group("minutes"), "0"));
      written.add(
          new Written(
              ZoneOffset.ofTotalSeconds((text.group("sign").equals("+") ? 60 : -60) * minutes),
              formatter(rest, List.of(pastQuotes(letters(rest), text.end())))));
    }
  }

  /** The pattern with all quoted text blanked out by quotes. */
  private static String letters(String pattern) {
    return QUOTED.matcher(pattern).replaceAll(text -> "'".repeat(text.group().length()));
  }

  /** The place after each text that names UTC, and after its closing quote. */
  private static List<Integer> endsOfUtc(String pattern) {
    String letters = letters(pattern);
    List<Integer> ends = new ArrayList<>();
    for (Matcher utc = NAMES_UTC.matcher(pattern); utc.find(); ) {
      if (!Character.isLetter(letters.charAt(utc.start()))) {
        ends.add(pastQuotes(letters, utc.end()));
      }
    }
    return ends;
  }

  private static int pastQuotes(String letters, int from) {
    int end = from;
    while (letters.startsWith("'", end)) {
      end++;
    }
    return end;
  }

  private static boolean isOptional(String letters, int at) {
    return letters.chars().limit(at).map(c -> c == '[' ? 1 : c == ']' ? -1 : 0).sum() > 0;
  }

  /** A mark in an optional section counts only if that section matches. */
  private static boolean passesMark(
      @Nullable DateTimeFormatter marking, String text, ParsePosition position) {
    TemporalAccessor parsed = marking == null ? null : marking.parseUnresolved(text, position);
    return parsed != null && parsed.isSupported(MARK);
  }

  /** Epoch milliseconds, {@link Times#NO_ZONE}, or {@link BadInputException}. */
  public long read(String text) {
    try {
      var start = new ParsePosition(0);
      boolean named = passesMark(beforeZoneName, text, start);
      int at = start.getIndex();
      String name = named ? ZoneNames.find(text, at) : "";
      TemporalAccessor parsed =
          withoutZoneName.parse(
              named ? text.substring(0, at) + text.substring(at + name.length()) : text);
      LocalDateTime local = local(parsed);
      boolean dateAlone = parsed.query(TemporalQueries.localTime()) == null;
      ZoneId stated = parsed.query(TemporalQueries.offset());
      if (stated == null && !name.isEmpty()) {
        stated = ZoneNames.resolve(name, local, zone);
      } else if (stated == null) {
        stated = passesMark(markingUtc, text, new ParsePosition(0)) ? ZoneOffset.UTC : zone;
      }
      if (stated == null) {
        return Times.NO_ZONE;
      }
      // A day has one start, even where the clocks skip or repeat its midnight.
      long exact =
          dateAlone
              ? local.toLocalDate().atStartOfDay(stated).toEpochSecond()
              : Times.epochSecond(local, stated);
      if (name.isEmpty() && parsed.query(TemporalQueries.offset()) == null) {
        requireWrittenOffset(text, local, exact);
      }
      long seconds = Math.clamp(exact, -1, Decimals.LIMIT / 1000);
      return seconds * 1000 + local.get(ChronoField.MILLI_OF_SECOND);
    } catch (DateTimeException e) {
      throw new BadInputException(
          "time " + quote(text) + " is not a valid time in time_format " + quote(pattern));
    }
  }

  /** Such text may be something else, so it only checks the zone and never stands in for it. */
  private void requireWrittenOffset(String text, LocalDateTime local, long epochSecond) {
    for (Written one : written) {
      if (local.toEpochSecond(one.offset) != epochSecond
          && passesMark(one.marking, text, new ParsePosition(0))) {
        throw new BadInputException(
            "time "
                + quote(text)
                + " has the offset "
                + one.offset
                + ", but tz= gives another then; read it with XXX, xx or X in time_format, or give tz="
                + one.offset);
      }
    }
  }

  private LocalDateTime local(TemporalAccessor parsed) {
    LocalDate date = parsed.query(TemporalQueries.localDate());
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (date == null || (time == null && hasPartOfATime(parsed))) {
      throw wrong("does not fix a date and time; use yyyy, MM, dd, HH (or hh with a), mm and ss");
    }
    return date.atTime(time == null ? LocalTime.MIDNIGHT : time);
  }

  private static boolean hasPartOfATime(TemporalAccessor parsed) {
    return Arrays.stream(ChronoField.values())
        .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
  }

  private DateTimeFormatter formatter(String part, List<Integer> marks) {
    try {
      var builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
      int from = 0;
      for (int mark : marks) {
        builder.appendPattern(part.substring(from, mark)).parseDefaulting(MARK, 0);
        from = mark;
      }
      // Strict, or February 30 would become February 28. Strict years need an era.
      return builder
          .appendPattern(part.substring(from))
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(pattern.toLowerCase(Locale.ROOT).contains("w'w") ? ISO_WEEKS : Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException | ClassCastException e) {
      // The JDK throws the second for a padded field just before another.
      throw wrong(
          "is not a java.time pattern such as dd/MM/yyyy HH:mm: "
              + quote(String.valueOf(e.getMessage())));
    }
  }

  private BadInputException wrong(String fault) {
    return new BadInputException("time_format " + quote(pattern) + " " + fault);
  }
}
