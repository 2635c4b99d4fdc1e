package io.gridfold.runtime.transport;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks peers' addresses up, and goes by the last answer while the name service has none. The
 * greeting shows who is really there. Any thread may call.
 */
final class HostNames {
  private static final Logger LOG = LoggerFactory.getLogger(HostNames.class);

  /** A name service that is down often says nothing, for longer than a write may take. */
  private static final int TIMEOUT_MILLIS = 500;

  private final Function<String, InetSocketAddress> lookUp;
  private final Executor resolver;
  private final Map<String, CompletableFuture<InetSocketAddress>> asked = new ConcurrentHashMap<>();
  private final Map<String, InetSocketAddress> last = new ConcurrentHashMap<>();
  private final Set<String> failing = ConcurrentHashMap.newKeySet();

  /** {@code lookUp} may block, and throws if the host is unknown. */
  HostNames(Function<String, InetSocketAddress> lookUp, Executor resolver) {
    this.lookUp = lookUp;
    this.resolver = resolver;
  }

  CompletableFuture<InetSocketAddress> resolve(String address) {
    InetSocketAddress known = last.get(address);
    if (known != null
        && known.getAddress().getHostAddress().equals(HostPort.parse(address).host())) {
      return CompletableFuture.completedFuture(known);
    }
    CompletableFuture<InetSocketAddress> answer =
        asked.compute(
            address,
            (_, earlier) ->
                earlier == null || earlier.isDone()
                    ? CompletableFuture.supplyAsync(() -> ask(address), resolver)
                    : earlier);
    if (known == null) {
      return answer;
    }
    return answer
        .copy()
        .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(failure -> {
          if (failing.add(address)) {
            LOG.warn(
                "Cannot look up {}: {}. This node uses its last address, {}.",
                address,
                failure instanceof TimeoutException
                    ? "the name service is slow"
                    : PeerConnection.describe(failure),
                known.getAddress().getHostAddress());
          }
          return known;
        });
  }

  /** Learns an address while that is possible, for a peer that so far has done the dialling. */
  void prepare(String address) {
    if (!last.containsKey(address)) {
      var _ = resolve(address);
    }
  }

  private InetSocketAddress ask(String address) {
    InetSocketAddress found = lookUp.apply(address);
    last.put(address, found);
    if (failing.remove(address)) {
      LOG.info("Looked up {} again.", address);
    }
    return found;
  }
}
