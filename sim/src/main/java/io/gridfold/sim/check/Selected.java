package io.gridfold.sim.check;

import io.gridfold.reading.Selection;
import io.gridfold.region.Stroke;
import java.math.BigInteger;
import java.util.List;

/**
 * Which readings a selection holds, by plain geometry. It knows the regions that the simulation's
 * clients draw: a ring with holes that stays between -180 and 180, a circle, or one leg.
 */
final class Selected {
  /** The API lets a reading that is very near a round edge fall on either side. */
  enum Verdict {
    OUT,
    EITHER,
    IN
  }

  private static final double EARTH_METRES = 6_371_008.8;
  private static final double RADIANS = Math.PI / 1.8e9;

  private final Selection selection;
  private final List<List<Stroke>> regions;

  Selected(Selection selection) {
    this.selection = selection;
    regions = selection.regions().stream().map(region -> region.strokes()).toList();
  }

  int places() {
    return Math.max(1, regions.size());
  }

  Verdict judge(int place, Reading reading) {
    if (reading.valueE6() < selection.minE6() || reading.valueE6() > selection.maxE6()) {
      return Verdict.OUT;
    }
    if (regions.isEmpty()) {
      return Verdict.IN;
    }
    List<Stroke> strokes = regions.get(place);
    Stroke first = strokes.getFirst();
    if (first.kind() == Stroke.Kind.LINE) {
      long[] ends = first.cornersE7();
      double grace = ends.length == 2 ? 0.01 : first.metres() / 1000;
      return nearLeg(first, grace, 0, 1, reading);
    }
    boolean inside =
        inRing(first, reading) != Verdict.OUT
            && strokes.stream().skip(1).noneMatch(hole -> inRing(hole, reading) == Verdict.IN);
    return inside ? Verdict.IN : Verdict.OUT;
  }

  /** One on an edge gets {@code EITHER}. */
  private static Verdict inRing(Stroke ring, Reading reading) {
    long[] corners = ring.cornersE7();
    boolean odd = false;
    for (int at = 0; at < corners.length; at += 2) {
      long x1 = corners[at] - reading.lonE7();
      long y1 = corners[at + 1] - reading.latE7();
      long x2 = corners[(at + 2) % corners.length] - reading.lonE7();
      long y2 = corners[(at + 3) % corners.length] - reading.latE7();
      if (Long.signum(x1) * Long.signum(x2) <= 0) {
        int turn = times(x1, y2).compareTo(times(x2, y1));
        if (turn == 0 && Long.signum(y1) * Long.signum(y2) <= 0) {
          return Verdict.EITHER;
        }
        odd ^= (x1 > 0) != (x2 > 0) && (turn > 0) == (x1 > 0);
      }
    }
    return odd ? Verdict.IN : Verdict.OUT;
  }

  private static BigInteger times(long one, long other) {
    return BigInteger.valueOf(one).multiply(BigInteger.valueOf(other));
  }

  /** Halves a share of the leg until its middle settles the matter. */
  private static Verdict nearLeg(
      Stroke line, double grace, double from, double to, Reading reading) {
    long[] ends = line.cornersE7();
    double across = (double) (ends[ends.length - 2] - ends[0]);
    double up = (double) (ends[ends.length - 1] - ends[1]);
    double middle = (from + to) / 2;
    double over =
        metres((double) ends[0] + middle * across, (double) ends[1] + middle * up, reading)
            - line.metres();
    double halfMetres = (middle - from) * Math.hypot(across, up) * RADIANS * EARTH_METRES;
    if (over < -grace || over - halfMetres > grace) {
      return over < 0 ? Verdict.IN : Verdict.OUT;
    }
    if (halfMetres < grace || to - from < 1e-3) {
      return Verdict.EITHER;
    }
    Verdict one = nearLeg(line, grace, from, middle, reading);
    Verdict other = one == Verdict.IN ? one : nearLeg(line, grace, middle, to, reading);
    return one.compareTo(other) > 0 ? one : other;
  }

  private static double metres(double lonE7, double latE7, Reading reading) {
    double across = (reading.lonE7() - lonE7) * RADIANS;
    double sin1 = StrictMath.sin(latE7 * RADIANS);
    double cos1 = StrictMath.cos(latE7 * RADIANS);
    double sin2 = StrictMath.sin(reading.latE7() * RADIANS);
    double cos2 = StrictMath.cos(reading.latE7() * RADIANS);
    double ahead = cos2 * StrictMath.cos(across);
    return EARTH_METRES
        * StrictMath.atan2(
            StrictMath.hypot(cos2 * StrictMath.sin(across), cos1 * sin2 - sin1 * ahead),
            sin1 * sin2 + cos1 * ahead);
  }

  @Override
  public String toString() {
    return selection.selectsAll() ? "" : " in " + selection;
  }
}
