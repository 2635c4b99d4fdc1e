package io.gridfold.cli.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridfold.env.Tuning;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link WarmUp}'s requests over one connection, and discards the replies. A library's
 * client would take the compilers' time from the node's own code. One thread uses it.
 */
final class LoopbackClient implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  private static final String LENGTH = "content-length:";

  /** A GET if it has no body. */
  record Request(String path, String type, String body) {
    static Request get(String path) {
      return new Request(path, "", "");
    }
  }

  private record Line(Socket socket, InputStream in) {}

  private final int port;
  private final String token;
  private @Nullable Line line;

  LoopbackClient(int port, String token) {
    this.port = port;
    this.token = token;
  }

  /** Whether the reply was a success. */
  boolean send(Request request) {
    try {
      Line open = line == null ? connect() : line;
      open.socket.getOutputStream().write(text(request).getBytes(US_ASCII));
      return skipReply(open.in);
    } catch (IOException _) {
      close();
      return false;
    }
  }

  private Line connect() throws IOException {
    var socket = new Socket(InetAddress.ofLiteral(HOST), port);
    line = new Line(socket, new BufferedInputStream(socket.getInputStream()));
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) (Tuning.REQUEST_NANOS / Tuning.MILLIS));
    return line;
  }

  private String text(Request request) {
    String rest = " HTTP/1.1\r\nHost: " + HOST + "\r\nAuthorization: Bearer " + token + "\r\n";
    if (request.body.isEmpty()) {
      return "GET " + request.path + rest + "\r\n";
    }
    return "POST "
        + request.path
        + rest
        + "Content-Type: "
        + request.type
        + "\r\nContent-Length: "
        + request.body.length()
        + "\r\n\r\n"
        + request.body;
  }

  private static boolean skipReply(InputStream in) throws IOException {
    boolean success = readLine(in).contains(" 200 ");
    int length = -1;
    for (String header = readLine(in); !header.isEmpty(); header = readLine(in)) {
      if (header.toLowerCase(Locale.ROOT).startsWith(LENGTH)) {
        length = Integer.parseInt(header.substring(LENGTH.length()).strip());
      }
    }
    if (length >= 0) {
      in.skipNBytes(length);
      return success;
    }
    int chunk;
    do {
      chunk = Integer.parseInt(readLine(in), 16);
      in.skipNBytes(chunk + 2L);
    } while (chunk > 0);
    return success;
  }

  private static String readLine(InputStream in) throws IOException {
    var text = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      text.append((char) next);
    }
    return text.toString().strip();
  }

  @Override
  public void close() {
    try {
      if (line != null) {
        line.socket.close();
      }
    } catch (IOException _) {
      // It is being thrown away.
    }
    line = null;
  }
}
