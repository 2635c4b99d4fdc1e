package io.gridfold.store;

import io.gridfold.cell.RowSet;
import io.gridfold.cell.Tail;
import io.gridfold.env.Turn;
import io.gridfold.hot.HotVersion;
import io.gridfold.hot.SlabFile;
import io.gridfold.hot.SlabVersion;
import io.gridfold.hot.StoredSlab;
import io.gridfold.hot.TileSlab;
import io.gridfold.reading.Box;
import io.gridfold.reading.StoredRows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of a slab's files. They are <b>joined</b> into one when it ends, and <b>trimmed</b>
 * as its rows expire. It is <b>dissolved</b> into segments if it is old, if it is too small to be
 * worth a search's visit, or if the tile's box has lost much of it. A store's disk job owns this.
 */
final class SlabUpkeep {
  /** An open slab's files are joined too, once they are so many. */
  private static final int MOST_PARTS = 64;

  /** A slab with fewer rows than so many full bins is small. */
  private static final int LEAST_BINS = 8;

  /** The part of a segment's weight that is built at a step. Its rows are in a tail meanwhile. */
  private static final double FILL = 0.6;

  private record Dissolving(TileSlab.At slab, Iterator<StoredRows> left, List<Segment> written) {}

  private final NodeStores node;
  private final Folder folder;
  private final Sealer sealer;

  /**
   * For each slab that is not wholly in the tile's box, the last box for which it has been counted.
   */
  private final Map<TileSlab, Box> counted = new WeakHashMap<>();

  private @Nullable Dissolving dissolving;

  SlabUpkeep(NodeStores node, Folder folder, Sealer sealer) {
    this.node = node;
    this.folder = folder;
    this.sealer = sealer;
  }

  /** While it is, nothing else may write segments aside. */
  boolean isDissolving() {
    return dissolving != null;
  }

  /**
   * Takes a step, and says whether it has. If the node has no room for one, the job is woken later.
   */
  boolean step(HotVersion hot, Box kept, Job job) {
    if (dissolving instanceof Dissolving now) {
      return node.withRoomFor(now.slab.rows().rows(), job, () -> dissolveSome(now));
    }
    for (TileSlab.At slab : hot.slabs()) {
      if (step(slab, isOld(slab, hot), kept, job)) {
        return true;
      }
    }
    return false;
  }

  /** Another dataset's times, or a misdated load, must not make the slabs of a running feed old. */
  private boolean isOld(TileSlab.At slab, HotVersion hot) {
    long untilMillis = slab.rows().untilMillis();
    return node.isOld(untilMillis)
        && (!hot.hasFront()
            || untilMillis < hot.headTimes().untilMillis() - node.settings.recentMillis());
  }

  private boolean step(TileSlab.At slab, boolean old, Box kept, Job job) {
    StoredSlab stored = slab.slab().stored;
    if (!slab.finished() || !stored.isSaved()) {
      return stored.files().size() >= MOST_PARTS && join(slab, 0, job);
    }
    SlabVersion rows = slab.rows();
    boolean unwanted = rows.rows() < (long) LEAST_BINS * node.settings.binRows() || old;
    if (!kept.contains(rows.bounds()) && !kept.equals(counted.get(slab.slab()))) {
      if (!unwanted
          && rows.bounds().overlaps(kept)
          && isMuchOutside(
              slab, Box.ALL.during(slab.trimmedFromMillis(kept.fromMillis()), Box.FOREVER))) {
        return join(slab, kept.fromMillis(), job);
      }
      if (isMuchOutside(slab, kept)) {
        unwanted = true;
      } else {
        counted.put(slab.slab(), kept);
      }
    }
    return (unwanted && beginDissolving(slab, kept))
        || (stored.files().size() > 1 && join(slab, 0, job));
  }

  private static boolean isMuchOutside(TileSlab.At slab, Box box) {
    return DiskWork.isWorthTrimming(slab.rowsIn(box), slab.rows().rows());
  }

  /** The old files and the new take room together, so a node joins one slab at a time. */
  private boolean join(TileSlab.At slab, long fromMillis, Job job) {
    return hasRoomFor(slab, 2) && node.joining.within(1, job, () -> sealer.join(slab, fromMillis));
  }

  private boolean hasRoomFor(TileSlab.At slab, int copies) {
    return folder.freeBytes()
        > copies * slab.slab().stored.files().stream().mapToLong(SlabFile::byteSize).sum();
  }

  /** One that takes many steps needs the turn that regrouping does, and for the same reason. */
  private boolean beginDissolving(TileSlab.At slab, Box kept) {
    Iterator<StoredRows> rows = slab.scan(kept);
    if (isLong(slab) && (!hasRoomFor(slab, 4) || node.regrouping.getAndSet(true))) {
      return false;
    }

    dissolving = new Dissolving(slab, rows, new ArrayList<>());
    return true;
  }

  private boolean isLong(TileSlab.At slab) {
    return slab.rows().rows() > node.settings.segmentRows();
  }

  private void dissolveSome(Dissolving now) {
    var tails = new ArrayList<Tail>();
    for (long weight = 0; weight < FILL * node.settings.segmentRows() && now.left.hasNext(); ) {
      Turn.giveWay();
      StoredRows batch = now.left.next();
      if (batch.rows().size() > 0) {
        tails.add(new RowSet(batch.rows().size()).with(batch));
        weight += tails.getLast().weight();
      }
    }
    if (node.mergeInto(
            run -> folder.writeAside(run, false),
            tails,
            Box.ALL,
            node.isOld(now.slab.rows().untilMillis()))
        instanceof Segment segment) {
      now.written.add(segment);
    }
    if (!now.left.hasNext()) {
      sealer.swap(List.of(), List.of(now.slab.slab()), now.written);
      node.compactions.accept(1);
      end();
    }
  }

  /** Deletes the segments that it has written, unless a manifest names them now. */
  void end() {
    if (dissolving instanceof Dissolving now) {
      dissolving = null;
      folder.dropAside();
      if (isLong(now.slab)) {
        node.regrouping.set(false);
      }
    }
  }
}
