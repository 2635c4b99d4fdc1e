package io.gridfold.intake.log;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * The last of this node's disk, which is kept for the ledger. A node that is down to it stores no
 * more readings, and is left behind like a dead one. But once too few others have room, and writes
 * are refused, it uses the reserve to save what it has. Owned by the main loop.
 */
public final class DiskReserve {
  private final Context context;
  private final LongConsumer freeGauge;
  private final Ballast ballast;
  private final BooleanSupplier stamped;
  private long freeBytes = Long.MAX_VALUE;
  private long turns;

  /** Until the folder is {@code stamped}, which takes a little room, it counts as full. */
  public DiskReserve(Context context, BooleanSupplier stamped) {
    this.context = context;
    this.stamped = stamped;
    ballast = new Ballast(context.env().disk(), context.tuning());
    freeGauge = context.gauge("gridfold_disk_free_bytes", "Room left on the node's disk.");
  }

  public void start() {
    long periodNanos = Math.min(context.tuning().retileNanos() / 10, Tuning.SECONDS / 2);
    if (context.skipsChore(turns++)) {
      context.loop().scheduleNext(periodNanos, this::start);
      return;
    }
    var voters = context.map().header().voters().current();
    context
        .loop()
        .offload(
            context.env().io(),
            () -> ballast.tend(voters.contains(context.self()), voters.size() > 1),
            free -> {
              freeBytes = free;
              freeGauge.accept(free);
              context.loop().scheduleNext(periodNanos, this::start);
            });
  }

  public long freeBytes() {
    return freeBytes;
  }

  /** This node's share of the intake buffer. */
  public long bufferBytes() {
    return context.cuts().shareBytes(context.map()).getOrDefault(context.self(), 0L);
  }

  /** What that share takes of the room that this disk has for it. */
  public double bufferFill() {
    return partOfRoom(bufferBytes(), freeBytes, context.tuning());
  }

  /** What some bytes on a disk take of the room that they may have, which ends at the reserve. */
  public static double partOfRoom(long bytes, long freeBytes, Tuning tuning) {
    return bytes / (Math.max(1.0, (double) freeBytes - tuning.reserveBytes()) + bytes);
  }

  /** Whether more readings may be stored. */
  public boolean allowsMore() {
    return stamped.getAsBoolean() && freeBytes >= keptBytes();
  }

  /** How much of the free room readings may not take just now. */
  public long keptBytes() {
    return context.map().header().pressure().isEmpty() ? context.tuning().reserveBytes() : 0;
  }
}
