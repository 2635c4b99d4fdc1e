package io.gridfold.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.cli.node.MadeUpRequests.Request;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class MadeUpLoadTest {
  private static final int HANGS_UP = 0;

  @Test
  void aFoundingOutlastsWhatAStarvedStandInDoes() throws Exception {
    var replies = new ConcurrentLinkedQueue<>(List.of(HANGS_UP, 408, 503, 429, 400, 200));
    var standIn =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(StandIn.HOST), 0), 0);
    standIn.createContext(
        "/",
        exchange -> {
          try (exchange) {
            int status = replies.remove();
            if (status != HANGS_UP) {
              exchange.sendResponseHeaders(status, -1);
            }
          }
        });
    standIn.start();
    try {
      var founding = new Request("/v1/bootstrap", "application/json", "");
      MadeUpLoad.insist(standIn.getAddress().getPort(), null, "", founding);
      assertEquals(List.of(200), List.copyOf(replies));
    } finally {
      standIn.stop(0);
    }
  }
}
