package io.gridfold.store;

import io.gridfold.cell.PeriodBuilder;
import io.gridfold.cell.PlaceSample;
import io.gridfold.cell.Run;
import io.gridfold.cell.RunSource;
import io.gridfold.hot.SlabSource;
import io.gridfold.hot.TileSlab;
import io.gridfold.reading.Box;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites segments and slabs as segments that divide their rows among them. Those of an {@link
 * OldHours old hour} are divided <b>by place</b>, so a long window meets the edge of its box once
 * an hour. Any others are divided <b>in time</b>.
 *
 * <p>It writes one segment at each step, and none counts until one manifest swaps them all for the
 * old files. The store's disk job owns it.
 */
final class Regrouping {
  private static final int POINTS_A_SEGMENT = 1_024;

  /** Segments are planned this full, since the sample is rough. */
  private static final double FILL = 0.9;

  /** The old files and the new take room together. This is twice what a row's weight does. */
  private static final int ROOM_A_ROW = 24;

  /** An old hour can wait until the disk has this much more. */
  private static final long SPARE_BYTES = 1 << 30;

  private final NodeStores node;
  private final Folder folder;
  private final Sealer sealer;
  private @Nullable Work work;

  /** The bounds of sources that could not be divided, since too many rows share an instant. */
  private final Set<Box> hopeless = new HashSet<>();

  /**
   * With a period it divides by place. Work of one segment has a turn of its own. Forced work
   * divides as it can, and never gives up.
   */
  private record Work(
      List<? extends RunSource.Stored> sources,
      @Nullable Box period,
      boolean forced,
      AtomicBoolean turn,
      ArrayDeque<PlaceSample> left,
      List<Segment> written) {}

  Regrouping(NodeStores node, Folder folder, Sealer sealer) {
    this.node = node;
    this.folder = folder;
    this.sealer = sealer;
  }

  /** While it is, nothing else may rewrite or drop the store's files. */
  boolean isUnderWay() {
    return work != null;
  }

  /** Says whether it has begun. A node's stores take turns, since each needs room on the disk. */
  boolean beginInTime(List<? extends RunSource.Stored> sources, Box kept) {
    return begin(sources, null, false, turnInTime(sources), 0, kept);
  }

  /** The same for sources that an erasure waits for. */
  boolean beginForSorting(List<? extends RunSource.Stored> sources, Box kept) {
    return begin(sources, null, true, turnInTime(sources), 0, kept);
  }

  private AtomicBoolean turnInTime(List<? extends RunSource.Stored> sources) {
    boolean small = RunSource.weight(sources) <= node.settings.segmentRows();
    return small ? new AtomicBoolean() : node.regroupingInTime;
  }

  /** The same. This takes long, and so has turns apart. */
  boolean beginByPlace(OldHours.Period period, Box kept) {
    return begin(
        period.sources(), period.times(), false, node.regroupingByPlace, SPARE_BYTES, kept);
  }

  private boolean begin(
      List<? extends RunSource.Stored> sources,
      @Nullable Box period,
      boolean forced,
      AtomicBoolean turn,
      long spareBytes,
      Box kept) {
    if (turn.get()
        || (!forced && sources.stream().anyMatch(source -> hopeless.contains(source.bounds())))
        || folder.freeBytes() < ROOM_A_ROW * RunSource.weight(sources) + spareBytes
        || turn.getAndSet(true)) {
      return false;
    }
    var begun = new Work(sources, period, forced, turn, new ArrayDeque<>(), new ArrayList<>());
    work = begun;
    begun.left.add(
        PlaceSample.of(sources, kept, Math.ceilDiv(node.settings.segmentRows(), POINTS_A_SEGMENT)));
    return true;
  }

  /** Takes the next step, unless the node has no memory for it now. The job is then woken later. */
  boolean step(Job job) {
    if (!(work instanceof Work now)) {
      return false;
    }
    if (!(now.left.peek() instanceof PlaceSample next)) {
      swap(now);
      return true;
    }
    double weight =
        now.sources.stream()
            .mapToDouble(one ->
                (double) one.rowsIn(next.box()) * (double) one.weight() / Math.max(1, one.rows()))
            .sum();
    boolean fits = weight <= node.settings.segmentRows();
    List<PlaceSample> parts = fits ? List.of() : divide(now, next, weight);
    if (fits || (now.forced && parts.isEmpty())) {
      return node.withRoomFor((long) weight, job, () -> write(now, now.left.remove().box()));
    }
    now.left.remove();
    parts.reversed().forEach(now.left::push);
    if (parts.isEmpty()) {
      now.sources.forEach(source -> hopeless.add(source.bounds()));
      end();
    }
    return true;
  }

  private List<PlaceSample> divide(Work now, PlaceSample rows, double weight) {
    int pieces = (int) Math.ceil(weight / (FILL * node.settings.segmentRows()));
    double share = Math.floor(pieces / 2.0) / pieces;
    List<PlaceSample> inTime = now.period == null ? rows.divideInTime(share) : List.of();
    return inTime.isEmpty() && (now.period != null || now.forced) ? rows.divide(share) : inTime;
  }

  private void write(Work now, Box box) {
    var sources = now.sources.stream().filter(source -> source.bounds().overlaps(box)).toList();
    Segment segment;
    if (now.period instanceof Box period) {
      int slices = (int) Math.ceilDiv(RunSource.weight(now.sources), node.settings.segmentRows());
      segment =
          node.workspaces.<@Nullable Segment>lend(space ->
              PeriodBuilder.merge(sources, box, period, slices, node.settings.leafRows(), space)
                      instanceof Run run
                  ? folder.writeAside(run, true)
                  : null);
    } else {
      segment = node.mergeInto(run -> folder.writeAside(run, false), sources, box);
    }
    if (segment != null) {
      now.written.add(segment);
    }
  }

  private void swap(Work now) {
    var runs = new ArrayList<Run>();
    var slabs = new ArrayList<TileSlab>();
    for (RunSource source : now.sources) {
      if (source instanceof SlabSource slab) {
        slabs.add(slab.at().slab());
      } else {
        runs.add((Run) source);
      }
    }
    sealer.swap(runs, slabs, now.written);
    (now.period == null ? node.compactions : node.regroupings).accept(1);
    end();
  }

  /** Deletes what it has written, unless a manifest names that now. */
  void end() {
    if (work instanceof Work now) {
      work = null;
      now.turn.set(false);
      folder.dropAside();
    }
  }
}
