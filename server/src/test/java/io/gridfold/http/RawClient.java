package io.gridfold.http;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;

/** A client that sends exactly the bytes that a test gives it. */
public final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final InputStream in;

  RawClient(int port) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  public RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream());
  }

  public RawClient send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
    return this;
  }

  public RawClient get(String path) throws IOException {
    return send("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n");
  }

  /** Sends the head of a CSV write, with more header lines. */
  public RawClient post(String headers) throws IOException {
    return send(
        "POST "
            + TestNode.SPEED
            + "/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\n"
            + headers
            + "\r\n\r\n");
  }

  public RawClient endInput() throws IOException {
    socket.shutdownOutput();
    return this;
  }

  /** Leaves as a killed client does. */
  void reset() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }

  /** Copies all that comes until the server closes. */
  void copyTo(OutputStream out) throws IOException {
    in.transferTo(out);
  }

  /** Reads a reply's head, and its body unless that is a stream. */
  public TestNode.Reply reply() throws IOException {
    int status = Integer.parseInt(line().substring(9, 12));
    var fields = new HashMap<String, List<String>>();
    for (String line = line(); !line.isEmpty(); line = line()) {
      String[] field = line.split(": ", 2);
      fields.put(field[0], List.of(field[1]));
    }
    var headers = java.net.http.HttpHeaders.of(fields, (_, _) -> true);
    return new TestNode.Reply(
        status, headers, in.readNBytes((int) headers.firstValueAsLong("content-length").orElse(0)));
  }

  public String chunk() throws IOException {
    byte[] bytes = in.readNBytes(Integer.parseInt(line(), 16));
    line();
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /** Waits for the server to close, and gives the number of bytes that came before. */
  public long drain() throws IOException {
    return in.transferTo(OutputStream.nullOutputStream());
  }

  private String line() throws IOException {
    var line = new StringBuilder();
    for (int c = in.read(); c != '\n'; c = in.read()) {
      if (c < 0) {
        throw new EOFException();
      }
      line.append((char) c);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
