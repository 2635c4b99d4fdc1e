package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * How far releases before 0.5.0 had taken a ledger when its {@link Chain} began. A file of theirs
 * that goes further is of another fork.
 *
 * @param nextStream the lowest id that no stream had by that cut
 */
public record ChainBase(
    @JsonProperty("cut") long cut, @JsonProperty("nextStream") int nextStream) {}
