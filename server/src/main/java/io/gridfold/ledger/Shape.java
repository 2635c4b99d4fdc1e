package io.gridfold.ledger;

import io.gridfold.reading.Box;

/**
 * Where a tile lies. The tiles of one layer share a time range and divide the world, or the place
 * of one older tile, between them. A tile's box only ever shrinks, so rows sliced for an older box
 * cover a newer one.
 */
public record Shape(int tile, int dataset, int layer, Box box) {}
