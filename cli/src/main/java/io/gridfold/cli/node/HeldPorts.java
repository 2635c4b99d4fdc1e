package io.gridfold.cli.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports of the loopback for nodes that must know each other's before they listen. Each stays bound
 * until this is closed, so the kernel gives it to no socket that asks for any port. A node can
 * still listen on it, since both allow its reuse. One thread uses it.
 */
final class HeldPorts implements AutoCloseable {
  private final List<Socket> holders = new ArrayList<>();

  int take() throws IOException {
    var holder = new Socket();
    holders.add(holder);
    holder.setReuseAddress(true);
    holder.bind(new InetSocketAddress(InetAddress.ofLiteral(StandIn.HOST), 0));
    return holder.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    for (Socket holder : holders) {
      holder.close();
    }
  }
}
