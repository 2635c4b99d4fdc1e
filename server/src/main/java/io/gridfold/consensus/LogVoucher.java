package io.gridfold.consensus;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.nio.LongBuffer;
import java.util.List;

/**
 * Keeps in the {@link Voucher} how far a log has got, and holds the log against that when it is
 * next read. While a sync is under way either state may be on the disk, and nothing rests on the
 * newer. Owned by the consensus loop.
 */
final class LogVoucher {
  private static final long NOT_CAUGHT_UP = Long.MIN_VALUE;

  /** A sole voter has yet to catch up in this start, but an earlier one did on the same log. */
  private static final long WAS_ALONE = NOT_CAUGHT_UP + 1;

  /** A log's state. It needs no vote, since a member casts none in the term that it starts in. */
  record Mark(int term, long knownIndex, Position last, boolean blank) {
    private static final int NUMBERS = 5;

    private static Mark read(LongBuffer in) {
      return new Mark(
          (int) in.get(), in.get(), new Position((int) in.get(), in.get()), in.get() != 0);
    }

    private void write(LongBuffer out) {
      out.put(term).put(knownIndex).put(last.term()).put(last.index()).put(blank ? 1 : 0);
    }

    private boolean behind(Mark other) {
      return term < other.term || knownIndex < other.knownIndex || last.behind(other.last);
    }
  }

  private final Voucher voucher;

  /** A start that has had to take a new number must ask the others again. */
  private final long startNumber;

  private final boolean behind;
  private final boolean lost;
  private final boolean wasAlone;
  private boolean proven;
  private Mark synced;

  /**
   * A sole voter's log is never proven: a copy may have gone on, and no peer shuts this one out.
   */
  LogVoucher(Voucher voucher, Mark found, boolean sole) {
    this.voucher = voucher;
    long[] start = voucher.read(Part.START);
    startNumber = start.length == 0 ? 0 : start[0];
    long[] left = voucher.read(Part.LOG);
    boolean same = marks(left).contains(found);
    proven = same && left[0] == startNumber && !sole;
    wasAlone = same && left[0] != NOT_CAUGHT_UP && sole;
    if (left.length > 0 && !same) {
      voucher.erase(Part.REGISTRATION);
    }
    List<Mark> served = marks(lastServed());
    behind = !served.isEmpty() && !served.contains(found) && found.behind(served.getFirst());
    lost = served.isEmpty() && voucher.wasElsewhere() && voucher.read(Part.CLUSTER).length == 0;
    synced = behind ? served.getFirst() : found;
  }

  /** A start that has not served changes nothing, and another cluster's log is no older copy. */
  private long[] lastServed() {
    long[] clusters = voucher.read(Part.CLUSTER);
    if (clusters.length < 2) {
      return voucher.read(Part.LOG);
    }
    return clusters[0] == clusters[1] ? voucher.read(Part.SERVED_LOG) : new long[0];
  }

  private static List<Mark> marks(long[] part) {
    if (part.length == 0) {
      return List.of();
    }
    var in = LongBuffer.wrap(part).position(1);
    return List.of(Mark.read(in), Mark.read(in));
  }

  /** Takes an operator's word that the log is the wanted one. */
  void trust() {
    voucher.forgetServedLog();
  }

  /** Whether the log has lost something since this machine booted. */
  boolean isBehind() {
    return behind;
  }

  /** Whether a sole voter has counted on this very log since this machine booted. */
  boolean wasAlone() {
    return wasAlone;
  }

  /** Whether it is gone, though no reboot has erased it. */
  boolean isLost() {
    return lost;
  }

  /** Whether the member has caught up after a roll call, and has lost nothing since. */
  boolean isProven() {
    return proven;
  }

  void prove() {
    proven = true;
    write(synced);
  }

  void beforeSync(Mark next) {
    write(next);
  }

  void afterSync(Mark now) {
    synced = now;
    write(now);
  }

  private void write(Mark next) {
    long unproven = wasAlone ? WAS_ALONE : NOT_CAUGHT_UP;
    var out = LongBuffer.allocate(1 + 2 * Mark.NUMBERS).put(proven ? startNumber : unproven);
    synced.write(out);
    next.write(out);
    voucher.write(Part.LOG, out.array());
  }
}
