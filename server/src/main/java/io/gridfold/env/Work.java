package io.gridfold.env;

import java.util.function.ObjLongConsumer;

/**
 * The units in which the store counts what it does. A real node ignores the counts. The simulation
 * gives each unit a price in CPU time, so a store that does less is quicker there too.
 */
public enum Work {
  /** A row that is offered to a tile, and checked against the rows in memory. */
  ROW_ADDED,
  /** A row whose time lies within a segment's, so that its filter is asked. */
  ROW_FILTERED,
  /** One whose time lies within a slab's, so that its leaf is read. */
  ROW_SOUGHT,
  /** Such a row that neither has ruled out, so that all its fields are compared. */
  ROW_PROBED,
  /** A row whose sensor is decoded from a slab's file, perhaps only on the way to another. */
  SENSOR_DECODED,
  /** A row that a hot index takes. */
  ROW_FOLDED,
  /** A row that is put in a segment's or a tail's cells. */
  ROW_BUILT,
  /** A row that a search passes because it is in no cell. */
  ROW_SCANNED,
  /** A head or slab of a hot index that a search enters. */
  HOT_PART_SEARCHED,
  /** A slab of a segment that a search enters. */
  STORED_PART_SEARCHED;

  private static final ThreadLocal<ObjLongConsumer<Work>> COUNTER =
      ThreadLocal.withInitial(() -> (_, _) -> {});

  /** Call it once for many rows, while holding no lock: the simulation may pause the thread. */
  public void count(long units) {
    COUNTER.get().accept(this, units);
  }

  /** Runs a task, and tells the counter what it does. */
  public static void counting(ObjLongConsumer<Work> counter, Runnable task) {
    ObjLongConsumer<Work> outer = COUNTER.get();
    COUNTER.set(counter);
    try {
      task.run();
    } finally {
      COUNTER.set(outer);
    }
  }
}
