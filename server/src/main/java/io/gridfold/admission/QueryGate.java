package io.gridfold.admission;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.env.HeapShare;
import io.gridfold.env.Loop;
import io.gridfold.env.QueryLoops;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The place where small searches wait, a client's and a peer's alike. One is under way for each
 * core. Tokens get equal time, and so do the datasets of one token. Each line is served in order.
 *
 * <p>A burst waits, and is answered whole. A token in {@link Overload} keeps a short line, and the
 * rest is refused at once, since a refusal that waits holds a client's connection. Queries for
 * tiles elsewhere wait for the main loop at a second gate, by the same rules. Any thread may call.
 */
public final class QueryGate {
  /** A line with a longer wait is long. In overload, that is all the line there is. */
  public static final long TARGET_NANOS = 40 * MILLIS;

  private static final long SWEEP_NANOS = 20 * MILLIS;
  private static final int HEAP_BYTES_A_SEARCH = 8_192;

  /** The mean cost covers about so many searches. A longer time than this is a stall. */
  private static final int SAMPLES = 256;

  private static final long LONGEST_SAMPLE_NANOS = 10 * MILLIS;

  /** What waits at the gate. It is run or refused once at most, and never under the gate's lock. */
  public interface Search {
    Asker asker();

    long deadlineNanos();

    /** False once its client has gone. It is then dropped. */
    boolean isWanted();

    void run();

    void refuse();
  }

  private record Waiting(Search search, long sinceNanos) {}

  private static final class DatasetLine extends Rota.Line {
    final ArrayDeque<Waiting> searches = new ArrayDeque<>();

    /** Whether it has been too long since its token's overload began. */
    boolean floods;
  }

  private static final class TokenLine extends Rota.Line {
    final Rota<DatasetLine> datasets = new Rota<>(DatasetLine::new);
    final Overload overload = new Overload();
  }

  private final Loop loop;
  private final int threads;
  private final Runnable queueTurn;
  private final int most;
  private final Rota<TokenLine> tokens = new Rota<>(TokenLine::new);
  private final AtomicInteger expected = new AtomicInteger();

  /** The turns that the threads have yet to take. There is one for each search, or more. */
  private int turns;

  private boolean sweeping;
  private long searchedNanos;
  private volatile int size;
  private volatile long meanCostNanos;
  private volatile boolean overloaded;

  /**
   * The time that the main loop has given to other work since its last turn, though more waited.
   */
  private long yieldedNanos;

  /** Its turns are taken by the threads for searches, or without those by the main loop. */
  public QueryGate(Loop loop, @Nullable QueryLoops searchers, long memoryBytes) {
    this.loop = loop;
    Runnable turn = this::runNext;
    threads = searchers == null ? 1 : searchers.count();
    queueTurn =
        searchers == null
            ? new LoopTurns(loop, turn, nanos -> yieldedNanos = nanos)::add
            : () -> searchers.queue(turn);
    long fitting = HeapShare.WAITING_SEARCHES.of(memoryBytes) / HEAP_BYTES_A_SEARCH;
    most = Math.clamp(fitting, 2 * Overload.FEW, 1_024 * Math.max(4, threads));
  }

  /** How long it would take to search all that waits. */
  public long waitNanos() {
    return timeFor(size);
  }

  /** How long an asker's next search would wait, given its share. */
  public synchronized long waitNanos(Asker asker) {
    return timeFor(ahead(asker));
  }

  /** About how many searches would begin before an asker's next. */
  private long ahead(Asker asker) {
    return tokens.find(asker.token()) instanceof TokenLine token
            && token.datasets.find(asker.dataset()) instanceof DatasetLine dataset
        ? ahead(token, dataset)
        : 0;
  }

  private long ahead(TokenLine token, DatasetLine dataset) {
    return shareOf(Math.min(token.size, (long) dataset.size * token.datasets.sharers()));
  }

  /** The same behind so many of one token's. */
  private long shareOf(long ofToken) {
    return Math.min(size, ofToken * tokens.sharers());
  }

  private long timeFor(long searches) {
    return searches * meanCostNanos / threads;
  }

  /** How long each thread has spent on searches so far, its waits for a core included. */
  public synchronized long busyNanos() {
    return searchedNanos / threads;
  }

  public boolean isOverloaded() {
    return overloaded;
  }

  /** Whether to refuse a new query, before anything is done for it. */
  public boolean refuses(Asker asker) {
    if (!overloaded) {
      return false;
    }
    synchronized (this) {
      if (!(tokens.find(asker.token()) instanceof TokenLine token
          && token.overload.isOn()
          && token.datasets.find(asker.dataset()) instanceof DatasetLine dataset)) {
        return false;
      }
      long ahead = ahead(token, dataset);
      if (timeFor(ahead) > TARGET_NANOS) {
        token.overload.onRefused(loop.nanoTime());
        dataset.floods = true;
        return true;
      }
      // A slow round would bring all its queries at once. It is no reason to stay in overload.
      return dataset.floods && timeFor(ahead + expected.get()) > 2 * TARGET_NANOS;
    }
  }

  /** The same for a query that has waited in front of this gate, however short the line is. */
  public boolean refusesIfFlooding(Asker asker) {
    if (!overloaded) {
      return false;
    }
    synchronized (this) {
      if (tokens.find(asker.token()) instanceof TokenLine token
          && token.datasets.find(asker.dataset()) instanceof DatasetLine dataset
          && dataset.floods) {
        token.overload.onRefused(loop.nanoTime());
        return true;
      }
      return false;
    }
  }

  /** Counts the queries that are getting their cut, and may then enter. */
  public void expect(int change) {
    expected.addAndGet(change);
  }

  /** Puts a search at the end of its line, or refuses it if that has used up its memory. */
  public void enter(Search search) {
    if (!add(search, false)) {
      search.refuse();
    }
  }

  /** Puts one that has had its turn, but could not use it, at the front. */
  public void resume(Search search) {
    add(search, true);
  }

  private boolean add(Search search, boolean first) {
    boolean needsTurn;
    boolean needsSweep;
    synchronized (this) {
      if (!first
          && ahead(search.asker()) >= most
          && tokens.find(search.asker().token()) instanceof TokenLine own) {
        own.overload.onArrival();
        own.overload.onRefused(loop.nanoTime());
        return false;
      }
      TokenLine token = tokens.add(search.asker().token());
      ArrayDeque<Waiting> line = token.datasets.add(search.asker().dataset()).searches;
      if (first) {
        line.addFirst(
            line.peek() instanceof Waiting next
                ? new Waiting(search, next.sinceNanos)
                : new Waiting(search, loop.nanoTime()));
      } else {
        line.addLast(new Waiting(search, loop.nanoTime()));
        token.overload.onArrival();
      }
      size++;
      needsTurn = turns < size;
      turns += needsTurn ? 1 : 0;
      needsSweep = !sweeping;
      sweeping = true;
    }
    if (needsTurn) {
      queueTurn.run();
    }
    if (needsSweep) {
      loop.schedule(SWEEP_NANOS, this::sweep);
    }
    return true;
  }

  private void runNext() {
    TokenLine token;
    DatasetLine dataset;
    Search search;
    synchronized (this) {
      turns--;
      if (size == 0) {
        return;
      }
      size--;
      token = tokens.take();
      dataset = token.datasets.take();
      search = dataset.searches.remove().search;
      if (!search.isWanted()) {
        token.overload.onAbandoned();
        return;
      }
    }
    long startedAtNanos = loop.nanoTime();
    if (startedAtNanos - search.deadlineNanos() > 0) {
      search.refuse();
      return;
    }
    search.run();
    long nanos = loop.nanoTime() - startedAtNanos;
    synchronized (this) {
      nanos += yieldedNanos;
      yieldedNanos = 0;
      searchedNanos += nanos;
      token.overload.onServed(nanos / threads);
      token.debtNanos += nanos;
      dataset.debtNanos += nanos;
      meanCostNanos =
          meanCostNanos + (Math.min(nanos, LONGEST_SAMPLE_NANOS) - meanCostNanos) / SAMPLES;
    }
  }

  /** It runs on the main loop, so searches end in time even if no thread reaches them. */
  private void sweep() {
    var late = new ArrayList<Search>(0);
    synchronized (this) {
      long now = loop.nanoTime();
      boolean any = false;
      for (TokenLine token : tokens.all()) {
        sweep(token, now, late);
        any |= token.overload.isOn();
      }
      overloaded = any;
      tokens.forgetEmpty(token -> !token.overload.isOn());
      sweeping = !tokens.all().isEmpty();
      if (sweeping) {
        loop.schedule(SWEEP_NANOS, this::sweep);
      }
    }
    late.forEach(Search::refuse);
  }

  private synchronized void sweep(TokenLine token, long now, List<Search> late) {
    long longestNanos = 0;
    for (DatasetLine dataset : token.datasets.all()) {
      if (dataset.searches.peek() instanceof Waiting oldest) {
        longestNanos = Math.max(longestNanos, now - oldest.sinceNanos);
      }
    }
    long waitNanos = timeFor(shareOf(token.size));
    boolean wasOn = token.overload.isOn();
    token.overload.look(longestNanos > TARGET_NANOS, token.size, size, waitNanos, now);
    // Later on a line is kept short at its end, so no refusal has waited.
    boolean shortens = token.overload.isOn() && !wasOn;
    for (DatasetLine dataset : token.datasets.all()) {
      dataset.floods &= token.overload.isOn();
      while (dataset.searches.peek() instanceof Waiting oldest
          && (now - oldest.search.deadlineNanos() > 0
              || (shortens && timeFor(ahead(token, dataset)) > TARGET_NANOS))) {
        late.add(dataset.searches.remove().search);
        token.overload.onRefused(now);
        token.datasets.remove(dataset, 1);
        tokens.remove(token, 1);
        size--;
      }
    }
    token.datasets.forgetEmpty(dataset -> !dataset.floods);
  }
}
