package io.gridfold.tile.read;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Buckets;
import io.gridfold.tile.TileMessage.AskSearches;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Search;
import io.gridfold.tile.TileMessage.Searches;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Shows a returning peer the small searches that this node does during a short time, for its {@link
 * Rehearsal}. Nothing is noted while nobody asks. Any thread may note a search, and the rest
 * belongs to the main loop.
 */
public final class SearchSamples {
  static final long SPAN_NANOS = 400 * Tuning.MILLIS;

  /** A sample ends early at this size, counted in plain searches. */
  private static final int MOST_SEARCHES = 1_024;

  /** So many corners or buckets take the room of one plain search. */
  private static final int DETAILS_A_SEARCH = 16;

  private final Context context;
  private final List<Sample> open = new CopyOnWriteArrayList<>();

  SearchSamples(Context context) {
    this.context = context;
  }

  /** A node that is not {@code coping} shows nothing, since it needs the peer's help now. */
  public void onAsk(NodeId from, AskSearches ask, boolean coping) {
    if (!coping) {
      context.send(from, new Searches(ask.call(), List.of(), SPAN_NANOS));
      return;
    }
    var sample = new Sample();
    open.add(sample);
    context
        .loop()
        .schedule(
            SPAN_NANOS,
            () -> {
              open.remove(sample);
              context.send(from, sample.forPeer(from, ask.call()));
            });
  }

  void note(Share share, List<Buckets> parts) {
    if (!open.isEmpty() && parts.getFirst().asked() == null && !Read.isLarge(parts)) {
      open.forEach(sample -> sample.add(new Search(share, parts)));
    }
  }

  private final class Sample {
    private final long startNanos = context.nowNanos();
    private final List<Search> searches = new ArrayList<>();
    private long room = MOST_SEARCHES;
    private long spanNanos = SPAN_NANOS;

    synchronized void add(Search search) {
      if (room <= 0) {
        return;
      }
      searches.add(search);
      for (Buckets part : search.parts()) {
        long corners = part.selection() == null ? 0 : part.selection().corners();
        room -= 1 + (corners + part.count()) / DETAILS_A_SEARCH;
      }
      if (room <= 0) {
        spanNanos = Math.max(1, context.nowNanos() - startNanos);
      }
    }

    synchronized Searches forPeer(NodeId peer, long call) {
      List<Search> shared =
          searches.stream()
              .filter(search ->
                  context.map().tile(search.share().tile()) instanceof Tile tile
                      && tile.isHeldBy(peer))
              .toList();
      return new Searches(call, shared, spanNanos);
    }
  }
}
