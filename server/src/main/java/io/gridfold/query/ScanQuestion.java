package io.gridfold.query;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Dataset;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Opens a scan of every tile of an export, all at one cut, before any row is read. */
final class ScanQuestion implements Question {
  private final Context context;
  private final Function<TileMap, List<Dataset>> datasetsOf;
  private final List<Box> boxes;
  private final Selection selection;
  private final CompletableFuture<Export> future;
  private final long askedAtNanos;
  private final List<TileExport.Scan> scans = new ArrayList<>();
  private List<Dataset> datasets = List.of();
  private long cut;

  ScanQuestion(
      Context context,
      Function<TileMap, List<Dataset>> datasetsOf,
      List<Box> boxes,
      Selection selection,
      CompletableFuture<Export> future) {
    this.context = context;
    this.datasetsOf = datasetsOf;
    this.boxes = boxes;
    this.selection = selection;
    this.future = future;
    askedAtNanos = context.nowNanos();
  }

  private static Service.Catalog catalog(long cut, Collection<Dataset> datasets) {
    return new Service.Catalog(
        cut,
        datasets.stream().sorted(Comparator.comparing(Dataset::name)).map(Dataset::info).toList(),
        datasets.stream().collect(Collectors.toUnmodifiableMap(Dataset::name, Dataset::id)));
  }

  @Override
  public List<Buckets> parts() {
    return List.of();
  }

  @Override
  public List<Share> plan(long freshCut, TileMap map) {
    cut = freshCut;
    scans.clear();
    datasets = datasetsOf.apply(map);
    var shares = new ArrayList<Share>();
    for (int part = 0; part < datasets.size(); part++) {
      for (Box box : boxes) {
        map.addShares(datasets.get(part), box, part, shares);
      }
    }
    shares.replaceAll(share -> share.scanning(selection));
    return shares;
  }

  @Override
  public void onShare(Share share, NodeId node, long[] totals) {
    scans.add(new TileExport.Scan(share.number(), datasets.get(share.part()).name(), node));
  }

  @Override
  public Set<NodeId> finish(long read) {
    scans.sort(Comparator.comparingInt(TileExport.Scan::share));
    var export =
        new TileExport(
            context, read, catalog(cut, datasets), scans, context.nowNanos() - askedAtNanos);
    return future.complete(export) ? export.keepOpen() : Set.of();
  }

  @Override
  public CompletableFuture<?> future() {
    return future;
  }
}
