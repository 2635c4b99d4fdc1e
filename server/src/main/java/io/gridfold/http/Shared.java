package io.gridfold.http;

import io.gridfold.api.Service;
import io.gridfold.env.Meters;
import io.netty.channel.Channel;
import io.netty.util.internal.PlatformDependent;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What the connections of one server have in common. Any thread may use it. */
final class Shared {
  static final int INLINE_BYTES = 16 << 10;

  /** So much is parsed or printed in about half a millisecond, which is not worth two hand-offs. */
  static final int LOOP_BYTES = 128 << 10;

  static final int BULK_BYTES = 512 << 10;

  final ClusterHeader cluster;
  final Readiness readiness;
  final HttpLimits limits;
  final MemoryBudget memory;
  final HeldBuffers buffers;
  final HttpMeters meters;
  final Audit audit;
  final Account stranger;
  final AtomicInteger connections = new AtomicInteger();
  final ConnectionLimit connectionLimit;
  final AddressLines<Channel> arrivals = new AddressLines<>();
  final WatchLimit watches;
  final RateLimit strangersRate =
      new RateLimit(HttpLimits.STRANGERS_REQUESTS_A_SECOND, System.nanoTime());

  /** For adding up tallies. They queue apart, so that no write waits behind its own client's. */
  final FairWork longWork;

  private final FairWork quickWork;
  private final FairWork bulkWork;

  Shared(HttpSettings settings, Meters recorder, HttpLimits limits, Service service) {
    cluster = new ClusterHeader(service);
    readiness = new Readiness(service);
    this.limits = limits;
    long memoryBytes = settings.memoryBytes();
    memory = new MemoryBudget(memoryBytes);
    buffers = new HeldBuffers(Math.min(memoryBytes / 3, PlatformDependent.maxDirectMemory() / 3));
    connectionLimit = new ConnectionLimit(limits.connections());
    watches = new WatchLimit(limits.watches(), memoryBytes);
    meters = new HttpMeters(recorder);
    audit = new Audit(recorder, settings.log());
    stranger = new Account(Set.of(), Grant.UNLIMITED, null, audit.of(Audit.UNKNOWN));
    int cores = Runtime.getRuntime().availableProcessors();
    // Two that shared a thread would both be late.
    longWork = new FairWork(settings.bulkWork(), Math.ceilDiv(cores, 2));
    quickWork = new FairWork(settings.quickWork(), cores);
    bulkWork = new FairWork(settings.bulkWork(), cores);
  }

  /** Where to parse or print so many bytes: null for on the event loop itself. */
  @Nullable Executor poolFor(Client client, long bytes) {
    return bytes <= LOOP_BYTES ? null : (bytes <= BULK_BYTES ? quickWork : bulkWork).of(client);
  }
}
