package io.gridfold.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandInListenerTest {
  @Test
  void strangersGetOnlyAFewOfTheNodesFiles() throws Exception {
    var loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var settings =
        new HttpSettings(
            "127.0.0.1",
            0,
            loop,
            NioServerSocketChannel.class,
            Runnable::run,
            Runnable::run,
            null,
            Tokens.NONE,
            Origins.of(List.of()),
            Meters.NONE,
            () -> "",
            _ -> {},
            8 << 20,
            null);
    var strangers = new ArrayList<Socket>();
    try (var server = HttpServer.startForStandIn(settings, new MemoryService())) {
      for (int i = 0; i < 100; i++) {
        strangers.add(new Socket(settings.host(), server.port()));
        // The loop looks at its listener before it runs a delayed task.
        int open = loop.schedule(server::openConnections, 1, MILLISECONDS).get();
        assertTrue(open < 56, open + " sockets are open");
      }
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
      var _ = loop.shutdownGracefully();
    }
  }
}
