package io.gridfold.bench.run;

import io.gridfold.bench.http.Access;
import io.gridfold.bench.http.HttpTarget;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.workload.MapView;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Dispatchers' map pages. As the real page does, each stays with one node and asks for a frame 2 s
 * after its last answer. It moves to another view about once a minute. The pages open during the
 * first third of the time, and the rest is timed.
 */
record MapPages(Run run, Access access, Duration duration) {
  private static final long PAUSE_NANOS = 2_000_000_000;
  private static final int FRAMES_A_VIEW = 30;
  private static final int CONNECTIONS_A_NODE = 1_000;
  private static final double LONGEST_GAP_MILLIS = 5_000;
  private static final String TIMES = "times";
  private static final String FRAMES = "frames";
  private static final String GAPS = "gaps";

  /** One piece of each frame is offered to the check. */
  String open(int pages, Queries queries) throws InterruptedException {
    var tally = new Tally();
    long startNanos = Clock.nanos();
    long openingNanos = duration.toNanos() / 3;
    var timed = new Span(startNanos + openingNanos, startNanos + duration.toNanos());
    try (var target = new HttpTarget(access, CONNECTIONS_A_NODE)) {
      var threads =
          IntStream.range(0, pages)
              .mapToObj(page -> {
                var one = new Page(run, target, page % target.nodes(), queries, tally, timed);
                long opensNanos = startNanos + openingNanos / pages * page;
                return Thread.startVirtualThread(() -> one.follow(opensNanos));
              })
              .toList();
      for (Thread thread : threads) {
        thread.join();
      }
    }
    return "%d pages got %d frames, the later ones in %s, and %d failed; between frames at most %s s, %d over 5 s"
        .formatted(
            pages,
            tally.count(FRAMES),
            Lines.spread(tally.spread(TIMES)),
            tally.count(Tally.MISSES),
            Lines.number(tally.spread(GAPS).maxMs() / 1e3),
            tally.countOver(GAPS, LONGEST_GAP_MILLIS));
  }

  private record Span(long fromNanos, long untilNanos) {}

  private record Page(
      Run run, HttpTarget target, int node, Queries queries, Tally tally, Span timed) {
    void follow(long opensNanos) {
      var random = ThreadLocalRandom.current();
      MapView view = null;
      long freshNanos = opensNanos;
      try {
        for (long due = opensNanos; due < timed.untilNanos; due = Clock.nanos() + PAUSE_NANOS) {
          Clock.sleepUntil(due);
          if (view == null || random.nextInt(FRAMES_A_VIEW) == 0) {
            view = MapView.random(run.world(), Clock.millis(), random);
          }
          boolean fresh = ask(view, due);
          long now = Clock.nanos();
          if (now >= timed.fromNanos && (fresh || now + PAUSE_NANOS >= timed.untilNanos)) {
            tally.time(now - freshNanos, GAPS);
          }
          freshNanos = fresh ? now : freshNanos;
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }

    private boolean ask(MapView view, long dueNanos) {
      int checked = ThreadLocalRandom.current().nextInt(view.pieces().size());
      long floorCut = run.traffic().highestCut();
      Reply reply = target.frame(node, view, checked, run.traffic().patience().query()).join();
      boolean counts = dueNanos >= timed.fromNanos;
      if (!(reply instanceof Reply.Done done)) {
        tally.add(Tally.MISSES, counts ? 1 : 0);
        return false;
      }
      run.traffic().sawCut("a frame", node, floorCut, done.cut());
      tally.add(FRAMES, 1);
      queries.sample(view.heatMap(checked), Clock.millis(), 0, done);
      if (counts) {
        tally.time(Clock.nanos() - dueNanos, TIMES);
      }
      return true;
    }
  }
}
