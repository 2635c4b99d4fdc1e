package io.gridfold.chaos.fleet;

import java.util.List;
import java.util.SplittableRandom;

/**
 * A reading's two tags, either of which may be {@link #NULL}.
 *
 * @param heading in whole degrees
 * @param kind a place in {@link #KINDS}
 */
public record Tags(int heading, int kind) {
  public static final int NULL = -1;
  public static final Tags NONE = new Tags(NULL, NULL);
  public static final List<String> KINDS = List.of("car", "truck", "bus");

  /** Half of the headings lie on a multiple of 45 degrees or just before it, where arcs end. */
  public static Tags draw(SplittableRandom random) {
    int heading =
        random.nextBoolean()
            ? random.nextInt(360)
            : Math.floorMod(45 * random.nextInt(8) - random.nextInt(2), 360);
    return new Tags(random.nextInt(10) == 0 ? NULL : heading, random.nextInt(NULL, KINDS.size()));
  }

  /** Takes the two fields of a line of CSV. */
  public static Tags parse(String heading, String kind) {
    if (!heading.matches("\\d{0,3}") || !(kind.isEmpty() || KINDS.contains(kind))) {
      throw new IllegalArgumentException("no client sent the tags " + heading + "," + kind);
    }
    return new Tags(heading.isEmpty() ? NULL : Integer.parseInt(heading), KINDS.indexOf(kind));
  }

  /** Both in one number. */
  public int code() {
    return (heading + 1) * (KINDS.size() + 1) + kind + 1;
  }

  public static Tags ofCode(int code) {
    return new Tags(code / (KINDS.size() + 1) - 1, code % (KINDS.size() + 1) - 1);
  }
}
