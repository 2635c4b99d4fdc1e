package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.breakdown.PlaceTallies;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.env.Tuning;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds an answer's tallies up to its windows' {@link Extras}. That can take seconds, so it goes in
 * short turns, and ends with its request or its deadline. The tallies are leased from the moment
 * that they arrive until it ends. One thread uses it at a time.
 */
final class Tallying {
  /** Adding up a window's tallies takes so many times their size, at most. */
  static final int COPIES = 4;

  /** A window's totals, and those of its spans, which may outlast their request's lease. */
  private static final int BYTES_A_WINDOW = 128;

  /** From a request's arrival. It leaves time to print within the promised 5 seconds. */
  static final long MOST_NANOS = 4_500 * Tuning.MILLIS;

  private static final long TURN_NANOS = 5 * Tuning.MILLIS;

  private final Windows windows;
  private final long[] edges;
  private final Extras extras;
  private final Service.Answer answer;
  private final List<PlaceFigures> places;
  private final CompletableFuture<AggregateQuery.Answered> done;

  private final @Nullable RegionGroups groups;

  /** The places that are left, in order of part, so that each part's ids are looked up once. */
  private final ArrayDeque<Integer> left = new ArrayDeque<>();

  /** The window that is next, and the tallies of the part of the question that its place is in. */
  private int window;

  private int part = -1;
  private PlaceTallies tallies = new PlaceTallies(List.of());
  private long pairs;

  /** It fills the places' lists of extras, and then completes the future. */
  Tallying(
      Scope scope,
      Windows windows,
      Extras extras,
      Service.Answer answer,
      List<PlaceFigures> places,
      CompletableFuture<AggregateQuery.Answered> done) {
    this.windows = windows;
    this.extras = extras;
    this.answer = answer;
    this.places = places;
    this.done = done;
    edges = windows.edges();
    groups = scope.features() instanceof Features features ? features.groups : null;
    IntStream.range(0, windows.count() == 0 ? 0 : places.size())
        .boxed()
        .sorted(Comparator.comparingInt(this::partOf))
        .forEach(left::add);
  }

  private int partOf(int place) {
    return groups == null ? 0 : groups.partOf(place);
  }

  /** Throws a 429 if there is no room for the tallies. */
  void start(Exchange exchange, long deadlineNanos) {
    MemoryBudget.Lease lease = exchange.lease.lasting();
    lease.resize(heapBytes());
    // Work that began just before its deadline would only make the next one late too.
    long beginByNanos = deadlineNanos - (deadlineNanos - System.nanoTime()) / 2;
    exchange.computeInTurns(() -> {
      boolean more = false;
      try {
        more = takeTurn(part < 0 ? beginByNanos : deadlineNanos);
      } catch (RuntimeException failure) {
        done.completeExceptionally(failure);
      }
      if (!more) {
        lease.resize(0);
        done.complete(
            new AggregateQuery.Answered(
                new Service.Answer(answer.cut(), answer.totals(), answer.pieces(), answer.nodes()),
                places::get));
      }
      return more;
    });
  }

  private long heapBytes() {
    var ofParts =
        answer.tallies().stream()
            .mapToLong(
                one -> one.stream().mapToLong(words -> (long) Long.BYTES * words.length).sum())
            .summaryStatistics();
    return (long) BYTES_A_WINDOW * places.size() * windows.count()
        + ofParts.getSum()
        + COPIES * (groups == null ? ofParts.getSum() : ofParts.getMax());
  }

  /** Returns whether it needs another. */
  private boolean takeTurn(long deadlineNanos) {
    long startNanos = System.nanoTime();
    if (startNanos - deadlineNanos > 0) {
      throw HttpError.overloaded("the node is too busy to add up this query's windows in time");
    }
    while (!left.isEmpty() && !done.isDone()) {
      addWindow();
      if (System.nanoTime() - startNanos > TURN_NANOS) {
        return !left.isEmpty();
      }
    }
    return false;
  }

  private void addWindow() {
    int place = left.getFirst();
    if (part != partOf(place)) {
      part = partOf(place);
      List<List<long[]>> parts =
          groups == null ? answer.tallies() : List.of(answer.tallies().get(part));
      tallies =
          new PlaceTallies(parts.stream().flatMap(List::stream).map(TileTallies::new).toList());
    }
    int firstBucket = groups == null ? 0 : groups.placeOf(place) * windows.spans(edges);
    PlaceFigures figures = places.get(place);
    pairs +=
        extras.addFigures(
            windows.tallies(window, edges, tallies, firstBucket),
            figures.totals().count(window),
            figures.extras());
    if (pairs > Extras.MOST_PAIRS) {
      throw Extras.tooLarge(
          "percentiles may count "
              + Extras.MOST_PAIRS
              + " distinct pairs of window and value, but this has more");
    }
    if (++window == windows.count()) {
      window = 0;
      left.removeFirst();
    }
  }
}
