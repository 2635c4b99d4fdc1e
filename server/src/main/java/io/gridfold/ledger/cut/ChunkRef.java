package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.TileSet;
import java.util.BitSet;

/**
 * A chunk that is durable on a majority of its replicas, and the tiles that it may touch.
 *
 * @param unknownFromTile the lowest tile id that the map lacked when the rows were routed
 */
public record ChunkRef(
    @JsonProperty("key") ChunkKey key,
    @JsonProperty("bytes") int bytes,
    @JsonProperty("rows") int rows,
    @JsonProperty("tiles") TileSet tiles,
    @JsonProperty("unknownFromTile") int unknownFromTile) {
  /** Counts every tile that was made since the rows were routed as touched. */
  ChunkRef knowingTilesBelow(int nextTile) {
    if (unknownFromTile >= nextTile) {
      return this;
    }
    var ids = new BitSet();
    tiles.addTo(ids);
    ids.set(unknownFromTile, nextTile);
    return new ChunkRef(key, bytes, rows, TileSet.of(ids), nextTile);
  }
}
