package io.gridfold.http.exchange;

import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import io.gridfold.http.MemoryService;
import io.gridfold.http.TestNode;
import io.gridfold.http.client.Client;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.socket.AcceptAll;
import io.gridfold.http.socket.AddressLines;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.runtime.HalfOpenEpoll;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** New TLS connections take turns by their addresses. */
class GreetingsTest {
  private static final InetAddress FLOOD = InetAddress.ofLiteral("127.0.0.9");
  private static final InetAddress OTHER = InetAddress.ofLiteral("127.0.0.1");
  private static final long LATER = AddressLines.PATIENCE_NANOS + 1;

  private final AddressLines<String> arrivals = new AddressLines<>();

  /** The crowd is also past the limit on sockets, so most of it waits for others to close. */
  @Test
  void aConnectionOvertakesACrowdInTheBacklogAndAllAreGreeted() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, HalfOpenEpoll.newFactory());
    Duration minute = Duration.ofMinutes(1);
    var limits = new HttpLimits(10, 5, minute, minute, minute);
    var shared =
        new ServerState(
            TestNode.settings(loops, Tokens.NONE, 1 << 20),
            Meters.NONE,
            limits,
            new MemoryService());
    var greeted = new CopyOnWriteArrayList<Channel>();
    try {
      Channel listener =
          new ServerBootstrap()
              .group(loops)
              .channel(EpollServerSocketChannel.class)
              .option(ChannelOption.AUTO_READ, false)
              .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptAll())
              .handler(new Greetings(shared))
              .childOption(ChannelOption.AUTO_READ, false)
              .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      greeted.add(channel);
                    }
                  })
              .bind(OTHER, 0)
              .sync()
              .channel();
      int port = ((InetSocketAddress) listener.localAddress()).getPort();
      for (int i = 0; i <= 400; i++) {
        new Socket(OTHER, port, i < 400 ? FLOOD : OTHER, 0).close();
      }
      listener.config().setAutoRead(true);
      eventually("the node is full", () -> greeted.size() >= limits.sockets());
      Thread.sleep(100);
      assertEquals(limits.sockets(), greeted.size());
      assertEquals(OTHER, Client.unknown(greeted.get(1)).address());
      List.copyOf(greeted).forEach(channel -> channel.close().syncUninterruptibly());
      eventually("all are greeted", () -> greeted.size() == 401);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private void crowd(int connections) {
    for (int i = 0; i < connections; i++) {
      assertTrue(arrivals.offer(FLOOD, "flood", 0));
    }
  }

  @Test
  void onlyALastingFloodIsTurnedAway() {
    crowd(AddressLines.MOST / 2 - 1);
    assertTrue(arrivals.offer(FLOOD, "flood", LATER));
    crowd(1);
    assertFalse(arrivals.offer(FLOOD, "flood", LATER));
    assertTrue(arrivals.offer(OTHER, "other", LATER));
    assertTrue(arrivals.offer(OTHER, "other", 3 * LATER));
  }

  /** Each millisecond it greets one and accepts up to twenty, unless its room is full. */
  @Test
  void aFloodFromHundredsOfAddressesLeavesRoomForOthers() {
    int sent = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      for (int i = 0; i < 20 && arrivals.size() < AddressLines.MOST; i++) {
        arrivals.offer(numbered(sent++ % 211), "flood", nowNanos);
      }
      assertTrue(millis < 1_500 || arrivals.size() < AddressLines.MOST, "full at " + millis);
      arrivals.take(nowNanos);
    }
  }

  @Test
  void manyAddressesThatStillAwaitTheirTurnAreNotTurnedAway() {
    for (int i = 0; i < 4_000; i++) {
      assertTrue(arrivals.offer(numbered(i % 1_000), "feed", i / 1_000 * LATER));
    }
  }

  private static InetAddress numbered(int number) {
    return InetAddress.ofLiteral("127.1." + number / 256 + "." + number % 256);
  }

  @Test
  void aCrowdThatHasShownATokenIsNot() {
    crowd(AddressLines.MOST / 2);
    arrivals.vouchFor(FLOOD);
    assertTrue(arrivals.offer(FLOOD, "feed", LATER));
  }
}
