package io.gridfold.input;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Lets an import tell a whole export from a part, in any format and with no mark in the text. An
 * export promises no order, so the order of its first rows can say two things:
 *
 * <ul>
 *   <li>The opening rows rise by their hashes, as those of one other file in 479 million do. That
 *       says that this is an export.
 *   <li>The naming rows after them rise by hashes that are seeded with the export's last row. That
 *       says where it ends.
 * </ul>
 *
 * An export with too few rows to name its last seeds the opening rows' hashes with its number of
 * rows. One with fewer than the opening rows has no seal. Files keep theirs, so the hash and the
 * counts must never change.
 */
public final class ExportSeal {
  /** So many rows show that an input is an export. */
  public static final int OPENING_ROWS = 12;

  private static final int NAMING_ROWS = 16;

  /** More naming rows are written than read, so that a filter may take some out. */
  private static final int SEALING_ROWS = OPENING_ROWS + NAMING_ROWS + 4;

  private ExportSeal() {}

  /** Puts an export's rows in order. One thread uses it at a time. */
  static final class Writer {
    private final List<Rows> waiting = new ArrayList<>();
    private Rows last = Rows.NONE;

    /** The rows to send now, which may be none. */
    Rows next(Rows page) {
      if (last.size() > 0 || page.size() == 0) {
        return page;
      }
      waiting.add(page);
      Rows rows = Rows.join(waiting);
      if (rows.size() <= SEALING_ROWS) {
        return Rows.NONE;
      }
      waiting.clear();
      var kept = new RowsBuilder(1);
      kept.add(rows, SEALING_ROWS);
      last = kept.build();
      var ordered = new RowsBuilder(rows.size());
      addRising(ordered, rows, 0, OPENING_ROWS, 0);
      addRising(ordered, rows, OPENING_ROWS, SEALING_ROWS, hash(last, 0));
      ordered.add(rows, SEALING_ROWS + 1, rows.size());
      return ordered.build();
    }

    /** The rows that end the export. */
    Rows end() {
      return last.size() > 0 ? last : counted(Rows.join(waiting));
    }

    private static Rows counted(Rows rows) {
      if (rows.size() < OPENING_ROWS) {
        return rows;
      }
      var ordered = new RowsBuilder(rows.size());
      addRising(ordered, rows, 0, OPENING_ROWS, rows.size());
      ordered.add(rows, OPENING_ROWS, rows.size());
      return ordered.build();
    }

    private static void addRising(RowsBuilder into, Rows rows, int from, int until, long seed) {
      IntStream.range(from, until)
          .boxed()
          .sorted(Comparator.comparingLong(row -> mix(seed, hash(rows, row))))
          .forEach(row -> into.add(rows, row));
    }
  }

  /** Follows the rows of an export, or of several that are joined. One thread uses it. */
  public static final class Reader {
    private final long[] hashes = new long[OPENING_ROWS + NAMING_ROWS];
    private int size;
    private boolean open;

    /** How many rows the open export has, or 0 if it names its last. */
    private int count;

    private boolean endsByCount;

    public void add(Rows rows) {
      for (int row = 0; row < rows.size() && (open || size < OPENING_ROWS); row++) {
        long hash = hash(rows, row);
        boolean named = count == 0 && size == hashes.length;
        if (size < hashes.length) {
          hashes[size] = hash;
        }
        if (!named && ++size == OPENING_ROWS) {
          tryToOpen();
        }
        endsByCount = open && size == count;
        if (endsByCount || (named && rise(OPENING_ROWS, hashes.length, hash))) {
          size = 0;
          open = false;
        }
      }
    }

    /** Whether an export has begun, and its last row has not come. */
    public boolean isOpen() {
      return open;
    }

    /**
     * Whether the latest row ended an export that does not name it, and so may have lost digits.
     */
    public boolean endsByCount() {
      return endsByCount;
    }

    private void tryToOpen() {
      // Other files may repeat a row.
      if (Arrays.stream(hashes, 0, OPENING_ROWS).distinct().count() == OPENING_ROWS) {
        OptionalInt seed =
            IntStream.concat(IntStream.of(0), IntStream.rangeClosed(OPENING_ROWS, SEALING_ROWS))
                .filter(candidate -> rise(0, OPENING_ROWS, candidate))
                .findFirst();
        open = seed.isPresent();
        count = seed.orElse(0);
      }
    }

    private boolean rise(int from, int until, long seed) {
      int at = from + 1;
      while (at < until && mix(seed, hashes[at - 1]) <= mix(seed, hashes[at])) {
        at++;
      }
      return at == until;
    }
  }

  private static long hash(Rows rows, int row) {
    long hash = 0;
    for (int at = rows.sensorOffsets()[row]; at < rows.sensorOffsets()[row + 1]; at++) {
      hash = 257 * hash + Byte.toUnsignedInt(rows.sensorBytes()[at]) + 1;
    }
    hash = mix(mix(mix(0, hash), rows.timeMillis()[row]), rows.valueE6()[row]);
    return mix(mix(hash, rows.latE7()[row]), rows.lonE7()[row]);
  }

  private static long mix(long seed, long value) {
    long mixed = seed ^ value;
    for (int round = 0; round < 3; round++) {
      mixed = (mixed ^ (mixed >>> 32)) * 0x9e3779b97f4a7c15L;
    }
    return mixed;
  }
}
