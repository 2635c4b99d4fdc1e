package io.gridfold.store;

import io.gridfold.env.Mappable;
import io.gridfold.hot.stored.SlabFile;

/** One of the immutable files that a manifest names, which is mapped while it is read. */
sealed interface TileFile permits Segment, TileFile.OfSlab, HeadFile {
  Manifest.Entry file();

  Mappable body();

  MappedFile mapped();

  int rows();

  /** Some consecutive bins of a slab. */
  record OfSlab(Manifest.Entry file, SlabFile body, MappedFile mapped) implements TileFile {
    @Override
    public int rows() {
      return body.rows();
    }
  }
}
