package io.gridfold.store;

import io.gridfold.reading.Box;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An old hour, or day, that a store would regroup. It waits to be told whether to rewrite it, or to
 * take the segments that another replica has written. Any thread may call it.
 */
public final class DueHour {
  /** Some regrouped segments of another replica. */
  public interface Offer {
    /** That of {@link Checkpoint#regroupedIn}. */
    byte[] manifest();

    /**
     * Writes and syncs each file under a new name in a folder, unless that name is empty. It then
     * says whether all are whole, and touches the folder no more. It must not block.
     */
    void fetch(String folder, List<String> names, Consumer<Boolean> ended);
  }

  record Leave(List<Offer> offers, boolean toRewrite) {}

  public final Box times;

  private final Job job;
  private final AtomicReference<@Nullable Leave> leave = new AtomicReference<>();
  private volatile boolean over;

  /** Whether an offer had other rows than the store. Its disk job owns this. */
  boolean refused;

  /** Whether the files of an offer did not all come. The same job owns this. */
  boolean brokeOff;

  DueHour(Box times, Job job) {
    this.times = times;
    this.job = job;
  }

  /** Hours, and days, count from 1970. */
  public long number() {
    return times.fromMillis() / MergePolicy.span(times);
  }

  /** Whether it has been regrouped, or the store wants that no more. */
  public boolean isOver() {
    return over;
  }

  /**
   * Lets the store begin once, if it can now. It takes the first offer that has something new, or
   * else rewrites the hour if it may. It does that first if a fetch has broken off before, and in
   * any case once it has refused an offer.
   */
  public void proceed(List<Offer> offers, boolean mayRewrite) {
    leave.set(new Leave(offers, mayRewrite));
    job.run();
  }

  @Nullable Leave takeLeave() {
    return leave.getAndSet(null);
  }

  void end() {
    over = true;
  }
}
