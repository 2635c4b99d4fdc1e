package io.gridfold.tile;

import io.gridfold.reading.Box;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import io.gridfold.store.Scannable;
import io.gridfold.store.TileVersion;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pages through some boxes of a version, one <b>section</b> after another. A box is halved, in time
 * if it can be, until it has few enough rows. Counts are exact, so every replica finds the same
 * sections, and one can take over from another. One thread uses it at a time.
 */
final class SectionCursor {
  /** A page ends, even empty, after so many counts. */
  private static final int MOST_COUNTS = 64;

  private final Scannable version;
  private final Scan scan;
  private final long sectionRows;
  private final ArrayDeque<Box> rest;
  private TileVersion.@Nullable Cursor section;

  SectionCursor(Scannable version, Scan scan, List<Box> boxes, long sectionRows) {
    this.version = version;
    this.scan = scan;
    this.sectionRows = sectionRows;
    rest = new ArrayDeque<>(boxes);
  }

  /** The boxes that are not finished. The last page's rows are from the first. */
  List<Box> rest() {
    return List.copyOf(rest);
  }

  /** About so many rows of one section, or none. */
  StoredRows next(int maxRows) {
    long searchedRows = 0;
    for (int counts = 0; !rest.isEmpty(); ) {
      if (section != null) {
        if (section.nextStored(maxRows) instanceof StoredRows rows) {
          return rows;
        }
        section = null;
        rest.pop();
      } else if (counts++ < MOST_COUNTS && searchedRows < sectionRows) {
        searchedRows += beginOrHalve(rest.pop());
      } else {
        break;
      }
    }
    return StoredRows.NONE;
  }

  /** Returns the rows of the section that it has begun, if any. */
  private long beginOrHalve(Box whole) {
    Box box = scan.hours() instanceof Hours hours ? hours.trim(whole) : whole;
    long rows = box.isEmpty() ? 0 : version.count(box, scan.sinceCut());
    List<Box> halves = rows > sectionRows ? halves(box) : List.of();
    if (rows == 0 || !halves.isEmpty()) {
      halves.reversed().forEach(rest::push);
      return 0;
    }
    rest.push(box);
    section = version.scan(box, scan);
    return rows;
  }

  /** None for one point at one instant. */
  private static List<Box> halves(Box box) {
    long from = box.fromMillis();
    long until = box.untilMillis();
    long time = from + (until - from) / 2;
    if (time > from) {
      return List.of(box.during(from, time), box.during(time, until));
    }
    int west = box.lonFromE7();
    int east = box.lonUntilE7();
    int south = box.latFromE7();
    int north = box.latUntilE7();
    int lon = (int) (((long) west + east) >> 1);
    if (lon > west) {
      return List.of(
          new Box(west, lon, south, north, from, until),
          new Box(lon, east, south, north, from, until));
    }
    int lat = (south + north) >> 1;
    return lat > south
        ? List.of(
            new Box(west, east, south, lat, from, until),
            new Box(west, east, lat, north, from, until))
        : List.of();
  }
}
