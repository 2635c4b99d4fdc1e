package io.gridfold.sim.client;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.sim.check.TagOracle.NONE;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.api.Service.Answer;
import io.gridfold.api.Service.Written;
import io.gridfold.breakdown.PlaceTallies;
import io.gridfold.breakdown.SensorRows;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.breakdown.WindowTallies;
import io.gridfold.input.text.WhereText;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Fold;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Totals;
import io.gridfold.sim.check.Attempt;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.ExportSeen;
import io.gridfold.sim.check.Markers;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.check.TagOracle;
import io.gridfold.sim.check.TagOracle.Figures;
import io.gridfold.sim.check.TagOracle.Labels;
import io.gridfold.sim.check.TagOracle.SensorRow;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes readings with tags, sends them again with others, declares more tags meanwhile, and asks
 * for filtered sensors, percentiles, folds and last readings, now and then of chosen sensors. The
 * world owns it.
 */
public final class TaggedFeed {
  private static final Tags FIRST = Tags.parse("heading,kind:k0");
  private static final Tags LATER = Tags.parse("heading,kind:k0,kind:k1,fuel:f0,fuel:f1");
  private static final int SLOTS = 3;
  private static final long SLOT_MILLIS = 86_400_000;

  private final Rig rig;
  private final World world;
  private final Calls calls;
  private final Sensors sensors;
  private final Dataset dataset;
  private final TagOracle oracle;

  /** Whether the later declaration has been acknowledged. */
  private boolean grown;

  private boolean stopped;
  private long answeredCut;
  private long exportedCut;

  /** Runs the world until the first tags are declared. */
  public TaggedFeed(Rig rig) {
    this.rig = rig;
    world = rig.world();
    calls = new Calls(rig.cluster());
    sensors = new Sensors(world);
    dataset = rig.history().dataset("tagged");
    oracle = new TagOracle(dataset);
    rig.insist("declaring tags", outcome -> declare(FIRST, outcome));
    tick();
  }

  public void stop() {
    stopped = true;
  }

  private void tick() {
    if (stopped) {
      return;
    }
    if (!grown && world.chance(0.02)) {
      declare(LATER, this::onGrown);
    } else if (world.chance(0.5)) {
      write();
    } else {
      ask();
    }
    world.after(world.random().nextLong(60 * MILLIS), this::tick);
  }

  /** Some node may not have heard of it yet. */
  private void onGrown(boolean acknowledged) {
    grown |= acknowledged;
    if (!stopped) {
      rig.cluster()
          .members()
          .forEach(node -> write(node, dataset.newBatch(sensors.next(dataset, 3))));
    }
  }

  private Request request(String kind, Member node, Outcome outcome) {
    return new Request(world, rig.history(), calls, kind, dataset, node, outcome);
  }

  private void declare(Tags tags, Outcome outcome) {
    request("declare", rig.anyNode(), outcome)
        .change(
            service -> service.declare(dataset.name(), tags), _ -> outcome.ended(true), () -> {});
  }

  private void write() {
    Batch batch =
        dataset.batchCount() > 0 && world.chance(0.2)
            ? world.pick(dataset.batches())
            : dataset.newBatch(
                sensors.next(dataset, world.random().nextInt(1, world.chance(0.05) ? 200 : 12)));
    // Copies that set out together often share a cut.
    do {
      write(rig.anyNode(), batch);
    } while (world.chance(0.3));
  }

  /** Like a front end, it leaves out what the node has not heard of. */
  private void write(Member node, Batch batch) {
    if (node.service().isEmpty()) {
      return;
    }
    Tags known = node.service().orElseThrow().tags(dataset.name());
    boolean all = grown || known.equals(LATER);
    Attempt attempt = batch.send(rig.history().highestCut());
    Rows rows = batch.rows();
    char[] codes = new char[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      var labels =
          new Labels(any(world.pick(List.of(2, 360))), any(all ? 2 : 1), all ? any(2) : NONE);
      oracle.send(attempt, ExportSeen.readingOf(rows, row), labels);
      int kind = labels.kind() == 1 && !known.equals(LATER) ? NONE : labels.kind();
      codes[row] =
          (char)
              known.code(
                  IntStream.of(labels.heading(), kind, labels.fuel())
                      .map(one -> one == NONE ? 0 : one + 1)
                      .toArray());
    }
    request("write", node, Outcome.IGNORE)
        .send(
            service -> service.write(dataset.name(), known, rows.withTags(codes)), Written::cut,
            written -> attempt.acknowledge(written.cut(), written.earliestCut()), attempt::refuse);
  }

  private int any(int choices) {
    return world.chance(0.2) ? NONE : world.random().nextInt(choices);
  }

  private void ask() {
    int start = world.random().nextInt(360);
    int length = world.random().nextInt(1, 360);
    int kind = world.random().nextInt(2);
    String where = "heading:%d..%d,kind:k%d|null".formatted(start, (start + length) % 360, kind);
    Fold fold =
        world.chance(0.5)
            ? new Fold(
                SLOT_MILLIS,
                SLOTS,
                new long[0],
                new int[] {(int) (-world.nowMillis() % SLOT_MILLIS) + 1_000})
            : null;
    Set<String> chosen = start % 3 == 0 ? someSensors(length) : null;
    long[] times = {0, world.nowMillis() + 2 * SLOT_MILLIS};
    Buckets totals =
        Buckets.of(Box.ALL.during(times[0], times[1]))
            .selecting(
                Selection.ALL
                    .tagged(WhereText.read(where, LATER))
                    .ofSensors(chosen == null ? null : SensorSet.of(chosen)))
            .with(fold, null);
    int witnessed = dataset.batchCount() + 200;
    var parts =
        List.of(
            totals,
            totals.with(fold, new Breakdown(true, true, times, Breakdown.MOST_WORDS)),
            totals.with(null, fold == null ? Breakdown.ofLasts(times) : null),
            Markers.witness(witnessed));
    Request request = request("aggregate", rig.anyNode(), Outcome.IGNORE);
    request.send(
        service -> service.aggregate(dataset.name(), parts),
        Answer::cut,
        answer -> {
          answeredCut = Math.max(answeredCut, answer.cut());
          var batches = new BitSet();
          IntStream.range(0, witnessed)
              .filter(batch -> answer.totals().getLast().count(batch) > 0)
              .forEach(batches::set);
          oracle.see(
              new TagOracle.Seen(
                  request.name + " where " + where,
                  batches,
                  (reading, labels) -> {
                    if ((chosen != null && !chosen.contains(reading.sensor()))
                        || labels.heading() == NONE
                        || Math.floorMod(labels.heading() - start, 360) >= length
                        || labels.kind() == 1 - kind) {
                      return -1;
                    }
                    return fold == null
                        ? 0
                        : Math.floorMod(
                            Math.floorDiv(
                                reading.timeMillis() + fold.offsetsMillis()[0], SLOT_MILLIS),
                            SLOTS);
                  },
                  figures(answer),
                  fold == null ? sensorRows(answer) : null));
        },
        () -> request.seeMissing(dataset));
  }

  /** Those of every so many-th reading, and one that has none. */
  private Set<String> someSensors(int apart) {
    var ids = new TreeSet<>(Set.of("nobody"));
    List<Reading> readings = dataset.readings();
    for (int at = apart % 7; at < readings.size(); at += apart) {
      ids.add(readings.get(at).sensor());
    }
    return ids;
  }

  private static List<SensorRow> sensorRows(Answer answer) {
    var all = new SensorRows(answer.tallies().get(2).stream().map(TileTallies::new).toList());
    return all
        .first(all.lastIn(List.of(Box.ALL)), SensorRows.Order.SENSOR, false, Integer.MAX_VALUE)
        .stream()
        .map(row ->
            new SensorRow(
                row.totals().count(0),
                row.totals().sumE6(0),
                row.totals().minE6(0),
                row.totals().maxE6(0),
                new Reading(
                    row.sensor(), row.timeMillis(), row.latE7(), row.lonE7(), row.valueE6()),
                labelsOf(row.tags())))
        .toList();
  }

  private static Labels labelsOf(int code) {
    int[] own =
        IntStream.range(0, 3)
            .map(tag -> LATER.choice(code, tag))
            .map(choice -> choice == 0 ? NONE : choice - 1)
            .toArray();
    return new Labels(own[0], own[1], own[2]);
  }

  private static Map<Integer, Figures> figures(Answer answer) {
    Totals totals = answer.totals().getFirst();
    List<TileTallies> tiles = answer.tallies().get(1).stream().map(TileTallies::new).toList();
    var figures = new HashMap<Integer, Figures>();
    for (int window = 0; window < totals.buckets(); window++) {
      if (totals.count(window) > 0) {
        var tallies = new WindowTallies(new PlaceTallies(tiles), window, window + 1);
        WindowTallies.MiddleSensor middle = tallies.middleSensor();
        figures.put(
            window,
            new Figures(
                totals.sumE6(window),
                LongStream.rangeClosed(1, totals.count(window))
                    .map(tallies.distribution()::at)
                    .boxed()
                    .toList(),
                middle.sensors(),
                Figures.average(middle.sumE6(), middle.count())));
      }
    }
    return figures;
  }

  /**
   * Runs a healed cluster until it has exported everything, and returns how many answers were
   * right.
   */
  public int check() {
    Map<Reading, Labels> stored;
    // A slow query may be answered meanwhile, at a cut that has a late write.
    do {
      stored = exportAll();
    } while (exportedCut < answeredCut);
    return oracle.check(stored);
  }

  private Map<Reading, Labels> exportAll() {
    var stored = new LinkedHashMap<Reading, Labels>();
    rig.insist(
        "the last export",
        outcome -> {
          Member node = rig.anyNode();
          request("export", node, outcome)
              .send(
                  Service::exportAll,
                  export -> export.catalog().cut(),
                  export -> {
                    exportedCut = export.catalog().cut();
                    stored.clear();
                    read(node, export, stored, outcome);
                  },
                  () -> {});
        });
    return stored;
  }

  private void read(Member node, Export export, Map<Reading, Labels> stored, Outcome outcome) {
    calls.make(
        "a page of tags",
        node,
        false,
        _ -> export.next(),
        page -> {
          if (page.isEmpty()) {
            outcome.ended(true);
            return;
          }
          Rows rows = page.get().rows();
          for (int row = 0; row < rows.size(); row++) {
            stored.put(ExportSeen.readingOf(rows, row), labelsOf(rows.tag(row)));
          }
          read(node, export, stored, outcome);
        },
        _ -> outcome.ended(false));
  }
}
