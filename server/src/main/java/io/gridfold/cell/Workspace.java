package io.gridfold.cell;

import io.gridfold.cell.codec.Image;
import io.gridfold.env.Turn;

/**
 * The large arrays that building a run takes. Using them again spares the collector the search for
 * so much room in one piece. A run that was built here is valid until the next one is. One thread
 * uses it at a time.
 */
public final class Workspace {
  final UnpackedRows draft = new UnpackedRows(new Sensors());
  final Splitter splitter = new Splitter(draft);
  final Image.Writer out = new Image.Writer();

  /** How many rows it has room for. */
  public int capacity() {
    return draft.capacity();
  }

  /** Those of the run that was last built here. */
  public RowHashes hashes() {
    return sink -> {
      int[] hashes = new int[Math.min(draft.size(), RunShape.MAX_LEAF_ROWS)];
      long[] times = new long[hashes.length];
      for (int first = 0; first < draft.size(); first += hashes.length) {
        int count = Math.min(hashes.length, draft.size() - first);
        for (int i = 0; i < count; i++) {
          hashes[i] = draft.hash(first + i);
          times[i] = draft.time(first + i);
        }
        sink.take(hashes, times, count);
        Turn.giveWay();
      }
    };
  }
}
