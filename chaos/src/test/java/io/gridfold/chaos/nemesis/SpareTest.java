package io.gridfold.chaos.nemesis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Api;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareTest {
  @Test
  void anExitFailsItAndIsRecordedWithItsStatusAndLog(@TempDir Path dir) throws Exception {
    Path launcher = Files.writeString(dir.resolve("launcher"), "#!/bin/sh\necho no heap\nexit 3\n");
    assertTrue(launcher.toFile().setExecutable(true));
    Path record = dir.resolve("record.jsonl.gz");
    String exit = "spare ended unasked, with status 3; see " + dir.resolve("spare.log");
    int port;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    try (var history = new History(record, 0, 0);
        var api = new Api(history, null, null)) {
      var spare = new Spare(launcher, dir.resolve("node"), port, "512m", null, history);
      assertEquals(exit, assertThrows(IOException.class, () -> spare.start(api)).getMessage());
      assertEquals(exit, assertThrows(IOException.class, spare::close).getMessage());
    }
    assertEquals("no heap\n", Files.readString(dir.resolve("spare.log")));
    assertEquals(
        List.of(Promise.NODES_STAY_UP + exit),
        History.read(record).stream()
            .flatMap(event ->
                Stream.ofNullable(
                    event instanceof Event.Incident one ? one.promise() + one.text() : null))
            .toList());
  }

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
