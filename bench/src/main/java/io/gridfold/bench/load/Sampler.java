package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.workload.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Keeps a random sample of one step's answers for every size of box and kind of query, and as many
 * again from moments of trouble, so that rare kinds and faults are checked too. Any thread may use
 * it.
 */
public final class Sampler {
  private record Stratum(
      Query.Size size,
      int windows,
      boolean heatMap,
      boolean region,
      boolean past,
      boolean troubled) {}

  private static final class Reservoir {
    final List<Supplier<Answer>> kept = new ArrayList<>();
    long seen;
  }

  private final int budget;
  private final Map<Stratum, Reservoir> reservoirs = new HashMap<>();

  /** Keeps about {@code budget} answers from calm moments. */
  public Sampler(int budget) {
    this.budget = budget;
  }

  synchronized void offer(Query query, boolean troubled, Supplier<Answer> answer) {
    double sizeShare =
        switch (query.size()) {
          case STREET, DISTRICT -> 0.39;
          case CITY -> 0.18;
          case REGION -> 0.04;
        };
    boolean past = query.endsAgoMillis() > 0;
    double kindShare = query.heatMap() ? 0.15 : query.series() ? 0.25 : 0.75;
    long room = (long) Math.ceil(budget * sizeShare * kindShare * (past ? 0.1 : 1));
    Reservoir reservoir =
        reservoirs.computeIfAbsent(
            new Stratum(
                query.size(),
                query.windows(),
                query.heatMap(),
                query.outline() != null,
                past,
                troubled),
            _ -> new Reservoir());
    long place = ThreadLocalRandom.current().nextLong(++reservoir.seen);
    if (reservoir.kept.size() < room) {
      reservoir.kept.add(answer);
    } else if (place < room) {
      reservoir.kept.set((int) place, answer);
    }
  }

  public synchronized List<Supplier<Answer>> sample() {
    return reservoirs.values().stream().flatMap(reservoir -> reservoir.kept.stream()).toList();
  }
}
