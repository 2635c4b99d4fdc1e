package io.gridfold.query;

import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The rows of one section that an export has passed on, as hashes, so that it can leave them out
 * when another replica gives the section from its start. Two rows with one hash cannot make the
 * export wrong: too many would then be left out, and that is noticed. One thread uses it at a time.
 */
final class SentRows {
  static final int MOST_ROWS = Rows.batchSize(1 << 19);

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private long[] hashes = {};
  private long size;

  /** The first so many are from earlier cursors, and are sorted. */
  private int earlier;

  private int leftOut;

  /** Prepares for a cursor that begins the section anew. False if too many rows have been sent. */
  boolean beginAgain() {
    if (size > MOST_ROWS) {
      return false;
    }
    earlier = (int) size;
    leftOut = 0;
    return true;
  }

  /** Forgets the section, and says whether exactly the earlier cursors' rows were left out. */
  boolean endSection() {
    boolean exact = leftOut == earlier;
    hashes = new long[0];
    size = 0;
    earlier = 0;
    leftOut = 0;
    return exact;
  }

  /** Those of a page's rows that have not been sent, which now count as sent. */
  StoredRows unsent(StoredRows page) {
    if (size == earlier && leftOut == 0) {
      Arrays.sort(hashes, 0, earlier);
    }
    StoredRows fresh =
        earlier == 0
            ? page
            : page.keep(row -> Arrays.binarySearch(hashes, 0, earlier, hash(page.rows(), row)) < 0);
    int count = fresh.rows().size();
    leftOut += page.rows().size() - count;
    size += count;
    if (size <= MOST_ROWS) {
      if (size > hashes.length) {
        hashes = Arrays.copyOf(hashes, (int) Math.min(2 * size, MOST_ROWS));
      }
      for (int row = 0; row < count; row++) {
        hashes[(int) size - count + row] = hash(fresh.rows(), row);
      }
    }
    return fresh;
  }

  private static long hash(Rows rows, int row) {
    long hash =
        mix(mix(mix(0, rows.sensorLength(row)), rows.timeMillis()[row]), rows.valueE6()[row]);
    hash = mix(hash, (long) rows.lonE7()[row] << 32 | Integer.toUnsignedLong(rows.latE7()[row]));
    int at = rows.sensorOffsets()[row];
    int end = rows.sensorOffsets()[row + 1];
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      hash = mix(hash, (long) WORD.get(rows.sensorBytes(), at));
    }
    long last = 0;
    for (; at < end; at++) {
      last = last << 8 | Byte.toUnsignedLong(rows.sensorBytes()[at]);
    }
    return mix(hash, last);
  }

  private static long mix(long hash, long word) {
    long mixed = (hash ^ word) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD1342543DE82EF95L;
    return mixed ^ (mixed >>> 29);
  }
}
