package io.gridfold.api;

import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import java.util.List;

/**
 * A standing rule that a dataset holds no matching reading, and how far it has come. A cut is 0
 * until it has been.
 *
 * @param cut no write after it stores a match
 * @param dropCut from it on, no answer has one
 * @param doneCut from it on, no running node's files have one
 * @param liftedCut writes after it store matches again
 */
public record Erasure(
    String name, ErasureRule rule, long cut, long dropCut, long doneCut, long liftedCut) {
  public static final int MOST_SENSORS = 10_000;
  public static final int MOST_IN_A_CLUSTER = 10_000;
  public static final int MOST_SENSORS_IN_A_CLUSTER = 200_000;

  /** Of a dataset's unlifted ones, so many may name no sensors. Every row is held against each. */
  public static final int MOST_OF_ALL_SENSORS = 16;

  /** No id can be this. */
  private static final String FORGOTTEN = "(forgotten)";

  /**
   * Stands in a backup for all that a dataset has forgotten, of which the last had this drop. It is
   * lifted and matches nothing, so a reader that does not know it takes no harm.
   */
  public static Erasure forgotten(long dropCut) {
    var nothing = ErasureRule.of(List.of(Box.ALL.during(0, 1)), 1, 0, List.of());
    return new Erasure(FORGOTTEN, nothing, 0, dropCut, dropCut, dropCut);
  }

  public boolean standsForForgotten() {
    return name.equals(FORGOTTEN);
  }

  public static Refusal unknown(String dataset, String name) {
    return new Refusal(Refusal.Reason.NOT_FOUND, dataset + " has no erasure named " + name);
  }

  public static Refusal taken(String name) {
    return new Refusal(
        Refusal.Reason.INVALID,
        "the erasure " + name + " exists with another rule; choose another id");
  }

  public static Refusal lifted(String name) {
    return new Refusal(
        Refusal.Reason.INVALID,
        "the erasure " + name + " was lifted, and erases nothing more; choose another id");
  }

  /** Reads what {@link #text} gave. */
  public static Erasure parse(String text) {
    String[] words = text.split(" ", -1);
    if (words.length != 6) {
      throw new IllegalArgumentException("this is no erasure");
    }
    return new Erasure(
        words[0],
        ErasureRule.parse(words[5]),
        Long.parseLong(words[1]),
        Long.parseLong(words[2]),
        Long.parseLong(words[3]),
        Long.parseLong(words[4]));
  }

  /** As backups hold it. */
  public String text() {
    return name + " " + cut + " " + dropCut + " " + doneCut + " " + liftedCut + " " + rule.text();
  }

  public static ErasureFilter filterOf(List<Erasure> erasures) {
    return new ErasureFilter(erasures.stream().map(Erasure::rule).toList());
  }

  /** Rows that were read at such a cut have none of its readings, but may have corrections. */
  public boolean isDroppedAt(long someCut) {
    return dropCut > 0 && dropCut <= someCut;
  }

  public String state() {
    return liftedCut > 0 ? "lifted" : doneCut > 0 ? "done" : "pending";
  }
}
