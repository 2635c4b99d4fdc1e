package io.gridfold.cli.limits;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;

/**
 * A request, byte for byte.
 *
 * @param expected its status on a node that has the time for it
 */
record Ask(String what, int expected, String head, byte[] body) {
  /** The status is 0 if the node closed the connection instead. */
  record Reply(int status, String start) {
    boolean isPassing() {
      return status == 0 || status == 429 || status == 503;
    }
  }

  static Ask of(String what, int expected, String request) {
    return of(what, expected, request, "", new byte[0]);
  }

  static Ask of(String what, int expected, String request, String type, String body) {
    return of(what, expected, request, "Content-Type: " + type + "\r\n", body.getBytes(UTF_8));
  }

  static Ask of(String what, int expected, String request, String headers, byte[] body) {
    String head =
        "%s HTTP/1.1\r\n%sContent-Length: %d\r\n".formatted(request, headers, body.length);
    return new Ask(what, expected, head, body);
  }

  /** Sends the head and so much of the body. */
  Socket open(String url, String lastHeader, int bodyBytes) throws IOException {
    var socket = new Socket(URI.create(url).getHost(), URI.create(url).getPort());
    try {
      socket.setSoTimeout(120_000);
      socket.getOutputStream().write((head + lastHeader + "\r\n").getBytes(UTF_8));
      socket.getOutputStream().write(body, 0, bodyBytes);
      return socket;
    } catch (IOException broken) {
      socket.close();
      throw broken;
    }
  }

  /** Sends it all, and reads the whole reply. */
  Reply send(String url) throws IOException {
    try (Socket socket = open(url, "Connection: close\r\n", body.length)) {
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      int bodyAt = Math.max(0, reply.indexOf("\r\n\r\n"));
      return new Reply(
          statusOf(reply), reply.substring(bodyAt, Math.min(reply.length(), bodyAt + 400)).strip());
    } catch (SocketException closed) {
      return new Reply(0, closed.toString());
    }
  }

  static int statusOn(Socket socket) throws IOException {
    String line =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    return statusOf(line == null ? "" : line);
  }

  private static int statusOf(String reply) {
    return reply.length() < 12 ? 0 : Integer.parseInt(reply.substring(9, 12));
  }

  @Override
  public String toString() {
    return what;
  }
}
