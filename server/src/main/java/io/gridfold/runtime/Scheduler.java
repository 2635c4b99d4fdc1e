package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Meters;
import io.gridfold.env.QueryLoops;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Divides a node's cores among five classes of work. Its threads run until the process ends, and
 * any thread may call it.
 *
 * <p>The feed never gives way: it parses, slices and applies. The others take what it leaves. While
 * small queries wait for a core, large queries, folding and background work are held to their
 * weights beside them. Otherwise they run freely. They have threads of their own, since they block
 * on the disk.
 */
public final class Scheduler {
  private static final double SMALL_WEIGHT = 8;
  private static final double LARGE_WEIGHT = 4;

  /** A weight that rises by 1 each time its pool's oldest task has aged by so much. */
  private record Ageing(double weight, long nanos) {
    double of(Pool pool) {
      return Math.min(SMALL_WEIGHT, weight + (double) pool.oldestNanos() / (double) nanos);
    }
  }

  /** Searches get slower while rows wait to be folded, so that ages quickly. */
  private static final Ageing FOLDING = new Ageing(0.5, 100 * MILLIS);

  private static final Ageing BACKGROUND = new Ageing(0.25, 2 * SECONDS);

  /**
   * All but the feed and folding run at this priority. Weights order only one process's work, and
   * this also puts the feed before the queries of other nodes on the same cores.
   */
  private static final int NICE = 5;

  final Pool feed;
  final Pool folding;
  final Pool large;
  final Pool background;
  final Pool io;
  private final Pool bodies;
  private final ClientLoops loops;

  /**
   * A small node has memory for only seconds of rows, so its feed soon waits for a seal. Seals then
   * keep the feed's priority, or other nodes' refusals of that very feed would starve them.
   */
  public Scheduler(int cores, boolean small, Meters meters) {
    loops = new ClientLoops(cores, NICE);
    int threads = Math.max(2, cores);

    var largeShare = new CoreShare(loops::isCrowded, () -> coresFor(LARGE_WEIGHT));
    var foldingShare = new CoreShare(loops::isCrowded, this::foldingCores);
    var backgroundShare = new CoreShare(loops::isCrowded, this::backgroundCores);
    feed = new Pool("foreground", cores, () -> {}, meters);
    folding = new Pool("folding", cores, () -> foldingShare.join(0), meters);
    io = new Pool("io", Math.max(4, cores), () -> {}, meters);
    large = new Pool("heavy", threads, () -> largeShare.join(NICE), meters);
    bodies = new Pool("bodies", Math.ceilDiv(cores, 2), () -> largeShare.join(NICE), meters);
    int backgroundNice = small ? 0 : NICE;
    background =
        new Pool("background", threads, () -> backgroundShare.join(backgroundNice), meters);
  }

  private double foldingCores() {
    return coresFor(FOLDING.of(folding));
  }

  private double backgroundCores() {
    return coresFor(BACKGROUND.of(background));
  }

  private double coresFor(double weight) {
    return loops.count() * weight / (SMALL_WEIGHT + weight);
  }

  /**
   * Puts the optimising compiler behind the queries, for good. That is for a node whose code is
   * quick enough already: a cold one would stay cold for as long as it is overloaded.
   */
  public void putCompilerLast() {
    io.execute(() -> Nice.set("C2 Compiler", 2 * NICE));
  }

  /** The loops for clients' connections. */
  public EventLoopGroup connections() {
    return loops.group;
  }

  /** For parsing and printing that is too long for a loop, but that a feed may wait for. */
  public Executor feed() {
    return feed;
  }

  /** For the largest bodies and replies. They count as large queries, but queue apart from them. */
  public Executor bodies() {
    return bodies;
  }

  QueryLoops queryLoops() {
    return loops;
  }

  void sample() {
    List.of(feed, folding, large, bodies, background, io).forEach(Pool::sample);
  }
}
