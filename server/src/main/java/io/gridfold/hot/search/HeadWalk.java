package io.gridfold.hot.search;

import io.gridfold.cell.SensorIds;
import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.hot.head.Head;
import io.gridfold.hot.head.HeadRows;
import io.gridfold.hot.slab.Columns;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.Totals;
import io.gridfold.walk.ArrayChunk;
import io.gridfold.walk.Column;
import io.gridfold.walk.Walk;

/** Offers a head's parts to a walk, and stands for each in turn. One thread uses it. */
public final class HeadWalk extends ArrayChunk {
  private final long[] parts;
  private final Columns columns;
  private final SensorIds ids;

  /** Where the summary of the part in hand is. */
  private int at;

  private HeadWalk(Columns rows, long[] parts, SensorIds ids) {
    super(rows.lons, rows.lats, rows.times, rows.values);
    this.parts = parts;
    this.ids = ids;
    columns = rows;
  }

  @Override
  protected char[] tags() {
    return columns.tags;
  }

  @Override
  public SensorNames readSensors(int[] codes) {
    System.arraycopy(columns.sensors, start(), codes, 0, rows());
    return ids;
  }

  public static void offer(HeadRows rows, Walk walk, SearchScratch scratch) {
    Head.View head = rows.head();
    if (walk.times().begins(walk.times().firstFrom(head.firstMillis()), head.lastMillis() + 1)) {
      Work.HOT_PART_SEARCHED.count(1);
      new HeadWalk(head.columns(), head.parts(), rows.ids()).offerParts(head, walk, scratch);
    }
  }

  private void offerParts(Head.View head, Walk walk, SearchScratch scratch) {
    long places = walk.places();
    int count = head.find(walk.place(), _ -> false, scratch.found, scratch.masks, scratch.lines);
    for (int i = 0; i < count; i++) {
      at = Head.WORDS * (scratch.found[i] >> 2);
      int start = (int) parts[at + Head.START];
      int end = start + (int) parts[at + Head.COUNT];
      head.bounds().giveTo(scratch.found[i] >> 2, this);
      setBounds(Column.TIME, parts[at + Head.FIRST_MILLIS], parts[at + Head.LAST_MILLIS]);
      setBounds(Column.VALUE, parts[at + Head.MIN], parts[at + Head.MAX]);
      if (start < end && walk.enter(this, places, places)) {
        Turn.giveWay();
        for (int from = start; from < end; from += MOST_ROWS) {
          int until = Math.min(end, from + MOST_ROWS);
          scratch.lines.seen += touch(walk.columnsOf(this), from, until);
          setRange(from, until);
          walk.scan(this);
        }
      }
    }
  }

  /** Brings in a set of columns together, and returns a number to keep. */
  private long touch(int wanted, int from, int until) {
    long seen = 0;
    for (int row = from; row < until + 7; row += 8) {
      seen += valuesE6[row];
      seen += Column.has(wanted, Column.LON) ? lonsE7[row] : 0;
      seen += Column.has(wanted, Column.LAT) ? latsE7[row] : 0;
      seen += Column.has(wanted, Column.TIME) ? timesMillis[row] : 0;
    }
    return seen;
  }

  @Override
  public boolean addTotals(Totals totals, int bucket) {
    HeadSearch.addSummary(parts, at, totals, bucket);
    return true;
  }
}
