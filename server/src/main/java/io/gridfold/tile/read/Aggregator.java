package io.gridfold.tile.read;

import io.gridfold.admission.Asker;
import io.gridfold.admission.FairWork;
import io.gridfold.admission.LargeReads;
import io.gridfold.admission.QueryGate;
import io.gridfold.breakdown.TallyMemory;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.MemoryQueue;
import io.gridfold.env.NodeId;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Pacer;
import io.gridfold.env.QueryLoops;
import io.gridfold.env.Tuning;
import io.gridfold.env.Turn;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Computes totals off the main loop. A small read waits at the gate. One that is large, or turns
 * out to be, runs on all the threads for large queries, and takes turns with others between its
 * shares, token by token. Any thread may call.
 */
public final class Aggregator {
  /** A large read that has not begun is turned away once it has less time left than this. */
  private static final long LEAST_LEFT_NANOS = Tuning.REQUEST_NANOS / 4;

  private static final long TURN_NANOS = 2 * Tuning.MILLIS;
  private static final long LONG_TURN_NANOS = 50 * Tuning.MILLIS;
  private static final long SWEEP_NANOS = 250 * Tuning.MILLIS;

  private final Context context;
  private final IntSupplier coldRanks;
  private final QueryLoops loops;
  private final QueryGate gate;
  private final LargeReads large;

  /** Ordinary queries that turn out long count apart, so a flood of huge ones refuses none. */
  private final LargeReads turnedLarge;

  private final FairWork turns;
  private final Pacer sweeper;
  private final RegionRoom regions;
  private final TallyMemory tallies;
  private final LongConsumer timer;
  private final LongConsumer turnedAwayCounter;

  /** The unfinished jobs, by read. Ids are random enough that nodes do not share them. */
  private final Map<Long, List<Job>> jobs = new ConcurrentHashMap<>();

  Aggregator(Context context, IntSupplier coldRanks) {
    this.coldRanks = coldRanks;
    this.context = context;
    loops = context.env().queryLoops();
    int cores = loops.count();
    long memoryBytes = context.tuning().memoryBytes();
    gate = new QueryGate(context.loop(), loops, memoryBytes);
    large = new LargeReads(context::nowNanos, cores);
    turnedLarge = new LargeReads(context::nowNanos, cores);
    turns = new FairWork(context.env().heavy(), Math.max(2, cores));
    sweeper = new Pacer(context.loop(), () -> SWEEP_NANOS, this::sweep);
    regions = new RegionRoom(memoryBytes);
    tallies = new TallyMemory(memoryBytes, cores);
    timer =
        context.timer(
            "gridfold_tile_query_seconds", "Time to compute one tile's share of a query.");
    turnedAwayCounter =
        context.counter(
            "gridfold_queries_turned_away_total",
            "Queries that found too many waiting for a core.");
  }

  public QueryGate gate() {
    return gate;
  }

  public TallyMemory tallyMemory() {
    return tallies;
  }

  public LargeReads largeReads() {
    return large;
  }

  /** How long a new read would wait for a core. A line in overload only seems short. */
  public long waitNanos(boolean isLarge) {
    return isLarge
        ? large.waitNanos() + turnedLarge.waitNanos()
        : Math.max(gate.waitNanos(), gate.isOverloaded() ? QueryGate.TARGET_NANOS : 0);
  }

  public void onTurnedAway() {
    turnedAwayCounter.accept(1);
    loops.load().onQueryRefused();
  }

  /** The numbers of the shares for which an earlier copy of the read is still being computed. */
  BitSet computing(long read) {
    var numbers = new BitSet();
    for (Job job : jobs.getOrDefault(read, List.of())) {
      job.shares.forEach(pinned -> numbers.set(pinned.share().number()));
    }
    return numbers;
  }

  void start(NodeId from, Read read, List<Pinned> shares, long deadlineNanos) {

    new Job(from, read, shares, read.large(), deadlineNanos).start();
    sweeper.later();
  }

  /** Ends the jobs whose time is up, even if no thread reaches them. */
  private void sweep() {
    jobs.values().stream().flatMap(List::stream).forEach(job -> job.hasTime(0));
    if (!jobs.isEmpty()) {
      sweeper.later();
    }
  }

  void cancel(long read) {
    jobs.getOrDefault(read, List.of()).forEach(Job::end);
  }

  /**
   * Searches shares in order on the calling query loop, for as long as that stays brief. The shares
   * that get no result belong on the threads for large queries.
   */
  public List<Result> searchBriefly(List<Pinned> shares, List<Buckets> parts) {
    var results = new ArrayList<Result>(shares.size());
    loops.runBriefly(() -> shares.forEach(pinned -> results.add(compute(pinned, parts))));
    return results;
  }

  /** Searches one share. A damaged replica is reported, and its share is absent. */
  public Result compute(Pinned pinned, List<Buckets> parts) {
    return compute(pinned, parts, tallies.claim());
  }

  private Result compute(Pinned pinned, List<Buckets> parts, MemoryQueue.Claim read) {
    if (!(pinned.version() instanceof TileVersion version)) {
      return Result.of(pinned.share(), Outcome.OUTDATED);
    }
    long startedAtNanos = context.nowNanos();
    long cpuNanos = context.loop().cpuNanos();
    Buckets buckets = parts.get(pinned.share().part());
    long[] packed;
    try (var room = tallies.new Loan(read)) {
      packed = version.packed(pinned.share().clip(), buckets, room);
    } catch (TallyMemory.Crowded _) {
      return Result.of(pinned.share(), Outcome.OVERLOADED);
    } catch (DamagedFileException damage) {
      context.loop().execute(() -> pinned.onDamage().accept(damage));
      return Result.of(pinned.share(), Outcome.ABSENT);
    } catch (OutdatedException _) {
      return Result.of(pinned.share(), Outcome.OUTDATED);
    } catch (Turn.Abandoned abandoned) {
      throw abandoned;
    } catch (RuntimeException failure) {
      context.loop().onReadFailed(failure);
      return Result.of(pinned.share(), Outcome.FAILED);
    }
    long nanos = context.nowNanos() - startedAtNanos;
    pinned.queryNanos().addAndGet(context.loop().cpuNanos() - cpuNanos);
    timer.accept(nanos);
    Totals.setSearchTime(packed, nanos);
    return new Result(pinned.share().number(), Outcome.DONE, packed);
  }

  private final class Job implements QueryGate.Search {
    private final NodeId from;
    private final Read read;
    private final List<Pinned> shares;
    private final boolean isLarge;
    private final LargeReads.Line kind;
    private final long deadlineNanos;
    private final AtomicInteger threads = new AtomicInteger();
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger finished = new AtomicInteger();
    private final AtomicBoolean ended = new AtomicBoolean();
    private final MemoryQueue.Claim borrower = tallies.claim();
    private final long regionBytes;
    private volatile long answeredAtNanos;

    /** The turns under way, and the job itself until it ends. The last gives its room back. */
    private final AtomicInteger holders = new AtomicInteger(1);

    Job(NodeId from, Read read, List<Pinned> shares, boolean isLarge, long deadlineNanos) {
      this.from = from;
      this.read = read;
      this.shares = shares;
      this.isLarge = isLarge;
      kind = (isLarge && Read.isLarge(read.parts()) ? large : turnedLarge).of(read.asker());
      this.deadlineNanos = deadlineNanos;
      regionBytes =
          read.large() && !from.equals(context.self()) ? RegionRoom.bytesOf(read.parts()) : 0;
    }

    void start() {
      if (isLarge ? !kind.admit() : gate.refuses(read.asker())) {
        turnAway();
        return;
      }
      if (regionBytes > 0 && !regions.take(this, read.asker(), regionBytes)) {
        kind.release(false);
        turnAway();
        return;
      }
      shares.forEach(pinned -> pinned.kept().hold());
      jobs.merge(
          read.read(), List.of(this), (a, b) -> Stream.concat(a.stream(), b.stream()).toList());
      if (!isLarge) {
        gate.enter(this);
        return;
      }
      // Pieces that are kept take little time, and would crowd the loops if they took every core.
      boolean pieces = read.large() && read.parts().getFirst().asked() != null;
      widenTo(pieces ? 1 : loops.count());
    }

    private void widenTo(int wanted) {
      int most = Math.min(shares.size(), wanted);
      for (int i = threads.getAndAccumulate(most, Math::max); i < most; i++) {
        queueTurn();
      }
    }

    private void queueTurn() {
      turns.of(read.asker()).execute(this::takeTurn);
    }

    @Override
    public Asker asker() {
      return read.asker();
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    @Override
    public boolean isWanted() {
      return !ended.get();
    }

    @Override
    public void run() {
      begun.set(shares.size());
      List<Result> results = searchBriefly(shares, read.parts());
      if (!ended.get()) {
        reply(results);
        if (results.size() < shares.size()) {
          var rest = shares.subList(results.size(), shares.size());
          new Job(from, read, rest, true, deadlineNanos).start();
        }
        end();
      }
    }

    @Override
    public void refuse() {
      if (end()) {
        turnAway();
      }
    }

    private void takeTurn() {
      if (holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0) {
        try {
          search();
        } finally {
          letGo();
        }
      }
    }

    private void letGo() {
      if (holders.decrementAndGet() == 0 && regionBytes > 0) {
        regions.giveBack(this);
      }
    }

    private void search() {
      var results = new ArrayList<Result>();
      long startedAtNanos = context.nowNanos();
      long roomBytes = context.tuning().pageBytes();
      // A turn that did nothing would not be queued again.
      while ((results.isEmpty() || context.nowNanos() - startedAtNanos < TURN_NANOS)
          && roomBytes > 0
          && hasTime(begun.get() == 0 ? LEAST_LEFT_NANOS : 0)) {
        int next = begun.getAndIncrement();
        if (next >= shares.size()) {
          break;
        }
        if (Turn.runUntil(
            () -> !hasTime(0),
            () -> results.add(compute(shares.get(next), read.parts(), borrower)))) {
          roomBytes -= (long) Long.BYTES * results.getLast().totals().length;
        }
      }
      kind.charge(context.nowNanos() - startedAtNanos);
      if (results.isEmpty()) {
        return;
      }
      reply(results);
      answeredAtNanos = context.nowNanos();
      if (finished.addAndGet(results.size()) == shares.size()) {
        // Behind the reply, so that a repeat of the read meets one or the other.
        context.loop().execute(this::end);
      } else if (begun.get() < shares.size()) {
        if (roomBytes > 0) {
          queueTurn();
        } else {
          // Behind the reply, so that results do not pile up faster than the main loop takes them.
          context.loop().execute(this::queueTurn);
        }
        if (context.nowNanos() - startedAtNanos > LONG_TURN_NANOS) {
          widenTo(loops.count());
        }
      }
    }

    /** Turns the job away if it has less time left than this. Its gateway ends one that goes on. */
    private boolean hasTime(long neededNanos) {
      long now = context.nowNanos();
      if (deadlineNanos - now < neededNanos
          && (finished.get() == 0
              || !LargeReads.isAdvancing(deadlineNanos, answeredAtNanos, now))) {
        refuse();
      }
      return !ended.get();
    }

    private void turnAway() {
      onTurnedAway();
      reply(
          shares.stream()
              .skip(begun.get())
              .map(left -> Result.of(left.share(), Outcome.OVERLOADED))
              .toList());
    }

    private void reply(List<Result> results) {
      if (!results.isEmpty()) {
        context.send(
            from, new Results(read.read(), results, waitNanos(isLarge), coldRanks.getAsInt()));
      }
    }

    /** Says whether this call ended it. */
    boolean end() {
      if (ended.getAndSet(true)) {
        return false;
      }
      if (isLarge) {
        kind.release(begun.get() > 0);
      }
      shares.forEach(pinned -> pinned.kept().release());
      letGo();
      jobs.computeIfPresent(
          read.read(),
          (_, all) -> all.size() == 1 ? null : all.stream().filter(job -> !equals(job)).toList());
      return true;
    }
  }
}
