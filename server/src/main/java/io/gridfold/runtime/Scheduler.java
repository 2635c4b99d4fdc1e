package io.gridfold.runtime;

import io.gridfold.env.Meters;
import io.gridfold.env.QueryLoops;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A node's real threads, under the {@link SharePolicy}. They run until the process ends, and any
 * thread may call.
 */
public final class Scheduler {
  final SharePolicy<Pool> pools;
  private final SearchThreads loops;
  private final EventLoopGroup sockets;

  public Scheduler(int cores, boolean small, Meters meters) {
    loops = new SearchThreads(cores, SharePolicy.NICE);
    sockets =
        new MultiThreadIoEventLoopGroup(
            cores, new DefaultThreadFactory("http", true), HalfOpenEpoll.newFactory());
    // A thread inherits the priority of the one that starts it, so they start here.
    sockets.forEach(loop -> loop.execute(() -> {}));
    StandInThreads.adopt(sockets);
    pools = new SharePolicy<>(loops, small, System::nanoTime, new RealPools(meters));
  }

  private record RealPools(Meters meters) implements SharePolicy.Pools<Pool> {
    @Override
    public Pool start(String name, int threads, int nice, @Nullable CoreShare share) {
      Runnable onStart =
          () -> {
            if (share != null) {
              Nice.set(nice);
              share.join();
            }
          };
      return new Pool(name, threads, onStart, meters);
    }
  }

  /** The loops for clients' connections. They never search, and have the feed's priority. */
  public EventLoopGroup connections() {
    return sockets;
  }

  /** For parsing and printing that is too long for a loop, but that a feed may wait for. */
  public Executor feed() {
    return pools.feed;
  }

  /** For the largest bodies and replies. They count as large queries, but queue apart from them. */
  public Executor bodies() {
    return pools.bodies;
  }

  QueryLoops queryLoops() {
    return loops;
  }

  void sample() {
    List.of(
            pools.feed,
            pools.folding,
            pools.large,
            pools.bodies,
            pools.catchUp,
            pools.background,
            pools.io)
        .forEach(Pool::sample);
  }
}
