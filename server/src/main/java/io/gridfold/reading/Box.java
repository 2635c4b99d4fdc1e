package io.gridfold.reading;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.region.Extent;
import java.util.List;

/** A region of place and time. Every range includes its start and excludes its end. */
public record Box(
    @JsonProperty("lonFromE7") int lonFromE7,
    @JsonProperty("lonUntilE7") int lonUntilE7,
    @JsonProperty("latFromE7") int latFromE7,
    @JsonProperty("latUntilE7") int latUntilE7,
    @JsonProperty("fromMillis") long fromMillis,
    @JsonProperty("untilMillis") long untilMillis) {
  /** The end of a time range that has none. */
  public static final long FOREVER = Long.MAX_VALUE;

  /** Holds every possible reading. */
  public static final Box ALL =
      new Box(-1_800_000_000, 1_800_000_001, -900_000_000, 900_000_001, 0, FOREVER);

  /** A place over all of time. */
  public static Box of(Extent place) {
    return new Box(place.west(), place.east() + 1, place.south(), place.north() + 1, 0, FOREVER);
  }

  /** Its place. It must not be empty. */
  public Extent extent() {
    return new Extent(lonFromE7, latFromE7, lonUntilE7 - 1, latUntilE7 - 1);
  }

  /** West, south, east and north, all included, as the API gives a box. */
  public List<Double> degrees() {
    return List.of(
        lonFromE7 / 1e7, latFromE7 / 1e7, (lonUntilE7 - 1) / 1e7, (latUntilE7 - 1) / 1e7);
  }

  public boolean isEmpty() {
    return lonFromE7 >= lonUntilE7 || latFromE7 >= latUntilE7 || fromMillis >= untilMillis;
  }

  public boolean contains(int lonE7, int latE7, long timeMillis) {
    return lonE7 >= lonFromE7
        && lonE7 < lonUntilE7
        && latE7 >= latFromE7
        && latE7 < latUntilE7
        && timeMillis >= fromMillis
        && timeMillis < untilMillis;
  }

  public boolean contains(Box other) {
    return intersect(other).equals(other);
  }

  public boolean overlaps(Box other) {
    return !intersect(other).isEmpty();
  }

  /** The part in both, which may be empty. */
  public Box intersect(Box other) {
    return new Box(
        Math.max(lonFromE7, other.lonFromE7),
        Math.min(lonUntilE7, other.lonUntilE7),
        Math.max(latFromE7, other.latFromE7),
        Math.min(latUntilE7, other.latUntilE7),
        Math.max(fromMillis, other.fromMillis),
        Math.min(untilMillis, other.untilMillis));
  }

  /** The smallest box that holds both. */
  public Box union(Box other) {
    return new Box(
        Math.min(lonFromE7, other.lonFromE7),
        Math.max(lonUntilE7, other.lonUntilE7),
        Math.min(latFromE7, other.latFromE7),
        Math.max(latUntilE7, other.latUntilE7),
        Math.min(fromMillis, other.fromMillis),
        Math.max(untilMillis, other.untilMillis));
  }

  /** The same place over another time range. */
  public Box during(long newFromMillis, long newUntilMillis) {
    return new Box(lonFromE7, lonUntilE7, latFromE7, latUntilE7, newFromMillis, newUntilMillis);
  }
}
