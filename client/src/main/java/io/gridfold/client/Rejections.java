package io.gridfold.client;

import io.gridfold.client.RejectedReadingsException.Rejection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a writer's listener of rejected readings, and keeps those for which it throws. The next
 * flush reports each of those, and so do the flushes that wait beside it and the next flush of the
 * thread that added it. Thread-safe.
 */
final class Rejections {
  private static final int MAX_KEPT = 10_000;

  /** What one thread has yet to learn. It ends with the thread, and this class's lock guards it. */
  static final class Account {
    /** What another thread's flush has reported. */
    private Tally owed = new Tally();

    /** This thread's part of what no flush had reported when there had been so many reports. */
    private Tally recent = new Tally();

    private long reports;
  }

  private static final class Tally {
    private final List<Rejection> kept = new ArrayList<>();
    private long count;
    private @Nullable Exception firstThrown;

    void add(long more, List<Rejection> rejections, @Nullable Exception thrown) {
      count += more;
      firstThrown = firstThrown == null ? thrown : firstThrown;
      kept.addAll(rejections.subList(0, Math.min(rejections.size(), MAX_KEPT - kept.size())));
    }

    void add(Tally other) {
      add(other.count, other.kept, other.firstThrown);
    }
  }

  private final BiConsumer<Reading, String> listener;
  private final ThreadLocal<Account> accounts = ThreadLocal.withInitial(Account::new);

  @SuppressWarnings("ThreadLocalUsage") // one writer's listener may use another writer
  private final ThreadLocal<@Nullable Account> listeningFor = new ThreadLocal<>();

  private final Set<Account> flushing = new HashSet<>();
  private Tally unreported = new Tally();
  private long reports;

  Rejections(BiConsumer<Reading, String> listener) {
    this.listener = listener;
  }

  /** This thread's, or inside the listener that of the thread whose reading it mends. */
  Account account() {
    Account mended = listeningFor.get();
    return mended == null ? accounts.get() : mended;
  }

  void report(Rejection rejection, Account adder) {
    listeningFor.set(adder);
    try {
      listener.accept(rejection.reading(), rejection.reason());
    } catch (Exception thrown) {
      // Other languages of the JVM throw checked exceptions without declaring them.
      keep(rejection, adder, thrown);
    } finally {
      listeningFor.remove();
    }
  }

  /** Whether this thread is inside the listener. */
  boolean isListening() {
    return listeningFor.get() != null;
  }

  synchronized void beginFlush() {
    flushing.add(account());
  }

  synchronized void endFlush() {
    flushing.remove(account());
  }

  synchronized boolean isAnyFlushing() {
    return !flushing.isEmpty();
  }

  /** Throws what this thread, which is flushing, has yet to learn. */
  synchronized void throwIfAny() {
    for (Account waiting : flushing) {
      settle(waiting);
      waiting.owed.add(unreported);
      waiting.recent = new Tally();
    }
    unreported = new Tally();
    reports++;
    Tally owed = account().owed;
    if (owed.count > 0) {
      account().owed = new Tally();
      throw new RejectedReadingsException(owed.count, owed.kept, owed.firstThrown);
    }
  }

  private void settle(Account account) {
    if (account.reports < reports) {
      account.owed.add(account.recent);
      account.recent = new Tally();
      account.reports = reports;
    }
  }

  private synchronized void keep(Rejection rejection, Account adder, Exception thrown) {
    settle(adder);
    adder.recent.add(1, List.of(rejection), thrown);
    unreported.add(1, List.of(rejection), thrown);
    // A live feed may never flush. Logging at each doubling cannot flood its log.
    if (Long.bitCount(unreported.count) == 1) {
      System.getLogger(BatchWriter.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "Readings not stored since the last flush: {0}. The latest: {1}",
              unreported.count,
              rejection.reason());
    }
  }
}
