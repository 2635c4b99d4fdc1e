package io.gridfold.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.api.Changes;
import io.gridfold.api.ClusterStatus;
import io.gridfold.api.Erasure;
import io.gridfold.api.Export;
import io.gridfold.api.LostReadings;
import io.gridfold.api.MergeStage;
import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Sending;
import io.gridfold.api.Service;
import io.gridfold.breakdown.BreakdownVisitor;
import io.gridfold.cell.RowSet;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Tags;
import io.gridfold.reading.Totals;
import io.gridfold.region.Geometry;
import io.gridfold.walk.Walk;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A brute-force service in memory, whose answers a test can hold back or turn into refusals. */
public final class MemoryService implements Service {
  volatile List<String> obstacles = List.of("The ledger would have no majority of sound members.");
  public volatile List<Home> homes = List.of();
  volatile int earlyCuts;
  volatile long doubtedCut = Long.MAX_VALUE;
  volatile int expiredRows;

  public record Reading(String sensor, long time, int lat, int lon, long value) {}

  public static final long ROW_NANOS = 1_000_000;
  private static final int PAGE_ROWS = 1000;

  public final Map<String, Set<Reading>> readings = new TreeMap<>();

  /** Those of the dataset speed. They erase nothing. */
  final Map<String, Erasure> erasures = new TreeMap<>();

  final List<String> calls = new CopyOnWriteArrayList<>();
  public final List<CompletableFuture<?>> held = new CopyOnWriteArrayList<>();
  public final AtomicInteger queries = new AtomicInteger();
  public volatile List<Buckets> lastParts = List.of();
  public final AtomicInteger pages = new AtomicInteger();
  public final AtomicInteger openExports = new AtomicInteger();
  public volatile String clusterId = "00c0ffee00c0ffee";
  volatile InstantSource clock = InstantSource.system();
  volatile boolean clocksDisagree;
  volatile boolean wasFrozen;
  public volatile long adminCut;
  public volatile Sending lastSending;
  volatile long tokensDigest;
  public volatile Refusal refusal;
  final Map<String, Refusal> refusedWrites = new ConcurrentHashMap<>();
  public volatile boolean checking;
  volatile String overloaded = "";
  public volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);
  volatile int failingPage = -1;
  public volatile int exportRepeats = 1;
  private final Map<String, Long> retention = new HashMap<>();
  private long cut = 1;

  private <T> CompletableFuture<T> answer(Supplier<T> work) {
    CompletableFuture<Void> gate = this.gate;
    CompletableFuture<T> future =
        gate.thenApplyAsync(_ -> {
          if (refusal != null) {
            throw refusal;
          }
          synchronized (this) {
            return work.get();
          }
        });
    if (!gate.isDone()) {
      held.add(future);
    }
    return future;
  }

  private Set<Reading> find(String dataset) {
    if (!readings.containsKey(dataset)) {
      throw new Refusal(Refusal.Reason.NOT_FOUND, "no dataset " + dataset);
    }
    return readings.get(dataset);
  }

  @Override
  public void confirmNow(long ageNanos) {
    if (wasFrozen) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "its time was behind");
    }
  }

  @Override
  public Homes homes(String dataset, Box box) {
    return new Homes("a", homes);
  }

  @Override
  public CompletableFuture<Written> write(
      String dataset, Tags readWith, String measured, Rows rows) {
    return answer(() -> {
      if (refusedWrites.get(dataset) instanceof Refusal its) {
        throw its;
      }
      if (!readWith.equals(tags(dataset))) {
        throw new Refusal.TagsChanged(doubtedCut);
      }
      if (!readings.containsKey(dataset)) {
        measurementTexts.putIfAbsent(dataset, measured);
      }
      Set<Reading> set = readings.computeIfAbsent(dataset, _ -> new LinkedHashSet<>());
      for (int i = 0; i < rows.size(); i++) {
        set.add(
            new Reading(
                rows.sensor(i),
                rows.timeMillis()[i],
                rows.latE7()[i],
                rows.lonE7()[i],
                rows.valueE6()[i]));
      }
      cut++;
      return new Written(cut, cut - earlyCuts, expiredRows);
    });
  }

  @Override
  public CompletableFuture<Answer> aggregate(
      String dataset, List<Buckets> parts, String token, long waitedNanos) {
    queries.incrementAndGet();
    lastParts = parts;
    return answer(() -> {
      List<Totals> totals = parts.stream().map(part -> scan(find(dataset), part)).toList();
      return new Answer(
          cut,
          totals,
          parts.stream().map(part -> shares(dataset, part)).toList(),
          parts.stream().map(part -> tallies(dataset, part)).toList(),
          1);
    });
  }

  /** As one tile would pack them. */
  private List<long[]> tallies(String dataset, Buckets part) {
    if (part.breakdown() == null) {
      return List.of();
    }
    var rows = new RowsBuilder(0);
    find(dataset).forEach(r -> rows.add(r.sensor, r.time, r.lat, r.lon, r.value));
    var visitor = new BreakdownVisitor(part.count(), part.breakdown());
    new RowSet(0)
        .with(new StoredRows(rows.build(), Cuts.of(1, rows.size())))
        .offer(0, Walk.of(Box.ALL, part, visitor));
    return List.of(visitor.pack(bucket -> part.liesIn(bucket, Box.ALL)));
  }

  /** A piece's readings, as if two tiles held them. */
  private List<PieceCells> shares(String dataset, Buckets part) {
    return part.asked() == null
        ? List.of()
        : find(dataset).stream()
            .collect(Collectors.partitioningBy(r -> r.time % 2 == 0))
            .values()
            .stream()
            .map(some -> PieceCells.of(scan(some, part)))
            .toList();
  }

  private static boolean selects(Selection selection, int place, Reading r) {
    return r.value >= selection.minE6()
        && r.value <= selection.maxE6()
        && (selection.sensors() == null
            || selection
                .sensors()
                .contains(r.sensor.getBytes(UTF_8), 0, r.sensor.getBytes(UTF_8).length))
        && (selection.regions().isEmpty()
            || Geometry.holds(selection.regions().get(place), r.lon, r.lat));
  }

  public static Totals scan(Iterable<Reading> all, Buckets buckets) {
    var totals = new Totals(buckets.count());
    for (Reading r : all) {
      if (buckets.bounds().contains(r.lon, r.lat, r.time)) {
        int column = 0;
        int row = 0;
        int span = 0;
        while (buckets.lonEdgesE7()[column + 1] <= r.lon) {
          column++;
        }
        while (buckets.latEdgesE7()[row + 1] <= r.lat) {
          row++;
        }
        while (buckets.timeEdgesMillis()[span + 1] <= r.time) {
          span++;
        }
        Selection selection = buckets.selection() == null ? Selection.ALL : buckets.selection();
        for (int place = 0; place < selection.places(); place++) {
          if (selects(selection, place, r)) {
            totals.add(buckets.index(column, row, place * buckets.spans() + span), r.value);
          }
        }
        totals.addWork(0, 1, 0);
      }
    }
    long[] time = new Totals(0).pack();
    Totals.setSearchTime(time, totals.rowsScanned() * ROW_NANOS);
    totals.addPacked(time);
    return totals;
  }

  @Override
  public CompletableFuture<Export> export(String dataset, List<Box> boxes, Scan scan) {
    return answer(() -> open(List.of(dataset), boxes, scan.selection()));
  }

  @Override
  public CompletableFuture<Export> exportAll(Scan scan, OptionalLong cut) {
    return answer(() -> open(List.copyOf(readings.keySet()), List.of(Box.ALL), Selection.ALL));
  }

  private Export open(List<String> names, List<Box> boxes, Selection selection) {
    var all = new ArrayList<Export.Page>();
    for (String name : names) {
      var page = new RowsBuilder(0);
      for (Box box : boxes) {
        for (Reading r : find(name)) {
          if (box.contains(r.lon, r.lat, r.time)
              && selects(selection, 0, r)
              && page.add(r.sensor, r.time, r.lat, r.lon, r.value).size() == PAGE_ROWS) {
            all.add(new Export.Page(name, page.build()));
            page = new RowsBuilder(0);
          }
        }
      }
      all.add(new Export.Page(name, page.build()));
    }
    Catalog catalog = catalog();
    openExports.incrementAndGet();
    return new Export() {
      private int next;

      @Override
      public Catalog catalog() {
        return catalog;
      }

      @Override
      public CompletableFuture<Optional<Page>> next() {
        pages.incrementAndGet();
        if (next == failingPage) {
          return CompletableFuture.failedFuture(
              new Refusal(Refusal.Reason.UNAVAILABLE, "a tile is away"));
        }
        return CompletableFuture.completedFuture(
            next < all.size() * exportRepeats
                ? Optional.of(all.get(next++ % all.size()))
                : Optional.empty());
      }

      @Override
      public void close() {
        openExports.decrementAndGet();
      }
    };
  }

  private Catalog catalog() {
    return new Catalog(
        cut,
        readings.keySet().stream()
            .map(name -> new DatasetInfo(name, retention.getOrDefault(name, 0L), 0, tags(name)))
            .toList(),
        Map.of(),
        Map.of(),
        List.of(),
        Map.of(),
        erasures.isEmpty() ? Map.of() : Map.of("speed", List.copyOf(erasures.values())));
  }

  public final Map<String, Tags> declared = new ConcurrentHashMap<>();

  @Override
  public Tags tags(String dataset) {
    return declared.getOrDefault(dataset, Tags.NONE);
  }

  @Override
  public CompletableFuture<Long> declare(String dataset, Tags tags, long retentionMillis) {
    declared.put(dataset, tags(dataset).grownTo(tags.list()));
    return create(dataset, retentionMillis);
  }

  @Override
  public CompletableFuture<Long> declare(String dataset, Measurements measurements) {
    measurementTexts.put(dataset, measurements.text());
    return create(dataset, 0);
  }

  @Override
  public CompletableFuture<Long> createForLines(String dataset, String measurements) {
    if (!readings.containsKey(dataset) || find(dataset).isEmpty()) {
      measurementTexts.putIfAbsent(dataset, measurements);
    }
    return create(dataset, 0);
  }

  public final Map<String, String> measurementTexts = new ConcurrentHashMap<>();
  public final List<String> undeclaredLines = new CopyOnWriteArrayList<>();

  @Override
  public Measurements measurements(String dataset) {
    return readings.containsKey(dataset)
        ? Measurements.of(measurementTexts.getOrDefault(dataset, ""), dataset)
        : null;
  }

  @Override
  public void noteUndeclaredLines(String dataset) {
    undeclaredLines.add(dataset);
  }

  @Override
  public CompletableFuture<Boolean> wasWritten(String dataset) {
    return answer(() -> !find(dataset).isEmpty());
  }

  @Override
  public CompletableFuture<Long> restore(String dataset, RestoreStep step, long retentionMillis) {
    return CompletableFuture.completedFuture(0L);
  }

  @Override
  public CompletableFuture<Catalog> datasets() {
    return answer(this::catalog);
  }

  @Override
  public CompletableFuture<Long> setRetention(
      String dataset, long retentionMillis, String counted) {
    return answer(() -> {
      find(dataset);
      retention.put(dataset, retentionMillis);
      return ++cut;
    });
  }

  @Override
  public CompletableFuture<Long> create(String dataset, long retentionMillis) {
    return answer(() -> {
      if (readings.putIfAbsent(dataset, new LinkedHashSet<>()) == null && retentionMillis > 0) {
        retention.put(dataset, retentionMillis);
      }
      return ++cut;
    });
  }

  @Override
  public CompletableFuture<Long> delete(String dataset) {
    return answer(() -> {
      find(dataset);
      readings.remove(dataset);
      return ++cut;
    });
  }

  @Override
  public CompletableFuture<Long> cancelDrain(String node) {
    calls.add("cancel the drain of " + node);
    return answer(() -> ++cut);
  }

  @Override
  public CompletableFuture<Long> voidEarlierCommands() {
    calls.add("void");
    return answer(() -> ++cut);
  }

  @Override
  public CompletableFuture<LostReadings> loss() {
    List<Double> world = List.of(-180.0, -90.0, 180.0, 90.0);
    var writes = new LostReadings.Writes(5, 200, 3, 4, 1_000, 2_000);
    var parts =
        List.of(
            new LostReadings.Part("speed", world, 0, null, writes, "Some."),
            new LostReadings.Part("speed", world, 0, 9L, null, "All."));
    return answer(() -> new LostReadings(7, cut, List.of("b"), parts));
  }

  @Override
  public CompletableFuture<LostReadings> acceptLoss(long id) {
    calls.add("accept loss " + id);
    return loss();
  }

  @Override
  public CompletableFuture<Long> erase(String dataset, String erasure, ErasureRule rule) {
    return answer(() -> {
      erasures.put(erasure, new Erasure(erasure, rule, ++cut, 0, 0, 0));
      return cut;
    });
  }

  @Override
  public CompletableFuture<Long> lift(String dataset, String erasure) {
    return answer(() -> {
      long lifted = ++cut;
      erasures.computeIfPresent(
          erasure, (_, one) -> new Erasure(erasure, one.rule(), one.cut(), lifted, lifted, lifted));
      return lifted;
    });
  }

  @Override
  public CompletableFuture<Long> drain(String node) {
    calls.add("drain " + node);
    return answer(() -> ++cut);
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    var node =
        new ClusterStatus.NodeStatus(
            "a", "http://127.0.0.1:1", "m", "", "up", "leader", 1, 3, 1, 5, 0, 0, 1 << 30, 0);
    var tile =
        new ClusterStatus.TileStatus(
            1,
            "speed",
            List.of(-180.0, -90.0, 180.0, 90.0),
            0,
            null,
            5,
            List.of("a"),
            List.of("a"),
            List.of());
    return CompletableFuture.completedFuture(
        new ClusterStatus(
            "a", true, cut, 3, 100, List.of(node), 1, List.of(tile), List.of("One copy.")));
  }

  @Override
  public CompletableFuture<List<String>> obstaclesToStopping(String node) {
    return answer(() -> obstacles);
  }

  @Override
  public boolean isFullOfWrites(String dataset) {
    return dataset.equals(overloaded);
  }

  @Override
  public Instant now() {
    if (clocksDisagree) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the clocks disagree");
    }
    return clock.instant();
  }

  @Override
  public Instant latestNow() {
    return clock.instant();
  }

  @Override
  public long adminCut() {
    return adminCut;
  }

  @Override
  public Changes sent(Sending sending) {
    lastSending = sending;
    if (sending.adminCut() < adminCut) {
      throw new Refusal(Refusal.Reason.OUTDATED, "a command has run since");
    }
    return this;
  }

  @Override
  public void onTokens(long digest) {
    tokensDigest = digest;
  }

  @Override
  public String clusterId() {
    return clusterId;
  }

  @Override
  public CompletableFuture<String> bootstrap(List<String> replaced) {
    return answer(() -> clusterId);
  }

  @Override
  public String whyUnready() {
    return "this node is catching up or cannot reach a majority";
  }

  @Override
  public boolean serves() {
    return refusal == null;
  }

  @Override
  public boolean isReady() {
    return serves() && !checking;
  }

  @Override
  public void pauseMerging(MergeStage stage, Duration duration) {
    calls.add("pause " + stage + " " + duration);
  }
}
