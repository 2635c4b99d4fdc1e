package io.gridfold.chaos.load;

import static io.gridfold.chaos.fleet.Box.DEGREE;
import static io.gridfold.chaos.history.Narrowing.BEYOND_E6;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.fleet.Outline;
import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Turns queries of boxes into those of regions and ranges of values. Every answer must be exact, so
 * round regions are laid only over awkward rows, whose few places their edges can avoid.
 */
final class Narrowings {
  private static final long MOVING_E6 = 3_000_000;

  private Narrowings() {}

  /** A grid takes no region. A ring follows from the box, so a saved box gives a saved ring. */
  static Query one(Query query, boolean awkward, SplittableRandom random) {
    boolean region = query.cols() == 0 && random.nextInt(4) > 0;
    Outline outline =
        !region
            ? null
            : awkward
                ? roundOutline(1, random)
                : ring(query.box(), new SplittableRandom(query.box().hashCode()));
    return query.narrowed(values(outline, awkward, !region || random.nextBoolean(), random));
  }

  /** Several regions with one range of values, for one request. */
  static List<Query> several(Query query, boolean awkward, SplittableRandom random) {
    Narrowing values = values(null, awkward, random.nextBoolean(), random);
    var queries = new ArrayList<Query>();
    for (int left = random.nextInt(1, random.nextInt(20) == 0 ? 40 : 5); left > 0; left--) {
      Outline outline = awkward ? roundOutline(2, random) : ring(query.box(), random);
      queries.add(query.narrowed(new Narrowing(outline, values.minE6(), values.maxE6(), null)));
    }
    return queries;
  }

  /** Adds a filter on the heading, the kind or both. */
  static Query byTags(Query query, SplittableRandom random) {
    int from = 45 * random.nextInt(8);
    var arc = new Where.Arc(from, (from + 45 * random.nextInt(1, 8)) % 360);
    List<Integer> kinds =
        random.ints(random.nextInt(3), Tags.NULL, Tags.KINDS.size()).distinct().boxed().toList();
    var where = new Where(kinds.isEmpty() || random.nextBoolean() ? arc : null, kinds);
    Narrowing rest =
        query.narrowing() instanceof Narrowing own ? own : values(null, false, false, random);
    return query.narrowed(new Narrowing(rest.outline(), rest.minE6(), rest.maxE6(), where));
  }

  static Narrowing values(
      @Nullable Outline outline, boolean awkward, boolean filtered, SplittableRandom random) {
    if (!filtered || random.nextBoolean()) {
      return new Narrowing(outline, filtered ? MOVING_E6 : -BEYOND_E6, BEYOND_E6, null);
    }
    long one =
        awkward
            ? random.nextLong(-BEYOND_E6, BEYOND_E6) >> random.nextInt(32)
            : random.nextInt(200_000) * 1_000L;
    return random.nextBoolean()
        ? new Narrowing(outline, -BEYOND_E6, one, null)
        : new Narrowing(outline, one, one + Math.abs(one) / 2, null);
  }

  /** Its corners are on a lattice through the box's edges and its middle, where a car is. */
  private static Outline ring(Box box, SplittableRandom random) {
    var corners = new ArrayList<Integer>();
    for (int left = random.nextInt(3, 9); left > 0; left--) {
      corners.add(box.westE7() + (box.eastE7() - box.westE7()) / 8 * random.nextInt(9));
      corners.add(box.southE7() + (box.northE7() - box.southE7()) / 8 * random.nextInt(9));
    }
    return new Outline(corners, 0);
  }

  /** Its corners are awkward places, on one side of Greenwich so that no edge is too long. */
  private static Outline roundOutline(int mostInALine, SplittableRandom random) {
    boolean ring = random.nextBoolean();
    int side = random.nextBoolean() ? 1 : -1;
    var corners = new ArrayList<Integer>();
    for (int left = ring ? random.nextInt(3, 7) : random.nextInt(mostInALine) + 1;
        left > 0;
        left--) {
      corners.add(side * Math.abs(Fleet.roundE7(180, random)));
      corners.add(Fleet.roundE7(90, random));
    }
    int metres = ring ? 0 : (int) Math.pow(10, random.nextDouble(4, 7.3));
    var outline = new Outline(corners, metres);
    return ring || isClear(outline) ? outline : roundOutline(mostInALine, random);
  }

  private static boolean isClear(Outline outline) {
    for (int lon = -180; lon <= 180; lon += 15) {
      for (int lat = -90; lat <= 90; lat += 15) {
        if (outline.nearRoundEdge(lon * DEGREE, lat * DEGREE)) {
          return false;
        }
      }
    }
    return !outline.nearRoundEdge(DEGREE, DEGREE);
  }
}
