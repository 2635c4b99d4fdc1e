package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The machine's state and the members after the entry at a position. */
public record Snapshot(
    @JsonProperty("at") Position at,
    @JsonProperty("group") Group group,
    @JsonProperty("state") byte[] state) {}
