package io.gridfold.http.query;

import io.gridfold.admission.LargeReads;
import io.gridfold.api.Service;
import io.gridfold.env.Tuning;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.text.HttpError;
import io.gridfold.http.text.TimeRange;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one query: questions to the cluster, and then adding up their tallies. A failure
 * ends the whole, and the end of the whole cancels the step. One thread uses it at a time.
 */
final class QuerySteps<T> {
  /** From a request's arrival. It leaves time to print within the promised 5 seconds. */
  static final long MOST_NANOS = 4_500 * Tuning.MILLIS;

  /** Adding up a window's tallies takes so many times their size, at most. */
  private static final int COPIES = 4;

  /** How many readings the place and time of chosen sensors may hold. */
  private static final long MOST_ROWS_AROUND_SENSORS = 1_000_000_000;

  /** With more rows than this, one tile's search is worth dividing among some cores. */
  private static final long MANY_ROWS = 2_000_000;

  private static final int STRIPS = 4;

  /** Each piece may have every sensor, which a node with less room than this cannot spare. */
  private static final int LEAST_WORDS_TO_DIVIDE = 16 << 20;

  private static final long TURN_NANOS = 5 * Tuning.MILLIS;

  final CompletableFuture<T> whole = new CompletableFuture<>();

  private final Service service;
  private final Exchange exchange;
  private final String dataset;
  private final long arrivedAtNanos;

  /** Null unless it reads every row. */
  private LargeReads.@Nullable Line line;

  /** Divides a part among some cores, in the way that the first count has shown to suit it. */
  private Function<Buckets, List<Buckets>> division = List::of;

  /** How long the cluster has gone on past its deadline. Adding up may end as much later. */
  private long overrunNanos;

  private boolean isAddingUp;

  QuerySteps(Service service, Exchange exchange, String dataset, long waitedNanos) {
    this.service = service;
    this.exchange = exchange;
    this.dataset = dataset;
    arrivedAtNanos = System.nanoTime() - waitedNanos;
  }

  /** Asks for totals. Those of chosen sensors come from rows, and so are bounded as tallies are. */
  void askTotals(Scope scope, List<Buckets> parts, Consumer<Service.Answer> next) {
    if (scope.namesSensors()) {
      beginDear(scope, parts.getFirst().timeEdgesMillis(), _ -> ask(parts, next));
    } else {
      ask(parts, next);
    }
  }

  /**
   * Takes a place among the requests that read every row, or ends the whole with a 429. It keeps
   * that place through all its steps, so a flood of them is refused before any work, and not
   * between steps. It then counts each span's readings in plain boxes around the scope's places,
   * which shows at once that most questions are small enough.
   */
  void beginDear(Scope scope, long[] timeEdgesMillis, Consumer<Totals> next) {
    boolean isOnePlace = scope.features() == null;
    List<Buckets> around =
        divide(scope.around(timeEdgesMillis), isOnePlace ? QuerySteps::byHours : List::of);
    LargeReads.Line tallying = exchange.tallying();
    if (!tallying.admit()) {
      whole.completeExceptionally(
          HttpError.overloaded(
              "queries of sensors and percentiles are arriving faster than this node can answer them"));
      return;
    }
    line = tallying;
    var _ = whole.whenComplete((_, failure) -> tallying.release(failure == null));
    ask(
        around,
        boxes -> {
          Totals spans = Figures.addParts(boxes);
          long rows = Figures.count(spans);
          if (scope.namesSensors() && rows > MOST_ROWS_AROUND_SENSORS) {
            throw Extras.tooLarge(
                "sensors may be chosen among %d readings, but this place and time have %d"
                    .formatted(MOST_ROWS_AROUND_SENSORS, rows));
          }
          if (isOnePlace && isSpreadInTime(around, boxes, rows)) {
            division = QuerySteps::byHours;
          } else if (isOnePlace && rows > MANY_ROWS && !scope.namesSensors()) {
            division = part -> part.strips(STRIPS);
          }
          next.accept(spans);
        });
  }

  /**
   * Goes on to tally, once a count of the selected readings has passed a check. That count may cost
   * half as much as tallying them, so it is left out if the boxes around them hold few enough.
   */
  void ifFew(boolean isSure, List<Buckets> parts, Consumer<Service.Answer> check, Runnable tally) {
    if (isSure) {
      tally.run();
    } else {
      ask(parts, check.andThen(_ -> tally.run()));
    }
  }

  private static List<Buckets> byHours(Buckets part) {
    Box whole = part.bounds();
    return new TimeRange(whole.fromMillis(), whole.untilMillis())
        .pieces().stream().map(piece -> part.during(piece.fromMillis(), piece.toMillis())).toList();
  }

  /** Whether no piece has over half of the rows. Strips would cost more, at their new edges. */
  private static boolean isSpreadInTime(List<Buckets> pieces, Service.Answer counted, long rows) {
    return pieces.size() > 2
        && counted.totals().stream().allMatch(piece -> 2 * Figures.count(piece) <= rows);
  }

  private static List<Buckets> divide(List<Buckets> parts, Function<Buckets, List<Buckets>> way) {
    return parts.stream().flatMap(part -> way.apply(part).stream()).toList();
  }

  /**
   * Asks for tallies that this node has the memory to add up. It may divide the URL's one place.
   */
  void askTallies(List<Buckets> parts, Breakdown wanted, Consumer<Service.Answer> next) {
    Breakdown fitting = wanted.within(exchange.lease.mostBytes() / (1 + COPIES) / Long.BYTES);
    List<Buckets> asked = parts.stream().map(part -> part.with(part.fold(), fitting)).toList();
    ask(fitting.mostWords() >= LEAST_WORDS_TO_DIVIDE ? divide(asked, division) : asked, next);
  }

  void ask(List<Buckets> parts, Consumer<Service.Answer> next) {
    long waitedNanos = System.nanoTime() - arrivedAtNanos;
    CompletableFuture<Service.Answer> step =
        service.aggregate(dataset, parts, exchange.client.tokenName(), waitedNanos);
    var _ = whole.handle((_, _) -> step.cancel(false));
    var _ =
        step.handle((answer, failure) -> {
          if (failure != null) {
            return whole.completeExceptionally(failure);
          }
          if (waitedNanos < Tuning.REQUEST_NANOS) {
            overrunNanos = Math.max(0, System.nanoTime() - arrivedAtNanos - Tuning.REQUEST_NANOS);
          }
          try {
            if (line != null) {
              line.charge(answer.totals().stream().mapToLong(Totals::searchNanos).sum());
            }
            next.accept(answer);
            return true;
          } catch (RuntimeException thrown) {
            return whole.completeExceptionally(thrown);
          }
        });
  }

  static Service.Answer withoutTallies(Service.Answer answer) {
    return new Service.Answer(answer.cut(), answer.totals(), answer.pieces(), answer.nodes());
  }

  /** The heap for an answer's tallies while they are added up, all at once or part by part. */
  static long addingUpBytes(Service.Answer answer, boolean byPart) {
    var ofParts =
        answer.tallies().stream()
            .mapToLong(
                one -> one.stream().mapToLong(words -> (long) Long.BYTES * words.length).sum())
            .summaryStatistics();
    return ofParts.getSum() + COPIES * (byPart ? ofParts.getMax() : ofParts.getSum());
  }

  /**
   * Repeats a step until it gives the whole's result. That can take seconds, so it goes in short
   * turns, and ends with its request or its deadline. Throws a 429 if the heap cannot be leased.
   */
  void addUp(long heapBytes, Supplier<@Nullable T> step) {
    MemoryBudget.Lease lease = exchange.lease.lasting();
    lease.resize(heapBytes);
    long deadlineNanos = arrivedAtNanos + MOST_NANOS + overrunNanos;
    // Work that began just before its deadline would only make the next one late too.
    long beginByNanos = deadlineNanos - (deadlineNanos - System.nanoTime()) / 2;
    exchange.computeInTurns(() -> {
      T result = null;
      try {
        result = takeTurn(isAddingUp ? deadlineNanos : beginByNanos, step);
      } catch (RuntimeException failure) {
        whole.completeExceptionally(failure);
      }
      if (result == null && !whole.isDone()) {
        return true;
      }
      lease.resize(0);
      if (result != null) {
        whole.complete(result);
      }
      return false;
    });
  }

  private @Nullable T takeTurn(long deadlineNanos, Supplier<@Nullable T> step) {
    long startNanos = System.nanoTime();
    if (startNanos - deadlineNanos > 0) {
      throw HttpError.overloaded("the node is too busy to add up this query's windows in time");
    }
    isAddingUp = true;
    T result = null;
    while (result == null && !whole.isDone() && System.nanoTime() - startNanos < TURN_NANOS) {
      result = step.get();
    }
    if (line != null) {
      line.charge(System.nanoTime() - startNanos);
    }
    return result;
  }
}
