package io.gridfold.cli.repository;

import io.gridfold.api.Erasure;
import io.gridfold.reading.ErasureRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * An erasure that a backup has seen. Every later manifest has it, even once its dataset is gone,
 * since the earlier backups still need it.
 *
 * @param text as {@link Erasure#text} gives it
 * @param rewritten whether no object of any kept backup has its readings
 */
public record SavedErasure(String dataset, int datasetId, String text, boolean rewritten) {
  private record Rule(String dataset, ErasureRule rule) {}

  /** The last backup's, brought up to a later state of its history. */
  static List<SavedErasure> continued(Manifest last, ClusterState state) {
    var all = new ArrayList<SavedErasure>();
    var current = new LinkedHashMap<Long, SavedErasure>();
    for (var dataset : state.catalog.datasets()) {
      for (Erasure one : state.catalog.erasures(dataset.name())) {
        current.put(
            one.cut(), new SavedErasure(dataset.name(), state.idOf(dataset), one.text(), false));
      }
    }
    current.values().removeIf(one -> Erasure.parse(one.text).standsForForgotten());
    for (SavedErasure saved : last.erasures()) {
      Erasure before = Erasure.parse(saved.text);
      if (current.remove(before.cut()) instanceof SavedErasure now) {
        all.add(saved.with(now.text));
      } else if (state.catalog.ids().containsValue(saved.datasetId) && before.liftedCut() == 0) {
        // The cluster has forgotten it, and so may have taken corrections since.
        long since = last.cut() + 1;
        long dropCut = before.dropCut() > 0 ? before.dropCut() : since;
        var lifted = new Erasure(before.name(), before.rule(), before.cut(), dropCut, since, since);
        all.add(saved.with(lifted.text()));
      } else {
        all.add(saved);
      }
    }
    all.addAll(current.values());
    var liftings = new HashMap<Rule, SavedErasure>();
    for (SavedErasure one : all) {
      if (isLifted(Erasure.parse(one.text))) {
        liftings.put(one.rule(), one);
      }
    }
    all.replaceAll(
        one -> liftings.get(one.rule()) instanceof SavedErasure later ? one.liftedBy(later) : one);
    return all;
  }

  private Rule rule() {
    return new Rule(dataset, Erasure.parse(text).rule());
  }

  /** A deleted dataset can lift nothing, so a later one of its name does that for the same rule. */
  private SavedErasure liftedBy(SavedErasure later) {
    Erasure own = Erasure.parse(text);
    if (later.datasetId <= datasetId || isLifted(own)) {
      return this;
    }
    long liftedCut = Erasure.parse(later.text).liftedCut();
    return with(
        new Erasure(own.name(), own.rule(), own.cut(), own.dropCut(), own.doneCut(), liftedCut)
            .text());
  }

  boolean isLifted() {
    return isLifted(Erasure.parse(text));
  }

  /** One that was only forgotten is lifted at the cut where it was done, which does not count. */
  private static boolean isLifted(Erasure erasure) {
    return erasure.liftedCut() > erasure.doneCut();
  }

  private SavedErasure with(String newText) {
    return new SavedErasure(dataset, datasetId, newText, rewritten);
  }

  /** Until its drop, the next backup may fetch more of its readings. */
  SavedErasure afterRewriting() {
    return new SavedErasure(dataset, datasetId, text, Erasure.parse(text).dropCut() > 0);
  }

  /**
   * Whether it is of that series' dataset, or stands in a later one with its name, which may have
   * been restored from it.
   */
  boolean reaches(Series series, Erasure parsed) {
    return series.name().equals(dataset)
        && (isOfLaterNamesake(series) ? !isLifted(parsed) : series.source().id() == datasetId);
  }

  boolean isOfLaterNamesake(Series series) {
    return series.name().equals(dataset) && series.source().id() < datasetId;
  }
}
