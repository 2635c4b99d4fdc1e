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
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites segments and slabs as segments that divide their rows among them. Those of an {@link
 * OldHours old hour} are divided <b>by place</b>, so a long window meets the edge of its box once
 * an hour, unless it {@link TakenHour takes} them so from another replica. Any others are divided
 * <b>in time</b>.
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
   * Work of one segment has a turn of its own. Forced work divides as it can, and never gives up.
   */
  private static final class Work {
    final List<? extends RunSource.Stored> sources;
    final AtomicBoolean turn;
    final ArrayDeque<PlaceSample> left = new ArrayDeque<>();
    final List<Segment> written = new ArrayList<>();
    boolean forced;

    /** The rows of these times are divided by place. */
    @Nullable Box period;

    int slices;
    @Nullable DueHour hour;

    /** Null if it writes the period's segments itself. */
    @Nullable TakenHour taken;

    boolean ending;

    Work(List<? extends RunSource.Stored> sources, AtomicBoolean turn) {
      this.sources = sources;
      this.turn = turn;
    }

    boolean isByPlace(Box box) {
      return period != null && period.contains(box);
    }

    List<? extends RunSource.Stored> sourcesOf(Box box) {
      return sources.stream().filter(source -> source.bounds().overlaps(box)).toList();
    }
  }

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
    return beginInTime(sources, false, kept);
  }

  /** The same for sources that an erasure waits for. */
  boolean beginForSorting(List<? extends RunSource.Stored> sources, Box kept) {
    return beginInTime(sources, true, kept);
  }

  private boolean beginInTime(List<? extends RunSource.Stored> sources, boolean forced, Box kept) {
    boolean small = RunSource.weight(sources) <= node.settings.segmentRows();
    AtomicBoolean turn = small ? new AtomicBoolean() : node.regroupingInTime;
    if (turn.get()
        || (!forced && isHopeless(sources))
        || !hasRoom(sources, 0)
        || turn.getAndSet(true)) {
      return false;
    }
    var begun = new Work(sources, turn);
    work = begun;
    begun.forced = forced;
    plan(begun, kept);
    return true;
  }

  /** Whether only the node's other stores could keep it from beginning. */
  boolean mayBeginByPlace(OldHours.Period period) {
    return !period.sources().isEmpty()
        && !isHopeless(period.sources())
        && hasRoom(period.sources(), SPARE_BYTES);
  }

  /** Begins to rewrite a period. This takes long, and so has turns apart. */
  boolean beginByPlace(OldHours.Period period, @Nullable DueHour hour, Box kept) {
    if (!(beginPeriod(period, hour, kept) instanceof Work begun)) {
      return false;
    }
    Box inside = kept.intersect(period.times());
    begun.slices = (int) Math.ceil(weightIn(begun, inside) / node.settings.segmentRows());
    plan(begun, inside);
    return true;
  }

  /** The same with another replica's segments in place of those that it would write. */
  boolean beginToTake(
      OldHours.Period period, TakenHour.Wanted wanted, DueHour hour, Box kept, Job job) {
    if (!(beginPeriod(period, hour, kept) instanceof Work begun)) {
      return false;
    }
    begun.taken =
        new TakenHour(node, folder, period.sources(), kept.intersect(period.times()), wanted, job);
    return true;
  }

  /** The sources' rows before and after the period go to plain segments. */
  private @Nullable Work beginPeriod(OldHours.Period period, @Nullable DueHour hour, Box kept) {
    AtomicBoolean turn = node.regroupingByPlace;
    if (turn.get() || !mayBeginByPlace(period) || turn.getAndSet(true)) {
      return null;
    }
    var begun = new Work(period.sources(), turn);
    work = begun;
    begun.period = period.times();
    begun.hour = hour;
    plan(begun, kept.intersect(Box.ALL.during(0, period.times().fromMillis())));
    plan(begun, kept.intersect(Box.ALL.during(period.times().untilMillis(), Box.FOREVER)));
    return begun;
  }

  private boolean isHopeless(List<? extends RunSource.Stored> sources) {
    return sources.stream().anyMatch(source -> hopeless.contains(source.bounds()));
  }

  private boolean hasRoom(List<? extends RunSource.Stored> sources, long spareBytes) {
    return folder.freeBytes() >= ROOM_A_ROW * RunSource.weight(sources) + spareBytes;
  }

  private void plan(Work now, Box box) {
    if (!box.isEmpty() && !now.sourcesOf(box).isEmpty()) {
      now.left.add(sample(now, box));
    }
  }

  private PlaceSample sample(Work now, Box box) {
    int stride = Math.ceilDiv(node.settings.segmentRows(), POINTS_A_SEGMENT);
    return PlaceSample.of(now.sourcesOf(box), box, stride, source -> evict(now, source));
  }

  /** Takes the next step, unless it must wait for memory or files. The job is then woken later. */
  boolean step(Job job) {
    if (!(work instanceof Work now) || now.ending) {
      return false;
    }
    long startNanos = node.cpuClock.getAsLong();
    boolean stepped = step(now, job);
    if (now.period != null) {
      (now.taken == null ? node.rewritingNanos : node.takingNanos)
          .accept(node.cpuClock.getAsLong() - startNanos);
    }
    return stepped;
  }

  private boolean step(Work now, Job job) {
    if (now.taken instanceof TakenHour taken && taken.state() != TakenHour.State.PROVEN) {
      return take(now, taken, job);
    }
    if (!(now.left.peek() instanceof PlaceSample next)) {
      swap(now);
      return true;
    }
    double weight = weightIn(now, next.box());
    boolean fits = weight <= node.settings.segmentRows();
    List<PlaceSample> parts = fits ? List.of() : divide(now, next, weight);
    if (!fits && parts.isEmpty()) {
      // A larger box's sample may have passed over nearly all of this one's times.
      parts = divide(now, sample(now, next.box()), weight);
    }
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

  private boolean take(Work now, TakenHour taken, Job job) {
    TakenHour.State state = taken.state();
    if (state == TakenHour.State.FETCHING || state == TakenHour.State.CHECKING) {
      return state == TakenHour.State.CHECKING && taken.step(job);
    }
    DueHour hour = Objects.requireNonNull(now.hour);
    hour.brokeOff = state == TakenHour.State.BROKEN;
    hour.refused = state == TakenHour.State.REFUSED;
    node.refusedHours.accept(hour.refused ? 1 : 0);
    end();
    return true;
  }

  private static double weightIn(Work now, Box box) {
    return now.sources.stream()
        .mapToDouble(
            one -> (double) one.rowsIn(box) * (double) one.weight() / Math.max(1, one.rows()))
        .sum();
  }

  private List<PlaceSample> divide(Work now, PlaceSample rows, double weight) {
    int pieces = (int) Math.ceil(weight / (FILL * node.settings.segmentRows()));
    double share = Math.floor(pieces / 2.0) / pieces;
    List<PlaceSample> inTime = now.isByPlace(rows.box()) ? List.of() : rows.divideInTime(share);
    return inTime.isEmpty() && (now.period != null || now.forced) ? rows.divide(share) : inTime;
  }

  private void write(Work now, Box box) {
    var sources = now.sourcesOf(box);
    Segment segment;
    if (now.period instanceof Box period && now.isByPlace(box)) {
      int leafRows = node.settings.leafRows();
      segment =
          node.workspaces.<@Nullable Segment>lend(space ->
              PeriodBuilder.merge(sources, box, period, now.slices, leafRows, space)
                      instanceof Run run
                  ? folder.writeAside(run, true)
                  : null);
      node.rewrittenRows.accept(segment == null ? 0 : segment.rows());
    } else {
      segment = node.mergeInto(run -> folder.writeAside(run, false), sources, box);
    }
    if (segment != null) {
      now.written.add(segment);
      evict(now, segment.run());
    }
    sources.forEach(source -> evict(now, source));
  }

  /** An hour can be as large as the page cache, and must not take that from the live windows. */
  private void evict(Work now, RunSource.Stored file) {
    if (now.period != null && node.isOld(file)) {
      file.evict();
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
    List<Segment> taken = now.taken == null ? List.of() : now.taken.segments;
    now.written.addAll(taken);
    sealer.swap(runs, slabs, now.written);
    (now.period == null ? node.compactions : node.regroupings).accept(1);
    node.takenHours.accept(taken.isEmpty() ? 0 : 1);
    node.takenRows.accept(taken.stream().mapToLong(Segment::rows).sum());
    if (now.hour != null) {
      now.hour.end();
    }
    end();
  }

  /**
   * Deletes what it has written, unless a manifest names that now. While files are still being
   * fetched into the folder it stays under way, until a later {@link #finishEnding}.
   */
  void end() {
    if (work instanceof Work now) {
      now.ending = true;
      finishEnding();
    }
  }

  void finishEnding() {
    if (work instanceof Work now
        && now.ending
        && (now.taken == null || now.taken.state() != TakenHour.State.FETCHING)) {
      work = null;
      now.turn.set(false);
      folder.dropAside();
    }
  }
}
