package io.gridfold.env;

/**
 * How searches and builds share the cores with more urgent work. They keep no state for it: the
 * scheduler pauses their thread, or has a search start again on another.
 */
public final class Turn {
  private static final ThreadLocal<Runnable> RULE = ThreadLocal.withInitial(() -> () -> {});

  private Turn() {}

  /**
   * Long work calls this every 5 to 100 µs, while it holds no lock. It usually costs 30 ns. It may
   * pause the thread, and within a query's search it may throw, as a damaged file does. Nothing
   * else runs on the thread meanwhile.
   */
  public static void giveWay() {
    RULE.get().run();
  }

  /** For the scheduler: says what {@link #giveWay} does on the calling thread. */
  public static void follow(Runnable rule) {
    RULE.set(rule);
  }
}
