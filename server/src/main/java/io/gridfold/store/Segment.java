package io.gridfold.store;

import io.gridfold.cell.Run;

/** A sealed run: one whose bytes are a file, which is mapped while it is read. */
record Segment(Manifest.Entry file, Run run, MappedFile mapped) implements TileFile {
  @Override
  public Run body() {
    return run;
  }

  @Override
  public int rows() {
    return run.rows();
  }
}
