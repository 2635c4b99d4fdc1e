package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Crowd;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All the clients, each kind at a fixed rate whatever the cluster does, each request on a virtual
 * thread. City traffic goes to one dataset; smaller ones take awkward rows, tags, retention and
 * deletion.
 */
public final class Workload {
  static final String TRAFFIC = "chaos-traffic";
  private static final String AWKWARD = "chaos-awkward";
  private static final String RETAINED = "chaos-retained";
  private static final String DOOMED = "chaos-doomed-";
  private static final int RETAINED_SECONDS = 15;
  private static final int QUERIES_WAITING_PER_NODE = 256;

  /**
   * The size of the city traffic, and the seconds between crowds and between backups, where 0 means
   * none.
   */
  public record Rates(
      int readingsPerSecond,
      int queriesPerSecond,
      int crowdSeconds,
      int backupSeconds,
      boolean erases) {}

  private final History history;
  private final Targets targets;
  private final Writers writers;
  private final Readers readers;
  private final Operator operator;
  private final Metrics metrics;
  private final Backups backups;
  private final Questions questions;
  private final HeatMaps heatMaps;
  private final ErasedClients erased;
  private final SplittableRandom seeds;
  private final ExecutorService tasks = Executors.newVirtualThreadPerTaskExecutor();
  private final Phaser running = new Phaser(1);
  private final AtomicInteger doomed = new AtomicInteger();
  private volatile Tour tour;
  private volatile boolean stopped;
  private boolean erases;

  public Workload(Api api, Targets targets, History history, Backups backups) {
    long seed = history.start().seed();
    var fleet = new Fleet(seed);
    this.history = history;
    this.targets = targets;
    writers = new Writers(api, targets, history, fleet, this::spawn);
    readers = new Readers(api, history);
    operator = new Operator(api, history);
    metrics = new Metrics(api, history);
    this.backups = backups;
    questions = new Questions(fleet, seed);
    heatMaps = new HeatMaps(api, history, fleet);
    erased = new ErasedClients(api, history);
    tour = new Tour(fleet, seed, 0, 0);
    seeds = new SplittableRandom(~seed);
  }

  /** The checker must know every reading in its datasets. */
  public void requireUnusedCluster() {
    if (readers
        .ask(targets.any(), Query.of(Kind.AGGREGATE, TRAFFIC, Box.WORLD, 0, Query.OPEN))
        .ok()) {
      throw new IllegalStateException(
          "the cluster holds an earlier run: delete its chaos-* datasets");
    }
  }

  public void start(Rates rates) {
    tour = new Tour(tour.fleet(), tour.seed(), history.nowMs(), rates.crowdSeconds());
    int rows = Math.clamp(rates.readingsPerSecond() / 40, 1, 1_000);
    every(
        (double) rates.readingsPerSecond() / rows,
        random -> writers.write(TRAFFIC, rows, false, crowd(), true, random));
    every(5, random -> writers.write(AWKWARD, random.nextInt(1, 80), true, null, true, random));
    every(5, random -> writers.write(RETAINED, random.nextInt(1, 200), false, null, true, random));
    every(5, random -> writers.write(doomed(), random.nextInt(1, 40), true, null, false, random));
    onAnyNode(
        "query",
        rates.queriesPerSecond(),
        QUERIES_WAITING_PER_NODE,
        (node, random) -> readers.ask(node, draw(TRAFFIC, random)));
    onAnyNode(
        "side query",
        20,
        32,
        (node, random) -> readers.ask(node, draw(anyDataset(random), random)));
    onAnyNode("region query", 12, 32, this::askNarrowed);
    every(1, this::askEveryNode);
    onAnyNode("census", 8, 4, (node, random) -> readers.export(node, census(random)));
    onAnyNode("export", 1, 2, (node, random) -> readers.export(node, export(random)));
    onAnyNode("watch", 1, 4, this::watch);
    onAnyNode("listing", 8, 8, (node, _) -> readers.list(node));
    onAnyNode("status", 1, 1, (node, _) -> operator.sample(node));
    every(
        1,
        _ ->
            targets
                .all()
                .forEach(node -> spawn(() -> targets.with(node, "metrics", 1, metrics::sample))));
    onAnyNode("retention", 0.1, 1, (node, _) -> operator.retain(node, RETAINED, RETAINED_SECONDS));
    var backfills = new Backfills(writers, readers, operator);
    every(8, backfills::write);
    onAnyNode("backfill read", 8, 4, backfills::read);
    onAnyNode("backfill retention", 0.4, 1, backfills::changeRetention);
    every(0.1, _ -> deleteDoomed());
    if (rates.backupSeconds() > 0) {
      onAnyNode("backup", 1.0 / rates.backupSeconds(), 1, (node, _) -> backups.take(node));
    }
    onAnyNode(
        "frame", 8, 16, (node, random) -> heatMaps.ask(node, view(random), random.nextInt(4) > 0));
    var tagged = new TaggedClients(writers, readers, operator, questions, history);
    every(5, tagged::write);
    onAnyNode("declaration", 1, 1, (node, _) -> tagged.declare(node));
    onAnyNode("tagged query", 8, 32, tagged::read);
    var cars = new Dispatchers(readers, Math.max(1, rates.readingsPerSecond()));
    onAnyNode(
        "car query",
        2,
        4,
        (node, random) -> cars.ask(node, TRAFFIC, questions.cityBox(crowd(), random), random));
    onAnyNode("car query", 1, 4, (node, random) -> cars.ask(node, AWKWARD, Box.WORLD, random));
    erases = rates.erases();
    if (erases) {
      onAnyNode("erasable rows", 4, 8, (node, _) -> erased.write(node));
      onAnyNode("erasable export", 2, 2, (node, _) -> erased.export(node));
      onAnyNode("erasure", 1, 1, (node, _) -> erased.step(node));
    }
  }

  /** Waits for every request to end. */
  public void stop() {
    stopped = true;
    running.arriveAndAwaitAdvance();
  }

  /** Reads every dataset back in full. Call it after {@link #stop}, once the faults are over. */
  public void readBack() {
    new ReadBack(readers, history, Promise.SAVED_DATA_IS_NEVER_LOST)
        .fromCluster(targets, writers.datasets());
    if (erases) {
      erased.readBack(targets);
    }
  }

  /**
   * Reads a restored backup in full, but for the datasets whose retention goes on dropping rows.
   */
  public void readRestored(Target restored, Call backup) {
    List<String> datasets =
        writers.datasets().stream()
            .filter(name -> !name.equals(RETAINED) && !name.equals(Backfills.DATASET))
            .toList();
    new ReadBack(readers, history, Promise.BACKUPS_HOLD_ONE_CUT)
        .fromBackup(restored, backup, datasets);
  }

  private @Nullable Crowd crowd() {
    return tour.at(history.nowMs());
  }

  private String doomed() {
    return DOOMED + doomed.get();
  }

  /** After a deletion that may still take effect, nothing more can be learned from that name. */
  private synchronized void deleteDoomed() {
    Call call = operator.delete(targets.any(), doomed());
    if (!call.ok() && !call.refused()) {
      doomed.incrementAndGet();
    }
  }

  private String anyDataset(SplittableRandom random) {
    return List.of(TRAFFIC, AWKWARD, RETAINED, doomed()).get(random.nextInt(4));
  }

  private Query draw(String dataset, SplittableRandom random) {
    return questions.draw(
        dataset,
        !dataset.equals(TRAFFIC) && (!dataset.equals(RETAINED) || random.nextBoolean()),
        dataset.equals(TRAFFIC) ? crowd() : null,
        history.nowMs(),
        random);
  }

  /** Mostly aggregates, one region or several at a time, and now and then an export or a watch. */
  private void askNarrowed(Target node, SplittableRandom random) {
    boolean awkward = random.nextBoolean();
    Query query = draw(awkward ? AWKWARD : TRAFFIC, random);
    int kind = random.nextInt(40);
    if (kind == 0) {
      long fromMs = awkward ? 0 : history.nowMs() - 2_000;
      Query export = Query.of(Kind.EXPORT, query.dataset(), query.box(), fromMs, Query.OPEN);
      readers.export(node, Narrowings.one(export, awkward, random));
    } else if (kind == 1) {
      Query watch = Query.of(Kind.WATCH, query.dataset(), query.box(), 0, 30_000).endingNow();
      readers.watch(node, Narrowings.one(watch, awkward, random), 1_000, 2);
    } else if (kind < 12 && query.cols() == 0) {
      readers.askTogether(node, Narrowings.several(query, awkward, random));
    } else {
      readers.ask(node, Narrowings.one(query, awkward, random));
    }
  }

  /** Mostly one of a few views, which the nodes therefore keep up to date, and else a new one. */
  private HeatMaps.View view(SplittableRandom random) {
    int kind = random.nextInt(7);
    SplittableRandom own =
        random.nextInt(8) == 0 ? random : new SplittableRandom(history.start().seed() + kind);
    return switch (kind) {
      case 0 -> heatMaps.draw(TRAFFIC, false, 600_000, own);
      case 1, 2 -> heatMaps.draw(TRAFFIC, false, 30_000, own);
      case 3 -> heatMaps.draw(TRAFFIC, false, 0, own);
      case 4 -> heatMaps.draw(AWKWARD, true, own.nextInt(2) * 60_000L, own);
      case 5 -> heatMaps.draw(RETAINED, false, own.nextInt(2) * 60_000L, own);
      default -> heatMaps.draw(doomed(), true, 0, own);
    };
  }

  private void askEveryNode(SplittableRandom random) {
    Query query = draw(anyDataset(random), random);
    targets.all().forEach(node -> spawn(() -> readers.ask(node, query)));
  }

  private Query census(SplittableRandom random) {
    String dataset = random.nextBoolean() ? TRAFFIC : anyDataset(random);
    long fromMs = history.nowMs() - (random.nextInt(10) == 0 ? 120_000 : 15_000);
    return Query.of(Kind.EXPORT, dataset, Fleet.BEACONS, fromMs, Query.OPEN);
  }

  private Query export(SplittableRandom random) {
    String dataset = anyDataset(random);
    return dataset.equals(TRAFFIC)
        ? Query.of(
            Kind.EXPORT,
            dataset,
            questions.cityBox(crowd(), random),
            history.nowMs() - 2_000,
            Query.OPEN)
        : Query.of(Kind.EXPORT, dataset, Questions.roundBox(random), 0, Query.OPEN);
  }

  private void watch(Target node, SplittableRandom random) {
    long windowMs = random.nextInt(1, 60) * 1_000L;
    Query query = Query.of(Kind.WATCH, TRAFFIC, questions.cityBox(crowd(), random), 0, windowMs);
    readers.watch(node, query.endingNow(), 1_000, random.nextInt(1, 6));
  }

  private void onAnyNode(
      String kind, double perSecond, int limit, BiConsumer<Target, SplittableRandom> request) {
    every(
        perSecond,
        random -> {
          if (!targets.withAny(kind, limit, node -> request.accept(node, random))) {
            history.add(new Event.Unsent(history.nowMicros(), kind));
          }
        });
  }

  private void every(double perSecond, Consumer<SplittableRandom> request) {
    SplittableRandom random = seeds.split();
    spawn(() -> {
      long dueNanos = System.nanoTime() + (long) (1e9 / perSecond);
      while (!stopped) {
        long earlyNanos = dueNanos - System.nanoTime();
        if (earlyNanos > 0) {
          LockSupport.parkNanos(Math.min(earlyNanos, 100_000_000));
        } else {
          SplittableRandom own = random.split();
          spawn(() -> request.accept(own));
          dueNanos += (long) (1e9 / perSecond);
        }
      }
    });
  }

  private void spawn(Runnable task) {
    running.register();
    tasks.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        history.incident(Promise.THE_RUN_PROVES_SOMETHING, "a client failed: " + e);
      } finally {
        running.arriveAndDeregister();
      }
    });
  }
}
