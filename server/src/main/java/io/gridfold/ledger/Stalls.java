package io.gridfold.ledger;

import io.gridfold.api.Changes;
import io.gridfold.env.Tuning;
import java.util.function.LongSupplier;

/**
 * Notices that this node has stood still. The changes that it then finds may have lain in its
 * sockets since, and a proxy or their client may have sent them elsewhere and gone on. So for a
 * while each counts as sent just before the stall. Owned by the main loop.
 */
final class Stalls {
  private static final long TICK_NANOS = 250 * Tuning.MILLIS;

  /** A request that has lain for less still ends within the 5 seconds for which a client waits. */
  private static final long STALL_NANOS = 1_500 * Tuning.MILLIS;

  /** Time to read the waiting requests, and for the last of them to end. */
  private static final long DOUBT_NANOS = STALL_NANOS + Tuning.REQUEST_NANOS;

  private final Context context;
  private final LongSupplier adminCut;
  private long tickedAtNanos;
  private long doubtUntilNanos;
  private long cutAtTick;
  private long cutBeforeStall = Changes.ANY_ADMIN_CUT;

  Stalls(Context context, LongSupplier adminCut) {
    this.context = context;
    this.adminCut = adminCut;
    tickedAtNanos = context.nowNanos();
    doubtUntilNanos = tickedAtNanos;
    context.loop().every(TICK_NANOS, this::tick);
  }

  /** The admin cut to judge a change by, given the one that its client has named. */
  long seenBy(long namedAdminCut) {
    look();
    if (namedAdminCut != Changes.ANY_ADMIN_CUT) {
      return namedAdminCut;
    }
    // A node that is starting may have stood still before this began to watch.
    return context.freshness().confirmedCut() == 0 ? 0 : cutBeforeStall;
  }

  private void tick() {
    look();
    tickedAtNanos = context.nowNanos();
    cutAtTick = adminCut.getAsLong();
  }

  /** A request may be served before the first tick after a stall. */
  private void look() {
    long now = context.nowNanos();
    if (now - tickedAtNanos > STALL_NANOS) {
      cutBeforeStall = Math.min(cutBeforeStall, cutAtTick);
      doubtUntilNanos = now + DOUBT_NANOS;
    } else if (now - doubtUntilNanos >= 0) {
      cutBeforeStall = Changes.ANY_ADMIN_CUT;
    }
  }
}
