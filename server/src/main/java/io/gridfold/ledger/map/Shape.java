package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.reading.Box;

/**
 * Where a tile lies. The tiles of one layer share a time range and divide the world, or the places
 * of some older tiles, between them. A tile's box only ever shrinks, so rows sliced for an older
 * box cover a newer one.
 */
public record Shape(
    @JsonProperty("tile") int tile,
    @JsonProperty("dataset") int dataset,
    @JsonProperty("layer") int layer,
    @JsonProperty("box") Box box) {}
