package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.http.text.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A real nginx, with its defaults or with deploy/nginx.conf. */
class ProxyTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final String ROW = "tug,1799136000000,53.5,9.9,4.25\n";
  private static final String REGION =
      "{\"type\":\"Polygon\",\"coordinates\":[[[9,53],[10,53],[10,54],[9,53]]]}";
  private static final String DEFAULTS =
      "server { listen 127.0.0.1:8080; location / { proxy_pass http://127.0.0.1:8402; } }";

  @AutoClose
  private final TestNode node =
      new TestNode(new HttpLimits(99, 9, Duration.ofSeconds(2), LONG, LONG), 256 << 20);

  @TempDir private Path folder;
  private Process nginx;

  private void startProxy(boolean example) throws Exception {
    startProxy(example ? Files.readString(Path.of("../deploy/nginx.conf")) : DEFAULTS);
  }

  private void startProxy(String settings) throws Exception {
    Programs.need("nginx");
    String site =
        settings
            .replace("127.0.0.1:8080", "unix:" + folder.resolve("socket"))
            .replaceAll("127.0.0.1:840([01])\\b", "unix:" + folder.resolve("down") + "$1")
            .replace("127.0.0.1:8402", "127.0.0.1:" + node.server.port());
    var http = new StringBuilder("access_log off;\n");
    for (String use : List.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")) {
      http.append(use).append("_temp_path ").append(use).append(";\n");
    }
    Files.writeString(
        folder.resolve("nginx.conf"),
        "daemon off; master_process off; pid pid; events {} http {" + http + site + "}");
    nginx =
        new ProcessBuilder("nginx", "-p", folder.toString(), "-c", "nginx.conf", "-e", "log")
            .start();
    // The socket's file appears a moment before it takes connections.
    eventually("nginx listens", () -> Files.exists(folder.resolve("pid")));
  }

  @AfterEach
  void stopProxy() throws InterruptedException {
    if (nginx != null) {
      nginx.destroyForcibly().waitFor();
    }
  }

  private ProcessBuilder curl(String path, String... options) {
    var command = new ArrayList<>(List.of("curl", "-fsSN", "-m", "60", "--noproxy", "*"));
    command.addAll(List.of("--unix-socket", "socket", "http://localhost" + path));
    command.addAll(List.of(options));
    return new ProcessBuilder(command).directory(folder.toFile());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamArrivesWholeOrFails(boolean example) throws Exception {
    startProxy(example);
    node.write(ROW).ok();
    node.service.exportRepeats = 5000;
    for (String path : List.of(SPEED + "/readings", "/v1/backup")) {
      node.service.failingPage = -1;
      Programs.output(curl(path, "-o", "whole"));
      assertArrayEquals(node.get(path).bytes(), Files.readAllBytes(folder.resolve("whole")));
      node.service.failingPage = 4000;
      assertNotEquals(0, curl(path, "-o", "part").start().waitFor(), path);
    }
  }

  @Test
  void theExampleNeverPassesAPartOfAnExportOnAsWholeInHttp10() throws Exception {
    startProxy(true);
    node.write(ROW).ok();
    node.service.exportRepeats = 5000;
    node.service.failingPage = 4000;
    assertNotEquals(0, curl(SPEED + "/readings", "--http1.0", "-o", "part").start().waitFor());
    assertTrue(Programs.output(curl(SPEED + "/aggregate", "--http1.0")).contains("4.25"));
  }

  @Test
  void soItDoesWithTheDefaultsOverTls() throws Exception {
    startProxy(DEFAULTS.replace("http:", "https:"));
    node.write(ROW).ok();
    node.service.exportRepeats = 5000;
    byte[] whole = node.get(SPEED + "/readings").bytes();
    node.useTls(folder);

    Programs.output(curl(SPEED + "/readings", "-o", "whole"));
    assertArrayEquals(whole, Files.readAllBytes(folder.resolve("whole")));
    node.service.failingPage = 4000;
    assertNotEquals(0, curl(SPEED + "/readings", "-o", "part").start().waitFor());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuietWatchIsNotHeldBackOrSilent(boolean example) throws Exception {
    startProxy(example);
    node.write(ROW).ok();
    Process watch = curl(SPEED + "/watch?window=5m").start();
    try (BufferedReader lines = watch.inputReader(StandardCharsets.UTF_8)) {
      assertTrue(lines.readLine().contains("\"sum\":4.25"));
      assertEquals("", lines.readLine());
      assertEquals(": keep-alive", lines.readLine());
    } finally {
      watch.destroy();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "PUT"})
  void theExampleSendsAChangePastNodesThatAreDown(String method) throws Exception {
    startProxy(true);
    node.write(ROW).ok();
    String[] options =
        method.equals("PUT")
            ? new String[] {"-XPUT", "--data-binary", "{\"retention\":\"1d\"}"}
            : new String[] {"-XDELETE"};
    String path = method.equals("PUT") ? SPEED + "/retention" : SPEED;
    assertTrue(Programs.output(curl(path, options)).contains("\"cut\""));
  }

  /** The first node takes the request and stays silent, as a paused one does. */
  @ParameterizedTest
  @CsvSource({
    "DELETE," + SPEED,
    "PUT," + SPEED,
    "POST,/v1/nodes/d/drain",
    "POST," + SPEED + "/readings",
    "POST,/write?db=speed"
  })
  void theExampleNeverRepeatsAChangeThatHasReachedANode(String method, String path)
      throws Exception {
    try (var paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      startProxy(
          Files.readString(Path.of("../deploy/nginx.conf"))
              .replace("127.0.0.1:8400", "127.0.0.1:" + paused.getLocalPort())
              .replace("timeout 8s", "timeout 1s")
              .replace(
                  "proxy_http_version 1.1;", "proxy_http_version 1.1; proxy_read_timeout 1s;"));
      node.write(ROW).ok();
      List<String> before = List.copyOf(node.service.calls);
      String status =
          Programs.output(curl(path, "-X" + method, "--no-fail", "-o", "reply", "-w%{http_code}"));
      assertEquals("503", status);
      assertEquals(before, node.service.calls);
    }
  }

  /** The body fits in no socket's buffers, so nginx never gets as far as waiting for the reply. */
  @Test
  void theExampleGivesUpSendingALargeWriteToANodeThatReadsNothing() throws Exception {
    try (var paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      startProxy(
          Files.readString(Path.of("../deploy/nginx.conf"))
              .replace("127.0.0.1:8400", "127.0.0.1:" + paused.getLocalPort())
              .replace("timeout 8s", "timeout 1s"));
      Files.writeString(folder.resolve("rows"), ROW.repeat(800_000));
      assertEquals(
          "503", status("POST", SPEED + "/readings", "-m", "30", "--data-binary", "@rows"));
    }
  }

  @Test
  void theExamplePassesOnAsLongAHeaderAsANodeTakes() throws Exception {
    startProxy(true);
    assertEquals("200", status("GET", "/v1/datasets", "-H", "Cookie: " + "c".repeat(12_000)));
  }

  @Test
  void theExamplePassesOverANodeThatStaysSilent() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxy(
          Files.readString(Path.of("../deploy/nginx.conf"))
              .replace("127.0.0.1:8400", "127.0.0.1:" + paused.getLocalPort()));
      node.write(ROW).ok();
      assertEquals("200", status("GET", SPEED + "/aggregate", "-m", "15"));
      for (int i = 0; i < 3; i++) {
        assertEquals("200", status("PUT", SPEED, "-m", "15"));
      }
    }
  }

  /** The first node takes requests and stays silent, and nginx waits a second for it. */
  private void startProxyBefore(ServerSocket paused) throws Exception {
    startProxy(before(paused).replace("timeout 8s", "timeout 1s"));
    node.write(ROW).ok();
  }

  private static String before(ServerSocket first) throws IOException {
    return Files.readString(Path.of("../deploy/nginx.conf"))
        .replace("127.0.0.1:8400", "127.0.0.1:" + first.getLocalPort());
  }

  private SocketChannel sendWrite(String path) throws IOException {
    String body = TestNode.HEADER + ROW;
    var client = SocketChannel.open(UnixDomainSocketAddress.of(folder.resolve("socket")));
    client.write(
        StandardCharsets.UTF_8.encode(
            "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(path, body.length(), body)));
    return client;
  }

  /** Waits until a request has begun to arrive. */
  private static Socket accept(ServerSocket paused) throws IOException {
    paused.setSoTimeout((int) LONG.toMillis());
    Socket held = paused.accept();
    held.setSoTimeout((int) LONG.toMillis());
    assertNotEquals(-1, held.getInputStream().read());
    return held;
  }

  @Test
  void evenIfItsClientsGiveUpFirst() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxyBefore(paused);
      ProcessBuilder brief = curl(SPEED + "/aggregate", "-m0.5");
      assertEquals(28, brief.start().waitFor(), "curl's status for a time-out");
      Thread.sleep(1500);
      for (int i = 0; i < 4; i++) {
        assertEquals("200", status("PUT", SPEED));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {SPEED + "/readings", "/write?db=speed"})
  void orIfItsOnlyClientIsAWriterThatDoes(String path) throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxy(
          before(paused)
              .replace("timeout 8s", "timeout 1s")
              .replace("max_conns", "fail_timeout=1h max_conns"));
      try (SocketChannel client = sendWrite(path);
          Socket held = accept(paused)) {
        client.shutdownOutput();
        held.getInputStream().readAllBytes();
      }
      for (int i = 0; i < 6; i++) {
        status("GET", "/healthz");
      }
      paused.setSoTimeout(1);
      assertThrows(SocketTimeoutException.class, paused::accept, "it was not passed over");
    }
  }

  /** A deletion may have followed it, and the next node could not tell. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatIsDeclinedLateGoesOnUnlessItIsAbandoned(boolean abandoned) throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxy(
          before(paused)
              .replace("timeout 8s", "timeout 1m")
              .replace("proxy_buffering", "access_log ended; proxy_buffering"));
      try (SocketChannel client = sendWrite(SPEED + "/readings");
          Socket held = accept(paused)) {
        if (abandoned) {
          client.shutdownOutput();
        }
        Thread.sleep(100);
        held.getOutputStream()
            .write(
                "HTTP/1.1 502 No\r\nGridfold-Declined: unready\r\nConnection: close\r\n\r\n"
                    .getBytes(StandardCharsets.UTF_8));
        eventually("nginx ends it", () -> folder.resolve("ended").toFile().length() > 0);
      }
      assertEquals(abandoned ? 404 : 200, node.get(SPEED + "/aggregate").status());
    }
  }

  @Test
  void aSilentNodeHoldsOnlySoManyOfItsConnections() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxy(
          before(paused).replace("timeout 8s", "timeout 1m").replaceAll("conns=\\d+", "conns=1"));
      try (var _ = sendWrite(SPEED + "/readings");
          var _ = accept(paused)) {
        for (int i = 0; i < 6; i++) {
          assertEquals("200", status("GET", "/healthz", "-m", "30"));
        }
      }
    }
  }

  /** The unready node would get whatever overflows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWatchDoesNotCountAmongThem(boolean posted) throws Exception {
    try (var unready = new TestNode()) {
      unready.server.setObstacle("unready");
      startProxy(
          Files.readString(Path.of("../deploy/nginx.conf"))
              .replace("127.0.0.1:8400", "127.0.0.1:" + unready.server.port())
              .replace("timeout 8s", "timeout 1m")
              .replaceAll("conns=\\d+", "conns=1"));
      node.write(ROW).ok();
      String path = SPEED + "/watch?window=5m";
      Process watch = (posted ? curl(path, "--json", REGION) : curl(path)).start();
      try {
        assertTrue(watch.inputReader(StandardCharsets.UTF_8).readLine().contains("4.25"));
        assertEquals("200", status("GET", "/readyz"));
      } finally {
        watch.destroy();
      }
    }
  }

  @Test
  void aStreamGoesOnFromASilentNode() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxyBefore(paused);
      assertEquals("200", status("GET", SPEED + "/readings", "-m", "30"));
    }
  }

  @Test
  void aPostedQueryGoesOnFromASilentNode() throws Exception {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startProxyBefore(paused);
      assertEquals("200", status("POST", SPEED + "/aggregate", "--json", REGION));
    }
  }

  @ParameterizedTest
  @CsvSource({
    SPEED + "/readings, false",
    SPEED + "/watch?window=5m, false",
    SPEED + "/watch?window=5m, true",
    "/v1/backup, false"
  })
  void butItWaitsLongerForAStream(String path, boolean posted) throws Exception {
    startProxy(
        Files.readString(Path.of("../deploy/nginx.conf")).replace("timeout 8s", "timeout 100ms"));
    node.write(ROW).ok();
    node.service.gate = new CompletableFuture<>();
    Process stream = (posted ? curl(path, "--json", REGION) : curl(path)).start();
    try {
      eventually("it arrives", () -> !node.service.held.isEmpty());
      Thread.sleep(500);
      assertEquals(1, node.service.held.size(), "it was sent again");
      node.service.gate.complete(null);
      assertNotEquals(-1, stream.getInputStream().read());
    } finally {
      stream.destroy();
    }
  }

  private String status(String method, String path, String... options) throws Exception {
    var command = curl(path, "-X" + method, "--no-fail", "-o", "reply", "-w%{http_code}");
    command.command().addAll(List.of(options));
    return Programs.output(command);
  }

  private String writeStatus() throws Exception {
    Files.writeString(folder.resolve("rows"), TestNode.HEADER + ROW.repeat(50_000));
    return status(
        "POST", SPEED + "/readings", "-HContent-Type: text/csv", "--data-binary", "@rows");
  }

  /** The first node is down, and the second is cut off from its peers. */
  @ParameterizedTest
  @ValueSource(strings = {"GET", "POST", "PUT"})
  void theExampleSendsNothingToBeDoneToAnUnreadyNode(String method) throws Exception {
    try (var cutOff = new TestNode()) {
      cutOff.service.refusal = new Refusal(Refusal.Reason.UNAVAILABLE, "no majority");
      startProxy(
          Files.readString(Path.of("../deploy/nginx.conf"))
              .replace("127.0.0.1:8401", "127.0.0.1:" + cutOff.server.port()));
      node.write(ROW).ok();
      for (int i = 0; i < 6; i++) {
        assertEquals(
            "200",
            switch (method) {
              case "GET" -> status(method, SPEED + "/aggregate");
              case "POST" -> writeStatus();
              default -> status(method, SPEED);
            });
      }
      assertEquals(List.of(), cutOff.service.calls);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theExampleUsesUnreadyNodesIfThereAreNoOthers(int running) throws Exception {
    String site = Files.readString(Path.of("../deploy/nginx.conf"));
    startProxy(running == 1 ? site : site.replaceAll(":840[01]\\b", ":8402"));
    node.server.setObstacle("unready");
    for (int i = 0; i < 3; i++) {
      assertEquals("200", writeStatus());
      assertEquals("200", status("GET", SPEED + "/aggregate"));
      assertEquals("503", status("GET", "/readyz"));
      assertTrue(Files.readString(folder.resolve("reply")).contains("unready"));
    }
  }

  /** All three addresses lead to the one node, which cannot be reached at first. */
  @ParameterizedTest
  @ValueSource(strings = {"GET", "PUT"})
  void theExampleGives503WhileNoNodeAnswersAndNoLonger(String method) throws Exception {
    Path link = folder.resolve("node");
    startProxy(
        Files.readString(Path.of("../deploy/nginx.conf"))
                .replaceAll("127.0.0.1:840[012]", "unix:" + link)
            + "server { listen unix:%s; location / { proxy_pass http://127.0.0.1:8402; } }"
                .formatted(folder.resolve("relay")));
    node.write(ROW).ok();
    String path = method.equals("GET") ? SPEED + "/aggregate" : SPEED;
    for (int i = 0; i < 2; i++) {
      assertEquals("503", status(method, path));
    }
    Files.createSymbolicLink(link, folder.resolve("relay"));
    assertEquals("200", status(method, path));
  }

  /** As many as a machine may run are down, and come first in both groups. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8, 12})
  void theExampleNeverRunsOutOfStepsAmongManyNodesThatAreDown(int down) throws Exception {
    String site = Files.readString(Path.of("../deploy/nginx.conf"));
    startProxy(site.replaceAll("(  server 127.0.0.1:8400.*\n)", "$1".repeat(down - 1)));
    node.write(ROW).ok();
    assertEquals(down < 9 ? "200" : "503", status("PUT", SPEED));
    assertEquals("200", status("PUT", SPEED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "PUT"})
  void norWhenAllAreDown(String method) throws Exception {
    String site = Files.readString(Path.of("../deploy/nginx.conf"));
    startProxy(site.replaceAll("(  server 127.0.0.1:)840[02](.*\n)", "$1\\8400$2".repeat(3)));
    assertEquals("503", status(method, SPEED));
  }

  @Test
  void norDoesItRepeatOneThatReachedANodeAfterAllHadDeclined() throws Exception {
    try (var paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      startProxy(
          Files.readString(Path.of("../deploy/nginx.conf"))
              .replaceFirst("(?s)(gridfold_any.*?):8400", "$1:" + paused.getLocalPort())
              .replaceAll(":840[01]\\b", ":8402")
              .replace(
                  "proxy_http_version 1.1;", "proxy_http_version 1.1; proxy_read_timeout 1s;"));
      node.server.setObstacle("unready");
      assertEquals("503", status("PUT", SPEED));
      assertEquals(List.of(), node.service.calls);
    }
  }

  /** A 503 leaves a change in doubt. Here all three addresses lead to the one node. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theExampleDoesNotRepeatAChangeThatGot503(boolean ready) throws Exception {
    startProxy(
        Files.readString(Path.of("../deploy/nginx.conf")).replaceAll(":840[01]\\b", ":8402"));
    node.server.setObstacle(ready ? null : "unready");
    node.service.gate =
        CompletableFuture.failedFuture(new Refusal(Refusal.Reason.UNAVAILABLE, "in doubt"));
    assertEquals("503", writeStatus());
    assertTrue(Files.readString(folder.resolve("reply")).contains("in doubt"));
    assertEquals(1, node.counters.get("gridfold_http_unavailable_total"));
  }

  @Test
  void theExampleTakesALargeWriteFromItsOwnPagePastNodesThatAreDown() throws Exception {
    startProxy(true);
    Files.writeString(folder.resolve("rows"), TestNode.HEADER + ROW.repeat(100_000));
    String reply =
        Programs.output(
            curl(
                SPEED + "/readings",
                "-HContent-Type: text/csv",
                "-HOrigin: http://localhost",
                "--data-binary",
                "@rows"));
    assertEquals(100_000, Json.MAPPER.readTree(reply).get("accepted").asInt());
  }
}
