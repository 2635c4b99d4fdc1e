package io.gridfold.bench.run;

import io.gridfold.bench.cluster.Monitor;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Sampler;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.run.Phase.Ramp;
import io.gridfold.bench.workload.QueryMix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Plays phases by the clock, whatever the cluster does, so that every build gets the same load.
 * Unlike between steps, nothing settles or is waited for. The run's thread owns it.
 */
final class Phases {
  /** A feed's ramp is made of so many stairs. */
  private static final int STAIRS = 16;

  /** A phase with its rates, its place in time, and what gathers its answers. */
  private record Planned(
      Phase phase,
      Duration from,
      Ramp queries,
      Ramp rows,
      QueryMix mix,
      Sampler sampler,
      Queries sender) {
    Duration to() {
      return from.plus(phase.length());
    }
  }

  private final Run run;
  private final Drills.Settings settings;
  private final PhaseEvents events;
  private final List<Planned> planned = new ArrayList<>();

  Phases(Run run, Drills.Settings settings, Step usual, List<Phase> phases, PhaseEvents events) {
    this.run = run;
    this.settings = settings;
    this.events = events;
    Duration from = Duration.ZERO;
    QueryMix mix = run.mix();
    for (Phase phase : phases) {
      if (phase.event() == Phase.Event.BOXES) {
        mix = run.mixWithBoxesOf(Clock.millis() + from.toMillis());
      }
      Ramp queries =
          phase.queries() instanceof Ramp given
              ? given.rate(1, settings.capacity())
              : new Ramp(usual.queriesPerSecond(), usual.queriesPerSecond(), false);
      Ramp rows = phase.feed().rate(usual.readingsPerSecond(), settings.feedLimit());
      Sampler sampler = run.sampler();
      var sender = new Queries(run.traffic(), sampler);
      planned.add(new Planned(phase, from, queries, rows, mix, sampler, sender));
      from = from.plus(phase.length());
    }
  }

  List<StepResult> play() throws Exception {
    var more = new MoreCars(run);
    long startMillis = run.meeting().agree(Clock.millis());
    var seconds = new Timeline(run.traffic(), Monitor.NONE, Duration.ofSeconds(1), _ -> {});
    var stretches = new ArrayList<>(List.of(run.stretch()));
    long startNanos = Clock.nanos();
    RandomGenerator random = run.draws();
    var asker = new Background("queries", () -> ask(startNanos, random));
    for (int i = 0; i < planned.size(); i++) {
      Planned each = planned.get(i);
      if (i > 0) {
        stretches.add(run.stretch());
        stretches.get(i - 1).end();
      }
      events.begin(i, each.mix(), each.sender());
      for (int stair = 0; stair < STAIRS; stair++) {
        Duration stairLength = each.phase().length().dividedBy(STAIRS);
        Duration at = each.from().plus(stairLength.multipliedBy(stair));
        more.reach(each.rows().at((stair + 0.5) / STAIRS), startMillis + at.toMillis());
        Clock.sleepUntil(startNanos + at.plus(stairLength).toNanos());
      }
    }
    stretches.getLast().end();
    long endNanos = Clock.nanos();
    seconds.end();
    asker.stop();
    more.stop();
    events.finish();
    for (Planned each : planned) {
      each.sender().awaitAnswers();
    }
    run.awaitWrites(endNanos);
    return results(stretches, seconds.stop());
  }

  private void ask(long startNanos, RandomGenerator random) throws InterruptedException {
    int parts = run.meeting().parts();
    for (Planned each : planned) {
      var pace =
          new Queries.Pace(
              startNanos + each.from().toNanos(),
              startNanos + each.to().toNanos(),
              each.queries().from() / parts,
              each.queries().to() / parts);
      each.sender().run(each.mix(), query -> query, pace, random);
    }
  }

  private List<StepResult> results(List<Stretch> stretches, List<Timeline.Moment> moments)
      throws Exception {
    var results = new ArrayList<StepResult>();
    for (int i = 0; i < planned.size(); i++) {
      Planned each = planned.get(i);
      run.keep(each.sampler());
      double rows = Math.max(each.rows().at(0.5), run.plan().readingsPerSecond());
      var step = new Step(each.phase().name(), each.queries().at(0.5), rows, _ -> "");
      var seconds = Seconds.between(moments, each.from(), each.to());
      var notes = new ArrayList<>(List.of(events.note(i), seconds.note()));
      if (each.queries().from() != each.queries().to()) {
        notes.add(seconds.mostHeld(run.meeting().parts()));
      }
      StepResult result = run.result(step, stretches.get(i).share(Lines.joined(notes)), Goal.HELD);
      results.add(run.logged(result.noted(shares(result)), false));
    }
    return results;
  }

  /** What was served, against the most that the cluster holds, if the phase offered as much. */
  private String shares(StepResult result) {
    double good = result.count(Tally.GOOD) / result.seconds();
    return Lines.joined(
        List.of(
            settings.capacity() > 0 && result.queryRate() >= settings.capacity()
                ? Lines.share(good, settings.capacity()) + " of capacity is good"
                : "",
            settings.feedLimit() > 0 && result.feedRate() >= settings.feedLimit()
                ? Lines.share(result.acknowledgedPerSecond(), settings.feedLimit())
                    + " of the limit stored"
                : ""));
  }
}
