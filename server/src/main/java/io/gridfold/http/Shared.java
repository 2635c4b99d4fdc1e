package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.env.Meters;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one server have in common. Any thread may use it.
 *
 * <p>Work that would delay an event loop goes to one of two pools, so that a backfill or an export
 * does not hold up a feed either.
 */
final class Shared implements AutoCloseable {
  static final int INLINE_BYTES = 16 << 10;
  static final int BULK_BYTES = 512 << 10;

  final ClusterHeader cluster;
  final HttpLimits limits;
  final MemoryBudget memory;
  final HeldBuffers buffers;
  final HttpMeters meters;
  final AtomicInteger connections = new AtomicInteger();
  final AtomicInteger watches = new AtomicInteger();
  final ExecutorService quickPool;
  final ExecutorService bulkPool;

  /** Whether the code is still too cold for clients. */
  volatile boolean warmingUp;

  /** What else keeps this node from serving. */
  volatile @Nullable String obstacle;

  Shared(long memoryBytes, Meters recorder, HttpLimits limits, Service service) {
    cluster = new ClusterHeader(service);
    this.limits = limits;
    memory = new MemoryBudget(memoryBytes);
    buffers = new HeldBuffers(Math.min(memoryBytes / 3, PlatformDependent.maxDirectMemory() / 3));
    meters = new HttpMeters(recorder);
    int cores = Runtime.getRuntime().availableProcessors();
    quickPool = pool("http-quick", cores);
    bulkPool = pool("http-bulk", Math.ceilDiv(cores, 2));
  }

  private ExecutorService pool(String name, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(limits.connections()),
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Where to parse or print so many bytes: null for on the event loop itself. */
  @Nullable Executor poolFor(long bytes) {
    return bytes <= INLINE_BYTES ? null : bytes <= BULK_BYTES ? quickPool : bulkPool;
  }

  @Override
  public void close() {
    quickPool.shutdown();
    bulkPool.shutdown();
  }
}
