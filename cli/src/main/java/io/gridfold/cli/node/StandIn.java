package io.gridfold.cli.node;

import io.gridfold.api.Service;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.identity.Contacts;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import java.util.List;
import java.util.Map;

/** A cluster of one node within this process, in which a rehearsal stores its readings. */
final class StandIn {
  /** Its name in the log, and its folder's. */
  static final String NAME = "stand-in";

  private static final long MEMORY_BYTES = 64 << 20;

  /** So small that a few seconds split, seal and trim. */
  private static final Map<String, String> THRESHOLDS =
      Map.of(
          "election", "100ms",
          "checkpoint", "1s",
          "retile", "1s",
          "snapshot-every", "200",
          "tile-rows-per-second", "5000",
          "log-file-bytes", "1m");

  private StandIn() {}

  /** It runs for as long as its environment does. */
  static Service start(Env env) {
    var self = new NodeId(NAME);
    var config =
        new NodeConfig(
            self, "", "", "", null, "", 1, new Contacts(Map.of(self, ""), List.of()), List.of());
    var thresholds = Thresholds.of(MEMORY_BYTES, MEMORY_BYTES / 8, THRESHOLDS);
    var node = new Node(env, config, thresholds.tuning(), thresholds.store());
    node.start();
    var _ = node.service().bootstrap();
    return node.service();
  }
}
