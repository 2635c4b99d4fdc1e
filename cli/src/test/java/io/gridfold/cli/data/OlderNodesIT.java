package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.cli.fixture.Gridfold;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node before 0.6.0 names its cluster, but no protocol. */
class OlderNodesIT {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"delete speed --yes", "import --dataset=speed a.csv", "backup --to=new"})
  void aCommandRefusesThemBeforeItAsksForAnything(String words) throws Exception {
    Files.writeString(dir.resolve("a.csv"), Samples.csv(0, 1));
    Set<String> paths = ConcurrentHashMap.newKeySet();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            paths.add(exchange.getRequestURI().getPath());
            exchange.getResponseHeaders().add("Gridfold-Cluster", "c1");
            exchange.sendResponseHeaders(200, -1);
          }
        });
    node.start();
    try {
      ProcessBuilder command = Gridfold.command().directory(dir.toFile());
      command.command().addAll(List.of(words.split(" ", -1)));
      command.command().add("--url=http://127.0.0.1:" + node.getAddress().getPort());
      Gridfold.Result result = Gridfold.run(command, "");
      assertEquals(1, result.status(), result.err());
      assertTrue(result.err().contains("runs a release before 0.6.0"), result.err());
      assertEquals(Set.of("/readyz"), paths);
    } finally {
      node.stop(0);
    }
  }
}
