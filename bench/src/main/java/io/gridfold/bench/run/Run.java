package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Sampler;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Erased;
import io.gridfold.bench.oracle.Oracle;
import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.oracle.Verdict;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.World;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One benchmark against one store: {@link #preload}, any number of {@link #step}s while the feed
 * runs on, {@link #stopFeed} and {@link #check}. Every part makes the same calls and gets the same,
 * merged results. One thread owns it.
 */
public final class Run {
  /** The share of the feed that must be acknowledged within a step, give or take a request. */
  private static final double FEED_HELD = 0.97;

  static final Duration BACKFILL_AGE = Duration.ofDays(2);

  /** History that was loaded as fast as it was taken. */
  public record Preload(long readings, double seconds) {}

  /** What one part saw of a step, or of one of its minutes. */
  record Share(
      Tally.Encoded tally,
      double seconds,
      Map<String, Double> cluster,
      double cores,
      String note,
      List<Share> minutes) {}

  record Sent(List<Receipts> fleets, List<Erased> erasures) {}

  private final Plan plan;
  private final Traffic traffic;
  private final Monitor monitor;
  private final Meeting meeting;
  private final PrintWriter log;
  private final World world;
  private final QueryMix mix;
  private final Fleets fleets;
  private final SplittableRandom draws;
  private final List<Background> liveFeeds = new ArrayList<>();
  private final List<Supplier<Answer>> samples = new ArrayList<>();
  private final List<Erased> erasures = new ArrayList<>();

  public Run(Plan plan, Traffic traffic, Monitor monitor, Meeting meeting, PrintWriter log) {
    this.plan = plan;
    this.traffic = traffic;
    this.monitor = monitor;
    this.meeting = meeting;
    this.log = log;
    this.world = new World(plan.world(), plan.tagged(), plan.cars());
    this.mix = mix(plan.workload().queries(), false);
    this.fleets = new Fleets(traffic, world, meeting, plan.datasets());
    this.draws = new SplittableRandom(plan.world().seed() * meeting.parts() + meeting.part());
  }

  /**
   * Sends the feed from its origin until it has caught up with the clock, and leaves it running.
   */
  public Preload preload() throws IOException, InterruptedException {
    long startNanos = Clock.nanos();
    long originMillis = plan.startMillis() - plan.preload().toMillis();
    long historyMillis = plan.history().toMillis();
    if (historyMillis > 0) {
      long cars = Math.min(plan.cars(), plan.historyReadings());
      long periodMillis = historyMillis * cars / plan.historyReadings();
      Feed old = fleets.add(cars, periodMillis, originMillis - historyMillis, plan.feed());
      fleets.load(old, () -> originMillis, log);
      old.awaitHistory();
    }
    Feed feed = fleets.add(plan.cars(), Plan.PERIOD_MILLIS, originMillis, plan.feed());
    fleets.load(feed, Clock::millis, log);
    long readings = fleets.sentReadings();
    liveFeeds.add(new Background("feed", feed::runLive));
    feed.awaitHistory();
    return meeting
        .gather(new Preload(readings, Clock.secondsSince(startNanos)), Preload.class)
        .stream()
        .reduce((a, b) -> new Preload(a.readings + b.readings, Math.max(a.seconds, b.seconds)))
        .orElseThrow();
  }

  public StepResult step(Step step) throws Exception {
    return step(step, step.readingsPerSecond() > plan.readingsPerSecond() ? Goal.FEED : Goal.HELD);
  }

  public void warmUp(Step step) throws Exception {
    step(step, Goal.NONE);
  }

  /** A step of this length, which ends early once it cannot meet the goal. */
  public StepResult attempt(Step step, Duration length, Goal goal) throws Exception {
    double parts = meeting.parts();
    var attempt =
        new Attempt(
            traffic,
            goal,
            length,
            step.queriesPerSecond() / parts,
            step.readingsPerSecond() / parts,
            plan.feed().rows());
    return step(step.during(attempt), goal);
  }

  private StepResult step(Step step, Goal goal) throws Exception {
    boolean rough = step.kind() == Step.Kind.ROUGH;
    QueryMix asked =
        switch (step.kind()) {
          case NEW_BOXES -> mix(plan.workload().queries().withoutSavedBoxes(), false);
          case STORM -> mix(plan.workload().queries(), true);
          case USUAL, ROUGH -> mix;
        };
    var more = new MoreCars(this);
    more.reach(step.readingsPerSecond(), meeting.agree(Clock.millis()));
    Sampler sampler = rough ? new Sampler(0) : sampler();
    var queries = new Queries(traffic, sampler);
    var pace = Queries.Pace.steady(step.queriesPerSecond() / meeting.parts());
    RandomGenerator random = draws();
    var asker = new Background("queries", () -> queries.run(asked, step.change(), pace, random));
    Thread.sleep(step.kind() == Step.Kind.STORM ? Duration.ZERO : plan.settle());

    meeting.agree(0);
    var stretch = new Stretch(traffic, monitor, rough ? Monitor.NONE : monitor);
    String note = step.event().happen(queries);
    meeting.agree(0);
    stretch.end();
    long endNanos = Clock.nanos();
    stretch.awaitFigures();

    more.stop();
    asker.stop();
    queries.awaitAnswers();
    awaitWrites(endNanos);
    keep(sampler);
    return logged(result(step, stretch.share(note), goal), rough);
  }

  Stretch stretch() {
    return new Stretch(traffic, monitor, monitor);
  }

  Sampler sampler() {
    return new Sampler(Math.ceilDiv(plan.checksPerStep(), meeting.parts()));
  }

  /** Has its answers checked at the end. */
  void keep(Sampler sampler) {
    samples.addAll(sampler.sample());
  }

  void erased(Erased erased) {
    erasures.add(erased);
  }

  /** Draws for one sender of queries, which are the same in every run of this seed. */
  RandomGenerator draws() {
    return draws.split();
  }

  void awaitWrites(long sentBeforeNanos) throws InterruptedException {
    traffic.awaitWritesSentBefore(sentBeforeNanos);
    liveFeeds.forEach(Background::throwIfFailed);
  }

  /** Every part must ask. */
  StepResult result(Step step, Share own, Goal goal) throws IOException, InterruptedException {
    return merge(step, meeting.gather(own, Share.class)).judged(goal);
  }

  StepResult logged(StepResult result, boolean briefly) {
    result
        .minutes()
        .forEach(minute -> log.println(Lines.step(minute) + "\n" + Lines.outcome(minute)));
    log.println(
        Lines.step(result)
            + (briefly ? "" : "\n" + Lines.outcome(result) + "\n" + Lines.details(result)));
    if (result.count(Tally.MISSES) + result.count(Tally.RETRIES) > 0) {
      log.println("  last failure: " + traffic.lastFailure());
    }
    return result;
  }

  /** A last interval of under half a minute joins the one before. A single minute is left out. */
  static List<Share> shares(List<Intervals.Interval> minutes) {
    var shares = new ArrayList<Share>();
    for (Intervals.Interval minute : minutes) {
      var share =
          new Share(minute.tally().encode(), minute.seconds(), minute.cluster(), 0, "", List.of());
      if (!shares.isEmpty() && 2 * minute.seconds() < Stretch.MINUTE.toSeconds()) {
        Share before = shares.removeLast();
        minute.tally().absorb(before.tally());
        share =
            new Share(
                minute.tally().encode(),
                before.seconds() + minute.seconds(),
                before.cluster(),
                0,
                "",
                List.of());
      }
      shares.add(share);
    }
    return shares.size() > 1 ? shares : List.of();
  }

  /** Part 0's clock says how many there are, since another's may end just past a half minute. */
  private List<StepResult> mergeMinutes(Step step, List<Share> shares) {
    int count = shares.getFirst().minutes().size();
    return IntStream.range(0, count)
        .mapToObj(minute ->
            merge(
                step.as(step.name() + ", minute " + (minute + 1), step.kind()),
                shares.stream()
                    .flatMap(share ->
                        share.minutes().stream().skip(minute).limit(minute == count - 1 ? 2 : 1))
                    .toList()))
        .toList();
  }

  private StepResult merge(Step step, List<Share> shares) {
    var all = new Tally();
    shares.forEach(share -> all.absorb(share.tally()));
    Share lead = shares.getFirst();
    double dueSeconds = FEED_HELD * lead.seconds() - traffic.target().gathering().toMillis() / 1e3;
    double dueRows =
        dueSeconds * step.readingsPerSecond() - (double) plan.feed().rows() * shares.size();
    return new StepResult(
        step.name(),
        step.queriesPerSecond(),
        step.readingsPerSecond(),
        all.count(Tally.ROWS) >= dueRows,
        lead.seconds(),
        all.spreads(),
        all.counts(),
        lead.cluster(),
        shares.stream().mapToDouble(Share::cores).sum(),
        lead.note(),
        mergeMinutes(step, shares));
  }

  /**
   * Runs steps like {@code first} until they and the {@code known} ones show the highest query rate
   * that meets the goal.
   */
  public List<StepResult> search(Step first, Goal goal, List<StepResult> known) throws Exception {
    var results = new ArrayList<StepResult>();
    var search = new Search(first.queriesPerSecond(), first.queriesPerSecond() / Search.MOST_FALL);
    known.forEach(result -> search.record(result.queryRate(), result.meets(goal)));
    while (!search.done()) {
      results.add(step(first.at(search.rate()), goal));
      search.record(search.rate(), results.getLast().meets(goal));
    }
    return results;
  }

  public void stopFeed() throws InterruptedException {
    for (Background feed : liveFeeds) {
      feed.stop();
    }
    fleets.finish();
  }

  /** Checks the sampled answers of every step, after {@link #stopFeed}. */
  public Verdict check() throws IOException, InterruptedException {
    var answers = new ArrayList<Answer>();
    for (Supplier<Answer> sample : samples) {
      try {
        answers.add(sample.get());
      } catch (RuntimeException e) {
        traffic.violated("an answer cannot be read: " + e.getMessage());
      }
    }
    return check(answers);
  }

  public Verdict check(List<Answer> answers) throws IOException, InterruptedException {
    List<Sent> parts = meeting.gather(new Sent(fleets.receipts(), erasures), Sent.class);
    var oracle =
        new Oracle(
            world,
            parts.stream().flatMap(sent -> sent.fleets().stream()).toList(),
            parts.stream().flatMap(sent -> sent.erasures().stream()).toList());
    Verdict own = traffic.violations().plus(oracle.check(answers));
    return meeting.gather(own, Verdict.class).stream().reduce(Verdict.NONE, Verdict::plus);
  }

  /** The crowd, or all cars, move into one district, and half of the queries follow them. */
  void crowd(boolean allCars) throws IOException, InterruptedException {
    long fromMillis = meeting.agree(Clock.millis() + 1_000);
    world.crowdFrom(fromMillis);
    if (allCars) {
      world.allCarsFrom(fromMillis);
    }
  }

  /** A feed of other cars' readings from two days ago. Every part must ask for it. */
  Feed backfill() {
    Feed.Settings live = plan.feed();
    var bulk = new Feed.Settings(live.bulkRows(), live.bulkRows(), live.bulkWrites(), 0, true);
    long originMillis = plan.startMillis() - BACKFILL_AGE.toMillis();
    return fleets.add(plan.cars(), Plan.PERIOD_MILLIS, originMillis, bulk);
  }

  /**
   * Replaces the feed with one of as many other cars that is {@code outage} behind. That one sends
   * in order, as fast as it is taken, and runs live once it has caught up. Every part must ask.
   */
  Feed resumeAfter(Duration outage) throws IOException, InterruptedException {
    for (Background feed : liveFeeds) {
      feed.stop();
    }
    liveFeeds.clear();
    Feed.Settings live = plan.feed();
    int inFlight = Math.ceilDiv(live.bulkWrites() * live.bulkRows(), live.rows());
    var settings = new Feed.Settings(live.rows(), live.rows(), inFlight, live.repeatShare(), true);
    long originMillis = meeting.agree(Clock.millis()) - outage.toMillis();
    Feed feed = fleets.add(plan.cars(), Plan.PERIOD_MILLIS, originMillis, settings);
    liveFeeds.add(
        new Background(
            "feed",
            () -> {
              feed.runBackfill(Clock::millis);
              feed.runLive();
            }));
    return feed;
  }

  private QueryMix mix(QueryMix.Settings settings, boolean inStorm) {
    return new QueryMix(world, settings, plan.startMillis(), plan.datasets(), inStorm);
  }

  /** The usual mix, with saved boxes around where their cars are at another time. */
  QueryMix mixWithBoxesOf(long timeMillis) {
    return new QueryMix(world, plan.workload().queries(), timeMillis, plan.datasets(), false);
  }

  /** Asks one query outside the figures, whose answer is sure to be checked. Says if it got one. */
  boolean askAndCheck(Query query) {
    var sampler = new Sampler(1);
    Reply reply = new Queries(traffic, sampler).send(query, Clock.nanos(), List.of()).join();
    keep(sampler);
    return reply instanceof Reply.Done;
  }

  Plan plan() {
    return plan;
  }

  Fleets fleets() {
    return fleets;
  }

  public QueryMix mix() {
    return mix;
  }

  World world() {
    return world;
  }

  Traffic traffic() {
    return traffic;
  }

  Meeting meeting() {
    return meeting;
  }
}
