package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each task on each layout once, to find its steps. Then it runs it again for every step,
 * every node and machine, and every blow, so the leader, the leaver, the newcomer and each
 * bystander all have their turn. A trial's name reads {@code LAYOUT/TASK/step/victim/BLOW}.
 */
public final class StepDrill {
  private final long seed;
  private final LongFunction<World> worlds;
  private final Predicate<String> chosen;
  private final Consumer<String> news;
  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final AtomicLong longestPauseNanos = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();

  /**
   * Prepares the drill.
   *
   * @param worlds makes the world of a chosen trial from the seed
   * @param chosen says by its name whether to run a trial
   * @param news hears of each failure
   */
  public StepDrill(
      long seed, LongFunction<World> worlds, Predicate<String> chosen, Consumer<String> news) {
    this.seed = seed;
    this.worlds = worlds;
    this.chosen = chosen;
    this.news = news;
  }

  /**
   * Gives how many trials each task had, and the longest pause in the writes. Throws an {@link
   * AssertionError} at the end if any failed.
   */
  public Report run(int threads) {
    try (var pool = new ForkJoinPool(threads)) {
      Stream.of(Trial.scenarios(), PairTrial.scenarios(), Stream.of(GrowthTrial.scenario()))
          .flatMap(scenarios -> scenarios)
          .forEach(scenario -> pool.execute(() -> trials(scenario).forEach(pool::execute)));
      var _ = pool.awaitQuiescence(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
    }
    var report = new Report();
    counts.forEach(report::put);
    report.put("longest pause in writes, ms", longestPauseNanos.get() / MILLIS);
    if (failures.get() > 0) {
      throw new AssertionError(failures + " trials failed, of\n" + report);
    }
    return report;
  }

  private List<Runnable> trials(Scenario scenario) {
    String prefix = scenario.layout() + "/" + scenario.task();
    List<Scenario.Step> steps = run(prefix, "no fault", new World(seed), scenario, null);
    var trials = new ArrayList<Runnable>();
    for (int i = 0; i < steps.size(); i++) {
      Scenario.Step step = steps.get(i);
      for (String victim : step.victims()) {
        for (Blow blow : scenario.blows()) {
          String name = prefix + "/" + i + "/" + victim + "/" + blow;
          var fault = new Scenario.Fault(i, victim, blow);
          if (chosen.test(name)) {
            counts.merge("trials of " + scenario.task(), 1L, Long::sum);
            trials.add(() -> run(name, step.what(), worlds.apply(seed), scenario, fault));
          }
        }
      }
    }
    return trials;
  }

  private List<Scenario.Step> run(
      String name, String when, World world, Scenario scenario, Scenario.@Nullable Fault fault) {
    try {
      Scenario.Result result = scenario.trial().apply(world, fault);
      longestPauseNanos.accumulateAndGet(result.longestPauseNanos(), Math::max);
      return result.steps();
    } catch (RuntimeException | Error failure) {
      failures.incrementAndGet();
      news.accept(name + " failed: " + failure + " (after " + when + ")");
      return List.of();
    }
  }
}
