package io.gridfold.sim.drill;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Questions;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Cars that report at a steady rate, through any node, each request sent again until it is
 * acknowledged; and a dispatcher who asks about them. The world owns it.
 */
final class Fleet {
  /**
   * How much is sent, and where the cars are.
   *
   * @param radiusE7 how far a car may be from the centre of its town
   * @param timeScale how many times faster than the clock the readings' times advance
   */
  record Load(
      int rowsPerSecond,
      int rowsPerRequest,
      int queriesPerSecond,
      int towns,
      int radiusE7,
      long timeScale) {}

  private static final int CHECKS_PER_SECOND = 10;
  private static final List<String> CARS =
      IntStream.range(0, 10_000).mapToObj("car-%013d"::formatted).toList();

  private final Rig rig;
  private final World world;
  private final Load load;
  private final Scrutiny scrutiny;
  private final Dataset dataset;
  private final Questions questions;
  private final Set<Member> gateways;
  private final long startMillis;
  private final long firstReadingMillis;
  private int crowdedTown = -1;
  private boolean stopped;
  private long unacknowledged;
  private long acknowledgedRows;
  private long asked;
  private long answered;
  private long refused;
  private long mostRowsBuffered;

  /** Starts at once. The first readings are this old. */
  Fleet(Rig rig, Load load, long ageMillis) {
    this(rig, load, ageMillis, Scrutiny.WITNESS);
  }

  /**
   * Witnessed markers all go to one tile, and in small requests they are a large share of the feed.
   * With any other scrutiny they lie among the cars.
   */
  Fleet(Rig rig, Load load, long ageMillis, Scrutiny scrutiny) {
    this.scrutiny = scrutiny;
    this.rig = rig;
    this.load = load;
    world = rig.world();
    gateways = new HashSet<>(rig.cluster().members());
    dataset = rig.history().dataset("speed");
    questions = new Questions(world);
    startMillis = world.nowMillis();
    firstReadingMillis = startMillis - ageMillis;
    Batch first = nextBatch();
    rig.insist("the first write", outcome -> rig.client().write(anyNode(), first, outcome));
    repeat(SECONDS * load.rowsPerRequest / load.rowsPerSecond, this::report);
    repeat(SECONDS / load.queriesPerSecond, this::ask);
  }

  /** A third of the cars move into one of the towns, or out of it into another. */
  void crowd() {
    crowdedTown = world.random().nextInt(load.towns);
  }

  /** Adds queries over the last two seconds for a while. Only their cuts are checked. */
  void askMore(int perSecond, long forNanos) {
    if (forNanos > 0) {
      Box place = crowdedTown >= 0 && world.chance(0.5) ? inTheCrowd() : nearACar().bounds();
      Box box = place.during(world.nowMillis() - 2_000, world.nowMillis());
      ask(anyNode(), Scrutiny.CUT_ONLY, Buckets.of(box));
      world.after(SECONDS / perSecond, () -> askMore(perSecond, forNanos - SECONDS / perSecond));
    }
  }

  /** A new node gets requests from the moment that it has joined, even if it is not yet ready. */
  private Member anyNode() {
    Member node = rig.anyNode();
    if (node.service().map(Service::clusterId).isPresent()) {
      gateways.add(node);
    }
    return gateways.contains(node) ? node : anyNode();
  }

  private void repeat(long periodNanos, Runnable action) {
    if (!stopped) {
      action.run();
      world.after(periodNanos, () -> repeat(periodNanos, action));
    }
  }

  private Batch nextBatch() {
    RandomGenerator random = world.random();
    long nowMillis = firstReadingMillis + (world.nowMillis() - startMillis) * load.timeScale;
    var rows = new ArrayList<Reading>();
    // The marker is the last row of each request.
    while (rows.size() < load.rowsPerRequest - 1) {
      int town =
          crowdedTown >= 0 && world.chance(1.0 / 3) ? crowdedTown : random.nextInt(load.towns);
      rows.add(
          new Reading(
              world.pick(CARS),
              nowMillis - random.nextLong(world.chance(0.01) ? 60_000 : 200),
              400_000_000 + town / 8 * 20_000_000 + random.nextInt(load.radiusE7 + 1),
              town % 8 * 30_000_000 + random.nextInt(load.radiusE7 + 1),
              random.nextLong(1_500) * 100_000));
    }
    return scrutiny == Scrutiny.WITNESS
        ? dataset.newBatch(rows)
        : dataset.newUnwitnessedBatch(rows);
  }

  private void report() {
    unacknowledged++;
    send(nextBatch());
  }

  private void send(Batch batch) {
    rig.client()
        .write(
            anyNode(),
            batch,
            acknowledged -> {
              if (acknowledged) {
                unacknowledged--;
                acknowledgedRows += load.rowsPerRequest;
              } else {
                world.after(100 * MILLIS, () -> send(batch));
              }
            });
  }

  private void ask() {
    ask(
        anyNode(),
        asked++ % Math.ceilDiv(load.queriesPerSecond, CHECKS_PER_SECOND) == 0
            ? scrutiny
            : Scrutiny.CUT_ONLY,
        load.towns > 2 ? nearACar() : questions.next(dataset));
  }

  private void ask(Member node, Scrutiny scrutiny, Buckets buckets) {
    rig.client()
        .aggregate(
            node,
            dataset,
            List.of(buckets),
            scrutiny,
            answer ->
                mostRowsBuffered =
                    Math.max(mostRowsBuffered, answer.totals().getFirst().rowsBuffered()),
            succeeded -> {
              answered += succeeded ? 1 : 0;
              refused += succeeded ? 0 : 1;
            });
  }

  /**
   * A district over the last ten minutes, which touches only a few tiles however many there are.
   */
  private Buckets nearACar() {
    Reading car = world.pick(dataset.readings());
    int side = world.random().nextInt(1, load.radiusE7 / 2);
    return Buckets.of(
        new Box(
            car.lonE7() - side,
            car.lonE7() + side,
            car.latE7() - side,
            car.latE7() + side,
            car.timeMillis() - 600_000,
            car.timeMillis() + 600_000));
  }

  /** One of Kestrel's boxes, where the crowded town stands for a district 3 km across. */
  private Box inTheCrowd() {
    RandomGenerator random = world.random();
    double[] edgesKm = {0.3, 1, 5, 40};
    int size = world.chance(0.5) ? 0 : world.chance(0.7) ? 1 : 2;
    double km =
        edgesKm[size] * StrictMath.pow(edgesKm[size + 1] / edgesKm[size], random.nextDouble());
    int half = (int) (km / 3 * load.radiusE7 / 2);
    int lon = crowdedTown % 8 * 30_000_000 + random.nextInt(load.radiusE7);
    int lat = 400_000_000 + crowdedTown / 8 * 20_000_000 + random.nextInt(load.radiusE7);
    return new Box(lon - half, lon + half, lat - half, lat + half, 0, Box.FOREVER);
  }

  /** Stops, waits for every acknowledgement, asks once more about everything, and checks it all. */
  void finish(Report report) {
    stopped = true;
    rig.health().await(() -> unacknowledged == 0, "writes stay unacknowledged");
    List<Buckets> all = List.of(Buckets.of(Box.ALL));
    rig.insist(
        "a query",
        outcome -> rig.client().aggregate(anyNode(), dataset, all, scrutiny, _ -> {}, outcome));
    report.put("rows acknowledged", acknowledgedRows);
    report.put("queries answered", answered);
    report.put("queries refused", refused);
    report.put("answers equal to a scan", rig.history().check().exact());
  }

  long asked() {
    return asked;
  }

  long refused() {
    return refused;
  }

  long acknowledgedRows() {
    return acknowledgedRows;
  }

  /** The most rows outside cells that any one query has scanned. */
  long mostRowsBuffered() {
    return mostRowsBuffered;
  }
}
