package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.cli.repository.Awaited;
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

  /** Reads what else its repository holds, for a dry run that chooses nothing. */
  default void verifyTheRest() throws IOException {}

  /**
   * What a dataset is filled from: each series or file by an id, with the cut that it has reached.
   */
  Map<String, Long> sourcesOf(String dataset);

  /** Whether it takes one of its sources for its own sake, and not only where a mark awaits it. */
  default boolean chooses(String id) {
    return true;
  }

  /** The times at which it may not load all that an earlier restore of these would have. */
  default Periods lacking(List<Awaited> sources) {
    return Periods.NONE;
  }

  /** Names the saved dataset whose marks a dataset gets, for {@link #erasuresAt}. */
  default String homeOf(String dataset) {
    return "0";
  }

  /** The erasures of such a dataset, lifted or not, if it is one of this repository's. */
  default List<Erasure> erasuresAt(String home) {
    return List.of();
  }

  /** The erasures, lifted or not, of one of a dataset's {@link #sourcesOf}. */
  List<Erasure> erasuresOf(String dataset, String source);

  /**
   * The times that a merge adds to a dataset. It only mends those whose readings the dataset is
   * proven to have.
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

  /** Those that it has learnt of during {@link #load}, lifted or not. */
  default List<Erasure> lateErasuresOf(String dataset) {
    return List.of();
  }

  /** Names the readings of all times that a dataset is filled from, with no underscore. */
  String contentOf(String dataset);

  /**
   * Stores every reading, but perhaps not those before their datasets' horizons, and says which
   * times are whole.
   */
  void load(Packer packer, Listing cluster, RestoreMarks marks, Corrections corrections)
      throws IOException;

  /** Words for how many readings are in so many rows that were loaded. */
  default String distinct(long rows) {
    return Progress.count(rows, "reading");
  }

  /** How far {@link #load} is, from 0 to 1. Any thread may ask. */
  double shareRead();

  /** Fails if some readings could not be read. */
  default void requireWhole() throws IOException {}
}
