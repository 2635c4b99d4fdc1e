package io.gridfold.runtime.transport;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** An address, written {@code host:port} or {@code [ipv6]:port}. */
public record HostPort(String host, int port) {
  private static final Pattern FORM = Pattern.compile("(?:\\[(.+)]|([^:\\s/]+)):(\\d{1,5})");

  public HostPort {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("a port must be 1 to 65535, but got " + port);
    }
  }

  public static HostPort parse(String text) {
    var parts = FORM.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException("expected host:port, but got '" + text + "'");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return new HostPort(host, Integer.parseInt(parts.group(3)));
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() {
    var address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("no address is known for the host '" + host + "'");
    }
    return address;
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
