package io.gridfold.input.row;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The object around an array of rows. If neither a folder nor any of the rows has a key for a field
 * or a tag, such as a snapshot's time, they share this object's. That key may follow the array, so
 * rows wait while all so far lack it. The value is never shared. Each text is converted once, and
 * none is kept. One thread uses it.
 */
public final class OuterObject {
  private static final int PLACE = Field.LAT.bit() | Field.LON.bit() | Field.POSITION.bit();
  private static final int WAITING_ROW_BYTES = 32;

  private record Waiting(long line, RowFields fields, @Nullable String fault) {}

  private final RowDraft row;
  private final RowDraft outer;
  private final Batches batches;
  private final LongConsumer endRow;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private long waitingBytes;

  /** For each dataset, the mask of the fields that no row has had, and this object may give. */
  private final int[] open;

  /** Null until it is known what the rows share. */
  private @Nullable RowFields shared;

  private boolean sharesNothing;
  private boolean hadUnsignedRow;

  /**
   * Begins an object.
   *
   * @param outer takes its own keys
   * @param endRow judges the row that the other draft holds, given its number
   */
  public OuterObject(RowDraft row, RowDraft outer, Batches batches, LongConsumer endRow) {
    this.row = row;
    this.outer = outer;
    this.batches = batches;
    this.endRow = endRow;
    outer.discard();
    open = new int[1 + row.further.drafts.length];
    for (int share = 0; share < open.length; share++) {
      open[share] = row.ofShare(share).options.sharedFields & (share == 0 ? -1 : Field.TAGS);
    }
  }

  /** Takes the row that its draft holds, and what is wrong with that as a whole. */
  public void add(long line, @Nullable String fault) {
    hadUnsignedRow |= row.isUnsigned();
    if (shared != null) {
      end(line, fault, shared);
      return;
    }
    boolean isOpen = false;
    for (int share = 0; share < open.length; share++) {
      isOpen |= close(share, row.ofShare(share).held());
    }
    if (fault == null && row.lacksValues()) {
      endRow.accept(line);
    } else {
      hold(new Waiting(line, row.save(), fault), isOpen);
    }
  }

  /** Takes a plain row. */
  public void add(long line, RowFields fields) {
    if (shared == null) {
      hold(new Waiting(line, fields, null), close(0, fields.held()));
    } else {
      row.load(fields);
      end(line, null, shared);
    }
  }

  /** Notes the fields that a row has, and says whether any is still open. */
  private boolean close(int share, int held) {
    int closed = row.options.names.withJoined(held);
    for (Field whole : Field.JOINED) {
      closed |= (closed & whole.bit()) == 0 ? 0 : whole.parts();
    }
    open[share] &= ~closed;
    // A feed's array may never end, and its rows are whole without their tags.
    return (open[share] & (batches.isLive ? ~Field.TAGS : -1)) != 0;
  }

  private void hold(Waiting next, boolean isOpen) {
    waiting.add(next);
    waitingBytes += WAITING_ROW_BYTES + next.fields.heapBytes();
    waitingBytes += next.fault == null ? 0 : RowFields.heapBytes(next.fault);
    if (isOpen && waitingBytes <= InputLimits.MAX_WAITING_BYTES) {
      batches.noteWaiting(waiting.size(), waitingBytes);
    } else {
      release();
    }
  }

  /** Whether later rows may be read without it. */
  public boolean sharesNothing() {
    return sharesNothing;
  }

  /** Ends the rows that wait, with the keys that have come so far. */
  private void release() {
    RowFields fields = outer.save();
    shared = fields;
    sharesNothing = !Hemispheres.mayMove(fields.unreadHemispheres(), 0, 0);
    for (int share = 0; share < open.length; share++) {
      sharesNothing &= (open[share] & outer.ofShare(share).held()) == 0;
    }
    batches.noteWaiting(0, 0);
    for (Waiting next = waiting.poll(); next != null; next = waiting.poll()) {
      row.load(next.fields);
      end(next.line, next.fault, fields);
    }
  }

  private void end(long line, @Nullable String fault, RowFields fields) {
    if (fault != null) {
      row.reject(line, fault);
      return;
    }
    // One letter beside a row's own position is as likely a flag of the whole object.
    if ((row.held() & PLACE) == 0 || Hemispheres.mayMove(fields.unreadHemispheres(), 0, 0)) {
      row.passUnread(fields.unreadHemispheres());
    }
    for (RowFields own = fields; own != null; own = own.next()) {
      RowDraft draft = row.ofShare(own.share());
      draft.take(own, own.held() & open[own.share()] & ~draft.held());
    }
    endRow.accept(line);
  }

  /** Throws {@link BadInputException} if rows have gone on without a key that came after them. */
  public void end() {
    batches.noteShared(outer.held());
    if (shared == null) {
      release();
      return;
    }
    if (hadUnsignedRow
        && !Hemispheres.mayMove(shared.unreadHemispheres(), 0, 0)
        && Hemispheres.mayMove(outer.unreadHemispheres(), 0, 0)) {
      throw new BadInputException("in the outer object: " + Hemispheres.FAULT);
    }
    for (int share = 0; share < open.length; share++) {
      RowDraft draft = outer.ofShare(share);
      int late = draft.held() & open[share] & ~shared.heldFor(share);
      if (late != 0) {
        throw new BadInputException(
            "the outer object's "
                + draft.options.names.title(Field.first(late))
                + " follows more rows than can wait for it; put that key before the array");
      }
    }
  }
}
