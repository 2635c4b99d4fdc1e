package io.gridfold.client;

import java.util.List;

/** Aggregates for each feature of a GeoJSON text, in its order, all at one cut. */
public record RegionAnswers(long cut, List<Region> regions) {
  /**
   * One feature's windows.
   *
   * @param id the feature's own, or else its index from 0
   */
  public record Region(String id, List<Answer.Window> windows) {}

  /** The answer for the feature at an index. */
  public Answer answer(int index) {
    return new Answer(cut, regions.get(index).windows());
  }
}
