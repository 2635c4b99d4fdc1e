package io.gridfold.chaos.nemesis;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Api;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareTest {
  @Test
  void anotherServerOnItsPortIsNotTakenForIt(@TempDir Path dir) throws Exception {
    var other = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    other.createContext(
        "/readyz",
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write(new byte[] {'{', '}'});
          exchange.close();
        });
    other.start();
    int port = other.getAddress().getPort();
    try (var history = new History(dir.resolve("record.jsonl.gz"), 0, 0);
        var api = new Api(history, null, null);
        var spare = new Spare(Path.of("false"), dir.resolve("node"), port, "512m", null, history)) {
      String message = assertThrows(IOException.class, () -> spare.start(api)).getMessage();
      assertTrue(message.contains(port + " is in use"), message);
    } finally {
      other.stop(0);
    }
  }
}
