package io.gridfold.tile.follow;

import io.gridfold.env.Env;
import io.gridfold.env.Pacer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Hands small pieces of work to the foreground pool a few at a time. A cut brings each tile a few
 * rows, and waking a thread for them costs as much as adding them. Owned by the main loop.
 */
public final class Bundler {
  /** Adding this many bytes of rows takes about half a millisecond. */
  private static final int BUNDLE_BYTES = 96 << 10;

  private final Env env;
  private final Pacer flusher;
  private List<Supplier<Runnable>> bundle = new ArrayList<>();
  private long bundleBytes;

  public Bundler(Env env) {
    this.env = env;
    flusher = new Pacer(env.loop(), () -> 0, this::flush);
  }

  /** Does the work off the main loop, and then runs its result on it. */
  void offload(long bytes, Supplier<Runnable> work) {
    bundle.add(work);
    bundleBytes += bytes;
    if (bundleBytes >= BUNDLE_BYTES) {
      flush();
    } else {
      flusher.soon();
    }
  }

  private void flush() {
    if (bundle.isEmpty()) {
      return;
    }
    List<Supplier<Runnable>> works = bundle;
    env.queryLoops().load().chargeFeed(bundleBytes, 0);
    bundle = new ArrayList<>();
    bundleBytes = 0;
    env.loop()
        .offload(
            env.queryLoops().load().asFeed(env.foreground()),
            () -> works.stream().map(Supplier::get).toList(),
            results -> results.forEach(Runnable::run));
  }
}
