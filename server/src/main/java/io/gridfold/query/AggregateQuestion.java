package io.gridfold.query;

import io.gridfold.admission.Asker;
import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.breakdown.TallyMemory;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Totals;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Totals over some buckets of one dataset. */
final class AggregateQuestion implements Question {
  private final Loop loop;
  private final Asker asker;
  private final String dataset;
  private final List<Buckets> parts;
  private final int mostShares;
  private final CompletableFuture<Service.Answer> future;
  private final List<Totals> totals = new ArrayList<>(2);
  private final List<PieceShares> pieces = new ArrayList<>(0);
  private final List<NodeId> nodes = new ArrayList<>(2);

  /** Null unless some part has a breakdown. */
  private final @Nullable HeldTallies tallies;

  private long cut;

  /** {@code mostShares} bounds a question of many parts. The map bounds any other. */
  AggregateQuestion(
      Loop loop,
      Asker asker,
      String dataset,
      List<Buckets> parts,
      int mostShares,
      TallyMemory memory,
      CompletableFuture<Service.Answer> future) {
    this.loop = loop;
    this.asker = asker;
    this.mostShares = mostShares;
    this.dataset = dataset;
    this.parts = parts;
    this.future = future;
    tallies = hasBreakdown(parts) ? new HeldTallies(memory, parts.size()) : null;
    if (tallies instanceof HeldTallies held) {
      var _ = future.whenComplete((_, _) -> held.close());
    }
  }

  private static boolean hasBreakdown(List<Buckets> parts) {
    for (Buckets part : parts) {
      if (part.breakdown() != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Asker asker() {
    return asker;
  }

  @Override
  public List<Buckets> parts() {
    return parts;
  }

  @Override
  public List<Share> plan(long freshCut, TileMap map) {
    cut = freshCut;
    totals.clear();
    pieces.clear();
    nodes.clear();
    if (tallies != null) {
      var _ = tallies.take();
    }
    Dataset found = map.dataset(dataset);
    var shares = new ArrayList<Share>();
    for (int part = 0; part < parts.size(); part++) {
      boolean isPiece = parts.get(part).asked() != null;
      totals.add(new Totals(isPiece ? 0 : parts.get(part).count()));
      pieces.add(new PieceShares());
      Box bounds = parts.get(part).bounds();
      found.requireRestored(bounds);
      map.addShares(found, bounds, part, shares);
      if (shares.size() > mostShares && parts.size() > Read.SMALL_PARTS) {
        throw new Refusal(
            Refusal.Reason.INVALID,
            "this query needs over "
                + mostShares
                + " searches, which is this node's limit: one for each tile that a piece or a"
                + " group of 64 regions meets; send it in parts, or ask for a shorter time");
      }
    }
    return shares;
  }

  @Override
  public void onShare(Share share, NodeId node, long[] packed) {
    try {
      add(share, packed);
    } catch (RuntimeException thrown) {
      future.completeExceptionally(ReadFailures.refusal(loop, thrown));
    }
    if (!nodes.contains(node)) {
      nodes.add(node);
    }
  }

  private void add(Share share, long[] packed) {
    if (tallies != null && parts.get(share.part()).breakdown() instanceof Breakdown asked) {
      new TileTallies(packed).addTotalsTo(totals.get(share.part()));
      if (tallies.add(share.part(), asked, packed) instanceof Refusal refusal) {
        future.completeExceptionally(refusal);
      }
    } else if (totals.get(share.part()).buckets() > 0) {
      totals.get(share.part()).addPacked(packed);
    } else {
      pieces.get(share.part()).add(PieceCells.unpack(packed, totals.get(share.part())));
    }
  }

  @Override
  public Set<NodeId> finish(long read) {
    var cells = new ArrayList<List<PieceCells>>(pieces.size());
    pieces.forEach(piece -> cells.add(piece.held()));
    future.complete(
        new Service.Answer(
            cut, totals, cells, tallies == null ? List.of() : tallies.take(), nodes.size()));
    return Set.of();
  }

  @Override
  public CompletableFuture<?> future() {
    return future;
  }
}
