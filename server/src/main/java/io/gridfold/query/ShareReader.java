package io.gridfold.query;

import io.gridfold.api.Refusal;
import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.BulkCalls;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import io.gridfold.tile.TileMessage.NextPage;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.ScanPage;
import io.gridfold.tile.TileMessage.ScanStart;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.read.HashPasses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one share of an export from one replica at a time. When that one is lost, another goes on
 * from the start of the section. Owned by the main loop.
 */
final class ShareReader {
  private static final int TRIES = 4;
  private static final Backoff PAUSE = new Backoff(Tuning.MILLIS, Tuning.SECONDS / 2);

  /** Gets one of these for each {@link #fetch}. */
  interface Listener {
    void onRows(ShareReader reader, StoredRows rows);

    void onFailure(Refusal why);
  }

  final Share share;
  private final Context context;
  private final ScanHolders holders;
  private final BulkCalls pages;
  private final Scan scan;
  private final Listener listener;
  private final SentRows sent = new SentRows();

  /** Those that have failed since the last page, as often as they have. */
  private final List<NodeId> failed = new ArrayList<>();

  /** Those of them that have met a fault in this program. */
  private final Set<NodeId> faulty = new HashSet<>();

  private List<Box> rest;
  private NodeId node;
  private int cursor;
  private int page;
  private long fetchedAtNanos;
  private boolean fetching;
  private boolean closed;

  ShareReader(
      Context context,
      ScanHolders holders,
      BulkCalls pages,
      Scan scan,
      Share share,
      Listener listener) {
    this.context = context;
    this.holders = holders;
    this.pages = pages;
    this.scan = scan;
    this.share = share;
    this.listener = listener;
    rest = List.of(share.clip());
    node = context.self();
  }

  /** Takes the replica that has failed least, and among equals one that is least often busy. */
  boolean chooseNode(List<NodeId> busy) {
    Optional<NodeId> best =
        holders.candidates(share).stream()
            .min(
                Comparator.<NodeId>comparingInt(one ->
                        Collections.frequency(failed, one)
                            + (context.peers().isSilent(one) ? 1 : 0))
                    .thenComparing(one -> !holders.holds(one, share))
                    .thenComparingInt(one -> Collections.frequency(busy, one))
                    .thenComparing(one -> !one.equals(context.self())));
    node = best.orElse(node);
    holders.onAsked(node);
    return best.isPresent();
  }

  NodeId node() {
    return node;
  }

  boolean isDone() {
    return rest.isEmpty();
  }

  /** Asks for the next page, unless one is on its way. */
  void fetch() {
    if (!fetching) {
      fetching = true;
      fetchedAtNanos = context.nowNanos();
      call(1);
    }
  }

  void close() {
    closed = true;
  }

  private void call(int tries) {
    if (closed) {
      return;
    }
    ScanStart start = page == 0 ? new ScanStart(holders.cut, scan, rest, sectionRows()) : null;
    pages.call(
        node,
        call -> new NextPage(call, holders.read, share, cursor, page, start),
        ScanPage.class,
        reply -> onReply(reply, tries));
  }

  /** Sections cut through leaves, so they are larger where few rows or none are remembered. */
  private long sectionRows() {
    int factor = scan.sensors() != null ? 64 : scan.mayRepeat() ? 8 : 1;
    // Each ends a page, so none is smaller than a few.
    long rows =
        Math.max(
            Math.ceilDiv(context.tuning().tileMaxRows(), 4), context.tuning().pageBytes() / 16);
    // The rows that are remembered must fit in the stream's lease, beside its pages.
    int remembered = Rows.batchSize(Math.max(context.tuning().pageBytes() / 2, 1 << 16));
    return Math.min(rows, (long) factor * Math.min(remembered, SentRows.MOST_ROWS));
  }

  private void onReply(@Nullable ScanPage reply, int tries) {
    if (closed) {
      return;
    }
    if (reply != null && reply.outcome() == Outcome.FAILED) {
      faulty.add(node);
      if (holders.candidates(share).stream()
          .allMatch(one -> faulty.contains(one) || context.peers().isOutOfReach(one))) {
        listener.onFailure(Refusal.failedRead());
        return;
      }
    }
    if (reply != null) {
      holders.note(node, share.number(), reply.outcome());
    }
    long waitedNanos = context.nowNanos() - fetchedAtNanos;
    if (reply != null && reply.outcome() == Outcome.DONE) {
      take(reply);
    } else if (waitedNanos > Math.max(context.tuning().giveUpNanos(), Tuning.REQUEST_NANOS)) {
      fail(node);
    } else if (reply == null
        && ((tries < TRIES && !context.peers().isSilent(node))
            || holders.candidates(share).equals(List.of(node)))) {
      call(tries + 1);
    } else {
      moveOn(waitedNanos);
    }
  }

  private void moveOn(long waitedNanos) {
    failed.add(node);
    if (!chooseNode(List.of()) || !sent.beginAgain()) {
      fail(failed.getFirst());
      return;
    }
    cursor++;
    page = 0;
    context
        .loop()
        .schedule(failed.contains(node) ? PAUSE.nanosAfter(waitedNanos) : 0, () -> call(1));
  }

  private void take(ScanPage reply) {
    boolean sameSection =
        !reply.rest().isEmpty() && reply.rest().getFirst().equals(rest.getFirst());
    if (!sameSection && !sent.endSection()) {
      listener.onFailure(
          new Refusal(
              Refusal.Reason.UNAVAILABLE,
              "node " + node + " could not take over the export; start it again"));
      return;
    }
    rest = reply.rest();
    page++;
    failed.clear();
    faulty.clear();
    if (reply.rows().length == 0) {
      deliver(StoredRows.NONE);
      return;
    }
    boolean crowd = HashPasses.isIn(rest.getFirst());
    context.loop().offload(context.env().heavy(), () -> decode(reply.rows(), crowd), Runnable::run);
  }

  /** Runs off the main loop, and gives what that is to do next. */
  private Runnable decode(byte[] bytes, boolean crowd) {
    try {
      StoredRows all = StoredRows.decode(bytes);
      StoredRows rows = scan.mayRepeat() ? all : crowd ? sent.unsentOfCrowd(all) : sent.unsent(all);
      return () -> deliver(rows);
    } catch (RuntimeException thrown) {
      Refusal refusal = ReadFailures.refusal(context.loop(), thrown);
      return () -> listener.onFailure(refusal);
    }
  }

  private void deliver(StoredRows rows) {
    fetching = false;
    listener.onRows(this, rows);
  }

  private void fail(NodeId lost) {
    listener.onFailure(
        new Refusal(
            Refusal.Reason.UNAVAILABLE,
            "node "
                + lost
                + " was lost during the export, and no other has its cut; start it again"));
  }
}
