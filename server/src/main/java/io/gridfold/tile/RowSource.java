package io.gridfold.tile;

import io.gridfold.api.Export;
import io.gridfold.reading.Box;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a box of a dataset from the tiles that now serve it. */
public interface RowSource {
  CompletableFuture<Export> export(String dataset, List<Box> boxes);
}
