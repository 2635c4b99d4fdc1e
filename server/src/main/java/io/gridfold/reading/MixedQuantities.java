package io.gridfold.reading;

/** The words in which a parser, a node and a command refuse a second quantity for one dataset. */
public final class MixedQuantities {
  private static final String CAUSE = " would be averaged with the earlier ones of ";

  private MixedQuantities() {}

  public static String fault(String earlier, String other) {
    return "lines of \"%s\"%s\"%s\"; send each quantity to its own dataset. If these are the same, name their field like the dataset, or give value=value"
        .formatted(other, CAUSE, earlier);
  }

  public static boolean isIn(String message) {
    return message.contains(CAUSE);
  }
}
