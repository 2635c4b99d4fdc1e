import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Deque;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Connections to one node. It never repeats a request, so the record has every attempt. */
final class Http {
  /** The status is 0 for no whole reply, and -1 if nothing was sent. The body then says why. */
  record Response(int status, Map<String, String> headers, String body) {}

  private record Connection(Socket socket, InputStream in) {}

  private final InetSocketAddress address;
  private final String host;
  private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();

  Http(String hostAndPort) {
    String[] parts = hostAndPort.split(":");
    host = hostAndPort;
    address = new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
  }

  Response call(String method, String path, String headers, String body, int timeoutMs) {
    Connection connection = idle.pollFirst();
    Socket socket = connection == null ? new Socket() : connection.socket();
    int failure = -1;
    try {
      if (connection == null) {
        socket.connect(address, timeoutMs);
        socket.setTcpNoDelay(true);
        connection = new Connection(socket, new BufferedInputStream(socket.getInputStream()));
      }
      failure = 0;
      socket.setSoTimeout(timeoutMs);
      String length = method.equals("GET") ? "" : "Content-Length: " + body.length() + "\r\n";
      String head = method + " " + path + " HTTP/1.1\r\nHost: " + host + "\r\n" + headers + length;
      socket.getOutputStream().write((head + "\r\n" + body).getBytes(ISO_8859_1));
      Response response = read(connection.in());
      if ("close".equals(response.headers().get("connection"))) {
        socket.close();
      } else {
        idle.addFirst(connection);
      }
      return response;
    } catch (IOException e) {
      close(socket);
      // The others are probably dead too, and each would leave one more write in doubt.
      while ((connection = idle.pollFirst()) != null) {
        close(connection.socket());
      }
      return new Response(failure, Map.of(), e.getClass().getSimpleName());
    }
  }

  private static Response read(InputStream in) throws IOException {
    int status = Integer.parseInt(line(in), 9, 12, 10);
    Map<String, String> headers = new HashMap<>();
    for (String line = line(in); !line.isEmpty(); line = line(in)) {
      int colon = line.indexOf(':');
      headers.put(line.substring(0, colon).toLowerCase(Locale.ROOT), line.substring(colon + 2));
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    if (headers.containsKey("transfer-encoding")) {
      int size;
      do {
        size = Integer.parseInt(line(in), 16);
        body.write(bytes(in, size));
        line(in);
      } while (size > 0);
    } else {
      body.write(bytes(in, Integer.parseInt(headers.getOrDefault("content-length", "0"))));
    }
    return new Response(status, headers, body.toString(ISO_8859_1));
  }

  private static byte[] bytes(InputStream in, int size) throws IOException {
    byte[] bytes = in.readNBytes(size);
    if (bytes.length < size) {
      throw new EOFException();
    }
    return bytes;
  }

  private static String line(InputStream in) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int c = in.read(); c != '\n'; c = in.read()) {
      if (c < 0) {
        throw new EOFException();
      }
      line.append((char) c);
    }
    return line.substring(0, line.length() - 1);
  }

  private static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // Nothing more is sent on it.
    }
  }
}
