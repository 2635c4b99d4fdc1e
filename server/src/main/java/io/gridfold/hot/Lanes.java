package io.gridfold.hot;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deals a feed's rows out to {@link Slabs}, as in a patience sort. A row goes to the first lane
 * whose bins are still open for its time, so each lane follows one front of the feed: the rows on
 * time, the stragglers, a backlog, or each round of refused rows that clients send again. The last
 * lane never closes a bin, and gets a successor once it holds enough rows to.
 *
 * <p>Heads of h rows in all hold any disorder of d rows in about d / 2h lanes, whose slabs are as
 * full as an orderly feed's. One thread uses it at a time.
 */
final class Lanes {
  static final int MOST = 16;

  private static final int LATE_ONE_IN = 25;
  private static final int STRAY_ONE_IN = 200;

  /** A lane that takes fewer rows than one in so many has lost its front. */
  private static final int IDLE_ONE_IN = 1_024;

  final Slabs onTime;

  /** It begins with the lane of the rows on time. */
  final List<Slabs> open = new ArrayList<>();

  private final HotShape shape;
  private final HotMemory memory;
  private final Readers readers;
  private final Consumer<Slabs> onEnded;
  private long rowsSinceReview;

  /** A lane that ends is handed on, with all its rows in slabs. */
  Lanes(HotShape shape, HotMemory memory, Readers readers, Consumer<Slabs> onEnded) {
    this.shape = shape;
    this.memory = memory;
    this.readers = readers;
    this.onEnded = onEnded;
    onTime = new Slabs(shape, memory, readers, LATE_ONE_IN);
    open.add(onTime);
    addLane();
  }

  long headRows() {
    return open.stream().mapToLong(lane -> lane.head().rows()).sum();
  }

  /** Takes new rows, and uses their buffers up. */
  void take(Columns rows, BuildScratch scratch) {
    rowsSinceReview += rows.size;
    for (int lane = 0; lane < open.size() && rows.size > 0; lane++) {
      open.get(lane).take(rows, scratch);
    }
    if (open.getLast().head().rows() > shape.mostStrayRows()) {
      if (open.size() < MOST || endIdlest(scratch)) {
        addLane();
        beginCounting();
      }
    } else if (rowsSinceReview > shape.mostHeadRows() / 2) {
      long idleRows = rowsSinceReview / IDLE_ONE_IN;
      while (!late().isEmpty() && idlest().takenLately() < idleRows && endIdlest(scratch)) {}
      beginCounting();
    }
  }

  /** All lanes count from the same moment, or the newest would always seem the idlest. */
  private void beginCounting() {
    open.forEach(Slabs::forgetTaken);
    rowsSinceReview = 0;
  }

  /** Closes a bin in each lane where one is due, and says whether there was anything to do. */
  boolean closeSettled(BuildScratch scratch) {
    boolean any = onTime.closeIfRoom(onTime.recent.settledMillis(), scratch);
    for (Slabs lane : late()) {
      // The front of late rows wavers, and their lag still grows in an index's first minutes.
      long settledMillis = lane.recent.settledMillis() - lane.recent.lagMillis() / 3;
      // Each bin copies the head, so a backlog's lane must not wait for its stragglers.
      boolean large = lane.head().rows() > shape.mostHeadRows() / 16;
      any |= lane.closeIfRoom(large ? Box.FOREVER : settledMillis, scratch);
    }
    return any;
  }

  /**
   * Takes a step toward smaller heads, and says whether there was one. A bin closes before its
   * time, which leaves its remaining rows to the next lane.
   */
  boolean closeEarly(BuildScratch scratch) {
    Slabs fullest =
        Collections.max(
            open.subList(0, open.size() - 1), Comparator.comparingInt(lane -> lane.head().rows()));
    // Following misdated rows far into the future would drop the present.
    long closedMillis = onTime.closedUntilMillis();
    return fullest.head().rows() > shape.mostStrayRows()
        && (closedMillis == 0 || fullest.head().firstMillis() - closedMillis < shape.spanMillis())
        && fullest.closeIfRoom(Box.FOREVER, scratch);
  }

  /** The lanes between the first and the last. */
  private List<Slabs> late() {
    return open.subList(1, open.size() - 1);
  }

  private Slabs idlest() {
    return Collections.min(late(), Comparator.comparingLong(Slabs::takenLately));
  }

  private void addLane() {
    open.add(new Slabs(shape.forLateRows(), memory, readers, STRAY_ONE_IN));
  }

  /** Says whether the pool had room for that lane's last rows. If not, the lane goes on. */
  private boolean endIdlest(BuildScratch scratch) {
    Slabs lane = idlest();
    while (lane.closeIfRoom(Box.FOREVER, scratch)) {}
    if (lane.head().rows() > 0) {
      return false;
    }
    lane.closeAll(scratch);
    open.remove(lane);
    onEnded.accept(lane);
    return true;
  }
}
