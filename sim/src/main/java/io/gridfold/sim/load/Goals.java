package io.gridfold.sim.load;

import io.gridfold.env.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/** What a scenario demands. The figures are read once all its requests have ended. */
final class Goals {
  /** The most important first. */
  enum Rank {
    LIVE_WRITES("live writes"),
    SMALL_QUERIES("small queries"),
    THE_REST("the rest");

    private final String words;

    Rank(String words) {
      this.words = words;
    }
  }

  /** Queries and acknowledgements of a load that is held take no longer. */
  static final long QUICK_MILLIS = 200;

  /** A large query may be refused again and again, but not for longer. */
  private static final long LARGE_QUERY_MILLIS = 20_000;

  private record Goal(Rank rank, String what, LongSupplier figure, long most) {}

  private final List<Goal> goals = new ArrayList<>();

  void atMost(long most, Rank rank, String what, LongSupplier figure) {
    goals.add(new Goal(rank, what, figure, most));
  }

  /** No live write or small query fails, and a quantile of each takes so long at most. */
  void serves(Phase phase, double quantile, long writeMillis, long queryMillis) {
    writes(phase, quantile, writeMillis);
    queries(phase, quantile, queryMillis);
    restEnds(phase);
  }

  void holds(Phase phase) {
    serves(phase, 0.99, QUICK_MILLIS, QUICK_MILLIS);
  }

  void writes(Phase phase, double quantile, long millis) {
    quick(Rank.LIVE_WRITES, phase, phase.liveWrites, quantile, millis);
  }

  void queries(Phase phase, double quantile, long millis) {
    quick(Rank.SMALL_QUERIES, phase, phase.smallQueries, quantile, millis);
  }

  /** Part of a feed that is past its limit must be refused, but this much must still be stored. */
  void stores(Phase phase, long rowsPerSecond) {
    atMost(
        0,
        Rank.LIVE_WRITES,
        phase.name + ", rows a second too few",
        () -> rowsPerSecond - phase.rowsPerSecond());
  }

  /** Late rows come at least so quickly. Each of their writes stands for so many. */
  void catchesUp(Phase phase, long rowsPerSecond, long rowsAWrite) {
    atMost(
        0,
        Rank.THE_REST,
        phase.name + ", late rows a second too few",
        () ->
            rowsPerSecond
                - phase.lateWrites.succeeded * rowsAWrite * Tuning.SECONDS / phase.nanos());
  }

  /** A late write may get 429, but must not fail otherwise. */
  void restEnds(Phase phase) {
    atMost(0, Rank.THE_REST, phase.name + ", late writes failed", () -> phase.lateWrites.failed);
    atMost(
        LARGE_QUERY_MILLIS,
        Rank.THE_REST,
        phase.name + ", ms of a large query",
        () -> phase.largeQueries.millis(1));
  }

  /** A line for each goal that was missed, the most important first. */
  List<String> misses() {
    return goals.stream()
        .filter(goal -> goal.figure.getAsLong() > goal.most)
        .sorted(Comparator.comparing(Goal::rank))
        .map(goal ->
            "%s: %s: %d, for %d at most"
                .formatted(goal.rank.words, goal.what, goal.figure.getAsLong(), goal.most))
        .toList();
  }

  private void quick(Rank rank, Phase phase, Tally tally, double quantile, long millis) {
    atMost(0, rank, phase.name + ", failed", () -> tally.failed);
    String which = quantile == 1 ? "worst" : "p" + Math.round(100 * quantile);
    atMost(millis, rank, phase.name + ", " + which + " ms", () -> tally.millis(quantile));
  }
}
