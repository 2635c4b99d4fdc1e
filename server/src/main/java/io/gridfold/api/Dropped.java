package io.gridfold.api;

import java.util.Optional;

/**
 * A note of the times that an operator's retention has dropped at once, by which a backup tells
 * whether it came too late for some readings.
 *
 * @param lastCut none of them was written after it
 * @param rows how many there were, or -1 if they could not be counted
 */
public record Dropped(int dataset, long lastCut, long fromMillis, long untilMillis, long rows) {
  public static String counted(long untilMillis, long rows) {
    return untilMillis + "_" + rows;
  }

  public static String note(int dataset, long lastCut, long fromMillis, String counted) {
    return "dropped_" + dataset + "_" + lastCut + "_" + fromMillis + "_" + counted;
  }

  /** Takes any of a catalog's notes. */
  public static Optional<Dropped> parse(String note) {
    String[] words = note.split("_", -1);
    return note.matches("dropped_[0-9]{1,9}(_-?[0-9]{1,18}){4}")
        ? Optional.of(
            new Dropped(
                Integer.parseInt(words[1]),
                Long.parseLong(words[2]),
                Long.parseLong(words[3]),
                Long.parseLong(words[4]),
                Long.parseLong(words[5])))
        : Optional.empty();
  }
}
