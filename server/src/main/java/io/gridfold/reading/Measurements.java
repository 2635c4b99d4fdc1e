package io.gridfold.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The measurements whose lines of line protocol a dataset takes, so that no two quantities are
 * averaged together. An admin declares them, or the dataset's first write does.
 *
 * @param names as {@link #nameOf} spells them
 * @param areDeclared if not, the dataset takes the lines that are named like it, and a line of any
 *     other measurement may be its own feed's
 * @param mayBeOffered whether a parser lets an input's first measurement pass, since its caller
 *     will offer that to the dataset
 */
public record Measurements(List<String> names, boolean areDeclared, boolean mayBeOffered) {
  public static final int MOST = 16;

  /** Stands for every measurement. */
  public static final String ANY = "*";

  public static final Measurements ALL = new Measurements(List.of(ANY), true);

  private static final String DECLARED = "=";
  private static final String FAULT = "lines of the measurement ";
  private static final int PLAIN_CHARS = 64;
  private static final Pattern ODD = Pattern.compile("[^\\w.-]");

  /** What {@link #nameOf} makes of an odd or long name. */
  private static final Pattern HASHED =
      Pattern.compile(
          "[\\w.-]{1," + PLAIN_CHARS + "}-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  public Measurements(List<String> names, boolean areDeclared) {
    this(names, areDeclared, false);
  }

  /** For a node's own parsing, since the dataset may never have been written. */
  public Measurements openToAnOffer() {
    return new Measurements(names, areDeclared, !areDeclared);
  }

  /** Takes names as lines have them, or as a dataset lists them. */
  public static Measurements declaring(Collection<String> names) {
    return new Measurements(
        names.stream()
            .map(name -> name.equals(ANY) || HASHED.matcher(name).matches() ? name : nameOf(name))
            .distinct()
            .sorted()
            .toList(),
        true);
  }

  /**
   * Reads the {@link #text} of a dataset, which is empty if it has none. 0.5.1 marked with ? or *
   * the names that it had not settled, and noted the dataset's own for any line with a field of
   * that name.
   */
  public static Measurements of(String text, String dataset) {
    if (text.startsWith(DECLARED)) {
      return new Measurements(List.of(text.substring(1).split(",", -1)), true);
    }
    String own = nameOf(dataset);
    if (text.isEmpty() || text.startsWith("?") || text.startsWith("*")) {
      return new Measurements(List.of(own), false);
    }
    List<String> settled = List.of(text.toLowerCase(Locale.ROOT).split(",", -1));
    return new Measurements(settled, !settled.contains(own));
  }

  /** A measurement in lower case, short, and fit for a header or a command line. */
  public static String nameOf(String measurement) {
    String name = measurement.toLowerCase(Locale.ROOT);
    String plain =
        ODD.matcher(name.substring(0, Math.min(name.length(), PLAIN_CHARS))).replaceAll("_");
    return plain.equals(name) ? name : plain + "-" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  /** As the ledger and backups have them. It is never empty. */
  public String text() {
    return (areDeclared ? DECLARED : "") + String.join(",", names);
  }

  public boolean take(String name) {
    return names.contains(name) || names.contains(ANY);
  }

  /** Why a dataset with these does not take a name, and how to make it. */
  public String fault(String dataset, String name) {
    String listed = String.join(" ", names);
    return FAULT
        + (areDeclared
            ? "\"%s\" would be averaged with those of \"%s\"; send each quantity to its own dataset. If these are the same, run: gridfold measurements %s %s %s"
                .formatted(name, String.join("\", \"", names), dataset, listed, shown(name))
            : "\"%s\" are not declared for the dataset %s. If they are its quantity, run: gridfold measurements %s %s"
                .formatted(name, dataset, dataset, shown(name)));
  }

  private static String shown(String name) {
    return name.equals(ANY) ? "'*'" : name;
  }

  /** Whether a message is one dataset's {@link #fault}. */
  public static boolean isFault(String message, String dataset) {
    return isFault(message) && message.contains(" gridfold measurements " + dataset + " ");
  }

  /** Whether a message is a {@link #fault}. */
  public static boolean isFault(String message) {
    return message.startsWith(FAULT);
  }
}
