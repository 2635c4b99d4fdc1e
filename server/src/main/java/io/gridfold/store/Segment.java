package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.hot.RunIndex;

/** A sealed run: one whose bytes are a file, which is mapped while it is read. */
record Segment(Manifest.Entry file, Run run, MappedFile mapped, RunIndex index)
    implements TileFile {
  Segment(Manifest.Entry file, Run run, MappedFile mapped) {
    this(file, run, mapped, new RunIndex(run, mapped::hold));
  }

  @Override
  public Run body() {
    return run;
  }

  @Override
  public int rows() {
    return run.rows();
  }
}
