package io.gridfold.input.text;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Where;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a filter such as {@code class:car|truck,heading:315..45}, in which a comma means "and", and
 * a bar "or". A fault is a {@link BadInputException}. Any thread may call.
 */
public final class WhereText {
  private static final int MOST_CHARS = 16_384;
  private static final Pattern ARC =
      Pattern.compile("(\\d{1,3}(?:\\.\\d{1,20})?)\\.\\.(\\d{1,3}(?:\\.\\d{1,20})?)");
  private static final BigDecimal TURN = BigDecimal.valueOf(Tag.DEGREES);

  private WhereText() {}

  public static Where read(String text, Tags tags) {
    if (text.length() > MOST_CHARS) {
      throw new BadInputException("a where may have " + MOST_CHARS + " characters at most");
    }
    var choices = new ArrayList<BitSet>();
    for (Tag tag : tags.list()) {
      choices.add(new BitSet());
      choices.getLast().set(0, tag.choices());
    }
    for (String term : text.split(",", -1)) {
      String[] halves = term.split(":", 2);
      if (halves.length < 2) {
        throw new BadInputException(
            quote(term) + " does not look like class:car|truck or heading:315..45");
      }
      int tag = declared(tags, halves[0].strip());
      var wanted = new BitSet();
      for (String option : halves[1].split("\\|", -1)) {
        add(tags.list().get(tag), option.strip(), wanted);
      }
      choices.get(tag).and(wanted);
    }
    return Where.of(tags, choices);
  }

  /** The place of a tag that must be among these. */
  public static int declared(Tags tags, String key) {
    int tag = tags.indexOf(key);
    if (tag < 0) {
      throw new BadInputException(
          "the dataset has no tag named "
              + quote(key)
              + "; it has declared "
              + (tags.isEmpty()
                  ? "none"
                  : String.join(", ", tags.list().stream().map(Tag::key).toList())));
    }
    return tag;
  }

  private static void add(Tag tag, String option, BitSet wanted) {
    if (option.equals("null")) {
      wanted.set(Tag.NULL);
    } else if (tag.isAngle()) {
      addArc(option, wanted);
    } else if (tag.names().contains(option)) {
      wanted.set(1 + tag.names().indexOf(option));
    } else {
      throw new BadInputException(
          tag.key()
              + " has no name "
              + quote(option)
              + "; it has "
              + String.join(", ", tag.names()));
    }
  }

  /** Its ends may have decimals, though the stored angles have none. */
  private static void addArc(String option, BitSet wanted) {
    Matcher ends = ARC.matcher(option);
    if (!ends.matches()) {
      throw notAnArc(option);
    }
    var start = new BigDecimal(ends.group(1));
    var end = new BigDecimal(ends.group(2));
    if (start.max(end).compareTo(TURN) > 0) {
      throw notAnArc(option);
    }
    if (start.compareTo(end) == 0 || start.subtract(end).compareTo(TURN) == 0) {
      throw new BadInputException(
          "the arc " + option + " has equal ends; 0..360 holds every angle");
    }
    if (start.compareTo(end) < 0) {
      wanted.set(choiceFrom(start), choiceFrom(end));
    } else {
      wanted.set(choiceFrom(start), choiceFrom(TURN));
      wanted.set(choiceFrom(BigDecimal.ZERO), choiceFrom(end));
    }
  }

  private static int choiceFrom(BigDecimal degrees) {
    return 1 + degrees.setScale(0, RoundingMode.CEILING).intValue();
  }

  private static BadInputException notAnArc(String option) {
    return new BadInputException(
        quote(option) + " is neither null nor an arc such as 315..45, with ends from 0 to 360");
  }
}
