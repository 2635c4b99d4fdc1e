package io.gridfold.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.gridfold.cli.node.MadeUpRequests.Request;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a {@link StandIn}. A full HTTP client would take seconds of the compilers' time
 * for itself, so this reads only what a node sends. An interrupt closes it. One thread uses it.
 */
final class MadeUpClient implements AutoCloseable {
  private static final String LENGTH = "content-length: ";
  private static final int STATUS_AT = "HTTP/1.1 ".length();

  /** What different kinds of client add. */
  private static final List<String> EXTRAS =
      List.of("", "", "User-Agent: made-up\r\nAccept: */*\r\n", "Gridfold-Homes: 1\r\n");

  private final Socket socket;
  private final BufferedReader replies;
  private final String headers;

  MadeUpClient(int port, @Nullable SSLSocketFactory tls, String token) throws IOException {
    Socket plain =
        SocketChannel.open(new InetSocketAddress(InetAddress.ofLiteral(StandIn.HOST), port))
            .socket();
    plain.setTcpNoDelay(true);
    socket = tls == null ? plain : tls.createSocket(plain, StandIn.HOST, port, true);
    replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    headers =
        (" HTTP/1.1\r\nhost: " + StandIn.HOST + ":" + port + "\r\n")
            + (tls == null ? "" : "authorization: Bearer " + token + "\r\n")
            + EXTRAS.get(ThreadLocalRandom.current().nextInt(EXTRAS.size()));
  }

  /** Reads the whole reply, and gives its status. */
  int send(Request request) throws IOException {
    String text =
        request.type().isEmpty()
            ? "GET " + request.path() + headers + "\r\n"
            : ("POST " + request.path() + headers + "content-type: " + request.type())
                + ("\r\n" + LENGTH + request.body().length() + "\r\n\r\n" + request.body());
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    int status = Integer.parseInt(line(), STATUS_AT, STATUS_AT + 3, 10);
    long length = -1;
    for (String header = line(); !header.isEmpty(); header = line()) {
      if (header.regionMatches(true, 0, LENGTH, 0, LENGTH.length())) {
        length = Long.parseLong(header.substring(LENGTH.length()));
      }
    }
    if (length >= 0) {
      var _ = replies.skip(length);
    } else {
      skipChunks();
    }
    return status;
  }

  private void skipChunks() throws IOException {
    long length;
    do {
      length = Long.parseLong(line(), 16);
      var _ = replies.skip(length);
      var _ = line();
    } while (length > 0);
  }

  private String line() throws IOException {
    if (replies.readLine() instanceof String line) {
      return line;
    }
    throw new EOFException();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
