package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.PlainBox;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Offers parts to a walk, in one descent for all its buckets and places. Waiting for memory is the
 * main cost, so it goes down all the trees together, level by level, and fetches each batch's
 * blocks at once. The thread that makes it uses it.
 */
public final class Search {
  /** What a period's overview holds of its rows. */
  private static final int OVERVIEW = Column.setOf(Column.LON, Column.LAT, Column.VALUE);

  /** A slab or a slice that has stayed open, and what the walk has found of it. */
  private record Root(Run run, Cells siblings, int cell, Cell judged) {}

  private final Walk walk;
  private final @Nullable PlainBox plain;
  private final Scratch scratch = Scratch.get();
  private final RunCell current;
  private final List<Root> sought = new ArrayList<>();
  private final @Nullable TotalsCache known;
  private final @Nullable Matches matches;

  /** What each place's totals are remembered by, and the places that were asked for lately. */
  private Digest[] keys = {};

  private long repeated;

  private Search(Walk walk, @Nullable TotalsCache known, @Nullable Matches matches) {
    this.walk = walk;
    this.known = known;
    this.matches = matches;
    plain = walk.plainBox();
    current = new RunCell(scratch.leaf, matches);
  }

  /** With a cache, it uses and adds to what earlier questions have found. */
  public static void offer(List<? extends Part> parts, Walk walk, @Nullable TotalsCache known) {
    var search =
        new Search(walk, known, known == null ? null : Matches.ifRepeated(walk.filter(), known));
    long places = walk.places();
    search.noteRepeats(places);
    try {
      for (Part part : parts) {
        search.add(part, places);
      }
      search.descend();
    } finally {
      search.scratch.release();
    }
  }

  private void noteRepeats(long places) {
    if (known != null && walk.totalsByPlace() != null) {
      keys = walk.placeKeys();
      for (long rest = places; rest != 0; rest &= rest - 1) {
        boolean again = known.isRepeated(keys[Long.numberOfTrailingZeros(rest)]);
        repeated |= again ? Long.lowestOneBit(rest) : 0;
      }
    }
  }

  private void add(Part part, long places) {
    if (!walk.box().overlaps(part.bounds())) {
      return;
    }
    switch (part) {
      case Run run when walk.filter().sensors() instanceof SensorSet chosen -> addRows(run, chosen);
      case Run run -> addRoots(run, run.slabs(), 0, places);
      case Tail tail -> {
        if (known != null && walk.readsOnly(TailCells.COLUMNS)) {
          tail.cells().offer(tail, walk, known, run -> add(run, places));
        } else {
          tail.offer(0, walk);
        }
      }
    }
  }

  /** A scan finds some sensors' rows, and reads few others. */
  private void addRows(Run run, SensorSet chosen) {
    Iterator<StoredRows> leaves = run.scan(walk.box(), Scan.of(chosen));
    while (leaves.hasNext()) {
      Rows rows = leaves.next().rows();
      walk.scan(rows, IntStream.range(0, rows.size()).toArray(), rows.size());
      Turn.giveWay();
    }
  }

  /** A period that an edge in time crosses gives way to its slices, which count as slabs. */
  private void addRoots(Run run, Cells roots, int firstRoot, long places) {
    for (int rest = roots.overlapping(walk.box()); rest != 0; rest &= rest - 1) {
      int slab = Integer.numberOfTrailingZeros(rest);
      int span = walk.times().interval(roots.timeMin(slab));
      boolean inOneSpan = span == walk.times().interval(roots.timeMax(slab));
      if (!inOneSpan && roots.isDividedInTime(slab)) {
        addRoots(run, readSlices(run, roots, slab), Run.firstChild(firstRoot + slab), places);
        continue;
      }
      current.become(run, roots, slab);
      // Judging a region costs more than recalling its totals, but a box that covers costs less.
      boolean covered = plain != null && walk.place().contains(current.extent());
      long recalled = inOneSpan && !covered && run.firstSlabNumber() != 0 ? repeated : 0;
      if (recalled != 0) {
        recall(new Root(run, roots, slab, current), run.firstSlabNumber() + firstRoot + slab, span);
      }
      seek(run, roots, slab, places ^ recalled);
    }
  }

  private void seek(Run run, Cells roots, int root, long places) {
    if (places != 0 && walk.enter(current.become(run, roots, root), places, places)) {
      var judged = new Cell();
      judged.copy(current);
      sought.add(new Root(run, roots, root, judged));
    }
  }

  private Cells readSlices(Run run, Cells roots, int root) {
    roots.wantChildren(run.image(), root, scratch.prefetch);
    scratch.touched += scratch.prefetch.fetch();
    return new Cells(roots.children(root)).readChildren(run.image(), roots, root);
  }

  /** Adds a slab that lies within a span to the repeated places, through remembered totals. */
  private void recall(Root slab, long number, int span) {
    TotalsCache cache = Objects.requireNonNull(known);
    Totals totals = Objects.requireNonNull(walk.totalsByPlace());
    long unknown = 0;
    for (long rest = repeated; rest != 0; rest &= rest - 1) {
      int place = Long.numberOfTrailingZeros(rest);
      Digest key = keys[place];
      int bucket = walk.bucket(place, span, 0, 0);
      if (cache.addKnown(number, key, TotalsCache.hash(key), totals, bucket)) {
        walk.addWork(1, 0, 0);
      } else {
        unknown |= 1L << place;
      }
    }
    if (unknown != 0) {
      Totals own = searchAlone(slab, unknown);
      for (long rest = unknown; rest != 0; rest &= rest - 1) {
        int place = Long.numberOfTrailingZeros(rest);
        cache.remember(number, keys[place], TotalsCache.hash(keys[place]), own, place);
        totals.add(walk.bucket(place, span, 0, 0), own, place);
      }
      walk.addWork(own.cellsSummarized(), own.rowsScanned(), 0);
    }
  }

  /** One bucket for each place. */
  private Totals searchAlone(Root slab, long places) {
    var own = new Totals(walk.filter().places());
    var search = new Search(walk.into(own, 0, Box.FOREVER), known, matches);
    search.seek(slab.run, slab.siblings, slab.cell, places);
    search.descend();
    return own;
  }

  private void descend() {
    Work.STORED_PART_SEARCHED.count(sought.size());
    for (Root root : sought) {
      scratch.batch(0).add(root.run, root.siblings, root.cell, root.judged);
      emptyIfFull(0);
    }
    for (int depth = 0; depth < scratch.depths(); depth++) {
      empty(depth);
    }
  }

  private void emptyIfFull(int depth) {
    if (scratch.batch(depth).isFull()) {
      empty(depth);
    }
  }

  /** Empties the batch at a depth, into the walk and the next batch. */
  private void empty(int depth) {
    Turn.giveWay();
    CellBatch batch = scratch.batch(depth);
    Cells cells = batch.cells;
    for (int cell = 0; cell < cells.size(); cell++) {
      want(batch, cell);
    }
    scratch.touched += scratch.prefetch.fetch();
    for (int cell = 0; cell < cells.size(); cell++) {
      if (cells.children(cell) > 0) {
        enterChildren(batch, cell, scratch.batch(depth + 1));
        emptyIfFull(depth + 1);
      } else {
        batch.run(cell).searchedLeaves().incrementAndGet();
        walk.scan(current.resume(batch, cell).openLeaf());
      }
    }
    batch.clear();
  }

  /** Names the blocks that will be read. An overview serves if it has the columns. */
  private void want(CellBatch batch, int cell) {
    Cells cells = batch.cells;
    if (cells.children(cell) == 0) {
      scratch.leaf.open(batch.run(cell), cells, cell);
      scratch.leaf.want(walk.columnsOf(batch.judged[cell]), scratch.prefetch);
      return;
    }
    if (cells.isPeriod(cell) && Column.hasAll(OVERVIEW, walk.columnsOf(batch.judged[cell]))) {
      cells.turnToOverview(cell);
    }
    cells.wantChildren(batch.run(cell).image(), cell, scratch.prefetch);
  }

  private void enterChildren(CellBatch batch, int parent, CellBatch next) {
    Run run = batch.run(parent);
    Cell above = batch.judged[parent];
    Cells children = scratch.level(0).readChildren(run.image(), batch.cells, parent);
    for (int rest = children.overlapping(walk.box()); rest != 0; rest &= rest - 1) {
      int cell = Integer.numberOfTrailingZeros(rest);
      int span = plain == null ? -1 : children.spanAround(cell, plain);
      if (plain != null && span >= 0) {
        children.addTo(cell, plain.totals, span);
        plain.totals.addWork(1, 0, 0);
      } else if (walk.enter(current.become(run, children, cell), above.open(), above.crossing())) {
        next.add(run, children, cell, current);
      }
    }
  }
}
