package io.gridfold.input.row;

/** Where an input's rows must lie, such as its token's area. A row outside it is bad. */
public interface Fence {
  boolean holds(int latE7, int lonE7);

  /** What is wrong with such a row. */
  String fault();
}
