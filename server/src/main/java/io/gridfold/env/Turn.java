package io.gridfold.env;

import java.util.function.BooleanSupplier;

/**
 * How searches and builds share the cores with more urgent work. They keep no state for it: the
 * scheduler pauses their thread, or has a search start again on another.
 */
public final class Turn {
  private static final ThreadLocal<Runnable> RULE = ThreadLocal.withInitial(() -> () -> {});

  /** Unwinds work that is no longer wanted. Code that catches failures must let it pass. */
  public static final class Abandoned extends RuntimeException {
    private Abandoned() {
      super(null, null, false, false);
    }
  }

  private Turn() {}

  /**
   * Long work calls this every 5 to 100 µs, while it holds no lock. It usually costs 30 ns. It may
   * pause the thread, and within a query's search it may throw, as a damaged file does. Nothing
   * else runs on the thread meanwhile.
   */
  public static void giveWay() {
    RULE.get().run();
  }

  /** Runs a search, and returns false if it was broken off where it gave way, for being over. */
  public static boolean runUntil(BooleanSupplier over, Runnable search) {
    Runnable outer = RULE.get();
    RULE.set(() -> {
      outer.run();
      if (over.getAsBoolean()) {
        throw new Abandoned();
      }
    });
    try {
      search.run();
      return true;
    } catch (Abandoned abandoned) {
      return false;
    } finally {
      RULE.set(outer);
    }
  }

  /** For the scheduler: says what {@link #giveWay} does on the calling thread. */
  public static void follow(Runnable rule) {
    RULE.set(rule);
  }
}
