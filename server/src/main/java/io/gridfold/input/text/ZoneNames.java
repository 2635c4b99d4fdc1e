package io.gridfold.input.text;

import static io.gridfold.input.text.BadInputException.quote;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the zone in a time. A name such as IST or CST stands for several, so it needs tz. */
final class ZoneNames {
  private static final String OFFSET = "[+-]\\d\\d?(?::?\\d\\d)?";
  private static final String UNIVERSAL = "Z|UTC|GMT|(?:UTC|GMT)?" + OFFSET;
  private static final String REGION = "[A-Z]+/[\\w/+-]+";

  private static final Pattern IS_UNIVERSAL = Pattern.compile(UNIVERSAL);
  private static final Pattern ANY =
      Pattern.compile(
          REGION + "|(?:[A-Z.&-]+ ){1,5}Time|(?:UTC|GMT)?" + OFFSET + "|[A-Z]+",
          Pattern.CASE_INSENSITIVE);

  /** As in CEST and Central European Summer Time. */
  private static final List<DateTimeFormatter> SPELLINGS =
      Stream.of("z", "zzzz")
          .map(letters -> DateTimeFormatter.ofPattern(letters, Locale.US))
          .toList();

  private ZoneNames() {}

  /** The name that starts at a place in the text, or nothing. */
  static String find(String text, int at) {
    Matcher name = ANY.matcher(text).region(at, text.length());
    return name.lookingAt() ? name.group() : "";
  }

  /** The zone or offset that a name means at a local time, or {@link BadInputException}. */
  static ZoneId resolve(String name, LocalDateTime local, @Nullable ZoneId tz) {
    if (name.contains("/")) {
      return ZoneId.of(name);
    }
    String upper = name.toUpperCase(Locale.ROOT);
    if (IS_UNIVERSAL.matcher(upper).matches()) {
      return ZoneId.of(upper);
    }
    if (tz == null) {
      throw new BadInputException(
          "the time's zone "
              + quote(name)
              + " may stand for several; name the one that is meant, as in tz=Europe/London");
    }
    List<ZoneOffset> offsets = tz.getRules().getValidOffsets(local);
    List<ZoneOffset> called =
        offsets.stream()
            .filter(offset -> isCalled(ZonedDateTime.ofStrict(local, offset, tz), name))
            .toList();
    if (called.isEmpty() && !offsets.isEmpty()) {
      throw new BadInputException(
          "the time's zone is "
              + quote(name)
              + ", but "
              + tz
              + " is "
              + SPELLINGS.getFirst().format(local.atZone(tz))
              + " at "
              + local
              + "; give the tz= that is meant, or send an offset");
    }
    // The zone itself refuses a skipped time, and a repeated one that its name does not settle.
    return called.size() == 1 ? called.getFirst() : tz;
  }

  private static boolean isCalled(ZonedDateTime time, String name) {
    return SPELLINGS.stream().anyMatch(spelling -> spelling.format(time).equalsIgnoreCase(name));
  }
}
