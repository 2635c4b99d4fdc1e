package io.gridfold.store;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.RowDigest;
import io.gridfold.cell.RowSet;
import io.gridfold.cell.Run;
import io.gridfold.cell.RunSource;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Turn;
import io.gridfold.hot.SlabSource;
import io.gridfold.reading.Box;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets another replica's segments of an old hour, in place of those that a {@link Regrouping} would
 * write, and proves that they hold exactly the rows of this store's sources in their box. Rows that
 * came too late for them are found by their cuts, and get segments of their own. The proof rests on
 * nothing that the peer says. See journal/shipping-old-hours.md. The store's disk job owns it.
 */
final class TakenHour {
  enum State {
    FETCHING,
    /** The files did not all come. */
    BROKEN,
    CHECKING,
    REFUSED,
    PROVEN
  }

  private static final Logger LOG = LoggerFactory.getLogger(TakenHour.class);

  /** The segments, and those of the late rows. They are aside. */
  final List<Segment> segments = new ArrayList<>();

  private final NodeStores node;
  private final Folder folder;
  private final Box box;
  private final long lastCut;
  private final ArrayDeque<Manifest.Entry> unchecked = new ArrayDeque<>();
  private final ArrayDeque<RunSource.Stored> undigested;
  private final ArrayDeque<RunSource.Stored> unsearched;
  private final List<Run> taken = new ArrayList<>();
  private final RowDigest own = new RowDigest();
  private final RowDigest theirs = new RowDigest();
  private volatile State state = State.FETCHING;

  /** Begins to fetch the {@code wanted} ones of an offer's files. */
  TakenHour(
      NodeStores node,
      Folder folder,
      List<? extends RunSource.Stored> sources,
      Box box,
      Wanted wanted,
      Job job) {
    this.node = node;
    this.folder = folder;
    this.box = box;
    undigested = new ArrayDeque<>(sources);
    unsearched = new ArrayDeque<>(sources);
    lastCut = wanted.files.stream().mapToLong(Manifest.Entry::lastCut).max().orElse(0);
    var names = new ArrayList<String>();
    for (Manifest.Entry file : wanted.offered) {
      if (wanted.files.contains(file)) {
        unchecked.add(file.with(folder.numberAside(), file.outline()));
      }
      names.add(wanted.files.contains(file) ? unchecked.getLast().name() : "");
    }
    wanted.offer.fetch(
        folder.path,
        names,
        whole -> {
          state = whole ? State.CHECKING : State.BROKEN;
          job.run();
        });
  }

  /** The files of an offer that a store lacks. */
  record Wanted(
      DueHour.Offer offer,
      List<Manifest.Entry> offered,
      List<Manifest.Entry> files,
      Box bounds,
      long rows) {
    /** From their first row to their last. */
    Box times() {
      return Box.ALL.during(bounds.fromMillis(), bounds.untilMillis());
    }

    /** False if their number of rows already shows that they would be refused. */
    boolean mayMatch(List<RunSource.Stored> sources, Box kept, NodeStores node) {
      Box box = kept.intersect(times());
      long late = sources.stream().mapToLong(source -> source.rowsIn(box)).sum() - rows;
      return late <= mostLateRows(node) && (late >= 0 || !kept.contains(bounds));
    }

    /** Null if there are none, or if one is too large for this node to work on. */
    static @Nullable Wanted of(DueHour.Offer offer, Segments held, NodeStores node, Folder folder) {
      List<Manifest.Entry> offered = folder.decode(offer.manifest()).segments();
      List<Manifest.Entry> files =
          offered.stream()
              .filter(file -> held.stream().noneMatch(one -> one.file().hasBytesOf(file)))
              .toList();
      List<Run> runs = files.stream().map(folder::outlined).toList();
      if (files.isEmpty() || !runs.stream().allMatch(node.policy::mayRewrite)) {
        return null;
      }
      Box bounds = runs.stream().map(Run::bounds).reduce(Box::union).orElseThrow();
      return new Wanted(offer, offered, files, bounds, runs.stream().mapToLong(Run::rows).sum());
    }
  }

  /** Each is looked for in the peer's segments, which costs more than rewriting it would. */
  static long mostLateRows(NodeStores node) {
    return node.settings.segmentRows() / 2;
  }

  State state() {
    return state;
  }

  /** Reads one file, unless the node has no memory for that now. The job is then woken later. */
  boolean step(Job job) {
    long late = own.rows() - theirs.rows();
    if (unchecked.peek() instanceof Manifest.Entry file) {
      return withRoomFor(folder.outlined(file).sensorCount(), job, () -> check(unchecked.remove()));
    }
    if (undigested.peek() instanceof RunSource.Stored source) {
      return withRoomFor(source.sensorCount(), job, () -> digest(undigested.remove()));
    }
    if (late > 0 && late <= mostLateRows(node) && !unsearched.isEmpty()) {
      return node.withRoomFor(2 * late, job, () -> keepLateRows(unsearched.remove(), late));
    }
    if (own.equalsInRows(theirs)) {
      state = State.PROVEN;
    } else {
      refuse("its " + theirs.rows() + " rows are not this one's " + own.rows());
    }
    return true;
  }

  private boolean withRoomFor(int sensors, Job job, Runnable digest) {
    if (sensors > node.settings.mostCodes()) {
      refuse("a file has more sensors than this node's memory takes at once");
      return true;
    }
    return node.withRoomFor(sensors / StoreSettings.SENSORS_A_ROW, job, digest);
  }

  private void refuse(String why) {
    LOG.info("{} does not take an old hour from another replica: {}", folder.path, why);
    state = State.REFUSED;
  }

  /** Damage here is the peer's or the link's, and no reason to give up this replica's own files. */
  private void check(Manifest.Entry file) {
    try {
      Segment segment = folder.openAside(file);
      DamagedFileException.whileMapped(() -> {
        theirs.addChecking(segment.run(), box);
        return segment;
      });
      segment.run().evict();
      segments.add(segment);
      taken.add(segment.run());
    } catch (DamagedFileException damage) {
      refuse(String.valueOf(damage.getMessage()));
    }
  }

  private void digest(RunSource.Stored source) {
    own.add(source, box);
    if (node.isOld(source)) {
      source.evict();
    }
  }

  /** A row that came after the peer had begun has a later cut than any of the peer's. */
  private void keepLateRows(RunSource.Stored source, long mostRows) {
    Scan since = Scan.ALL.since(lastCut);
    Iterator<StoredRows> batches =
        source instanceof SlabSource slab ? slab.scan(box, since) : ((Run) source).scan(box, since);
    var late = new RowSet(0);
    while (late.size() <= mostRows && batches.hasNext()) {
      Turn.giveWay();
      StoredRows some = batches.next();
      if (some.rows().size() > 0) {
        var arrivals = new Arrivals(some.rows());
        taken.forEach(run -> run.markHeld(arrivals));
        late.addNew(arrivals, some.cuts());
      }
    }
    if (late.size() > mostRows) {
      refuse("it lacks other rows than late ones");
    } else if (late.size() > 0
        && node.mergeInto(run -> folder.writeAside(run, false), List.of(late.tail()), box)
            instanceof Segment segment) {
      theirs.add(segment.run(), box);
      segments.add(segment);
    }
  }
}
