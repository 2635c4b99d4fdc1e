package io.gridfold.reading;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tags that a dataset has declared, and how a row's choices for them make its 16-bit
 * <b>code</b>. The low nine bits are the angle's choice. The others number the <b>combination</b>
 * of the lists' choices: each name, when it is declared, takes the next numbers for the
 * combinations that it makes possible. So a code keeps its meaning as the declaration grows, and 0
 * is all nulls. Two datasets that reached the same tags in different steps have different codes.
 * Immutable.
 */
public final class Tags {
  public static final int ANGLE_BITS = 9;
  public static final int ANGLE_MASK = (1 << ANGLE_BITS) - 1;
  public static final int MOST_COMBINATIONS = 1 << (Character.SIZE - ANGLE_BITS);
  public static final int MOST_LISTS = 3;

  /** One angle, and the lists. */
  public static final int MOST = 1 + MOST_LISTS;

  public static final Tags NONE = new Tags("");

  private static final Map<String, WeakReference<Tags>> IN_USE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final String text;
  private final List<Tag> list;

  /** For each tag, its weight in a number of mixed radix; 0 for the angle. */
  private final int[] weights;

  private final int[] mixedOfCombination;
  private final int[] combinationOfMixed;

  private Tags(String text) {
    this.text = text;
    List<String[]> steps =
        text.isEmpty()
            ? List.of()
            : Stream.of(text.split(",", -1)).map(step -> step.split(":", 2)).toList();
    var names = new LinkedHashMap<String, List<String>>();
    for (String[] step : steps) {
      names
          .computeIfAbsent(step[0], _ -> new ArrayList<>())
          .addAll(List.of(step).subList(1, step.length));
    }
    list = names.entrySet().stream().map(tag -> new Tag(tag.getKey(), tag.getValue())).toList();
    checkLimits(list);
    weights = new int[list.size()];
    int combinations = 1;
    for (int tag = 0; tag < list.size(); tag++) {
      if (!list.get(tag).isAngle()) {
        weights[tag] = combinations;
        combinations *= list.get(tag).choices();
      }
    }
    mixedOfCombination = new int[combinations];
    combinationOfMixed = new int[combinations];
    int numbered = 1;
    for (String[] step : steps) {
      if (step.length == 2) {
        numbered = number(indexOf(step[0]), step[1], numbered);
      }
    }
  }

  /** Numbers a new name's combinations with the earlier ones, and returns the next number. */
  private int number(int tag, String name, int earlier) {
    int next = earlier;
    int choice = 1 + list.get(tag).names().indexOf(name);
    for (int combination = 0; combination < earlier; combination++) {
      if (choice(combination << ANGLE_BITS, tag) == Tag.NULL) {
        mixedOfCombination[next] = mixedOfCombination[combination] + choice * weights[tag];
        combinationOfMixed[mixedOfCombination[next]] = next;
        next++;
      }
    }
    return next;
  }

  private static void checkLimits(List<Tag> tags) {
    List<Tag> lists = tags.stream().filter(tag -> !tag.isAngle()).toList();
    if (lists.size() > MOST_LISTS || tags.size() - lists.size() > 1) {
      throw new IllegalArgumentException(
          "a dataset may have one angle and %d lists, but got %d and %d"
              .formatted(MOST_LISTS, tags.size() - lists.size(), lists.size()));
    }
    long product = lists.stream().mapToLong(Tag::choices).reduce(1, (a, b) -> a * b);
    if (product > MOST_COMBINATIONS) {
      throw new IllegalArgumentException(
          "the lists' lengths, each plus one, may multiply to %d at most, but make %d"
              .formatted(MOST_COMBINATIONS, product));
    }
    if (tags.stream().map(tag -> tag.key().toLowerCase(Locale.ROOT)).distinct().count()
        < tags.size()) {
      throw new IllegalArgumentException(
          "the names of two tags must differ by more than their case");
    }
  }

  /**
   * Reads what {@link #text} gave, or throws {@link IllegalArgumentException}. Tags that are in use
   * are shared, and not read again.
   */
  public static Tags parse(String text) {
    return IN_USE.get(text) instanceof WeakReference<Tags> known && known.get() instanceof Tags tags
        ? tags
        : parseAnew(text);
  }

  /** The same as an object of its own, unless it is empty. */
  public static Tags parseAnew(String text) {
    if (text.isEmpty()) {
      return NONE;
    }
    var tags = new Tags(text);
    // An entry would keep its old key, and go with that.
    IN_USE.remove(text);
    IN_USE.put(text, new WeakReference<>(tags));
    return tags;
  }

  /** A first declaration. One past a limit throws {@link IllegalArgumentException}. */
  public static Tags of(List<Tag> tags) {
    return NONE.grownTo(tags);
  }

  /**
   * A later declaration, in which all these codes mean the same. Throws {@link
   * IllegalArgumentException} unless it only adds tags and appends names.
   */
  public Tags grownTo(List<Tag> wanted) {
    checkLimits(wanted);
    for (Tag old : list) {
      if (wanted.stream().noneMatch(tag -> continues(tag, old))) {
        throw new IllegalArgumentException(
            "tags can only be added, and names appended, so %s must %s"
                .formatted(
                    old.key(),
                    old.isAngle()
                        ? "stay an angle"
                        : "still begin with " + String.join(", ", old.names())));
      }
    }
    var steps = new ArrayList<String>(isEmpty() ? List.of() : List.of(text));
    for (Tag tag : wanted) {
      int index = indexOf(tag.key());
      if (index < 0 && tag.isAngle()) {
        steps.add(tag.key());
      }
      tag.names().stream()
          .skip(index < 0 ? 0 : list.get(index).names().size())
          .forEach(name -> steps.add(tag.key() + ":" + name));
    }
    return parse(String.join(",", steps));
  }

  /** Grown by whatever others have. Throws {@link IllegalArgumentException} if that cannot be. */
  public Tags joinedWith(Tags others) {
    var joined = new ArrayList<>(list);
    for (Tag other : others.list) {
      int index = indexOf(other.key());
      if (index < 0) {
        joined.add(other);
      } else if (other.isAngle() != list.get(index).isAngle()) {
        throw new IllegalArgumentException(other.key() + " cannot be both an angle and a list");
      } else {
        joined.set(
            index,
            new Tag(
                other.key(),
                Stream.concat(list.get(index).names().stream(), other.names().stream())
                    .distinct()
                    .toList()));
      }
    }
    return grownTo(joined);
  }

  /** Whether these have every tag and name of others. */
  public boolean includes(Tags others) {
    return others.list.stream()
        .allMatch(other ->
            list.stream()
                .anyMatch(own ->
                    own.key().equals(other.key())
                        && own.isAngle() == other.isAngle()
                        && own.names().containsAll(other.names())));
  }

  /**
   * Gives rows these codes in place of those of others, leaving out what these lack. Lists that
   * even those cannot name become null.
   */
  public Rows recoded(Rows rows, Tags others) {
    char[] codes = new char[Math.min(rows.size(), rows.tags().length)];
    int[] choices = new int[list.size()];
    for (int row = 0; row < codes.length; row++) {
      int code =
          rows.tag(row) >>> ANGLE_BITS < others.combinations()
              ? rows.tag(row)
              : rows.tag(row) & ANGLE_MASK;
      for (int tag = 0; tag < others.list.size(); tag++) {
        Tag other = others.list.get(tag);
        int own = indexOf(other.key());
        int choice = others.choice(code, tag);
        if (own < 0 || list.get(own).isAngle() != other.isAngle()) {
          continue;
        }
        choices[own] =
            other.isAngle() ? choice : 1 + list.get(own).names().indexOf(other.text(choice));
      }
      codes[row] = (char) code(choices);
    }
    return rows.withTags(codes);
  }

  private static boolean continues(Tag later, Tag earlier) {
    return later.key().equals(earlier.key())
        && later.isAngle() == earlier.isAngle()
        && Collections.indexOfSubList(later.names(), earlier.names()) == 0;
  }

  /** The angle and the names in the order that they were declared, as in "heading,class:car". */
  public String text() {
    return text;
  }

  /** In declared order. */
  public List<Tag> list() {
    return list;
  }

  public boolean isEmpty() {
    return list.isEmpty();
  }

  /** A tag's place in the list, or -1. */
  public int indexOf(String key) {
    for (int tag = 0; tag < list.size(); tag++) {
      if (list.get(tag).key().equals(key)) {
        return tag;
      }
    }
    return -1;
  }

  public int combinations() {
    return mixedOfCombination.length;
  }

  /** The code for a choice of each tag. */
  public int code(int[] choices) {
    int angle = 0;
    int mixed = 0;
    for (int tag = 0; tag < weights.length; tag++) {
      angle += weights[tag] == 0 ? choices[tag] : 0;
      mixed += weights[tag] * choices[tag];
    }
    return combinationOfMixed[mixed] << ANGLE_BITS | angle;
  }

  /** Whether some choices have this code. */
  public boolean has(int code) {
    return code >>> ANGLE_BITS < combinations()
        && (code & ANGLE_MASK) <= (list.stream().anyMatch(Tag::isAngle) ? Tag.DEGREES : Tag.NULL);
  }

  public int choice(int code, int tag) {
    return weights[tag] == 0
        ? code & ANGLE_MASK
        : mixedOfCombination[code >>> ANGLE_BITS] / weights[tag] % list.get(tag).choices();
  }

  /** A code's choice for a tag as it is written, which for null is nothing. */
  public String textOf(int code, int tag) {
    return list.get(tag).text(choice(code, tag));
  }

  /** Orders codes by each tag in turn, with null last. A later declaration keeps that order. */
  public int compare(int code, int other) {
    int order = 0;
    for (int tag = 0; order == 0 && tag < weights.length; tag++) {
      order = Integer.compareUnsigned(choice(code, tag) - 1, choice(other, tag) - 1);
    }
    return order;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tags tags && text.equals(tags.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
