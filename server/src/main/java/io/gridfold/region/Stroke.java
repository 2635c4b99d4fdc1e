package io.gridfold.region;

import java.util.List;

/**
 * One ring or line of a region.
 *
 * @param metres how far a line reaches
 * @param cornersE7 longitude and latitude in turn, for one corner or more. Longitudes may lie past
 *     180
 */
public record Stroke(Kind kind, double metres, long[] cornersE7) {
  /** What the corners outline. */
  public enum Kind {
    SHELL,
    /** A hole in the shell before it. */
    HOLE,
    /** The middle of a corridor, or with one corner, of a circle. */
    LINE
  }

  /** In the order of their numbers in a {@link Region}. */
  static final List<Kind> KINDS = List.of(Kind.SHELL, Kind.HOLE, Kind.LINE);

  /** The most that it takes once prepared, which it is once more for each antimeridian crossed. */
  public long heapBytes() {
    long copies = 1 + Extent.turns(east()) - Extent.turns(west());
    return copies * (Region.HEAP_BYTES_A_STROKE + (long) Region.HEAP_BYTES_A_CORNER * corners());
  }

  int corners() {
    return cornersE7.length / 2;
  }

  long lon(int corner) {
    return cornersE7[2 * corner];
  }

  long lat(int corner) {
    return cornersE7[2 * corner + 1];
  }

  public long west() {
    return extreme(0, -1);
  }

  long south() {
    return extreme(1, -1);
  }

  public long east() {
    return extreme(0, 1);
  }

  long north() {
    return extreme(1, 1);
  }

  private long extreme(int axis, int sign) {
    long most = Long.MIN_VALUE;
    for (int at = axis; at < cornersE7.length; at += 2) {
      most = Math.max(most, sign * cornersE7[at]);
    }
    return sign * most;
  }

  /** A box around all that a stroke holds, before it is wrapped and cut off at the poles. */
  public record Reach(long west, long south, long east, long north) {}

  public Reach reach() {
    return kind == Kind.LINE ? Corridor.reach(this) : new Reach(west(), south(), east(), north());
  }

  Extent bounds() {
    Reach reach = reach();
    return Extent.wrapping(reach.west, reach.south, reach.east, reach.north);
  }
}
