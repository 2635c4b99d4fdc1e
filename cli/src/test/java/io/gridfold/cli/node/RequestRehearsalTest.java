package io.gridfold.cli.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestRehearsalTest {
  private static final Duration AMPLE = Duration.ofMinutes(10);

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  /** What has reached the node's service, its metrics or its log. */
  private final Set<String> seen = ConcurrentHashMap.newKeySet();

  @AfterEach
  void stopLoops() {
    var _ = loops.shutdownGracefully();
  }

  @Test
  void everyRequestIsServedAndTheNodeIsOnlyRead() throws InterruptedException {
    assertTrue(rehearse(completedFuture(null), AMPLE));
    assertEquals(Set.of("datasets", "aggregate"), seen);
  }

  @Test
  void aRefusalOnlyEndsIt() throws InterruptedException {
    var refusal = new Refusal(Refusal.Reason.UNAVAILABLE, "no majority");
    assertFalse(rehearse(CompletableFuture.failedFuture(refusal), AMPLE));
    assertTrue(seen.contains("aggregate"));
  }

  @Test
  void soDoesItsDeadline() throws InterruptedException {
    assertFalse(rehearse(new CompletableFuture<>(), Duration.ofMillis(300)));
  }

  @Test
  void aStrayClientIsRefused() {
    Service service = MadeUpService.create();
    assertThrows(Refusal.class, () -> service.write("speed", null));
    assertThrows(Refusal.class, () -> service.aggregate("speed", List.of()));
    assertThrows(Refusal.class, service::isReady);
  }

  private boolean rehearse(CompletableFuture<?> answer, Duration longest)
      throws InterruptedException {
    var catalog = new Service.Catalog(1, List.of(new Service.DatasetInfo("speed", 0, 0)));
    Object node =
        Proxy.newProxyInstance(
            Service.class.getClassLoader(),
            new Class<?>[] {Service.class},
            (_, method, _) -> {
              seen.add(method.getName());
              return method.getName().equals("datasets") ? completedFuture(catalog) : answer;
            });
    var settings =
        new HttpSettings(
            "127.0.0.1",
            0,
            loops,
            NioServerSocketChannel.class,
            Runnable::run,
            Runnable::run,
            null,
            Tokens.NONE,
            Origins.of(List.of()),
            (name, _) -> _ -> seen.add(name),
            () -> "",
            seen::add,
            64 << 20,
            null);
    return RequestRehearsal.run(settings, (Service) node, longest);
  }
}
