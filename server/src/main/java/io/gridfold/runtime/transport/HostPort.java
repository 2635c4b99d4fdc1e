package io.gridfold.runtime.transport;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/** An address, written {@code host:port} or {@code [ipv6]:port}. */
public record HostPort(String host, int port) {
  private static final Pattern FORM = Pattern.compile("(?:\\[(.+)]|([^:\\s/]+)):(\\d{1,5})");

  public HostPort {
    host = withoutBrackets(host);
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("a port must be 1 to 65535, but got " + port);
    }
  }

  /** People write an IPv6 address with the brackets that it has in a URL. */
  public static String withoutBrackets(String host) {
    return host.replaceFirst("^\\[(.+)]$", "$1");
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
