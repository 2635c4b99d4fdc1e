package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends queries when they are due, however many are still unanswered, and times each from then. Any
 * thread may use it.
 */
public final class Queries {
  public static final String NODE = "node ";
  private static final long SLOW_NANOS = 200_000_000;

  private final Traffic traffic;
  private final Sampler sampler;
  private final List<String> nodeNames;
  private final AtomicLong unanswered = new AtomicLong();
  private final AtomicLong lastSlowEndNanos = new AtomicLong();

  public Queries(Traffic traffic, Sampler sampler) {
    this.traffic = traffic;
    this.sampler = sampler;
    this.nodeNames =
        IntStream.range(0, traffic.target().nodes())
            .mapToObj(i -> NODE + (traffic.target().choosesNodes() ? "any" : i))
            .toList();
  }

  /** A rate that changes evenly from one time to another. */
  public record Pace(long fromNanos, long toNanos, double fromPerSecond, double toPerSecond) {
    /** From now on, for ever. */
    public static Pace steady(double perSecond) {
      return new Pace(Clock.nanos(), Long.MAX_VALUE, perSecond, perSecond);
    }

    double at(long nanos) {
      double share = (double) (nanos - fromNanos) / (double) (toNanos - fromNanos);
      return fromPerSecond + (toPerSecond - fromPerSecond) * share;
    }
  }

  /** Sends the mix with Poisson arrivals, until the thread is interrupted. */
  public void run(QueryMix mix, double perSecond) throws InterruptedException {
    run(mix, query -> query, Pace.steady(perSecond), new SplittableRandom());
  }

  /**
   * The same, with a change to each query, until the pace ends. Arrivals are drawn at its highest
   * rate, and then thinned to that of their moment.
   */
  public void run(QueryMix mix, UnaryOperator<Query> change, Pace pace, RandomGenerator random)
      throws InterruptedException {
    double most = Math.max(pace.fromPerSecond(), pace.toPerSecond());
    if (most <= 0) {
      return;
    }
    for (long dueNanos = pace.fromNanos(); ; ) {
      double gapNanos = random.nextExponential() * 1e9 / most;
      if (gapNanos >= (double) (pace.toNanos() - dueNanos)) {
        return;
      }
      dueNanos += (long) gapNanos;
      if (random.nextDouble(most) < pace.at(dueNanos)) {
        Query query = change.apply(mix.next(dueNanos / 1_000_000, random));
        Clock.sleepUntil(dueNanos);
        var _ = send(query, dueNanos, traffic.tallies());
      }
    }
  }

  /** The future completes once the reply has been counted. */
  public CompletableFuture<Reply> send(Query query, long dueNanos, List<Tally> tallies) {
    int home = traffic.target().home(query, traffic.balancer()::isUsable);
    int node = home >= 0 ? home : traffic.balancer().pick();
    long floorCut = traffic.highestCut();
    long sentNanos = Clock.nanos();
    var connectedNanos = new AtomicLong(Long.MAX_VALUE);
    unanswered.incrementAndGet();
    return traffic
        .target()
        .query(
            node,
            query,
            traffic.patience().query(),
            () -> Tally.timeSince(dueNanos, Tally.SEND_DELAYS, tallies),
            () -> connectedNanos.set(Clock.nanos()))
        .thenApply(reply -> {
          long nanos = Clock.nanos() - dueNanos;
          switch (reply) {
            case Reply.Done done -> {
              traffic.sawCut("a query", node, floorCut, done.cut());
              sample(query, dueNanos / 1_000_000, nanos, done);
            }
            case Reply.Failed failed -> traffic.failed(node, failed);
          }
          if (traffic.counts(node, sentNanos)) {
            count(query, node, nanos, reply, tallies);
            countService(nanos, Math.min(nanos, connectedNanos.get() - dueNanos), reply, tallies);
          }
          unanswered.decrementAndGet();
          return reply;
        });
  }

  /** Offers an answer to the check. */
  public void sample(Query query, long askedMillis, long nanos, Reply.Done done) {
    sampler.offer(
        query,
        nanos > SLOW_NANOS || traffic.troubled(),
        () -> new Answer(query, askedMillis, done.cut(), done.windows().get()));
  }

  private void count(Query query, int node, long nanos, Reply reply, List<Tally> tallies) {
    long counted = nanos;
    if (reply instanceof Reply.Failed failed) {
      counted = Math.max(nanos, traffic.patience().query().toNanos());
      for (Tally tally : tallies) {
        tally.add(Tally.MISSES, 1);
        tally.add(Tally.MISSES + ": " + failed.how(), 1);
        tally.add(nodeNames.get(node), 1);
      }
    }
    if (counted > SLOW_NANOS) {
      lastSlowEndNanos.accumulateAndGet(Clock.nanos(), Math::max);
    }
    String[] names =
        query.heatMap()
            ? new String[] {Tally.QUERIES, nodeNames.get(node), Tally.HEAT_MAPS}
            : new String[] {
              Tally.QUERIES,
              nodeNames.get(node),
              query.size().name().toLowerCase(Locale.ROOT),
              query.saved() ? Tally.SAVED_BOXES : Tally.NEW_BOXES,
              query.series() ? "series" : "plain"
            };
    for (Tally tally : tallies) {
      tally.time(counted, names);
    }
  }

  /** Counts the true time of a reply, with its wait for a connection and without. */
  private static void countService(long nanos, long queuedNanos, Reply reply, List<Tally> tallies) {
    for (Tally tally : tallies) {
      tally.time(queuedNanos, Tally.QUEUED);
      if (reply instanceof Reply.Done) {
        tally.time(nanos, Tally.ANSWERS);
        tally.add(Tally.GOOD, nanos <= SLOW_NANOS ? 1 : 0);
        tally.add(Tally.GOOD_ONCE_SENT, nanos - queuedNanos <= SLOW_NANOS ? 1 : 0);
      } else if (reply instanceof Reply.Failed failed && failed.overloaded()) {
        tally.time(nanos, Tally.REFUSALS);
        tally.time(nanos - queuedNanos, Tally.REFUSALS_ONCE_SENT);
      }
    }
  }

  /** When the last query that missed or took over 200 ms ended; 0 if none has. */
  public long lastSlowEndNanos() {
    return lastSlowEndNanos.get();
  }

  public void awaitAnswers() throws InterruptedException {
    while (unanswered.get() > 0) {
      Thread.sleep(5);
    }
  }
}
