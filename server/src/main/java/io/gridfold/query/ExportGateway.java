package io.gridfold.query;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.RestoreNote;
import io.gridfold.reading.Box;
import io.gridfold.reading.Scan;
import io.gridfold.tile.TileMessage.ScansHeld;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens exports, backups and hand-overs: it gets each a cut, and has replicas hold every tile at
 * that cut before any row is read. Owned by the main loop.
 */
public final class ExportGateway {
  private static final Backoff AGAIN = new Backoff(5 * Tuning.MILLIS, 250 * Tuning.MILLIS);

  /** What is asked for. With no {@code cut}, any fresh one will do. */
  private record Order(
      Function<TileMap, Listing> listing,
      List<Box> boxes,
      Scan scan,
      OptionalLong cut,
      long askedAtNanos,
      CompletableFuture<Export> done) {}

  /** One try at an order, at one cut. */
  private record Opening(Order order, Listing listing, ScanHolders holders) {}

  private final Context context;
  private final QueryGateway queries;
  private final Pacer sweeper;

  /** A timer for each would keep its export for seconds after that had ended. */
  private final List<Order> orders = new ArrayList<>();

  /** By their reads. One stays for a while after it has opened, for the other replicas' replies. */
  private final Map<Long, Opening> openings = new HashMap<>();

  /** The order of a catalog whose round has yet to begin. */
  private @Nullable Order nextCatalog;

  public ExportGateway(Context context, QueryGateway queries) {
    this.context = context;
    this.queries = queries;
    sweeper = new Pacer(context.loop(), () -> 50 * Tuning.MILLIS, this::sweep);
  }

  /** Gives whatever the tiles have, as a hand-over needs. */
  public void export(String dataset, List<Box> boxes, Scan scan, CompletableFuture<Export> done) {
    exportOne(map -> map.dataset(dataset), boxes, scan, done);
  }

  /** The same for a client, who is refused the times that a restore has yet to load. */
  public void exportWhole(
      String dataset, List<Box> boxes, Scan scan, CompletableFuture<Export> done) {
    exportOne(
        map -> {
          Dataset found = map.dataset(dataset);
          boxes.forEach(found::requireRestored);
          return found;
        },
        boxes,
        scan,
        done);
  }

  private void exportOne(
      Function<TileMap, Dataset> dataset,
      List<Box> boxes,
      Scan scan,
      CompletableFuture<Export> done) {
    take(
        new Order(
            map -> Listing.of(List.of(dataset.apply(map)), Map.of()),
            boxes,
            scan,
            OptionalLong.empty(),
            context.nowNanos(),
            done));
  }

  public void exportAll(Scan scan, OptionalLong cut, CompletableFuture<Export> done) {
    take(new Order(TileMap::listing, List.of(Box.ALL), scan, cut, context.nowNanos(), done));
  }

  /**
   * The datasets at a fresh cut, which is an export of no boxes. All who ask before its round
   * begins share it, so a flood of them costs the loop little.
   */
  public void catalog(CompletableFuture<Service.Catalog> done) {
    Order order = nextCatalog;
    if (order == null || order.done.isDone()) {
      order =
          new Order(
              TileMap::listing,
              List.of(),
              Scan.ALL,
              OptionalLong.empty(),
              context.nowNanos(),
              new CompletableFuture<>());
      nextCatalog = order;
      take(order);
    }
    var _ =
        order.done.whenComplete((export, failure) -> {
          if (failure == null) {
            done.complete(export.catalog());
          } else {
            done.completeExceptionally(failure);
          }
        });
  }

  public void onHeld(NodeId from, ScansHeld held) {
    if (openings.get(held.read()) instanceof Opening opening) {
      opening.holders.onReply(from, held.results());
      openIfHeld(opening);
    }
  }

  private void take(Order order) {
    orders.add(order);
    sweeper.later();
    begin(order);
  }

  private void sweep() {
    for (Order order : List.copyOf(orders)) {
      if (!order.done.isDone() && context.nowNanos() - order.askedAtNanos >= Tuning.REQUEST_NANOS) {
        order.done.completeExceptionally(
            Refusals.unlessCutOff(
                context, Reason.UNAVAILABLE, "no replica of some tile answered in time"));
      }
    }
    orders.removeIf(order -> order.done.isDone());
    if (!orders.isEmpty()) {
      sweeper.later();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void begin(Order order) {
    context
        .freshness()
        .fresh(
            () -> nextCatalog = order == nextCatalog ? null : nextCatalog,
            freshCut -> {
              try {
                if (!order.done.isDone()) {
                  plan(order, freshCut);
                }
              } catch (Refusal refusal) {
                order.done.completeExceptionally(refusal);
              }
            });
  }

  private void plan(Order order, long freshCut) {
    long cut = order.cut.orElse(freshCut);
    requireReached("cut", cut, freshCut);
    requireReached("since", order.scan.sinceCut(), cut);
    if (!(queries.mapAt(cut) instanceof TileMap map)) {
      beginAgain(order);
      return;
    }
    Listing listing = order.listing.apply(map);
    List<Dataset> datasets = listing.datasets();
    var shares = new ArrayList<Share>();
    for (int part = 0; part < datasets.size(); part++) {
      for (Box box : order.boxes) {
        map.addShares(datasets.get(part), box, part, shares);
      }
    }
    if (queries.whyLost(shares) instanceof Refusal refusal) {
      throw refusal;
    }
    var opening = new Opening(order, listing, new ScanHolders(context, cut, shares));
    openIfHeld(opening);
    openings.put(opening.holders.read, opening);
    ask(opening);
  }

  private static void requireReached(String name, long cut, long highestCut) {
    if (cut > highestCut) {
      throw new Refusal(
          Reason.INVALID, name + " is " + cut + ", which is above the cut " + highestCut);
    }
  }

  private void beginAgain(Order order) {
    if (order.cut.isEmpty()) {
      begin(order);
    } else {
      order.done.completeExceptionally(
          new Refusal(
              Reason.OUTDATED,
              "cut " + order.cut.getAsLong() + " is no longer held; begin again without it"));
    }
  }

  private void ask(Opening opening) {
    Order order = opening.order;
    ScanHolders holders = opening.holders;
    long waitedNanos = context.nowNanos() - order.askedAtNanos;
    if (order.done.isCompletedExceptionally()) {
      holders.end();
    } else if (!order.done.isDone() && holders.isTooLate(order.cut.isPresent())) {
      holders.end();
      queries.restartsCounter.accept(1);
      beginAgain(order);
    } else if ((!order.done.isDone() || waitedNanos < Tuning.REQUEST_NANOS)
        && holders.askTheRest()) {
      context.loop().schedule(AGAIN.nanosAfter(waitedNanos), () -> ask(opening));
      return;
    }
    openings.remove(holders.read);
  }

  private void openIfHeld(Opening opening) {
    Order order = opening.order;
    if (order.done.isDone() || !opening.holders.holdAll()) {
      return;
    }

    var catalog =
        new Service.Catalog(
            opening.holders.cut,
            opening.listing.byName(),
            opening.listing.ids(),
            context.view().writers(),
            order.scan.mayRepeat()
                ? context.map().origins().stream().map(RestoreNote::text).toList()
                : List.of(),
            opening.listing.births(),
            order.scan.mayRepeat()
                ? context.map().withForgotten(opening.listing.erasures())
                : opening.listing.erasures());
    var export =
        new TileExport(
            context,
            opening.holders,
            order.scan,
            catalog,
            opening.listing.datasets(),
            context.nowNanos() - order.askedAtNanos);
    export.keepOpen();
    order.done.complete(export);
  }
}
