package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.load.Pause;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A loopback proxy for each ordered pair of nodes. Blocking a direction holds back that direction's
 * bytes on every connection between the two, whichever of them dialled, as a cut cable would. Any
 * thread may call it.
 */
final class Links implements Closeable {
  private record Way(int from, int to) {}

  private final Set<Way> blocked = ConcurrentHashMap.newKeySet();
  private final Set<Closeable> open = ConcurrentHashMap.newKeySet();
  private final Set<Socket> held = ConcurrentHashMap.newKeySet();

  /** Listens on {@code port} for node {@code from}, and leads to node {@code to}. */
  void add(int from, int to, int port, int targetPort) throws IOException {
    var listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
    open.add(listener);
    spawn(() -> {
      try {
        while (true) {
          Socket caller = listener.accept();
          spawn(() -> connect(caller, new Way(from, to), targetPort));
        }
      } catch (IOException _) {
        open.remove(listener);
      }
    });
  }

  void block(int from, int to) {
    blocked.add(new Way(from, to));
  }

  /**
   * Opens every direction. Held bytes arrive late, or with {@code drop} their connections break.
   */
  void heal(boolean drop) {
    if (drop) {
      held.forEach(this::discard);
    }
    blocked.clear();
  }

  /** Virtual threads would queue behind the clients' work, and delay the nodes' messages. */
  private static void spawn(Runnable task) {
    Thread.ofPlatform().daemon().start(task);
  }

  private void connect(Socket caller, Way way, int targetPort) {
    open.add(caller);
    try {
      var callee = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      open.add(callee);
      spawn(() -> pump(callee, caller, new Way(way.to, way.from)));
      pump(caller, callee, way);
    } catch (IOException _) {
      discard(caller);
    }
  }

  private void pump(Socket source, Socket sink, Way way) {
    byte[] buffer = new byte[1 << 16];
    try {
      sink.setTcpNoDelay(true);
      InputStream in = source.getInputStream();
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        awaitOpen(way, sink);
        sink.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // A broken connection is passed on below, like a closed one.
    }
    awaitOpen(way, sink);
    discard(source);
    discard(sink);
  }

  private void awaitOpen(Way way, Socket sink) {
    while (blocked.contains(way)) {
      held.add(sink);
      Pause.millis(20);
    }
    held.remove(sink);
  }

  private void discard(Closeable socket) {
    open.remove(socket);
    try {
      socket.close();
    } catch (IOException _) {
      // It is being thrown away.
    }
  }

  @Override
  public void close() {
    open.forEach(this::discard);
    blocked.clear();
  }
}
