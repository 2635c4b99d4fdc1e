package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A place in the log. Of two logs, the one that ends at the greater position is the newer. */
public record Position(@JsonProperty("term") int term, @JsonProperty("index") long index) {

  boolean behind(Position other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
