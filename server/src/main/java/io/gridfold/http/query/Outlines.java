package io.gridfold.http.query;

import static io.gridfold.input.text.BadInputException.quote;
import static io.gridfold.input.text.Decimals.degrees;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.region.Extent;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import java.util.List;

/** Reads and checks the rings and lines of regions. A fault is a {@link BadInputException}. */
final class Outlines {
  /** A ring is tested once for each turn of the world that it reaches into. */
  private static final long MOST_TURNS = 2;

  private Outlines() {}

  /** The parameter {@code polygon}. */
  static Region polygon(String text) {
    String[] numbers = text.split(",", -1);
    if (numbers.length % 2 != 0) {
      throw new BadInputException(
          "it must be lon,lat,lon,lat and so on, but has " + numbers.length + " numbers");
    }
    long[] corners = new long[numbers.length];
    for (int at = 0; at < numbers.length; at += 2) {
      corners[at] = longitude(numbers[at]);
      corners[at + 1] = latitude(numbers[at + 1]);
    }
    return Region.of(List.of(ring(Stroke.Kind.SHELL, corners)));
  }

  /** The parameter {@code circle}. */
  static Region circle(String text) {
    String[] numbers = text.split(",", -1);
    if (numbers.length != 3) {
      throw new BadInputException(
          "it must be three numbers, lon,lat,metres, but is " + quote(text));
    }
    long[] centre = {longitude(numbers[0]), latitude(numbers[1])};
    return Region.of(List.of(line(centre, metres(numbers[2]))));
  }

  static long longitude(String text) {
    return Decimals.parse(text, Decimals.DEGREE_SCALE);
  }

  static long latitude(String text) {
    long latE7 = Decimals.parse(text, Decimals.DEGREE_SCALE);
    if (Math.abs(latE7) > Extent.POLE) {
      throw new BadInputException(
          "the latitude "
              + quote(text)
              + " is past 90; positions are in WGS 84 degrees, longitude first");
    }
    return latE7;
  }

  static double metres(String text) {
    long micrometres = Decimals.parseBound(text, 6);
    if (micrometres < 0) {
      throw new BadInputException("the radius " + quote(text) + " is negative");
    }
    return (double) micrometres / 1e6;
  }

  static Stroke ring(Stroke.Kind kind, long[] cornersE7) {
    if (cornersE7.length < 6) {
      throw new BadInputException(
          "a ring needs 3 corners or more, but has " + cornersE7.length / 2);
    }
    checkEdge(cornersE7[cornersE7.length - 2], cornersE7[0]);
    return checked(new Stroke(kind, 0, cornersE7));
  }

  /** Moves the corners by whole turns, until the first is between -180 and 180. */
  static Stroke line(long[] cornersE7, double metres) {
    Stroke line = checked(new Stroke(Stroke.Kind.LINE, metres, cornersE7));
    long shift = Extent.turns(cornersE7[0]) * Extent.TURN;
    for (int at = 0; at < cornersE7.length; at += 2) {
      cornersE7[at] -= shift;
    }
    return line;
  }

  private static Stroke checked(Stroke stroke) {
    long[] corners = stroke.cornersE7();
    for (int at = 2; at < corners.length; at += 2) {
      checkEdge(corners[at - 2], corners[at]);
    }
    if (stroke.east() - stroke.west() > MOST_TURNS * Extent.TURN) {
      throw new BadInputException(
          "a ring or line may span "
              + MOST_TURNS * 360
              + " degrees of longitude, but one spans "
              + degrees(stroke.east() - stroke.west()));
    }
    return stroke;
  }

  private static void checkEdge(long fromE7, long toE7) {
    long span = Math.abs(toE7 - fromE7);
    if (span > Extent.HALF_TURN && span < Extent.TURN) {
      long west = Math.min(fromE7, toE7);
      throw new BadInputException(
          "the edge from longitude "
              + degrees(fromE7)
              + " to "
              + degrees(toE7)
              + " spans over 180 degrees. To cross the antimeridian, write "
              + degrees(west + Extent.TURN)
              + " for "
              + degrees(west)
              + "; to go the long way round, add a corner on the way");
    }
  }
}
