package io.gridfold.tile.read;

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

  /** A sensor's sections are larger, as long as it has no more than one in so many of such rows. */
  private static final int SENSORS_ROWS_ONE_IN = 256;

  private static final int FEW_ROWS = 16_000;

  /** Counts a sensor's rows in the first box before any is given. */
  private static final class Probe {
    final TileVersion.Cursor cursor;

    /** All that it has found, until that is more than a page. */
    final ArrayDeque<StoredRows> found = new ArrayDeque<>();

    long rows;

    Probe(TileVersion.Cursor cursor) {
      this.cursor = cursor;
    }
  }

  private final Scannable version;
  private final Scan scan;
  private final ArrayDeque<Box> rest;
  private long sectionRows;
  private final long mostGiven;
  private boolean probes;
  private @Nullable Probe probe;
  private TileVersion.@Nullable Cursor section;

  SectionCursor(Scannable version, Scan scan, List<Box> boxes, long sectionRows) {
    this.version = version;
    this.scan = scan;
    this.sectionRows = sectionRows;
    rest = new ArrayDeque<>(boxes);
    probes = scan.sensors() != null;
    mostGiven = Math.max(sectionRows / SENSORS_ROWS_ONE_IN, FEW_ROWS);
  }

  /** The boxes that are not finished. The last page's rows are from the first. */
  List<Box> rest() {
    return List.copyOf(rest);
  }

  /** About so many rows of one section, or none. */
  StoredRows next(int maxRows) {
    long searchedRows = 0;
    for (int counts = 0; !rest.isEmpty(); ) {
      if (probe != null) {
        if (!advance(probe, maxRows)) {
          break;
        }
      } else if (section != null) {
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

  /** Searches as much as for one page, and returns whether that has settled it. */
  private boolean advance(Probe begun, int maxRows) {
    StoredRows page = begun.cursor.nextStored(maxRows);
    begun.rows += page == null ? 0 : page.rows().size();
    if (page == null) {
      section =
          begun.rows <= maxRows ? _ -> begun.found.poll() : version.scan(rest.getFirst(), scan);
    } else if (begun.rows > mostGiven) {
      sectionRows = mostGiven;
      probes = false;
    } else {
      if (page.rows().size() > 0 && begun.rows <= maxRows) {
        begun.found.add(page);
      }
      return false;
    }
    probe = null;
    return true;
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
    if (HashPasses.isIn(box) && !scan.mayRepeat()) {
      section = new HashPasses(() -> version.scan(box, scan));
    } else if (probes && rows > mostGiven) {
      probe = new Probe(version.scan(box, scan));
    } else {
      section = version.scan(box, scan);
    }
    return rows;
  }

  /** None for one point at one instant. */
  static List<Box> halves(Box box) {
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
