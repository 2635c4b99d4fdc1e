package io.gridfold.bench.run;

import io.gridfold.bench.oracle.Verdict;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Finds the highest of some scales that is held, by bisection. What limits a scale is the history
 * that it keeps in memory, so each trial is a whole run on a new cluster.
 */
public final class ScaleSearch {
  /** A run of one step. */
  public interface Trial {
    Report at(double scale) throws Exception;
  }

  private ScaleSearch() {}

  /**
   * The report of the highest scale that was held, or else the last, with every trial's step and
   * check.
   */
  public static Report run(List<Double> scales, Trial trial, PrintWriter log) throws Exception {
    var reports = new ArrayList<Report>();
    var steps = new ArrayList<StepResult>();
    Report best = null;
    double highest = 0;
    int unloaded = 0;
    for (List<Double> open = scales.stream().distinct().sorted().toList(); !open.isEmpty(); ) {
      int middle = (open.size() - 1) / 2;
      double scale = open.get(middle);
      String name = Lines.number(scale) + " x";
      log.println("trying " + name);
      try {
        Report report = trial.at(scale);
        reports.add(report);
        steps.add(report.steps().getFirst().named(name));
        if (steps.getLast().meets(Goal.HELD) && report.verdict().wrong() == 0) {
          best = report;
          highest = scale;
        }
      } catch (PreloadTooSlowException e) {
        if (middle == 0 && reports.isEmpty()) {
          throw e;
        }
        log.println(name + ": " + e.getMessage());
        unloaded++;
      }
      open = highest == scale ? open.subList(middle + 1, open.size()) : open.subList(0, middle);
    }
    var found = new LinkedHashMap<String, Double>();
    found.put("scale", highest);
    found.put("unloaded", (double) unloaded);
    found.put("spoiled", (double) steps.stream().filter(step -> step.spoiled(Goal.HELD)).count());
    Report shown = best == null ? reports.getLast() : best;
    return new Report(
        Report.FORMAT,
        shown.seed(),
        shown.workload(),
        shown.nodes(),
        shown.cars(),
        Goal.HELD,
        shown.preload(),
        steps,
        List.of(),
        List.of(),
        shown.timeline(),
        reports.stream().map(Report::verdict).reduce(Verdict.NONE, Verdict::plus),
        reports.stream().mapToDouble(Report::checkSeconds).sum(),
        found);
  }
}
