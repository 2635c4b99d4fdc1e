package io.gridfold.consensus;

/** A place in the log. Of two logs, the one that ends at the greater position is the newer. */
public record Position(int term, long index) {

  boolean behind(Position other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
