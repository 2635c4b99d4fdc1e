package io.gridfold.bench.workload;

import io.gridfold.bench.workload.Query.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * Draws queries. The size is drawn first and a saved box among those of that size, so that one
 * popular box cannot bend the mix. A saved box keeps its window's length and its dataset.
 * Immutable.
 */
public final class QueryMix {
  private static final int SAVED_BOXES = 3_000;
  private static final int SERIES_WINDOWS = 10;

  /**
   * The shape of the mix.
   *
   * @param sizeWeights how often each {@link Size} is drawn, in any unit
   * @param directed whether every query has a {@link Direction}
   */
  public record Settings(
      List<Double> sizeWeights,
      Shapes shapes,
      Windows windows,
      double savedShare,
      double seriesShare,
      double heatMapShare,
      boolean directed) {
    public Settings {
      if (sizeWeights.size() != Size.values().length
          || sizeWeights.stream().anyMatch(weight -> weight < 0)
          || sizeWeights.stream().noneMatch(weight -> weight > 0)) {
        throw new IllegalArgumentException(
            "the mix needs four weights (street, district, city, region), not " + sizeWeights);
      }
    }

    public Settings(
        List<Double> sizeWeights,
        Shapes shapes,
        Windows windows,
        double savedShare,
        double seriesShare,
        double heatMapShare) {
      this(sizeWeights, shapes, windows, savedShare, seriesShare, heatMapShare, false);
    }

    public Settings withoutSavedBoxes() {
      return new Settings(sizeWeights, shapes, windows, 0, seriesShare, heatMapShare, directed);
    }

    /** How far back any query reaches. */
    public long reachMillis() {
      return (seriesShare > 0 ? longestSpanMillis() : windows.longestMillis())
          + (windows.pastShare() > 0 ? windows.pastByMillis() : 0);
    }

    /** How far back the longest series that ends now reaches. */
    public long longestSpanMillis() {
      return windows.longestMillis() + (SERIES_WINDOWS - 1) * Query.STEP_MILLIS;
    }
  }

  private record SizeClass(Size size, double share, List<Query> saved, Zipf popularity) {}

  private final World world;
  private final Settings settings;
  private final Zipf datasets;
  private final boolean inStorm;
  private final List<SizeClass> classes = new ArrayList<>();
  private final List<Query> savedQueries = new ArrayList<>();

  public QueryMix(World world, Settings settings, long nowMillis) {
    this(world, settings, nowMillis, 1, false);
  }

  /**
   * A mix that asks each of several datasets in proportion to its size.
   *
   * @param inStorm whether it has only the boxes, saved and new, of the storm's cities
   */
  public QueryMix(World world, Settings settings, long nowMillis, int datasets, boolean inStorm) {
    this.datasets = new Zipf(datasets);
    this.inStorm = inStorm;
    this.world = world;
    this.settings = settings;
    var random = new Random(~world.settings().seed());
    double total = settings.sizeWeights().stream().mapToDouble(weight -> weight).sum();
    var weights = settings.sizeWeights().iterator();
    for (Size size : Size.values()) {
      double share = weights.next() / total;
      var saved = new ArrayList<Query>();
      for (int i = 0; i < SAVED_BOXES * share - 1e-9; i++) {
        Car car = car(false, random);
        Box box = settings.shapes().around(car.at(nowMillis), size, random);
        long windowMillis = settings.windows().lengthMillis(random);
        if (asksAbout(car)) {
          saved.add(finished(new Query(box, size, true, windowMillis, 1, 0, false)));
        }
      }
      if (!saved.isEmpty()) {
        classes.add(new SizeClass(size, share, saved, new Zipf(saved.size())));
      }
      savedQueries.addAll(saved);
    }
  }

  /** One plain query for each saved box. */
  public List<Query> saved() {
    return List.copyOf(savedQueries);
  }

  public Query next(long nowMillis, RandomGenerator random) {
    return finished(draw(nowMillis, random));
  }

  /** Its dataset and its direction follow from its box. */
  private Query finished(Query query) {
    long hash = Hash.of(query.box().westE7(), query.box().southE7());
    Query own = query.of(datasets.rank(Hash.bits(hash, 0, 30) / (double) (1 << 30)));
    return settings.directed() ? Focus.DIRECTIONS.of(own) : own;
  }

  private Query draw(long nowMillis, RandomGenerator random) {
    long windowMillis = settings.windows().lengthMillis(random);
    long endsAgoMillis = settings.windows().endsAgoMillis(random);
    if (random.nextDouble() < settings.heatMapShare()) {
      return new Query(overACity(random), Size.CITY, false, windowMillis, 1, endsAgoMillis, true);
    }
    SizeClass drawn = sizeClass(random.nextDouble());
    int windows = random.nextDouble() < settings.seriesShare() ? SERIES_WINDOWS : 1;
    boolean followsCrowd = nowMillis >= world.crowdFromMillis() && random.nextBoolean();
    if (!followsCrowd && random.nextDouble() < settings.savedShare()) {
      Query saved = drawn.saved().get(drawn.popularity().rank(random.nextDouble()));
      return new Query(
          saved.box(), saved.size(), true, saved.windowMillis(), windows, endsAgoMillis, false);
    }
    Box box = box(drawn.size(), followsCrowd, nowMillis, random);
    return new Query(box, drawn.size(), false, windowMillis, windows, endsAgoMillis, false);
  }

  /** Each second of the last ten minutes, over a city. */
  public Query longSeries(RandomGenerator random) {
    return new Query(
        overACity(random), Size.CITY, false, 1_000, Query.LONG_SERIES_WINDOWS, 0, false);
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

  /** A box that is centred where some car is. */
  private Box box(Size size, boolean inCrowd, long nowMillis, RandomGenerator random) {
    Car car;
    do {
      car = car(inCrowd, random);
    } while (!asksAbout(car));
    return settings.shapes().around(car.at(nowMillis), size, random);
  }

  private boolean asksAbout(Car car) {
    return !inStorm || car.inStormCity();
  }

  private Car car(boolean inCrowd, RandomGenerator random) {
    Car car;
    do {
      car = new Car(world, random.nextInt(Integer.MAX_VALUE));
    } while (car.joinsCrowd() != inCrowd);
    return car;
  }

  /** A square near a city's centre that holds from about half to nearly all of its cars. */
  private Box overACity(RandomGenerator random) {
    int draw = random.nextInt(1 << 16);
    City city = inStorm ? world.stormCity(draw) : world.city(draw);
    double spread = city.spreadMetres();
    return city.around(
        random.nextDouble(-spread, spread) / 2,
        random.nextDouble(-spread, spread) / 2,
        Shapes.logUniform(1.5 * spread, 4 * spread, random));
  }
}
