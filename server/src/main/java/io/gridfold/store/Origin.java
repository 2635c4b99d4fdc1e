package io.gridfold.store;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The newest entry of the ledger that was known when a manifest was written. Any ledger with that
 * entry has all that shaped the files. The manifest's own cut would not do, since a later entry may
 * have shrunk the tile.
 *
 * @param writer the process that wrote the entry, which only ever writes in one fork
 */
public record Origin(@JsonProperty("cut") long cut, @JsonProperty("writer") long writer) {}
