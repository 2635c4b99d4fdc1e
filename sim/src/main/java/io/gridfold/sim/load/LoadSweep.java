package io.gridfold.sim.load;

import io.gridfold.env.Tuning;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Runs scenarios over some seeds, and prints their figures.
 *
 * @param chosen judges names such as {@code two-floods/triggered} and {@code two-floods/control}
 */
public record LoadSweep(
    List<Long> seeds, LongFunction<World> worlds, Predicate<String> chosen, Consumer<String> out) {
  /** The {@link Collapse}s and their controls. */
  public Report runCollapses(int threads) {
    var scenarios = new LinkedHashMap<String, Function<World, Collapse.Result>>();
    for (Collapse collapse : Collapse.values()) {
      scenarios.put(collapse + "/triggered", world -> collapse.run(world, true));
      scenarios.put(collapse + "/control", world -> collapse.run(world, false));
    }
    return run(scenarios, threads);
  }

  /** The scenarios of {@link ManyMachines}. */
  public Report runOnMachines(int machines, int scale, int threads) {
    var scenarios = new LinkedHashMap<String, Function<World, Collapse.Result>>();
    for (ManyMachines scenario : ManyMachines.values()) {
      scenarios.put(scenario.toString(), world -> scenario.run(world, machines, scale));
    }
    return run(scenarios, threads);
  }

  /**
   * Returns how many seeds of each missed a goal. A broken invariant throws once all are printed.
   */
  private Report run(Map<String, Function<World, Collapse.Result>> scenarios, int threads) {
    var missed = new Report();
    var failures = new ArrayList<String>();
    try (var pool = Executors.newFixedThreadPool(threads)) {
      var trials = new LinkedHashMap<String, List<CompletableFuture<Collapse.Result>>>();
      scenarios.forEach((name, scenario) -> {
        if (chosen.test(name)) {
          trials.put(
              name,
              seeds.stream()
                  .map(seed -> CompletableFuture.supplyAsync(() -> time(scenario, seed), pool))
                  .toList());
        }
      });
      if (trials.isEmpty()) {
        throw new IllegalArgumentException("--trials matches none of " + scenarios.keySet());
      }
      trials.forEach(
          (name, runs) -> missed.put(name + ": seeds that missed", print(name, runs, failures)));
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(String.join("\n", failures));
    }
    return missed;
  }

  private Collapse.Result time(Function<World, Collapse.Result> scenario, long seed) {
    long startNanos = System.nanoTime();
    Collapse.Result result = scenario.apply(worlds.apply(seed));
    result.report().put("real seconds", (System.nanoTime() - startNanos) / Tuning.SECONDS);
    return result;
  }

  private int print(
      String name, List<CompletableFuture<Collapse.Result>> runs, List<String> failures) {
    Map<String, List<Long>> figures = new LinkedHashMap<>();
    var verdicts = new ArrayList<String>();
    for (int i = 0; i < runs.size(); i++) {
      String seed = "seed " + seeds.get(i);
      if (runs.get(i).handle((_, failure) -> failure).join() instanceof Throwable failure) {
        failures.add(name + ", " + seed + ": " + failure.getCause());
        continue;
      }
      Collapse.Result result = runs.get(i).join();
      result
          .report()
          .figures()
          .forEach(
              (what, figure) -> figures.computeIfAbsent(what, _ -> new ArrayList<>()).add(figure));
      if (!result.misses().isEmpty()) {
        verdicts.add(seed + " missed " + String.join("; ", result.misses()));
      }
    }
    out.accept("%-56s %12s %12s %12s".formatted("== " + name, "least", "median", "most"));
    figures.forEach((what, all) -> {
      List<Long> sorted = all.stream().sorted().toList();
      if (sorted.getLast() != 0) {
        out.accept(
            String.format(
                Locale.ROOT,
                "%-56s %,12d %,12d %,12d",
                what,
                sorted.getFirst(),
                sorted.get(sorted.size() / 2),
                sorted.getLast()));
      }
    });
    verdicts.forEach(out);
    out.accept("");
    return verdicts.size();
  }
}
