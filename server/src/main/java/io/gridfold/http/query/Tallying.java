package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.breakdown.PlaceTallies;
import io.gridfold.breakdown.TileTallies;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds an answer's tallies up to its windows' {@link Extras}, a window at a time. One thread uses
 * it at a time.
 */
final class Tallying {
  /** A window's totals, and those of its spans, which may outlast their request's lease. */
  private static final int BYTES_A_WINDOW = 128;

  private final Windows windows;
  private final long[] edges;
  private final Extras extras;
  private final Service.Answer answer;
  private final List<PlaceFigures> places;

  private final @Nullable RegionGroups groups;

  /** The places that are left, in order of part, so that each part's ids are looked up once. */
  private final ArrayDeque<Integer> left = new ArrayDeque<>();

  /** The window that is next, and the tallies of the part of the question that its place is in. */
  private int window;

  private int part = -1;
  private PlaceTallies tallies = new PlaceTallies(List.of());
  private final Extras.Pairs pairs = new Extras.Pairs();

  /** It fills the places' lists of extras. */
  Tallying(
      Scope scope,
      Windows windows,
      Extras extras,
      Service.Answer answer,
      List<PlaceFigures> places) {
    this.windows = windows;
    this.extras = extras;
    this.answer = answer;
    this.places = places;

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
  void start(QuerySteps<AggregateQuery.Answered> steps) {
    long heapBytes =
        (long) BYTES_A_WINDOW * places.size() * windows.count()
            + QuerySteps.addingUpBytes(answer, groups != null);
    steps.addUp(heapBytes, this::step);
  }

  private AggregateQuery.@Nullable Answered step() {
    if (!left.isEmpty()) {
      addWindow();
    }
    return left.isEmpty()
        ? new AggregateQuery.Answered(QuerySteps.withoutTallies(answer), places::get)
        : null;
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
    extras.addFigures(
        windows.tallies(window, edges, tallies, firstBucket),
        figures.totals().count(window),
        figures.extras(),
        pairs);
    if (++window == windows.count()) {
      window = 0;
      left.removeFirst();
    }
  }
}
