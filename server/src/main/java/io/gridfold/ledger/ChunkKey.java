package io.gridfold.ledger;

/** A chunk's name. Its stream has one writer, so a name never has two contents. */
public record ChunkKey(int stream, long index) {}
