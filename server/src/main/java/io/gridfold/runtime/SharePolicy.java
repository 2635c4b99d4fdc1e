package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.QueryLoops;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's cores among five classes of work. The {@link Scheduler} applies it to real
 * threads, and the simulation to its own. Any thread may call.
 *
 * <p>The feed never gives way: it parses, slices and applies. The others take what it leaves. While
 * small queries wait for a core, large queries, folding and background work are held to their
 * weights beside them. Otherwise they run freely. They have threads of their own, since they block
 * on the disk. Catching up shares the weight of large queries but queues apart, so it always ends.
 *
 * @param <P> a pool of threads
 */
public final class SharePolicy<P> {
  /** Where the threads come from. */
  public interface Pools<P> {
    /** Starts a pool at a priority of the kernel's. One without a share never gives way. */
    P start(String name, int threads, int nice, @Nullable CoreShare share);

    /** How long ago the pool's oldest unfinished task was queued. */
    long oldestNanos(P pool);
  }

  /**
   * All but the feed and folding run at this priority. Weights order only one process's work, and
   * this also puts the feed before the queries of other nodes on the same cores.
   */
  public static final int NICE = 5;

  /**
   * The priority of catching up, and of the optimising compiler once the node's code is quick
   * enough.
   */
  public static final int LAST_NICE = 2 * NICE;

  private static final double SMALL_WEIGHT = 8;
  private static final double LARGE_WEIGHT = 4;

  /** A weight that rises by 1 each time its pool's oldest task has aged by so much. */
  private record Ageing(double weight, long nanos) {
    double after(long ageNanos) {
      return Math.min(SMALL_WEIGHT, weight + (double) ageNanos / (double) nanos);
    }
  }

  /** Searches get slower while rows wait to be folded, so that ages quickly. */
  private static final Ageing FOLDING = new Ageing(0.5, 100 * MILLIS);

  private static final Ageing BACKGROUND = new Ageing(0.25, 2 * SECONDS);

  public final P feed;
  public final P folding;
  public final P large;
  public final P bodies;
  public final P catchUp;
  public final P background;
  public final P io;

  private final QueryLoops loops;
  private final LongSupplier clock;
  private final Pools<P> pools;

  /**
   * A small node has memory for only seconds of rows, so its feed soon waits for a seal. Seals then
   * keep the feed's priority, or other nodes' refusals of that very feed would starve them.
   *
   * @param loops one for each core, at {@link #NICE}
   */
  public SharePolicy(QueryLoops loops, boolean small, LongSupplier clock, Pools<P> pools) {
    this.loops = loops;
    this.clock = clock;
    this.pools = pools;
    int cores = loops.count();
    int threads = Math.max(2, cores);
    CoreShare largeShare = share(() -> LARGE_WEIGHT);
    feed = pools.start("foreground", cores, 0, null);
    folding = pools.start("folding", cores, 0, share(this::foldingWeight));
    io = pools.start("io", Math.max(4, cores), 0, null);
    large = pools.start("heavy", threads, NICE, largeShare);
    bodies = pools.start("bodies", Math.ceilDiv(cores, 2), NICE, largeShare);
    catchUp = pools.start("catch_up", cores, LAST_NICE, largeShare);
    background =
        pools.start("background", threads, small ? 0 : NICE, share(this::backgroundWeight));
  }

  private double foldingWeight() {
    return FOLDING.after(pools.oldestNanos(folding));
  }

  private double backgroundWeight() {
    return BACKGROUND.after(pools.oldestNanos(background));
  }

  private CoreShare share(DoubleSupplier weight) {
    return new CoreShare(clock, loops::isCrowded, () -> coresFor(weight.getAsDouble()));
  }

  private double coresFor(double weight) {
    return loops.count() * weight / (SMALL_WEIGHT + weight);
  }
}
