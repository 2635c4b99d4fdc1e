package io.gridfold.http.text;

import java.util.List;

/** The paths by which a balancer or a monitor asks how the node is. */
public final class Probes {
  private static final List<String> PROBES = List.of("/healthz", "/readyz", "/metrics");

  private Probes() {}

  /**
   * Probes are answered past the limit on connections, and are not counted as clients' requests.
   */
  public static boolean isProbe(String uri) {
    int query = uri.indexOf('?');
    return PROBES.contains(query < 0 ? uri : uri.substring(0, query));
  }
}
