package io.gridfold.consensus;

import org.jspecify.annotations.Nullable;

/** A log entry: a command, a change of members, or neither, which opens a term. */
public record Entry(int term, long index, byte @Nullable [] command, @Nullable Group group) {}
