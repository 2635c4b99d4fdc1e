package io.gridfold.ledger.map;

import java.util.List;
import java.util.stream.Stream;

/**
 * The names under which a dataset takes line protocol. It has one, unless it had readings before
 * its first line. Nothing says what those measured, so then it takes any during a trial, and keeps
 * those that came again.
 */
public record Quantities(Stage stage, List<String> names) {
  private static final int MOST_NAMES = 8;

  /**
   * Comes before the name in a claim that ends a trial or a guess. No quantity has any of these
   * marks.
   */
  private static final String LASTING = "!";

  /** Comes before a name on trial that has come again, in its claim and among the names. */
  private static final String AGAIN = "+";

  /** How sure the names are. */
  public enum Stage {
    SETTLED(""),
    /**
     * The dataset existed and was empty. Its one name yields to the dataset's own, until it comes
     * again.
     */
    GUESSED("?"),
    /** It takes further names, until a feed has lasted or a line is named like the dataset. */
    ON_TRIAL("*");

    private final String mark;

    Stage(String mark) {
      this.mark = mark;
    }
  }

  public static Quantities of(Dataset dataset) {
    return parse(dataset.quantity());
  }

  /** The text for a copy under another name, which also takes the lines that are named like it. */
  public static String renamed(String text, String copy) {
    Quantities saved = parse(text);
    return saved.allow(copy, copy) ? text : text + "," + copy;
  }

  private static Quantities parse(String text) {
    Stage stage =
        Stream.of(Stage.GUESSED, Stage.ON_TRIAL)
            .filter(one -> text.startsWith(one.mark))
            .findFirst()
            .orElse(Stage.SETTLED);
    return new Quantities(
        stage,
        text.isEmpty() ? List.of() : List.of(text.substring(stage.mark.length()).split(",", -1)));
  }

  /** The claim of a feed that has lasted. */
  public static String lasting(String name) {
    return LASTING + name;
  }

  public static String again(String name) {
    return AGAIN + name;
  }

  public boolean guess(String name) {
    return stage == Stage.GUESSED && names.contains(name);
  }

  /** For a message. */
  public String listed() {
    return nameIn(String.join(", ", names));
  }

  public static String nameIn(String claim) {
    return claim.replace(LASTING, "").replace(AGAIN, "");
  }

  /** Whether the claim would change nothing. */
  public boolean show(String claim) {
    return stage == Stage.SETTLED
        ? names.contains(nameIn(claim))
        : names.contains(claim) || names.contains(again(claim));
  }

  public boolean allow(String claim, String dataset) {
    String name = nameIn(claim);
    return names.isEmpty()
        || show(name)
        || (stage != Stage.SETTLED && name.equals(dataset))
        || (stage == Stage.ON_TRIAL && names.size() < MOST_NAMES);
  }

  /** The ledger's text after a claim that is allowed, and did not make the dataset. */
  public String after(String claim, String dataset, boolean hasReadings) {
    String name = nameIn(claim);
    if (show(claim)) {
      return stage.mark + String.join(",", names);
    }
    if (stage != Stage.ON_TRIAL && !(names.isEmpty() && hasReadings)) {
      return claim.startsWith(LASTING) || name.equals(dataset) ? name : Stage.GUESSED.mark + name;
    }
    Stream<String> others = names.stream().filter(other -> !nameIn(other).equals(name));
    if (claim.startsWith(LASTING) || name.equals(dataset)) {
      Stream<String> kept = others.filter(other -> other.startsWith(AGAIN));
      return nameIn(String.join(",", Stream.concat(kept, Stream.of(name)).toList()));
    }
    return Stage.ON_TRIAL.mark + String.join(",", Stream.concat(others, Stream.of(claim)).toList());
  }
}
