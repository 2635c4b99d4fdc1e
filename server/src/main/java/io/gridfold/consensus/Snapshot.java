package io.gridfold.consensus;

/** The machine's state and the members after the entry at a position. */
public record Snapshot(Position at, Group group, byte[] state) {}
