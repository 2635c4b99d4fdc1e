package io.gridfold.hot.stored;

import io.gridfold.env.Work;
import io.gridfold.hot.memory.Pages;
import io.gridfold.hot.memory.Space;
import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.Packed;

/**
 * Reads a file's column of sensors' codes, which is in order of leaf and rank. A part has few rows
 * of each leaf, so it unpacks to the end of each page that it has to check, and keeps those codes
 * for the next leaves. One thread uses it.
 */
final class CodeReader {
  private static final int ROWS_AT_ONCE = 4_096;

  /** A kernel may write so many numbers past its rows. */
  private static final int SPARE_ROWS = 16;

  private final Space space;
  private final long column;
  private final int rows;

  /** The codes of a range of the rows. */
  private int[] codes = {};

  private int first;
  private int end;

  CodeReader(SlabOutline outline, Space space) {
    this.space = space;
    column = Space.FILE + outline.sensors().codesAt();
    rows = outline.rows();
  }

  void read(int from, int count, int[] into, int at) {
    if (count == 1 && (from < first || from >= end)) {
      Work.SENSOR_DECODED.count(1);
      into[at] = (int) space.get(column, from);
      return;
    }
    for (int row = from, some; row < from + count; row += some) {
      if (row < first || row >= end) {
        unpack(row, Math.min(from + count, row + ROWS_AT_ONCE));
      }
      some = Math.min(from + count, end) - row;
      System.arraycopy(codes, row - first, into, at + row - from, some);
    }
  }

  private void unpack(int from, int until) {
    long start = Packed.address(column, 0) - Space.FILE;
    int width = Packed.widthOf(column);
    long pages =
        Math.ceilDiv(start + Math.ceilDiv((long) until * width, Byte.SIZE), Pages.BODY_BYTES);
    int last = (int) Math.min(rows, (pages * Pages.BODY_BYTES - start) * Byte.SIZE / width);
    int aligned = from & -Packed.ALIGNED_ROWS;
    long checked = space.rows(column, aligned, last);
    if (codes.length < last - aligned + SPARE_ROWS) {
      codes = new int[(last - aligned + SPARE_ROWS) * 3 / 2];
    }
    Kernels.packed().unpack(checked, last - aligned, 0, codes);
    Work.SENSOR_DECODED.count(last - aligned);
    first = aligned;
    end = last;
  }
}
