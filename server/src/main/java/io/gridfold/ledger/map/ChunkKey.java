package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A chunk's name. Its stream has one writer, so a name never has two contents. */
public record ChunkKey(@JsonProperty("stream") int stream, @JsonProperty("index") long index) {}
