package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** A log entry: a command, a change of members, or neither, which opens a term. */
public record RaftEntry(
    @JsonProperty("term") int term,
    @JsonProperty("index") long index,
    @JsonProperty("command") byte @Nullable [] command,
    @JsonProperty("group") @Nullable Group group) {}
