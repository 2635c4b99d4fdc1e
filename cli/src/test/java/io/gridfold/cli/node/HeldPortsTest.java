package io.gridfold.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class HeldPortsTest {
  /** Of so many ports that were each let go at once, some would come twice. */
  @Test
  void theKernelGivesAHeldPortToNobodyElse() throws IOException {
    try (var held = new HeldPorts()) {
      var ports = new HashSet<Integer>();
      for (int i = 0; i < 500; i++) {
        ports.add(held.take());
      }
      assertEquals(500, ports.size());
    }
  }

  @Test
  void oneNodeCanListenOnIt() throws IOException {
    try (var held = new HeldPorts();
        var first = new ServerSocket();
        var second = new ServerSocket()) {
      var address = new InetSocketAddress(InetAddress.ofLiteral(StandIn.HOST), held.take());
      first.bind(address);
      assertThrows(BindException.class, () -> second.bind(address));
    }
  }
}
