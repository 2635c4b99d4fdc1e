package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.env.Stored;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileTable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the entries so far add up to. Every copy is the same at the same cut. One loop owns each.
 */
public final class LedgerState {
  /** A snapshot. Those of releases before 0.5.0 have no chain, and all their tiles in the map. */
  public record Image(
      @JsonProperty("cut") long cut,
      @JsonProperty("leader") @Nullable NodeId leader,
      @JsonProperty("map") Change map,
      @JsonProperty("settled") TileTable.@Nullable Image settled,
      @JsonProperty("cuts") CutLog.Image cuts,
      @JsonProperty("chain") @Nullable Chain chain,
      @JsonProperty("upgrade") @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable ChainBase upgrade) {
    public byte[] encode() {
      return Stored.encode(this, Stored.NEWEST_VERSION);
    }
  }

  final ClusterMap map;
  final CutLog cuts;
  public long cut;
  Chain chain = Chain.NONE;
  @Nullable NodeId leader;
  @Nullable ChainBase upgrade;

  LedgerState() {
    map = new ClusterMap(TileTable.Image.EMPTY);
    cuts = new CutLog(CutLog.Image.EMPTY);
  }

  public LedgerState(Image image) {
    cut = image.cut;
    chain = image.chain != null ? image.chain : new Chain(cut, 0, List.of());
    leader = image.leader;
    upgrade = image.upgrade;
    map = new ClusterMap(Objects.requireNonNullElse(image.settled, TileTable.Image.EMPTY));
    map.apply(image.map);
    cuts = new CutLog(image.cuts);
  }

  /** Applies and returns the entry, or returns null if it is of another fork. */
  @Nullable Entry apply(byte[] bytes) {
    Entry entry = Stored.decode(bytes, Entry.class);
    if (!entry.continues(chain)) {
      return null;
    }
    if (entry.after() != null && cut > 0 && chain.hash() == 0) {
      upgrade = new ChainBase(cut, map.header().nextIds().stream());
    }
    cut++;
    chain =
        entry.after() != null
            ? chain.followedBy(bytes, entry.writer())
            : new Chain(cut, 0, List.of());
    leader = entry.leader();
    cuts.append(cut, entry, map);
    Change change = entry.change();
    if (change != null && change.cut() == cut) {
      Change.Header before = map.header();
      map.apply(change);
      cuts.apply(change, before);
      map.removeStreams(cuts::forgetIfSpent);
      change.erasures().forEach(this::outdateFiles);
    }
    return entry;
  }

  /** A replica that has missed a drop can no longer make up for it once its rules are forgotten. */
  private void outdateFiles(Erasures.Edit edit) {
    if (edit.outdatedBelow() > 0) {
      map.tiling(edit.dataset())
          .shapes()
          .filter(shape ->
              map.tile(shape.tile()) instanceof Tile tile && tile.bornAt() < edit.outdatedBelow())
          .forEach(shape -> cuts.outdate(shape.tile(), edit.outdatedBelow()));
    }
  }

  Image image() {
    return new Image(cut, leader, map.image(), map.tiles().image(), cuts.image(), chain, upgrade);
  }
}
