package io.gridfold.query;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.peer.BulkCalls;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads an export's shares, and keeps them held meanwhile. Any thread may call; its state is owned
 * by the main loop.
 */
final class TileExport implements Export, ShareReader.Listener {
  private static final long KEEP_NANOS = 4 * Tuning.SECONDS;
  private static final long IDLE_NANOS = 60 * Tuning.SECONDS;

  /** A page ends within 5 seconds, as every request does, if need be with no rows. */
  private static final long PAGE_NANOS = 4_200 * Tuning.MILLIS;

  /** So many shares are read at once, where they need little memory for {@link SentRows}. */
  private static final int MOST_READERS = 4;

  private final Context context;
  private final ScanHolders holders;
  private final Scan scan;
  private final Service.Catalog catalog;
  private final List<Dataset> datasets;
  private final BulkCalls pages;
  private final Pacer timer;

  /** In the order of their shares. */
  private final List<ShareReader> readers = new ArrayList<>();

  private final ArrayDeque<Page> ready = new ArrayDeque<>();
  private CompletableFuture<Optional<Page>> awaited =
      CompletableFuture.completedFuture(Optional.empty());
  private @Nullable Refusal failure;
  private int nextShare;
  private long askedAtNanos;

  /** The time that it took to open, until that has been counted against the first page. */
  private long openingNanos;

  private boolean hasBegun;
  private boolean closed;

  /** A share's {@code part} is its place among the {@code datasets}. */
  TileExport(
      Context context,
      ScanHolders holders,
      Scan scan,
      Service.Catalog catalog,
      List<Dataset> datasets,
      long openingNanos) {
    this.context = context;
    this.holders = holders;
    this.scan = scan;
    this.catalog = catalog;
    this.datasets = datasets;
    this.openingNanos = openingNanos;
    pages = new BulkCalls(context.loop(), context.peers());
    timer = new Pacer(context.loop(), () -> PAGE_NANOS / 20, this::endPageIfLate);
    askedAtNanos = context.nowNanos();
    closed = holders.shares.isEmpty();
  }

  /** Renews the holds until it ends. */
  void keepOpen() {
    if (closed) {
      return;
    }
    context
        .loop()
        .schedule(
            KEEP_NANOS,
            () -> {
              if (context.nowNanos() - askedAtNanos > IDLE_NANOS) {
                onFailure("the export was left idle for too long");
              } else if (!closed) {
                holders.keep(
                    isPart()
                        ? 0
                        : readers.isEmpty() ? nextShare : readers.getFirst().share.number());
                keepOpen();
              }
            });
  }

  /** A part of a backup holds all of its cut for the other parts, until its holds lapse. */
  private boolean isPart() {
    return scan.hours() != null;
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
          goOn();
        });
    return future;
  }

  @Override
  public void close() {
    context.loop().execute(() -> onFailure("the export was closed"));
  }

  @Override
  public void onRows(ShareReader reader, StoredRows rows) {
    hasBegun = true;
    if (reader.isDone()) {
      readers.remove(reader);
    }
    ready.add(pageOf(reader, rows));
    goOn();
  }

  private void onFailure(String why) {
    onFailure(new Refusal(Refusal.Reason.UNAVAILABLE, why));
  }

  @Override
  public void onFailure(Refusal why) {
    if (!closed) {
      failure = why;
      end();
      goOn();
    }
  }

  private Page pageOf(ShareReader reader, StoredRows rows) {
    return new Page(datasets.get(reader.share.part()).name(), rows);
  }

  private void goOn() {
    if (failure != null) {
      awaited.completeExceptionally(failure);
      return;
    }
    if (!awaited.isDone() && !ready.isEmpty()) {
      awaited.complete(Optional.of(ready.remove()));
    }
    int width = scan.mayRepeat() || scan.sensors() != null ? MOST_READERS : 1;
    if (awaited.isDone() && ready.size() >= width - 1) {
      return;
    }
    while (readers.size() < width && nextShare < holders.shares.size()) {
      var reader =
          new ShareReader(context, holders, pages, scan, holders.shares.get(nextShare++), this);
      reader.chooseNode(readers.stream().map(ShareReader::node).toList());
      readers.add(reader);
    }
    readers.forEach(ShareReader::fetch);
    if (readers.isEmpty() && !awaited.isDone()) {
      end();
      awaited.complete(Optional.empty());
    }
  }

  /** One that cannot even begin is refused, so that its client may turn to another node. */
  private void endPageIfLate() {
    if (awaited.isDone()) {
      return;
    }
    if (context.nowNanos() - askedAtNanos < PAGE_NANOS) {
      timer.later();
    } else if (hasBegun) {
      awaited.complete(Optional.of(pageOf(readers.getFirst(), StoredRows.NONE)));
    } else {
      onFailure(
          "node "
              + readers.getFirst().node()
              + " did not begin the export in time; start it again");
    }
  }

  private void end() {
    if (closed) {
      return;
    }
    closed = true;
    readers.forEach(ShareReader::close);
    if (isPart()) {
      holders.keep(0);
    } else {
      holders.end();
    }
  }
}
