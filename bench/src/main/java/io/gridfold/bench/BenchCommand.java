package io.gridfold.bench;

import io.gridfold.bench.PhaseOptions.Client;
import io.gridfold.bench.cluster.LocalCluster;
import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.cluster.Probe;
import io.gridfold.bench.cluster.Processes;
import io.gridfold.bench.http.Access;
import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.ClientTarget;
import io.gridfold.bench.http.HttpTarget;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.oracle.Verdict;
import io.gridfold.bench.run.Capacity;
import io.gridfold.bench.run.Drills;
import io.gridfold.bench.run.Goal;
import io.gridfold.bench.run.Meeting;
import io.gridfold.bench.run.Phase;
import io.gridfold.bench.run.Plan;
import io.gridfold.bench.run.Report;
import io.gridfold.bench.run.Run;
import io.gridfold.bench.run.ScaleSearch;
import io.gridfold.bench.run.SelfWarmUp;
import io.gridfold.bench.run.Step;
import io.gridfold.bench.run.StepResult;
import io.gridfold.bench.run.Timeline;
import io.gridfold.bench.workload.Reading;
import io.gridfold.client.Gridfold;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code gridfold bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Measure a cluster under a car fleet's load, and check its answers.")
public final class BenchCommand implements Callable<Integer> {
  private static final Duration QUERY_SEARCH_STEP = Duration.ofSeconds(15);
  private static final Duration FEED_SEARCH_STEP = Duration.ofSeconds(30);

  /** A request may be on its way this long, while the horizon moves on. */
  private static final Duration RETENTION_SLACK = Duration.ofSeconds(30);

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private WorkloadOptions workload = new WorkloadOptions();
  @Mixin private DrillOptions drill = new DrillOptions();
  @Mixin private PhaseOptions phased = new PhaseOptions();
  @Mixin private ClusterOptions local = new ClusterOptions();
  @Mixin private AccessOptions remote = new AccessOptions();

  @Option(names = "--search", description = "Find the highest query rate that is held.")
  private boolean search;

  @Option(
      names = "--search-feed",
      description = "Find the highest reading rate with the usual queries at p99 <= 200 ms.")
  private boolean searchFeed;

  @Option(
      names = "--search-scale",
      split = ",",
      paramLabel = "N",
      description = "Find the highest of these scales that is held, each on a new cluster.")
  private List<Double> scales = new ArrayList<>();

  @Option(
      names = "--retention",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long the datasets keep readings (for ever).")
  private @Nullable Duration retention;

  /**
   * Shows a fault as a program would see it. It is off because it costs several times the CPU and
   * hides a slow node, so use it for drills at low rates. See journal/client-retries.md.
   */
  @Option(
      names = "--java-client",
      description = "Send writes and queries through the Java client, with its hedges and retries.")
  private boolean javaClient;

  /**
   * Measures a cluster behind a plain balancer; use it to size one. It is off because most queries
   * of a large cluster then cost two messages more. See journal/more-machines.md.
   */
  @Option(
      names = "--in-turn",
      description =
          "Send queries to the nodes in turn, as a balancer would, not to their boxes' holders.")
  private boolean inTurn;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "This load machine's number, from 0, and how many there are (0/1).")
  private String part = "0/1";

  @Option(
      names = "--meet",
      paramLabel = "HOST:PORT",
      description = "Where part 0 listens for the other parts.")
  private @Nullable String meet;

  @Option(
      names = "--timeline",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "Also print a line this often; with --phases, from the first of those on.")
  Duration timelineEvery = Duration.ZERO;

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also write every figure to this file.")
  private @Nullable Path json;

  /** The nodes at {@code --url} that stopped listening during the run. */
  private List<URI> gone = List.of();

  /** A search on a cluster of its own, for programs that compare Gridfold with other stores. */
  public static BenchCommand searching(WorkloadOptions workload, ClusterOptions local) {
    var command = new BenchCommand();
    command.workload = workload;
    command.local = local;
    command.search = true;
    return command;
  }

  @Override
  public Integer call() throws Exception {
    PrintWriter out = spec.commandLine().getOut();
    Report report = measure(out);
    if (json != null) {
      Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(json, report);
    }
    report.verdict().examples().forEach(example -> out.println("WRONG: " + example));
    out.println("\n" + report.summary());
    gone.forEach(url -> out.println("ENDED: the node at " + url + " no longer listens"));
    return report.verdict().wrong() == 0 && gone.isEmpty() ? 0 : 1;
  }

  /** Runs the benchmark that the options describe, and writes its progress to {@code log}. */
  public Report measure(PrintWriter log) throws Exception {
    boolean ownCluster = remote.urls.isEmpty();
    drill.check(phased.phases, ownCluster, search, searchFeed);
    var _ = Phase.victims(phased.phases, local.nodes);
    if ((search || searchFeed || !scales.isEmpty()) && !workload.hasSteps(false)) {
      throw new IllegalArgumentException("a search needs a --duration above 0");
    }
    if (drill.drills.contains(Drills.Drill.DIRECTIONS) && !isTagged()) {
      throw new IllegalArgumentException("the directions drill needs --tags");
    }
    checkRetention();
    checkClients(ownCluster);
    Duration selfWarmUp = phased.selfWarmUp(workload.warmUp);
    if (selfWarmUp.isPositive()) {
      SelfWarmUp.run(workload.plan(1, Clock.millis()), workload.patience(), selfWarmUp);
    }
    Client first = phased.clients.getFirst();
    if (scales.isEmpty()) {
      Report report = measureOnce(ownCluster, first, log);
      for (Client other : phased.clients.subList(1, phased.clients.size())) {
        log.println("the same with a " + other + " client");
        report = report.and(measureOnce(ownCluster, other, log), other.toString());
      }
      return report;
    }
    if (!ownCluster
        || !local.canStartSeveral()
        || search
        || searchFeed
        || workload.hasRates()
        || !drill.drills.isEmpty()
        || !phased.phases.isEmpty()
        || phased.clients.size() > 1) {
      throw new IllegalArgumentException(
          "--search-scale takes no --url, --dir, --queries, --feed, --drill, --phases, second client or other search, and --load-cores only with --cores");
    }
    scales.forEach(FleetOptions::cars);
    return ScaleSearch.run(
        scales,
        scale -> {
          workload.scale = scale;
          return measureOnce(true, first, log);
        },
        log);
  }

  private void checkClients(boolean ownCluster) {
    if (javaClient && phased.clients.contains(Client.SHEDDING)) {
      throw new IllegalArgumentException("--java-client always queues");
    }
    if (phased.clients.size() > 1 && !(ownCluster && local.canStartSeveral())) {
      throw new IllegalArgumentException(
          "each of several --clients needs a new cluster, so give no --url or --dir, and --load-cores only with --cores");
    }
  }

  /** The oracle knows no horizon, so nothing that it checks may come near one. */
  private void checkRetention() {
    Duration least = drill.reach(workload.plan(1, Clock.millis())).plus(RETENTION_SLACK);
    if (retention != null && retention.compareTo(least) < 0) {
      throw new IllegalArgumentException(
          "--retention must cover all that this run writes and asks for: %ds or more, not %ds"
              .formatted(Math.ceilDiv(least.toMillis(), 1_000), retention.toSeconds()));
    }
  }

  private Report measureOnce(boolean ownCluster, Client client, PrintWriter log) throws Exception {
    try (Meeting meeting = meeting(ownCluster);
        LocalCluster cluster =
            ownCluster
                ? local.start(
                    workload.fleet.base().sharesCores(),
                    drill.drills.contains(Drills.Drill.FULL_DISK),
                    log)
                : null) {
      if (cluster == null) {
        return measureAt(remote.urls, client, meeting, null, log);
      }
      List<URI> urls = cluster.awaitNodes();
      return cluster.watch(() -> measureAt(urls, client, meeting, cluster, log));
    }
  }

  private Report measureAt(
      List<URI> urls,
      Client client,
      Meeting meeting,
      @Nullable LocalCluster cluster,
      PrintWriter log)
      throws Exception {
    if (local.loadCores != null) {
      Processes.pinSelf(local.loadCores);
    }
    workload.fleet.seed = meeting.agree(workload.fleet.seed);
    String dataset = "kestrel-" + meeting.agree(Clock.millis());
    Access access = remote.access(urls, dataset);
    if (retention != null && meeting.leads()) {
      createDatasets(access, retention);
    }
    if (isTagged() && meeting.leads()) {
      declareTags(access);
    }
    Plan plan = workload.plan(urls.size(), meeting.agree(Clock.millis()));
    log.printf("seed %d, dataset %s%n%s%n", plan.world().seed(), dataset, plan.workload());
    int connections = remote.queryConnections(drill.floodsQueries() || !phased.phases.isEmpty());
    try (var target =
            javaClient
                ? new ClientTarget(remote.client(urls), access, connections)
                : new HttpTarget(
                        access, remote.writeConnections(), connections, client == Client.SHEDDING)
                    .goingHome(!inTurn);
        var api = new Api(access)) {
      var traffic = new Traffic(target, workload.patience());
      List<URI> absent = api.notListening();
      Report report = drive(plan, traffic, api, meeting, cluster, log);
      if (cluster == null && !drill.drills.contains(Drills.Drill.OUTSIDE)) {
        gone = api.notListening().stream().filter(url -> !absent.contains(url)).toList();
      }
      return report;
    }
  }

  private void createDatasets(Access access, Duration kept) throws IOException {
    Gridfold client = remote.client(access.urls()).build();
    for (int number = 0; number < workload.datasets; number++) {
      client.request(
          "PUT",
          "/v1/datasets/%s?retention=%dms".formatted(access.dataset(number), kept.toMillis()),
          null);
    }
  }

  private boolean isTagged() {
    return workload.plan(1, Clock.millis()).tagged();
  }

  private void declareTags(Access access) throws IOException {
    Gridfold client = remote.client(access.urls()).build();
    for (int number = 0; number < workload.datasets; number++) {
      client.request("PUT", "/v1/datasets/%s/tags".formatted(access.dataset(number)), Reading.TAGS);
    }
  }

  private Meeting meeting(boolean ownCluster) throws IOException {
    if (!part.matches("\\d{1,4}/\\d{1,4}") || (ownCluster && !part.equals("0/1"))) {
      throw new IllegalArgumentException("--part looks like 0/3 and needs --url, not " + part);
    }
    String[] numbers = part.split("/", -1);
    return new Meeting(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]), meet);
  }

  private Report drive(
      Plan plan,
      Traffic traffic,
      Api api,
      Meeting meeting,
      @Nullable LocalCluster cluster,
      PrintWriter log)
      throws Exception {
    List<Step> rates = workload.steps(plan);
    Monitor monitor = meeting.leads() ? new Probe(api, traffic.balancer(), cluster) : Monitor.NONE;
    var run = new Run(plan, traffic, monitor, meeting, log);
    Run.Preload preload = run.preload();
    Function<Duration, Timeline> timing =
        every -> new Timeline(traffic, monitor, every, moment -> log.println(moment.line()));
    Timeline timeline = timing.apply(phased.phases.isEmpty() ? timelineEvery : Duration.ZERO);
    if (workload.warmUp.isPositive()) {
      run.warmUp(workload.warmUp(plan));
    }
    var capacity = new Capacity(run::attempt, rates.getFirst());
    if (search) {
      capacity.findQueries(workload.stepLength(QUERY_SEARCH_STEP));
    }
    if (searchFeed) {
      capacity.findReadings(
          preload.readings() / preload.seconds(), workload.stepLength(FEED_SEARCH_STEP));
    }
    var steps = new ArrayList<>(capacity.steps());
    if (!scales.isEmpty()) {
      steps.add(run.attempt(rates.getFirst(), workload.stepLength(), Goal.HELD));
    } else if (!search && !searchFeed && workload.hasSteps(!phased.phases.isEmpty())) {
      for (Step step : rates) {
        steps.add(run.step(step));
      }
    }
    var drills = new Drills(run, api, cluster, drill.settings(capacity.found()), rates.getFirst());
    var drilled = new ArrayList<StepResult>();
    for (Drills.Drill each : drill.drills) {
      drilled.addAll(drills.play(each));
    }
    List<StepResult> phases = List.of();
    if (!phased.phases.isEmpty()) {
      timeline = timing.apply(timelineEvery);
      phases = drills.play(phased.phases);
    }
    List<Timeline.Moment> moments = timeline.stop();
    run.stopFeed();
    long checkNanos = Clock.nanos();
    Verdict verdict = run.check();
    var found = new LinkedHashMap<>(capacity.found());
    found.putAll(drills.found());
    return new Report(
        Report.FORMAT,
        plan.world().seed(),
        plan.workload()
            + (plan.datasets() == 1 ? "" : "; " + plan.datasets() + " datasets")
            + (retention == null ? "" : "; kept for " + retention.toSeconds() + " s"),
        traffic.target().nodes(),
        plan.cars(),
        searchFeed && !search ? Goal.FEED : Goal.HELD,
        preload,
        steps,
        drilled,
        phases,
        moments,
        verdict,
        Clock.secondsSince(checkNanos),
        found);
  }
}
