package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.api.Erasure;
import io.gridfold.api.Export;
import io.gridfold.api.Service.Answer;
import io.gridfold.api.Service.Written;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Piece;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.sim.check.ErasureOracle;
import io.gridfold.sim.check.ErasureOracle.Rule;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Markers;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes readings, erases some, sends them again, lifts erasures and sends corrections, and asks
 * for totals, pieces and exports meanwhile. The world owns it.
 */
public final class ErasedFeed implements Member.Watcher {
  public static final String DATASET = "erased";

  /** All its readings lie here, and no marker does. */
  public static final Box TOWN = new Box(1_000, 2_000, 1_000, 2_000, 0, Box.FOREVER);

  private static final Piece AROUND_TOWN = Piece.around(14, 1_000, 1_000);
  private static final int CARS = 8;

  public final ErasureOracle oracle = new ErasureOracle();

  private final Rig rig;
  private final World world;
  private final Calls calls;
  private final List<List<Reading>> sent = new ArrayList<>();

  /** The erasures of whole drivers, which are never lifted. Each is named after its number. */
  private int drivers;

  private int others;
  private long seenCut;
  private boolean running;
  private boolean exports;

  public ErasedFeed(Rig rig) {
    this.rig = rig;
    world = rig.world();
    calls = new Calls(rig.cluster());
    rig.cluster().watch(this);
  }

  @Override
  public void onLedger(LedgerView view) {
    if (view.cut() > seenCut && view.map().dataset(DATASET) instanceof Dataset dataset) {
      seenCut = view.cut();
      view.map().erasures(dataset.id()).describe().forEach(oracle::see);
    }
  }

  /** It acts at random from now on. */
  public void start() {
    running = true;
    // One that is broken off holds its cut for half a minute, and so puts off every later pass.
    exports = world.chance(0.3);
    tick(world.pick(List.of(30L, 60L)) * MILLIS, world.pick(List.of(10, 10, 60)));
  }

  public void stop() {
    running = false;
  }

  private void tick(long gapNanos, int mostRows) {
    if (!running) {
      return;
    }
    int draw = world.random().nextInt(200);
    Member node = rig.anyNode();
    if (draw < 80 || sent.isEmpty()) {
      write(node, newReadings(world.random().nextInt(1, mostRows)), true, Outcome.IGNORE);
    } else if (draw < 105) {
      sendAgain(node);
    } else if (draw < (exports ? 178 : 186)) {
      ask(node, Outcome.IGNORE);
    } else if (draw < 186) {
      export(node, Outcome.IGNORE);
    } else if (draw < 188) {
      erase(node, "driver-" + drivers, wholly(driver(drivers++)), this::raceWith);
    } else if (draw < 191) {
      erase(node, "rule-" + others++, anyRule(), this::raceWith);
    } else {
      oracle.erasures().stream()
          .filter(one -> one.name().startsWith("rule") && one.state().equals("done"))
          .min(Comparator.comparingLong(Erasure::cut))
          .ifPresent(one -> lift(node, one.name(), this::raceWith));
    }
    world.after(world.random().nextLong(gapNanos), () -> tick(gapNanos, mostRows));
  }

  /** Some node may not have heard of the change yet. */
  private void raceWith(boolean acknowledged) {
    if (running && acknowledged) {
      rig.cluster().members().forEach(this::sendAgain);
    }
  }

  private void sendAgain(Member node) {
    List<Reading> earlier = world.pick(sent);
    boolean whole = world.chance(0.6);
    write(node, whole ? earlier : List.of(world.pick(earlier)), whole, Outcome.IGNORE);
  }

  public static String driver(int number) {
    return "driver-" + number + "-in-person";
  }

  public static Rule wholly(String sensor) {
    return new Rule(TOWN, Long.MIN_VALUE, Long.MAX_VALUE, Set.of(sensor));
  }

  public List<Reading> newReadings(int count) {
    var random = world.random();
    sent.add(
        Stream.generate(() ->
                new Reading(
                    world.chance(0.2)
                        ? driver(random.nextInt(drivers + 2))
                        : "car" + random.nextInt(CARS),
                    world.nowMillis() - random.nextInt(world.chance(0.05) ? 20_000 : 5),
                    random.nextInt(TOWN.latFromE7(), TOWN.latUntilE7()),
                    random.nextInt(TOWN.lonFromE7(), TOWN.lonUntilE7()),
                    random.nextInt(1_000)))
            .limit(count)
            .toList());
    return sent.getLast();
  }

  private Rule anyRule() {
    boolean values = world.chance(0.3);
    return new Rule(
        anyBox(),
        values ? world.random().nextInt(900) : Long.MIN_VALUE,
        values && world.chance(0.5) ? 900 : Long.MAX_VALUE,
        world.chance(0.5) ? Set.of() : Set.of("car" + world.random().nextInt(CARS), "nobody"));
  }

  /** Its edges are on readings. */
  private Box anyBox() {
    Reading edge = world.pick(world.pick(sent));
    Box place = world.chance(0.5) ? TOWN : new Box(1_000, edge.lonE7(), edge.latE7(), 2_000, 0, 0);
    long until = world.chance(0.5) ? world.nowMillis() + 2_000 : edge.timeMillis() + 1;
    return place.during(world.chance(0.3) ? 0 : until - world.random().nextInt(4_000), until);
  }

  private Request request(String kind, Member node, Outcome outcome) {
    return new Request(world, rig.history(), calls, kind, DATASET, node, outcome);
  }

  public void erase(Member node, String name, Rule rule, Outcome outcome) {
    oracle.ask(name, rule);
    var stored = ErasureRule.of(List.of(rule.box()), rule.minE6(), rule.maxE6(), rule.sensors());
    request("erase", node, outcome)
        .change(
            service -> service.sentAfter(service.adminCut()).erase(DATASET, name, stored),
            _ -> outcome.ended(true),
            () -> {});
  }

  public void lift(Member node, String name, Outcome outcome) {
    request("lift", node, outcome)
        .change(service -> service.lift(DATASET, name), _ -> outcome.ended(true), () -> {});
  }

  public void write(Member node, List<Reading> readings, boolean marked, Outcome outcome) {
    if (node.service().isEmpty()) {
      outcome.ended(false);
      return;
    }
    ErasureOracle.Write write = oracle.send(readings, marked, rig.history().highestCut());
    var rows = new RowsBuilder(0);
    write.readings.forEach(
        one -> rows.add(one.sensor(), one.timeMillis(), one.latE7(), one.lonE7(), one.valueE6()));
    request("write", node, outcome)
        .send(
            service -> service.write(DATASET, rows.build()),
            Written::cut,
            written -> {
              write.reply = written;
              outcome.ended(true);
            },
            () -> write.refused = true);
  }

  public void ask(Member node, Outcome outcome) {
    Box box = world.chance(0.3) ? TOWN : anyBox();
    int witnessed = oracle.writeCount() + 400;
    Buckets piece = AROUND_TOWN.during(0, Box.FOREVER, 1);
    var parts = List.of(Buckets.of(box), piece, Markers.witness(witnessed));
    Request request = request("aggregate", node, outcome);
    request.send(
        service -> service.aggregate(DATASET, parts),
        Answer::cut,
        answer -> {
          var markers = new BitSet();
          IntStream.range(0, witnessed)
              .filter(marker -> answer.totals().getLast().count(marker) > 0)
              .forEach(markers::set);
          var cells = new Totals(piece.count());
          answer.pieces().get(1).forEach(part -> part.addTo(cells));
          oracle.seeTotals(request.name, answer.cut(), markers, box, sum(answer.totals().get(0)));
          oracle.seeTotals(request.name + ", a piece", answer.cut(), markers, TOWN, sum(cells));
          outcome.ended(true);
        },
        () -> {});
  }

  private static LongSummaryStatistics sum(Totals totals) {
    var all = new LongSummaryStatistics();
    for (int at = 0; at < totals.buckets(); at++) {
      if (totals.count(at) > 0) {
        all.combine(
            new LongSummaryStatistics(
                totals.count(at),
                totals.minE6(at),
                totals.maxE6(at),
                totals.sumE6(at).longValue()));
      }
    }
    return all;
  }

  public void export(Member node, Outcome outcome) {
    Request request = request("export", node, outcome);
    request.send(
        service -> service.export(DATASET, List.of(Box.ALL), Selection.ALL),
        export -> export.catalog().cut(),
        export -> read(request, export),
        () -> {});
  }

  private void read(Request request, Export export) {
    var found = new ArrayList<Reading>();
    request.readPages(
        export,
        page ->
            IntStream.range(0, page.rows().size())
                .forEach(row -> found.add(ExportSeen.readingOf(page.rows(), row))),
        () -> oracle.seeExport(request.name, export.catalog().cut(), found));
  }

  public boolean isDone(String name) {
    return oracle.erasures().stream().anyMatch(one -> one.name().equals(name) && one.doneCut() > 0);
  }

  /** No file of a node may have the id of a driver whose erasure is done. */
  public void searchFiles(Member node) {
    SimDisk files = node.host().disk();

    for (Erasure erasure : oracle.erasures()) {
      if (erasure.name().startsWith("driver") && erasure.doneCut() > 0) {
        String id = erasure.name() + "-in-person";
        for (String path : files.paths()) {

          if (!path.contains("set-aside") && files.holds(path, id)) {
            throw Invariant.ERASED_STAYS_ERASED.broken(path + " on " + node + " has " + id);
          }
        }
      }
    }
  }
}
