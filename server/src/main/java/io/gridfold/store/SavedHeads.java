package io.gridfold.store;

import io.gridfold.cell.RowSet;
import io.gridfold.env.HeapShare;
import io.gridfold.env.MemoryQueue;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the heads that a node opens within its heap. A head's size follows the memory of the node
 * that saved it, and its rows go back into tails. Those have half of the tails' share, each until
 * its store's next checkpoint. A head that finds no room becomes segments, a piece at a time. Any
 * thread may call it.
 */
final class SavedHeads {
  /** In a tail, with its index and the longest sensor. */
  private static final int BYTES_A_ROW = 44 + Rows.MAX_SENSOR_BYTES;

  private static final int MOST_PIECE_ROWS = 1 << 17;

  /** Each thread that opens tiles may build a piece. */
  private static final int PIECES_A_SEGMENT = 8;

  private final NodeStores node;
  private final MemoryQueue room;
  private final int pieceRows;

  SavedHeads(NodeStores node, StoreSettings settings) {
    this.node = node;
    room = new MemoryQueue(settings.bytesFor(HeapShare.UNSEALED_ROWS) / 2, Long.MAX_VALUE);
    pieceRows = Math.min(MOST_PIECE_ROWS, settings.segmentRows() / PIECES_A_SEGMENT);
  }

  MemoryQueue.Claim newClaim() {
    return room.new Claim();
  }

  /** Claims room for the head among some files, and says whether they can be opened as they are. */
  static boolean admit(List<TileFile> files, MemoryQueue.Claim claim) {
    return claim.trySet(
        BYTES_A_ROW
            * files.stream().filter(HeadFile.class::isInstance).mapToLong(TileFile::rows).sum());
  }

  /** The same readings with segments in place of the head. No manifest names those yet. */
  List<TileFile> sealed(List<TileFile> files, Folder folder) {
    var all = new ArrayList<TileFile>(files);
    for (TileFile file : files) {
      if (file instanceof HeadFile) {
        all.remove(file);
        var pieces = new Pieces(folder, all::add);
        folder.readHead(
            file.file(),
            (long) BYTES_A_ROW * pieceRows,
            rows -> pieces.add(StoredRows.of(rows, file.file().lastCut())));
        pieces.seal();
      }
    }
    return List.copyOf(all);
  }

  private final class Pieces {
    private final Folder folder;
    private final Consumer<TileFile> written;
    private RowSet rows = new RowSet(0);

    Pieces(Folder folder, Consumer<TileFile> written) {
      this.folder = folder;
      this.written = written;
    }

    void add(StoredRows more) {
      if (rows.with(more).rows() >= pieceRows) {
        seal();
      }
    }

    void seal() {
      if (rows.size() > 0
          && node.mergeInto(folder::write, List.of(rows.tail()), Box.ALL)
              instanceof Segment segment) {
        // Its filter is made again if there is a need, and room.
        segment.run().setFilter(null);
        written.accept(segment);
      }
      rows = new RowSet(0);
    }
  }
}
