package io.gridfold.http.exchange;

import io.gridfold.admission.FairWork;
import io.gridfold.admission.LargeReads;
import io.gridfold.api.Service;
import io.gridfold.env.Meters;
import io.gridfold.http.client.Account;
import io.gridfold.http.client.Audit;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.ConnectionLimit;
import io.gridfold.http.client.Grant;
import io.gridfold.http.client.HeldBuffers;
import io.gridfold.http.client.MemoryBudget;
import io.gridfold.http.client.RateLimit;
import io.gridfold.http.socket.AddressLines;
import io.gridfold.http.socket.HttpLimits;
import io.netty.channel.Channel;
import io.netty.util.internal.PlatformDependent;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What the connections of one server have in common. Any thread may use it. */
public final class ServerState {
  public static final int INLINE_BYTES = 16 << 10;

  /** So much is parsed or printed in about half a millisecond, which is not worth two hand-offs. */
  static final int LOOP_BYTES = 128 << 10;

  public static final int BULK_BYTES = 512 << 10;

  final ClusterHeader cluster;
  public final Readiness readiness;
  public final HttpLimits limits;
  public final MemoryBudget memory;
  final HeldBuffers buffers;
  public final HttpMeters meters;
  public final Audit audit;
  final Account stranger;
  public final AtomicInteger connections = new AtomicInteger();
  final ConnectionLimit connectionLimit;
  final AddressLines<Channel> arrivals = new AddressLines<>();
  public final WatchLimit watches;
  public final RateLimit strangersRate =
      new RateLimit(HttpLimits.STRANGERS_REQUESTS_A_SECOND, System.nanoTime());

  /** For adding up tallies. They queue apart, so that no write waits behind its own client's. */
  final FairWork longWork;

  /** The requests that tally rows, from their arrival until they have been added up. */
  final LargeReads tallying;

  private final FairWork quickWork;
  private final FairWork bulkWork;

  public ServerState(HttpSettings settings, Meters recorder, HttpLimits limits, Service service) {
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
    tallying = new LargeReads(System::nanoTime, cores);
    quickWork = new FairWork(settings.quickWork(), cores);
    bulkWork = new FairWork(settings.bulkWork(), cores);
  }

  /** Where to parse or print so many bytes: null for on the event loop itself. */
  public @Nullable Executor poolFor(Client client, long bytes) {
    return bytes <= LOOP_BYTES ? null : (bytes <= BULK_BYTES ? quickWork : bulkWork).of(client);
  }
}
