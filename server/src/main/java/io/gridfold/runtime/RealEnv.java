package io.gridfold.runtime;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.Env;
import io.gridfold.env.Meters;
import io.gridfold.env.Voucher;
import io.gridfold.runtime.transport.PeerNetwork;
import io.gridfold.runtime.transport.PeerSettings;
import io.gridfold.runtime.transport.PeerThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the outside world of a node process. Its threads run until the process ends. */
public final class RealEnv {

  private static final Logger LOG = LoggerFactory.getLogger(RealEnv.class);
  private static final long SAMPLE_NANOS = 500 * MILLIS;

  /** The addresses of a mapping are freed only by a collection. */
  private static final long COLLECT_NANOS = 20 * SECONDS;

  private static final long COPY_VOUCHER_NANOS = 5 * SECONDS;

  private RealEnv() {}

  /**
   * Starts the threads and opens the peer port.
   *
   * @param clusterId the one that the folder names, or 0
   * @param lone whether the options name no other node
   */
  public static Env start(
      Path folder,
      long clusterId,
      boolean lone,
      Scheduler scheduler,
      PeerSettings peers,
      Meters meters)
      throws IOException {
    new NettyLoop("collector").every(COLLECT_NANOS, MappingRoom::collectIfAny);
    return start(
        new FileDisk(folder),
        () -> voucherOf(folder, clusterId, lone, peers),
        scheduler,
        peers,
        meters);
  }

  /** The same for a node among {@link StandInThreads}, of which nothing outlasts the process. */
  public static Env startStandIn(
      Path folder, Scheduler scheduler, PeerSettings peers, Meters meters) throws IOException {
    return start(FileDisk.forScratch(folder), Voucher::onHeap, scheduler, peers, meters);
  }

  private interface VoucherSource {
    Voucher open() throws IOException;
  }

  private static Env start(
      FileDisk disk, VoucherSource voucher, Scheduler scheduler, PeerSettings peers, Meters meters)
      throws IOException {
    var main = new NettyLoop("main");
    var resolver = new Pool("resolver", 2, () -> {}, meters);
    var threads = new PeerThreads(main, new NettyLoop("bulk"), resolver);
    var network = new PeerNetwork(peers, threads, meters);

    sample(
        main,
        scheduler,
        meters.timer("gridfold_loop_delay_seconds", "How late the main loop runs a timer"));
    return new Env(
        main,
        new NettyLoop("consensus"),
        scheduler.pools.feed,
        scheduler.pools.folding,
        scheduler.pools.large,
        scheduler.pools.catchUp,
        scheduler.pools.background,
        scheduler.pools.io,
        network,
        disk,
        voucher.open(),
        new SplittableRandom(new SecureRandom().nextLong()),
        InstantSource.system(),
        meters,
        scheduler.queryLoops());
  }

  private static Voucher voucherOf(Path folder, long clusterId, boolean lone, PeerSettings peers)
      throws IOException {
    String owner = FolderLock.owner(peers.self().toString(), peers.cluster());
    Voucher voucher = VoucherFile.of(folder, owner, peers.advertised(), lone);
    if (System.getProperty("gridfold.cache") instanceof String cache) {
      var copy = new VoucherCopy(voucher, Path.of(cache), folder, owner, peers.advertised());
      copy.load(clusterId);
      new NettyLoop("voucher").every(COPY_VOUCHER_NANOS, copy::save);
      return copy;
    }
    if (!"off".equals(System.getenv("GRIDFOLD_CACHE"))) {
      LOG.warn(
          "This node can keep no copy of its voucher, so after a reboot an old or unmounted volume may go unnoticed. Set GRIDFOLD_CACHE to a folder that only its user may write to.");
    }
    return voucher;
  }

  private static void sample(NettyLoop loop, Scheduler scheduler, LongConsumer delay) {
    long due = loop.nanoTime() + loop.nanosUntilNext(SAMPLE_NANOS);
    loop.schedule(
        due - loop.nanoTime(),
        () -> {
          delay.accept(loop.nanoTime() - due);
          scheduler.sample();
          sample(loop, scheduler, delay);
        });
  }
}
