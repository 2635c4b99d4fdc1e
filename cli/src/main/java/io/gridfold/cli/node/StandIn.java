package io.gridfold.cli.node;

import static java.util.Map.entry;

import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.http.HttpServer;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.gridfold.identity.Contacts;
import io.gridfold.node.Assurances;
import io.gridfold.node.Node;
import io.gridfold.node.NodeConfig;
import io.gridfold.runtime.PrometheusMeters;
import io.gridfold.runtime.RealEnv;
import io.gridfold.runtime.Scheduler;
import io.gridfold.runtime.transport.HostPort;
import io.gridfold.runtime.transport.PeerSettings;
import io.gridfold.runtime.transport.PeerTls;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The private cluster on which a process warms up. Compiled code is bound to the classes and
 * branches that it has seen, so these are real nodes on real sockets and files, with sizes so small
 * that seconds do what minutes would. They share nothing with the real node but the code.
 */
final class StandIn {
  static final String HOST = "127.0.0.1";

  /** The fourth makes sure that some tiles are elsewhere. */
  private static final int NODES = 4;

  private static final int FOUNDERS = 3;
  private static final int CORES = 2;

  /** The least with which a node acts as a large one. The made-up feed takes little of it. */
  private static final long MEMORY_BYTES = 260 << 20;

  /** It is soon full, so that files are searched too. */
  private static final long HOT_BYTES = 4 << 20;

  private static final long QUEUE_BYTES = 8 << 20;

  /** The time-outs are long, since the real node may take every core. */
  private static final Map<String, String> THRESHOLDS =
      Map.ofEntries(
          entry("election", "1s"),
          entry("down", "1m"),
          entry("behind", "1s"),
          entry("checkpoint", "3s"),
          entry("retile", "2s"),
          entry("snapshot-every", "500"),
          entry("tile-rows-per-second", "5000"),
          entry("log-file-bytes", "2m"),
          entry("bin-rows", "4096"),
          entry("tail-rows", "4096"),
          entry("slab-rows", "16384"),
          entry("segment-rows", "32768"),
          entry("cache-bytes", "8m"));

  /** The real node's, so that a stand-in lets in no stranger either. */
  record Security(SslContext clients, PeerTls peers) {}

  final @Nullable Security security;
  final String token = UUID.randomUUID().toString();

  private final Path folder;
  private final String cluster = UUID.randomUUID().toString();

  StandIn(Path folder, @Nullable Security security) {
    this.folder = folder;
    this.security = security;
  }

  /** Call it on one of the stand-in's threads. It gives the nodes' ports for clients. */
  List<Integer> start() throws IOException {
    try (var held = new HeldPorts()) {
      var addresses = new ArrayList<String>();
      while (addresses.size() < NODES) {
        addresses.add(new HostPort(HOST, held.take()).toString());
      }
      return start(addresses);
    }
  }

  private List<Integer> start(List<String> addresses) throws IOException {
    var founders = new HashMap<NodeId, String>();
    for (int node = 0; node < FOUNDERS; node++) {
      founders.put(name(node), addresses.get(node));
    }
    var ports = new ArrayList<Integer>();
    for (int node = 0; node < NODES; node++) {
      var contacts =
          node < FOUNDERS
              ? new Contacts(founders, List.of())
              : new Contacts(Map.of(), addresses.subList(0, 1));
      ports.add(start(name(node), addresses.get(node), contacts));
    }
    return ports;
  }

  private static NodeId name(int node) {
    return new NodeId("stand-in-" + node);
  }

  private int start(NodeId self, String address, Contacts contacts) throws IOException {
    var meters = new PrometheusMeters();
    var scheduler = new Scheduler(CORES, false, meters);
    var peers =
        new PeerSettings(
            cluster,
            self,
            HostPort.parse(address).resolve(),
            address,
            contacts.founders(),
            Map.of(),
            Node.messageTypes(),
            QUEUE_BYTES,
            security == null ? null : security.peers());
    Env env = RealEnv.startStandIn(folder.resolve(self.name()), scheduler, peers, meters);
    var config =
        new NodeConfig(
            self,
            address,
            "http://" + HOST,
            self.name(),
            null,
            "",
            CORES,
            null,
            contacts,
            new Assurances(List.of(), false, false));
    var thresholds = Thresholds.of(MEMORY_BYTES, HOT_BYTES, THRESHOLDS);
    var node = new Node(env, config, thresholds.tuning(), thresholds.store());
    var http =
        new HttpSettings(
            HOST,
            0,
            scheduler.connections(),
            EpollServerSocketChannel.class,
            scheduler.feed(),
            scheduler.bodies(),
            security == null ? null : security.clients(),
            security == null ? Tokens.NONE : Tokens.parse(List.of("admin " + token)),
            Origins.of(List.of()),
            meters,
            meters::text,
            _ -> {},
            4 * QUEUE_BYTES,
            null);
    int port = HttpServer.startForStandIn(http, node.service()).port();
    node.start();
    return port;
  }
}
