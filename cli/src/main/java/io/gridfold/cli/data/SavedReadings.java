package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.reading.Periods;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What a restore reads: the chosen readings of a single file, or of a repository. */
interface SavedReadings {
  /** Gives the chosen datasets to the planner, and counts their readings in its plan. */
  RestorePlan plan(Function<Service.Catalog, RestorePlan> planner) throws IOException;

  /** Reads all that {@link #plan} has not, for a dry run, and makes the plan's counts exact. */
  default void verify(RestorePlan plan) throws IOException {}

  /**
   * What a dataset is filled from: each series or file by an id, with the cut that it has reached.
   */
  Map<String, Long> sourcesOf(String dataset);

  /**
   * The times that a merge adds to a dataset. It only mends those whose readings the dataset has
   * had before.
   *
   * @param loaded what restores have loaded into it, by their {@link #contentOf}
   */
  Periods newTo(
      String cluster,
      Service.Catalog catalog,
      Service.DatasetInfo dataset,
      Map<String, Periods> loaded)
      throws IOException;

  /** The erasures that still stand for a dataset. Their readings are never loaded. */
  List<Erasure> erasuresOf(String dataset);

  /** Names the readings of all times that a dataset is filled from, with no underscore. */
  String contentOf(String dataset);

  /**
   * Stores every reading, but perhaps not those before their datasets' horizons, and says which
   * times are whole.
   */
  void load(Packer packer, Listing cluster, RestoreMarks marks) throws IOException;

  /** Words for how many readings are in so many rows that were loaded. */
  default String distinct(long rows) {
    return Progress.count(rows, "reading");
  }

  /** How far {@link #load} is, from 0 to 1. Any thread may ask. */
  double shareRead();

  /** Fails if some readings could not be read. */
  default void requireWhole() throws IOException {}
}
