package io.gridfold.tile.read;

import io.gridfold.reading.Box;
import io.gridfold.reading.RowHash;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import io.gridfold.store.TileVersion;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pages through a section of one point at one instant, which no box can divide. It gives the rows
 * in passes, by their hashes, so that a reader need remember only those of the last pass. One
 * thread uses it at a time.
 */
public final class HashPasses implements TileVersion.Cursor {
  private static final int PASSES = 16;

  private final Supplier<TileVersion.Cursor> all;
  private TileVersion.Cursor cursor;
  private int pass;

  HashPasses(Supplier<TileVersion.Cursor> all) {
    this.all = all;
    cursor = all.get();
  }

  public static boolean isIn(Box section) {
    return SectionCursor.halves(section).isEmpty();
  }

  public static int passOf(Rows rows, int row) {
    return Math.floorMod(RowHash.of(rows, row), PASSES);
  }

  /** A page's rows are of one pass. */
  @Override
  public @Nullable StoredRows nextStored(int maxRows) {
    while (pass < PASSES) {
      if (cursor.nextStored(maxRows) instanceof StoredRows page) {
        return page.keep(row -> passOf(page.rows(), row) == pass);
      }
      pass++;
      cursor = all.get();
    }
    return null;
  }
}
