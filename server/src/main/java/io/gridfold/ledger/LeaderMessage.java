package io.gridfold.ledger;

import io.gridfold.api.RestoreStep;
import io.gridfold.env.Message;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Tags;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What other roles ask of the ledger's leader. None has a reply: senders watch the ledger, and
 * repeat.
 */
public sealed interface LeaderMessage extends Message {
  /**
   * Chunks that may go into a cut, in the order of their stream.
   *
   * @param syncNanos how long a majority of the replicas took to sync the last of them
   * @param onBeat whether that one has a batch that was sent on the beat; see {@link Linger}
   */
  record Report(List<ChunkRef> chunks, long syncNanos, boolean onBeat) implements LeaderMessage {}

  /**
   * Registers a start, unless a registration after {@code seen} has come first. From a start that
   * is registered, it supplies what the map lacks.
   *
   * @param displaced the node was given none of the addresses that its folder remembers
   */
  record Join(NodeInfo node, Chain.Link seen, long clusterId, boolean displaced)
      implements LeaderMessage {
    public long seenCut() {
      return seen.cut();
    }
  }

  /** Where the rows of a dataset's first large write lie, which waits for a layer drawn by them. */
  record FirstPlaces(int dataset, List<AdminCommand.Place> places) implements LeaderMessage {
    /** So many places ask for one tile. */
    public static final int FOR_A_TILE = 128;

    /** Two whole replica sets. Fewer nodes seldom begin with more than one tile. */
    public static final int LEAST_NODES = 6;

    /** Any chunk that is on its way as a tile is born counts as touching it. */
    private static final int EARLY_CUTS = 50;

    /** Finds an open tile without making the shapes of a whole layer. */
    private static final Box LAST_POINT = new Box(0, 1, 0, 1, Box.FOREVER - 1, Box.FOREVER);

    /** Whether the dataset is in one tile, which has hardly been written. */
    public static boolean areWanted(int dataset, Context context) {
      ClusterMap map = context.map();
      return map.dataset(dataset) != null
          && map.tiling(dataset).overlapping(LAST_POINT).stream()
              .limit(1)
              .anyMatch(shape ->
                  shape.box().equals(Box.ALL)
                      && map.tile(shape.tile()) instanceof Tile tile
                      && tile.stage() == Tile.Stage.FIRST
                      && context.cuts().lastTouch(tile.id()) < tile.bornAt() + EARLY_CUTS);
    }
  }

  /**
   * A change that a client wants. It is void once any command has run after {@code seenCut}, so a
   * delayed copy cannot undo a later one. One that drops readings is void too if a write that it
   * would reach has come since that cut.
   *
   * @param name of the dataset or the node, or the id of the loss
   * @param tags for a declaration, the text of the tags or the measurements; for a creation, that
   *     of the measurements, or nothing; for a restore, its step; for an erasure or its lifting,
   *     its name; for a retention, what it was counted to drop, or nothing
   * @param places for a creation, where some of the first rows lie
   * @param rule an erasure's
   */
  record AdminCommand(
      Kind kind,
      String name,
      long retentionMillis,
      String tags,
      List<Place> places,
      long seenCut,
      @Nullable ErasureRule rule)
      implements LeaderMessage {
    public AdminCommand(
        Kind kind,
        String name,
        long retentionMillis,
        String tags,
        List<Place> places,
        long seenCut) {
      this(kind, name, retentionMillis, tags, places, seenCut, null);
    }

    public AdminCommand(
        Kind kind, String name, long retentionMillis, List<Place> places, long seenCut) {
      this(kind, name, retentionMillis, "", places, seenCut);
    }

    /** Where a row lies. */
    public record Place(int lonE7, int latE7) {}

    /** What is wanted. */
    public enum Kind {
      CREATE,
      RETAIN,
      DECLARE,
      DELETE,
      DRAIN,
      CANCEL_DRAIN,
      ACCEPT_LOSS,
      DECLARE_MEASUREMENTS,
      BEGIN_RESTORE,
      REPORT_RESTORE,
      ERASE,
      LIFT,
      /** Changes nothing, and so only voids the commands that are still on their way. */
      VOID
    }

    public RestoreStep restoreStep() {
      return RestoreStep.parse(tags);
    }

    AdminCommand after(long cut) {
      return new AdminCommand(kind, name, retentionMillis, tags, places, cut, rule);
    }

    /** A dataset's tags after this declaration. See {@link Tags#grownTo}. */
    public Tags tagsFor(@Nullable Dataset dataset) {
      return Tags.parse(dataset == null ? "" : dataset.tags()).grownTo(Tags.parse(tags).list());
    }
  }
}
