package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static io.gridfold.http.TestNode.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.exchange.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsHalfCloseTest {
  private static final String BODY = TestNode.HEADER + "a,1799136000000,1,2,3\n";

  @AutoClose private final TestNode node = new TestNode();
  private SSLContext tls;

  @BeforeEach
  void useTls(@TempDir Path folder) throws Exception {
    tls = node.useTls(folder);
  }

  private RawClient write() throws IOException {
    var socket =
        tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), node.server.port());
    return new RawClient(socket).post("Content-Length: " + BODY.length()).send(BODY);
  }

  @Test
  void aClientThatShutsItsSendingSideIsAnswered() throws Exception {
    node.service.gate = new CompletableFuture<>();
    try (RawClient client = write().endInput()) {
      eventually("the write arrives", () -> node.service.held.size() == 1);
      Thread.sleep(Connection.HALF_CLOSE);
      node.service.gate.complete(null);
      assertEquals(1, client.reply().ok().get("accepted").asInt());
      assertEquals(0, client.drain());
    }
    eventually("it is closed", () -> node.server.openConnections() == 0);
  }

  @Test
  void aShortRecordThatIsNoAlertIsReadAfterTheReply() throws Exception {
    node.service.gate = new CompletableFuture<>();
    try (RawClient client = write().send("GET /healthz HTTP/1.1\r\n").send("\r\n")) {
      eventually("the write arrives", () -> node.service.held.size() == 1);
      Thread.sleep(Connection.HALF_CLOSE);
      node.service.gate.complete(null);
      client.reply().ok();
      client.reply().ok();
    }
  }

  @Test
  void closingStillEndsAWatch() throws Exception {
    try (RawClient client = write()) {
      client.reply().ok();
      assertEquals(200, client.get(SPEED + "/watch?step=1h").reply().status());
      client.endInput();
      eventually("it ends", () -> node.server.openWatches() == 0);
    }
  }
}
