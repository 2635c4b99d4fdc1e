package io.gridfold.cli.node;

import io.gridfold.env.NodeId;
import io.gridfold.http.exchange.Origins;
import io.gridfold.identity.Contacts;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.node.Assurances;
import io.gridfold.node.NodeConfig;
import io.gridfold.runtime.transport.HostPort;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's options. Each is also a key of its config file. */
final class NodeOptions {
  /** A node that is overloaded for good must still become ready. */
  private static final Duration LONGEST_WARM_UP = Duration.ofSeconds(40);

  @Option(names = "--name", description = "The node's name, which it keeps for life.")
  String name = "";

  @Option(names = "--dir", description = "The folder for its data.")
  Path dir = Path.of("");

  @Option(
      names = "--founders",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "The cluster's first three nodes, or its only one, with their peer ports.")
  Map<String, String> founders = new LinkedHashMap<>();

  @Option(
      names = "--seed",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "The peer port of a node through which this one joins, or with which a lone founder grows.")
  List<String> seeds = new ArrayList<>();

  @Option(names = "--cluster", description = "A name that all its nodes share. Default: gridfold.")
  String cluster = "gridfold";

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Where to listen. Default: loopback.")
  String bind = "127.0.0.1";

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "Where others reach this node. Default: as --bind.")
  @Nullable String advertise;

  @Option(names = "--port", description = "The port for HTTP. Default: 8400.")
  int port = 8400;

  @Option(names = "--peer-port", description = "The port for other nodes. Default: 7400.")
  int peerPort = 7400;

  @Option(
      names = "--machine",
      description =
          "Replicas span machines. Default: the host's name, shared by nodes on one kernel.")
  @Nullable String machine;

  @Option(names = "--zone", description = "Replicas also span zones, where nodes name them.")
  String zone = "";

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "For the whole process, as in 512m. Default: most of the machine's, 13g at most.")
  @Nullable String memoryReadByLauncher;

  @Option(names = "--cores", paramLabel = "LIST", description = "Pins it to cores, as in 0-3.")
  @Nullable String coresReadByLauncher;

  @Option(
      names = "--security",
      paramLabel = "DIR",
      description = "This node's folder from 'gridfold init'. Turns on TLS and tokens.")
  @Nullable Path security;

  /**
   * Spares the making of secrets. It is off because anyone who reaches the node could then read or
   * delete everything, so use it only for a trial on a private network. See
   * journal/a-short-manual.md.
   */
  @Option(names = "--insecure", description = "Listen beyond loopback with no TLS and no tokens.")
  boolean insecure;

  /**
   * Shows streets under the readings. It is off because each browser then tells a third party where
   * it looks, so set it once you have a provider that you may use. See journal/a-short-manual.md.
   */
  @Option(names = "--base-map", paramLabel = "URL", description = "Map tiles, with {z}/{x}/{y}.")
  @Nullable String baseMap;

  /**
   * Lets a dashboard on another site do without a proxy. It is empty because, without tokens, such
   * a page may do everything, so name only sites that you run. See journal/a-short-manual.md.
   */
  @Option(
      names = "--allow-origin",
      split = ",",
      paramLabel = "ORIGIN",
      description = "Lets this site's pages call the API, as in https://dispatch.example.")
  List<String> origins = new ArrayList<>();

  @Option(
      names = "--peer-address",
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "Dial this peer here, whatever it advertises.")
  Map<String, String> peerAddresses = new LinkedHashMap<>();

  /**
   * Ends the wait for a voter. It is empty because that wait is what makes an old disk safe, so
   * name one only if it is lost and cannot be started empty. See journal/a-ledger-of-two.md.
   */
  @Option(
      names = "--absent",
      split = ",",
      paramLabel = "NAME",
      description = "Do not wait for this ledger member, which is lost for good. May lose data.")
  List<String> absent = new ArrayList<>();

  /**
   * Lets two members of three serve again after a power cut that the third does not outlive, and a
   * lone node after any reboot. It is off because a folder that has gone back can then answer
   * wrongly, so set it only if no node is ever restored from an image. See
   * journal/trusted-disks.md.
   */
  @Option(
      names = "--trust-disks",
      description =
          "After a reboot, do without silent members. Never restore this node from an image.")
  boolean trustsDisks;

  /**
   * Spares a lone node the operator's step after each reboot. It is off because the cluster can
   * then never grow, so set it if one node is all you will need. See
   * journal/a-lone-founder-asks.md.
   */
  @Option(
      names = "--stay-alone",
      description =
          "A lone node starts by itself after a reboot, and can never grow into a cluster.")
  boolean staysAlone;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "The longest to stay unready while its code is compiled: up to 40s, or off.")
  @Nullable String warmUp;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Changes a threshold.")
  Map<String, String> thresholds = new LinkedHashMap<>();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Lines of 'key = value', for any option or threshold. The command line wins.")
  @Nullable Path config;

  /** Fails with the first thing that is missing, malformed or unsafe. */
  void check() {
    require(!name.isEmpty() && !dir.toString().isEmpty(), "a node needs --name and --dir");
    require(
        !founders.isEmpty() || !seeds.isEmpty(),
        "give --founders, for a cluster's first nodes, or --seed, to join one");
    require(
        founders.size() != 2 && founders.size() <= 3,
        "--founders takes three nodes, or one for development, but got " + founders.size());
    require(
        !staysAlone
            || (seeds.isEmpty()
                && founders.size() == 1
                && addresses(founders).containsKey(new NodeId(name))),
        "--stay-alone is for a node that is its only founder, and has no --seed");
    require(port != peerPort, "--port and --peer-port must differ");
    require(!absent.contains(name), "--absent names other nodes, not this one");
    require(security == null || !insecure, "give --security or --insecure, not both");
    Names.check(name);
    Names.check(cluster);
    var _ = warmUpTime();
    var _ = Origins.of(origins);
    var address = peerBind().getAddress();
    require(
        address.isLoopbackAddress() || security != null || insecure,
        "beyond loopback a node needs TLS and tokens. Make them with 'gridfold init' and give"
            + " --security, or give --insecure to let anyone who reaches it read and change all");
    require(
        advertise != null || !address.isAnyLocalAddress(),
        "--bind " + bind + " needs --advertise, the host at which others reach this node");
  }

  InetSocketAddress peerBind() {
    return new HostPort(bind, peerPort).resolve();
  }

  Duration warmUpTime() {
    return warmUp == null ? LONGEST_WARM_UP : parseWarmUp(warmUp);
  }

  private static Duration parseWarmUp(String text) {
    try {
      Duration time = Duration.ofMillis(text.equals("off") ? 0 : Units.MILLIS.parse(text));
      require(time.compareTo(LONGEST_WARM_UP) <= 0, "too long");
      return time;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "--warm-up takes 'off', or a time of up to 40s, but got '" + text + "'", e);
    }
  }

  NodeConfig toNodeConfig(int cores, long memoryMib) throws IOException {
    String host = advertise == null ? bind : advertise;
    String address = new HostPort(host, peerPort).toString();
    var kernel = new NodeInfo.Kernel(readKernel("hostname"), readKernel("random/boot_id"));
    List<String> otherSeeds =
        seeds.stream()
            .map(seed -> HostPort.parse(seed).toString())
            .filter(seed -> !seed.equals(address))
            .toList();
    return new NodeConfig(
        new NodeId(name),
        address,
        (security == null ? "http://" : "https://") + new HostPort(host, port),
        machine == null ? kernel.hostName() : machine,
        machine == null ? kernel : null,
        zone,
        cores,
        readShare(memoryMib),
        new Contacts(addresses(founders), otherSeeds),
        new Assurances(
            absent.stream().map(lost -> new NodeId(Names.check(lost.strip()))).toList(),
            trustsDisks,
            staysAlone));
  }

  /** The JVM's own count will not do, since the launcher lowers it for a small node. */
  private static NodeInfo.@Nullable MachineShare readShare(long memoryMib) throws IOException {
    var status = new Properties();
    try (var in = Files.newInputStream(Path.of("/proc/self/status"))) {
      status.load(in);
    }
    return status.getProperty("Cpus_allowed_list") instanceof String list
            && status.getProperty("Cpus_allowed") instanceof String mask
        ? new NodeInfo.MachineShare(
            list, new BigInteger(mask.replace(",", ""), 16).bitCount(), memoryMib)
        : null;
  }

  private static String readKernel(String value) throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel", value)).strip();
  }

  static Map<NodeId, String> addresses(Map<String, String> given) {
    var addresses = new TreeMap<NodeId, String>();
    given.forEach((node, address) ->
        addresses.put(new NodeId(Names.check(node.strip())), HostPort.parse(address).toString()));
    return addresses;
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }
}
