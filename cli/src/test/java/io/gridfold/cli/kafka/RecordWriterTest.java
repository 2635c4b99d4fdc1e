package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.reading.RowsBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RecordWriterTest {
  /** While the tokens are being changed, one node may refuse what the next allows. */
  @Test
  void aRefusalOfTheTokenMakesNoRowBad() throws IOException {
    var writes = new AtomicInteger();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          boolean refuses =
              exchange.getRequestMethod().equals("POST") && writes.getAndIncrement() == 0;
          String reply =
              refuses
                  ? "{'error':{'message':'this needs a token with the right to write'}}"
                  : "{'accepted':0,'cut':7}";
          exchange.sendResponseHeaders(refuses ? 403 : 200, reply.length());
          exchange.getResponseBody().write(reply.replace('\'', '"').getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    try (var writer = new RecordWriter(Gridfold.at(List.of(url)).build(), "speed")) {
      var rows = new RowsBuilder(1);
      rows.add("car", 1_700_000_000_000L, 1, 2, 3);
      writer.add(rows.build());
      assertEquals(403, assertThrows(GridfoldException.class, writer::flush).status());
    } finally {
      node.stop(0);
    }
  }
}
