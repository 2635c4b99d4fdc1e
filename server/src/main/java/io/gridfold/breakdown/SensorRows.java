package io.gridfold.breakdown;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.cell.Sensors;
import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Each sensor's totals and last reading, added up from tiles' tallies of one bucket. Rows are named
 * by numbers. One thread uses it at a time.
 */
public final class SensorRows {
  /** What rows may be ordered by. The last two are the last reading's. */
  public enum Order {
    SENSOR,
    COUNT,
    AVG,
    MIN,
    MAX,
    TIME,
    VALUE
  }

  /**
   * One sensor's figures.
   *
   * @param totals of one bucket
   * @param tags the code of its last reading's, whose other fields come before it
   */
  public record Row(
      String sensor,
      Totals totals,
      long timeMillis,
      int latE7,
      int lonE7,
      long valueE6,
      int tags) {}

  private final SensorSums sums;
  private final Sensors ids;

  public SensorRows(List<TileTallies> tiles) {
    var place = new PlaceTallies(tiles, true);
    sums = place.sensorsIn(0, 1);
    ids = place.sensors.table;
  }

  /** The rows whose last reading lies in one of some boxes. */
  public int[] lastIn(List<Box> boxes) {
    return IntStream.range(0, sums.size()).filter(row -> isLastIn(row, boxes)).toArray();
  }

  private boolean isLastIn(int row, List<Box> boxes) {
    int entry = sums.width * row;
    for (Box box : boxes) {
      if (box.contains(sums.lonE7(entry), sums.latE7(entry), field(row, SensorSums.TIME))) {
        return true;
      }
    }
    return false;
  }

  /** The first so many of some rows. Ties go by the id's bytes, ascending in either direction. */
  public List<Row> first(int[] rows, Order order, boolean descending, int limit) {
    Comparator<Integer> by = descending ? by(order).reversed() : by(order);
    Comparator<Integer> whole = by.thenComparing(this::compareIds);
    var kept = new PriorityQueue<>(whole.reversed());
    for (int row : rows) {
      if (kept.size() < limit) {
        kept.add(row);
      } else if (whole.compare(row, kept.element()) < 0) {
        kept.remove();
        kept.add(row);
      }
    }
    return kept.stream().sorted(whole).map(this::row).toList();
  }

  private Comparator<Integer> by(Order order) {
    return switch (order) {
      case SENSOR -> this::compareIds;
      case COUNT -> Comparator.comparingLong(row -> Entries.count(sums.words, sums.width * row));
      case AVG -> new Averages(sums)::compare;
      case MIN -> Comparator.comparingLong(row -> field(row, SensorSums.MIN));
      case MAX -> Comparator.comparingLong(row -> field(row, SensorSums.MAX));
      case TIME -> Comparator.comparingLong(row -> field(row, SensorSums.TIME));
      case VALUE -> Comparator.comparingLong(row -> field(row, SensorSums.VALUE));
    };
  }

  private long field(int row, int word) {
    return sums.words[sums.width * row + word];
  }

  private int textFrom(int row, int idsLater) {
    return ids.offsets()[SensorSums.sensor(sums.words, sums.width * row) + idsLater];
  }

  private int compareIds(int one, int other) {
    byte[] text = ids.bytes();
    return Arrays.compareUnsigned(
        text, textFrom(one, 0), textFrom(one, 1), text, textFrom(other, 0), textFrom(other, 1));
  }

  private Row row(int row) {
    long[] words = sums.words;
    int entry = sums.width * row;
    var totals = new Totals(1);
    totals.add(
        0,
        Entries.count(words, entry),
        SensorSums.sumHigh(words, entry),
        SensorSums.sumLow(words, entry),
        field(row, SensorSums.MIN),
        field(row, SensorSums.MAX));
    return new Row(
        new String(ids.bytes(), textFrom(row, 0), textFrom(row, 1) - textFrom(row, 0), UTF_8),
        totals,
        field(row, SensorSums.TIME),
        sums.latE7(entry),
        sums.lonE7(entry),
        field(row, SensorSums.VALUE),
        (int) field(row, SensorSums.TAGS));
  }
}
