package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Meters;
import io.gridfold.runtime.transport.PeerNetwork;
import io.gridfold.runtime.transport.PeerSettings;
import io.gridfold.runtime.transport.PeerThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/** Builds the outside world of a node process. Its threads run until the process ends. */
public final class RealEnv {
  private static final int HEAVY_NICE = 4;
  private static final int BACKGROUND_NICE = 5;
  private static final long SAMPLE_NANOS = 250 * MILLIS;

  /** A file's mapping, and with it a deleted file's room, is freed only by a collection. */
  private static final long COLLECT_NANOS = 20 * SECONDS;

  private RealEnv() {}

  /** Starts the threads and opens the peer port. */
  public static Env start(Path folder, int cores, PeerSettings peers, Meters meters)
      throws IOException {
    var main = new NettyLoop("main");
    var foreground = new Pool("foreground", cores, 0, meters);
    var heavy = new Pool("heavy", Math.max(1, cores / 2), HEAVY_NICE, meters);
    var background = new Pool("background", Math.max(2, cores), BACKGROUND_NICE, meters);
    var io = new Pool("io", Math.max(4, cores), 0, meters);
    var threads = new PeerThreads(main, new NettyLoop("bulk"), new Pool("resolver", 2, 0, meters));
    var network = new PeerNetwork(peers, threads, meters);
    var pools = List.of(foreground, heavy, background, io);
    main.every(SAMPLE_NANOS, () -> pools.forEach(Pool::sample));
    watchDelay(
        main, meters.timer("gridfold_loop_delay_seconds", "How late the main loop runs a timer"));
    new NettyLoop("collector").every(COLLECT_NANOS, System::gc);
    return new Env(
        main,
        new NettyLoop("consensus"),
        foreground,
        heavy,
        background,
        io,
        network,
        new FileDisk(folder),
        new SplittableRandom(new SecureRandom().nextLong()),
        InstantSource.system(),
        meters);
  }

  private static void watchDelay(Loop loop, LongConsumer delay) {
    long due = loop.nanoTime() + SAMPLE_NANOS;
    loop.schedule(
        SAMPLE_NANOS,
        () -> {
          delay.accept(loop.nanoTime() - due);
          watchDelay(loop, delay);
        });
  }
}
