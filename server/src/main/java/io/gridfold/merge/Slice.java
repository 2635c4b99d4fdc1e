package io.gridfold.merge;

import io.gridfold.ledger.ChunkKey;

/**
 * All of one chunk's rows in one tile's box, as {@link io.gridfold.reading.RowsCodec} writes them.
 */
public record Slice(ChunkKey chunk, int tile, byte[] rows) {}
