package io.gridfold.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledged readings that no running node has.
 *
 * @param id names exactly this loss; 0 if nothing is lost
 * @param cut the cut at which this was so, or that accepted it
 * @param nodes the absent nodes that may have a copy
 */
public record LostReadings(long id, long cut, List<String> nodes, List<Part> parts) {

  /**
   * Some writes to one dataset, or all that one tile held.
   *
   * @param bbox with the two times, where the readings lay
   * @param writes null if every reading there is lost
   * @param text all of this in a sentence
   */
  public record Part(
      String dataset,
      List<Double> bbox,
      long fromMs,
      @Nullable Long toMs,
      @Nullable Writes writes,
      String text) {}

  /**
   * The cuts and times between which the lost writes were acknowledged. Releases before 0.5.0
   * recorded neither times nor readings, so their writes count as 0 in those.
   *
   * @param readings the most that are lost
   */
  public record Writes(
      long readings, long bytes, long firstCut, long lastCut, long firstMs, long lastMs) {}
}
