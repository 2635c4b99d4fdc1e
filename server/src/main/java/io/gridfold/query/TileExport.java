package io.gridfold.query;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.BulkCalls;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import io.gridfold.tile.TileMessage.EndRead;
import io.gridfold.tile.TileMessage.KeepRead;
import io.gridfold.tile.TileMessage.NextPage;
import io.gridfold.tile.TileMessage.ScanPage;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads an export's open scans, one after another. Replicas order their rows differently, so if one
 * is lost midway the export fails. Any thread may call; its state is owned by the main loop.
 */
final class TileExport implements Export {
  private static final long KEEP_NANOS = 8 * Tuning.SECONDS;
  private static final long IDLE_NANOS = 60 * Tuning.SECONDS;
  private static final int TRIES = 4;

  /** A page ends within 5 seconds, as every request does, however its tries divide them. */
  private static final long PAGE_NANOS = 4_200 * Tuning.MILLIS;

  /** A scan that a node has opened. */
  record Scan(int share, String dataset, NodeId node) {}

  private final Context context;
  private final BulkCalls pages;
  private final long read;
  private final Service.Catalog catalog;
  private final ArrayDeque<Scan> scans;
  private final Set<NodeId> nodes = new LinkedHashSet<>();
  private final Pacer timer;
  private @Nullable CompletableFuture<Optional<Page>> awaited;
  private NodeId awaitedFrom;
  private long askedAtNanos;

  /** The time that the scans took to open, until it has been counted against the first page. */
  private long openingNanos;

  private int page;
  private long usedAtNanos;
  private boolean closed;

  TileExport(
      Context context, long read, Service.Catalog catalog, List<Scan> scans, long openingNanos) {
    this.context = context;
    pages = new BulkCalls(context.loop(), context.peers());
    timer = new Pacer(context.loop(), () -> PAGE_NANOS / 20, this::endIfLate);
    awaitedFrom = context.self();
    this.openingNanos = openingNanos;
    this.read = read;
    this.catalog = catalog;
    this.scans = new ArrayDeque<>(scans);
    scans.forEach(scan -> nodes.add(scan.node));
    usedAtNanos = context.nowNanos();
  }

  /** Starts renewing the scans, and returns their nodes. */
  Set<NodeId> keepOpen() {
    context
        .loop()
        .schedule(
            KEEP_NANOS,
            () -> {
              if (context.nowNanos() - usedAtNanos > IDLE_NANOS) {
                end();
              } else if (!closed) {
                keepOpen().forEach(node -> context.send(node, new KeepRead(read)));
              }
            });
    return nodes;
  }

  @Override
  public Service.Catalog catalog() {
    return catalog;
  }

  @Override
  public CompletableFuture<Optional<Page>> next() {
    var future = new CompletableFuture<Optional<Page>>();
    context
        .loop()
        .execute(() -> {
          awaited = future;
          askedAtNanos = context.nowNanos() - openingNanos;
          openingNanos = 0;
          timer.later();
          fetch(future, 1);
        });
    return future;
  }

  @Override
  public void close() {
    context.loop().execute(this::end);
  }

  private void fetch(CompletableFuture<Optional<Page>> future, int tries) {
    usedAtNanos = context.nowNanos();
    Scan scan = scans.peek();
    if (scan == null) {
      end();
      future.complete(Optional.empty());
    } else if (closed) {
      future.completeExceptionally(
          new Refusal(
              Refusal.Reason.UNAVAILABLE, "the export was left idle for too long, or has failed"));
    } else {
      awaitedFrom = scan.node;
      pages.call(
          scan.node,
          call -> new NextPage(call, read, scan.share, page),
          ScanPage.class,
          reply -> onPage(future, scan, reply, tries));
    }
  }

  private void onPage(
      CompletableFuture<Optional<Page>> future, Scan scan, @Nullable ScanPage reply, int tries) {
    if (future.isDone()) {
      return;
    }
    if (reply == null && tries < TRIES) {
      fetch(future, tries + 1);
      return;
    }
    if (reply == null || !reply.whole()) {
      breakOff(future, scan.node);
    } else if (reply.rows().length == 0) {
      scans.remove();
      page = 0;
      future.complete(Optional.of(new Page(scan.dataset, Rows.NONE)));
    } else {
      page++;
      awaitedFrom = context.self();
      context
          .loop()
          .offload(
              context.env().heavy(),
              () -> StoredRows.decode(reply.rows()),
              rows -> future.complete(Optional.of(new Page(scan.dataset, rows))));
    }
  }

  private void endIfLate() {
    if (awaited == null || awaited.isDone()) {
      return;
    }
    if (context.nowNanos() - askedAtNanos < PAGE_NANOS) {
      timer.later();
    } else {
      breakOff(awaited, awaitedFrom);
    }
  }

  private void breakOff(CompletableFuture<Optional<Page>> future, NodeId node) {
    end();
    future.completeExceptionally(
        new Refusal(
            Refusal.Reason.UNAVAILABLE,
            "node " + node + " was lost during the export; start it again"));
  }

  private void end() {
    if (!closed) {
      closed = true;
      nodes.forEach(node -> context.send(node, new EndRead(read)));
    }
  }
}
