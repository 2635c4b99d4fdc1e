package io.gridfold.peers;

import io.gridfold.bench.BenchCommand;
import io.gridfold.bench.ClusterOptions;
import io.gridfold.bench.WorkloadOptions;
import io.gridfold.bench.cluster.Processes;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Verdict;
import io.gridfold.bench.run.Goal;
import io.gridfold.bench.run.Lines;
import io.gridfold.bench.run.Meeting;
import io.gridfold.bench.run.Plan;
import io.gridfold.bench.run.Report;
import io.gridfold.bench.run.Run;
import io.gridfold.bench.run.Step;
import io.gridfold.bench.run.StepResult;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Values;
import io.gridfold.bench.workload.World;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Finds QuestDB's best query rate, then Gridfold's with the same seed and cores, and the ratio. */
@Command(
    name = "peers",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Compares QuestDB with Gridfold under the Kestrel workload.")
public final class PeersCommand implements Callable<Integer> {
  private static final Goal RELAXED = Goal.p99(200);

  /**
   * Its largest queries alone can miss the other goals, at any rate. This one shows its capacity.
   */
  private static final Goal ANSWERING = Goal.p99(2_000);

  private static final List<Goal> GOALS = List.of(ANSWERING, RELAXED, Goal.KESTREL);

  /** Sizes the history in flight as for this many nodes, since the loader wants large commits. */
  private static final int PRELOAD_NODES = 16;

  private static final int STEADY_COMMITS_BEHIND = 3;

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private WorkloadOptions workload = new WorkloadOptions();
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--peer-queries",
      paramLabel = "RATE",
      description = "QuestDB's rate in the warm-up, where its search starts (120).")
  private double firstRate = 120;

  @Option(
      names = "--peer-rates",
      split = ",",
      paramLabel = "RATE",
      description = "Instead of searching, give QuestDB these rates until one has p99 over 2 s.")
  private List<Double> fixedRates = new ArrayList<>();

  @Option(names = "--peer-clients", paramLabel = "N", description = "SQL connections (10).")
  private int clients = 10;

  @Option(
      names = "--peer-set",
      paramLabel = "KEY=VALUE",
      description = "A line for QuestDB's server.conf.")
  private List<String> settings = new ArrayList<>();

  @Option(names = "--peer-only", description = "Do not measure Gridfold.")
  private boolean peerOnly;

  public static void main(String[] args) {
    System.exit(new CommandLine(new PeersCommand()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    PrintWriter out = spec.commandLine().getOut();
    if (cluster.loadCores != null) {
      Processes.pinSelf(cluster.loadCores);
    }
    Report peer = measureQuestDb(out);
    out.println("\nQuestDB\n" + peer.summary());
    var reports = new ArrayList<>(List.of(peer));
    if (!peerOnly) {
      reports.add(BenchCommand.searching(workload, cluster).measure(out));
      out.println("\nGridfold\n" + reports.getLast().summary());
    }
    reports.forEach(report -> report.verdict().examples().forEach(out::println));
    out.println();
    for (Goal goal : GOALS) {
      out.println(best("QuestDB", peer, goal));
    }
    if (!peerOnly) {
      out.println(best("Gridfold", reports.getLast(), Goal.KESTREL));
      for (Goal goal : GOALS) {
        double ratio = rate(reports.getLast(), Goal.KESTREL) / rate(peer, goal);
        out.printf(
            "ratio to QuestDB at %s: %s%n",
            goal, Double.isFinite(ratio) ? Lines.number(ratio) : "none");
      }
    }
    return reports.stream().allMatch(report -> report.verdict().wrong() == 0) ? 0 : 1;
  }

  private Report measureQuestDb(PrintWriter out) throws Exception {
    try (var server = new QuestDbServer(cluster.port, cluster.port + 1, cluster.cores, settings);
        var meeting = new Meeting(0, 1, null)) {
      Plan plan = workload.plan(PRELOAD_NODES, Clock.millis());
      if (plan.tagged()) {
        throw new IllegalArgumentException("--tags and --where are for Gridfold alone");
      }
      if (plan.datasets() > 1) {
        throw new IllegalArgumentException("QuestDB here takes one dataset");
      }
      if (plan.world().cities() > 40) {
        throw new IllegalArgumentException("QuestDB's rollups here need 40 cities or fewer");
      }
      QueryMix.Settings mix = plan.workload().queries();
      if (!plan.world().values().equals(Values.SPEEDS)
          || mix.heatMapShare() > 0
          || mix.windows().pastShare() > 0) {
        throw new IllegalArgumentException(
            "QuestDB here takes speeds with one decimal, no heat maps and only windows that end now");
      }
      var shards = new Shards(new World(plan.world()), plan.startMillis());
      var target = new QuestDbTarget(server, shards, clients);
      try {
        var run = new Run(plan, new Traffic(target, workload.patience()), server, meeting, out);
        return measure(plan, run, target);
      } finally {
        target.stop();
      }
    }
  }

  private Report measure(Plan plan, Run run, QuestDbTarget target) throws Exception {
    long startNanos = Clock.nanos();
    long readings = run.preload().readings();
    if (!target.catchUp(STEADY_COMMITS_BEHIND)) {
      throw new IllegalStateException("QuestDB does not keep up with the feed alone");
    }
    var preload = new Run.Preload(readings, Clock.secondsSince(startNanos));
    run.step(workload.warmUp(plan).at(firstRate));
    Step usual = workload.steps(plan).getFirst();
    Step.Event noteLag =
        queries -> usual.event().happen(queries) + target.commitsBehind() + " commits behind";
    var step = new Step(usual.name(), firstRate, usual.readingsPerSecond(), noteLag);
    List<StepResult> steps = fixedRates.isEmpty() ? search(run, step) : climb(run, step);

    run.stopFeed();
    long nowMillis = Clock.millis();
    long checkNanos = Clock.nanos();
    target.catchUp(0);
    var answers = new ArrayList<Answer>();
    while (answers.size() < plan.checksPerStep()) {
      answers.add(target.answer(run.mix().next(nowMillis, ThreadLocalRandom.current()), nowMillis));
    }
    Verdict verdict = run.check(answers);
    double checkSeconds = Clock.secondsSince(checkNanos);
    long seed = plan.world().seed();
    return new Report(
        Report.FORMAT,
        seed,
        plan.workload().toString(),
        1,
        plan.cars(),
        RELAXED,
        preload,
        steps,
        List.of(),
        List.of(),
        List.of(),
        verdict,
        checkSeconds,
        Map.of());
  }

  private static List<StepResult> search(Run run, Step first) throws Exception {
    var steps = new ArrayList<StepResult>();
    for (Goal goal : GOALS) {
      steps.addAll(run.search(first, goal, steps));
    }
    return steps;
  }

  private List<StepResult> climb(Run run, Step step) throws Exception {
    var steps = new ArrayList<StepResult>();
    for (double rate : fixedRates) {
      steps.add(run.step(step.at(rate)));
      if (steps.getLast().latency(Tally.QUERIES).p99Ms() > ANSWERING.p99Ms()) {
        break;
      }
    }
    return steps;
  }

  private static double rate(Report report, Goal goal) {
    return Report.best(report.steps(), goal).map(StepResult::queryRate).orElse(0.0);
  }

  private static String best(String store, Report report, Goal goal) {
    Optional<StepResult> best = Report.best(report.steps(), goal);
    if (best.isEmpty()) {
      double lowest = report.steps().stream().mapToDouble(StepResult::queryRate).min().orElse(0);
      return "%s met %s at no rate down to %s queries/s"
          .formatted(store, goal, Lines.number(lowest));
    }
    return "%s at %s: %s queries/s (%s)"
        .formatted(
            store,
            goal,
            Lines.number(best.get().queryRate()),
            Lines.spread(best.get().latency(Tally.QUERIES)));
  }
}
