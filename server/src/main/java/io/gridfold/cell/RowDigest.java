package io.gridfold.cell;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;

/**
 * Counts rows, and adds up 64 bits for each that depend on its five fields and its tags. So it is
 * the same for the same rows, in whatever files and order. A row's term is a hash of its id times a
 * hash of the rest, so that a file's ids are read once and not for each row. It finds accidents,
 * and is never stored or sent. One thread uses it at a time.
 */
public final class RowDigest implements RowSink {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long OTHER = 0xD1342543DE82EF95L;
  private static final long THIRD = 0xBF58476D1CE4E5B9L;

  private long rows;
  private long sum;

  /** For each code of the source in hand, the sum of its rows' hashes. */
  private long[] byCode = {};

  public long rows() {
    return rows;
  }

  public boolean equalsInRows(RowDigest other) {
    return rows == other.rows && sum == other.sum;
  }

  /** Adds a source's rows in a box. */
  public void add(RunSource.Stored source, Box box) {
    long before = rows;
    byCode = new long[source.sensorCount()];
    source.read(box, this);
    Work.ROW_SCANNED.count(rows - before);
  }

  /** The same for a run that another node has built; see {@link RunCheck}. */
  public void addChecking(Run run, Box box) {
    byCode = new long[run.sensorCount()];
    new RunCheck(run, box, this).readAll();
    Work.ROW_SCANNED.count(run.rows());
  }

  @Override
  public int layerOf(long cut) {
    return 0;
  }

  @Override
  public void add(
      int code, long timeMillis, int lonE7, int latE7, long valueE6, int tag, int layer) {
    byCode[code] += ofRest(timeMillis, Pairs.of(lonE7, latE7), valueE6, tag);
    rows++;
  }

  @Override
  public void nameSensors(UnpackedRows.Ids ids) {
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    for (int code = 0; code < byCode.length; code++) {
      if (byCode[code] != 0) {
        sum += byCode[code] * ofId(id, ids.read(code, id, 0));
      }
      if (code % Sensors.BATCH == 0) {
        Turn.giveWay();
      }
    }
    byCode = new long[0];
  }

  /** It is odd, so that a product loses no bit of the other factor. */
  private static long ofId(byte[] text, int length) {
    long hash = length;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      hash = mix(hash, Hashes.word(text, at));
    }
    long last = 0;
    for (; at < length; at++) {
      last = last << 8 | (text[at] & 0xFF);
    }
    return mix(mix(hash, last), 0) | 1;
  }

  static long ofRest(long timeMillis, long place, long valueE6, int tag) {
    long sum = timeMillis * OTHER + tag + place * GOLDEN + valueE6 * THIRD;
    long product = (sum ^ (sum >>> 32)) * GOLDEN;
    return product ^ (product >>> 29);
  }

  private static long mix(long hash, long word) {
    long product = (hash ^ word) * GOLDEN;
    product = (product ^ (product >>> 32)) * OTHER;
    return product ^ (product >>> 29);
  }
}
