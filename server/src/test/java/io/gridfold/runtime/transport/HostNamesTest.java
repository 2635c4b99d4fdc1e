package io.gridfold.runtime.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class HostNamesTest {
  private static final InetSocketAddress FIRST = new InetSocketAddress("127.0.0.5", 7400);
  private static final InetSocketAddress MOVED = new InetSocketAddress("127.0.0.6", 7400);

  private final Map<String, InetSocketAddress> hosts = new HashMap<>(Map.of("b:7400", FIRST));

  private InetSocketAddress lookUp(String address) {
    if (!hosts.containsKey(address)) {
      throw new IllegalArgumentException("unknown");
    }
    return hosts.get(address);
  }

  @Test
  void theLastAddressStandsUntilThereIsANewOne() {
    var names = new HostNames(this::lookUp, Runnable::run);
    names.prepare("b:7400");
    hosts.clear();
    assertEquals(FIRST, names.resolve("b:7400").join());
    assertThrows(CompletionException.class, () -> names.resolve("c:7400").join());
    hosts.put("b:7400", MOVED);
    assertEquals(MOVED, names.resolve("b:7400").join());
  }

  @Test
  void aNumberIsNotLookedUpAgain() {
    var waiting = new ArrayDeque<Runnable>();
    var names = new HostNames(_ -> FIRST, waiting::add);
    names.prepare("127.0.0.5:7400");
    waiting.remove().run();
    assertEquals(FIRST, names.resolve("127.0.0.5:7400").join());
    assertEquals(0, waiting.size());
  }

  @Test
  void aSilentNameServiceIsAskedOnceAndNotWaitedFor() {
    var waiting = new ArrayDeque<Runnable>();
    var names = new HostNames(this::lookUp, waiting::add);
    names.prepare("b:7400");
    waiting.remove().run();
    assertEquals(FIRST, names.resolve("b:7400").join());
    assertEquals(FIRST, names.resolve("b:7400").join());
    assertEquals(1, waiting.size());
  }
}
