package io.gridfold.merge;

import io.gridfold.ledger.map.ChunkKey;
import java.util.List;

/**
 * All of one chunk's rows in one tile's box, in parts as {@link io.gridfold.reading.RowsCodec}
 * writes them.
 */
public record Slice(ChunkKey chunk, int tile, List<byte[]> parts) {
  public int bytes() {
    int bytes = 0;
    for (byte[] part : parts) {
      bytes += part.length;
    }
    return bytes;
  }
}
