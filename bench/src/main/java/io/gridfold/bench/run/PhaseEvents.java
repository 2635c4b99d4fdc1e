package io.gridfold.bench.run;

import static java.util.stream.Collectors.joining;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.workload.QueryMix;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Makes the phases' events happen, in order and on a thread of their own, so that a node that is
 * slow to end holds up no load. The run's thread calls it.
 */
final class PhaseEvents {
  private final List<Phase> phases;
  private final List<List<Integer>> victims;
  private final Supplier<Faults> faults;
  private final boolean leads;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("events").daemon().factory());
  private final List<Future<Supplier<String>>> notes = new ArrayList<>();

  /** The events' thread owns it until they have finished. */
  private final Map<Integer, Comeback> comebacks = new HashMap<>();

  /** Only the part that {@code leads} makes anything happen. */
  PhaseEvents(List<Phase> phases, int nodes, Supplier<Faults> faults, boolean leads) {
    this.phases = phases;
    this.victims = Phase.victims(phases, nodes);
    this.faults = faults;
    this.leads = leads;
  }

  void begin(int phase, QueryMix mix, Queries queries) {
    Phase.Event event = leads ? phases.get(phase).event() : Phase.Event.NONE;
    long dueNanos = Clock.nanos();
    notes.add(
        thread.submit(() ->
            switch (event) {
              case NONE, BOXES -> () -> "";
              case BURST -> burst(mix, queries, dueNanos);
              default -> strike(event, victims.get(phase));
            }));
  }

  private static Supplier<String> burst(QueryMix mix, Queries queries, long dueNanos) {
    var tally = new Tally();
    mix.saved()
        .forEach(query -> {
          var _ = queries.send(query, dueNanos, List.of(tally));
        });
    return () ->
        "a burst of %d: %s, %d missed"
            .formatted(
                mix.saved().size(),
                Lines.spread(tally.spread(Tally.QUERIES)),
                tally.count(Tally.MISSES));
  }

  private Supplier<String> strike(Phase.Event event, List<Integer> nodes)
      throws IOException, InterruptedException {
    var returning = new ArrayList<Comeback>();
    for (int node : nodes) {
      if (comebacks.remove(node) instanceof Comeback earlier) {
        earlier.stop();
      }
      switch (event) {
        case KILL -> faults.get().kill(node);
        case STOP -> faults.get().stop(node);
        case PAUSE -> faults.get().pause(node);
        case START, RESUME -> {
          Faults of = faults.get();
          returning.add(event == Phase.Event.START ? of.start(node) : of.resume(node));
          comebacks.put(node, returning.getLast());
        }
        default -> {}
      }
    }
    if (event == Phase.Event.POWER_OFF) {
      faults.get().powerOff(nodes);
    }
    return () ->
        returning.stream().map(one -> "node " + one.node() + " " + one).collect(joining("; "));
  }

  void finish() throws InterruptedException {
    thread.close();
    for (Comeback comeback : comebacks.values()) {
      comeback.stop();
    }
  }

  /** How a phase's event went, once all have finished and the answers are in. */
  String note(int phase) throws IOException, InterruptedException {
    try {
      return notes.get(phase).get().get();
    } catch (ExecutionException e) {
      throw new IOException(phases.get(phase).name() + " failed: " + e.getCause(), e);
    }
  }
}
