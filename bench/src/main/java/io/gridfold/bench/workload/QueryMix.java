package io.gridfold.bench.workload;

import io.gridfold.bench.workload.Query.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws queries. The size is drawn first and a saved box among those of that size, so that one
 * popular box cannot bend the mix. Immutable.
 */
public final class QueryMix {
  private static final int SAVED_BOXES = 3_000;
  private static final int SERIES_WINDOWS = 10;

  /**
   * The shape of the mix.
   *
   * @param sizeWeights how often each {@link Size} is drawn, in any unit
   */
  public record Settings(
      List<Double> sizeWeights, double savedShare, double seriesShare, long windowMillis) {
    public Settings {
      if (sizeWeights.size() != Size.values().length
          || sizeWeights.stream().anyMatch(weight -> weight < 0)
          || sizeWeights.stream().noneMatch(weight -> weight > 0)) {
        throw new IllegalArgumentException(
            "the mix needs four weights (street, district, city, region), not " + sizeWeights);
      }
    }
  }

  private record SizeClass(Size size, double share, List<Box> saved, Zipf popularity) {}

  private final World world;
  private final Settings settings;
  private final List<SizeClass> classes = new ArrayList<>();
  private final List<Query> savedQueries = new ArrayList<>();

  public QueryMix(World world, Settings settings, long nowMillis) {
    this.world = world;
    this.settings = settings;
    var random = new Random(~world.settings().seed());
    double total = settings.sizeWeights().stream().mapToDouble(weight -> weight).sum();
    var weights = settings.sizeWeights().iterator();
    for (Size size : Size.values()) {
      double share = weights.next() / total;
      List<Box> saved =
          Stream.generate(() -> box(size, false, nowMillis, random))
              .limit((long) Math.ceil(SAVED_BOXES * share - 1e-9))
              .toList();
      if (!saved.isEmpty()) {
        classes.add(new SizeClass(size, share, saved, new Zipf(saved.size())));
      }
      saved.forEach(
          box -> savedQueries.add(new Query(box, size, true, settings.windowMillis(), 1)));
    }
  }

  /** One plain query for each saved box. */
  public List<Query> saved() {
    return List.copyOf(savedQueries);
  }

  public Query next(long nowMillis, RandomGenerator random) {
    SizeClass drawn = sizeClass(random.nextDouble());
    boolean followsCrowd = nowMillis >= world.crowdFromMillis() && random.nextBoolean();
    boolean saved = !followsCrowd && random.nextDouble() < settings.savedShare();
    Box box =
        saved
            ? drawn.saved().get(drawn.popularity().rank(random.nextDouble()))
            : box(drawn.size(), followsCrowd, nowMillis, random);
    int windows = random.nextDouble() < settings.seriesShare() ? SERIES_WINDOWS : 1;
    return new Query(box, drawn.size(), saved, settings.windowMillis(), windows);
  }

  private SizeClass sizeClass(double quantile) {
    double left = quantile;
    for (SizeClass candidate : classes) {
      left -= candidate.share();
      if (left < 0) {
        return candidate;
      }
    }
    return classes.getLast();
  }

  /** A square of log-uniform side, centred where some car is. */
  private Box box(Size size, boolean inCrowd, long nowMillis, RandomGenerator random) {
    Car car;
    do {
      car = new Car(world, random.nextInt(Integer.MAX_VALUE));
    } while (car.joinsCrowd() != inCrowd);
    Reading centre = car.at(nowMillis);
    double side =
        size.leastMetres * StrictMath.pow(size.mostMetres / size.leastMetres, random.nextDouble());
    return Box.around(centre.latE7(), centre.lonE7(), side);
  }
}
