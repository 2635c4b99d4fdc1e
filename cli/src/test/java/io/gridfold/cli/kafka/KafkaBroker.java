package io.gridfold.cli.kafka;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.plain.PlainLoginModule;

/** A real Kafka broker on loopback, in a process of its own so that a test can kill it. */
final class KafkaBroker implements AutoCloseable {
  static final String UNSIGNED_TOKEN =
      OAuthBearerLoginModule.class.getName() + " required unsecuredLoginStringClaim_sub=\"ann\";";

  private final int port = Gridfold.freePorts(4);
  private final String clusterId;
  private final Path dir;
  private final Path config;
  private Process process;

  KafkaBroker(Path dir) throws Exception {
    this(dir, _ -> "", "");
  }

  /**
   * Also listens for mutual TLS, and for SASL over TLS with the user ann and the password pw, or an
   * unsigned token.
   */
  static KafkaBroker secured(Path dir, Path keyAndCertificate, Path authority) throws Exception {
    return new KafkaBroker(
        dir,
        own -> ",SSL://" + own.tlsAddress() + ",SASL_SSL://" + own.saslAddress(),
        """
        ssl.keystore.type=PEM
        ssl.keystore.location=%s
        ssl.truststore.type=PEM
        ssl.truststore.location=%s
        ssl.client.auth=required
        sasl.enabled.mechanisms=PLAIN,OAUTHBEARER
        listener.name.sasl_ssl.oauthbearer.sasl.jaas.config=%s
        listener.name.sasl_ssl.plain.sasl.jaas.config=%s required user_ann="pw";
        """
            .formatted(
                keyAndCertificate, authority, UNSIGNED_TOKEN, PlainLoginModule.class.getName()));
  }

  /** Also listens for the user ann with the password pw, who may do only what she is allowed. */
  static KafkaBroker withRights(Path dir) throws Exception {
    return new KafkaBroker(
        dir,
        own -> ",SASL_PLAINTEXT://" + own.saslAddress(),
        """
        sasl.enabled.mechanisms=PLAIN
        listener.name.sasl_plaintext.plain.sasl.jaas.config=%s required user_ann="pw";
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        super.users=User:ANONYMOUS
        """
            .formatted(PlainLoginModule.class.getName()));
  }

  private KafkaBroker(Path dir, Function<KafkaBroker, String> listeners, String settings)
      throws Exception {
    String more = listeners.apply(this);
    this.dir = Files.createDirectories(dir);
    config =
        Files.writeString(
            dir.resolve("server.properties"),
            """
            node.id=1
            process.roles=broker,controller
            listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d%4$s
            listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL,SASL_PLAINTEXT:SASL_PLAINTEXT
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%2$d
            log.dirs=%3$s/data
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            group.initial.rebalance.delay.ms=0
            group.min.session.timeout.ms=1000
            group.consumer.min.session.timeout.ms=1000
            group.consumer.session.timeout.ms=8000
            group.consumer.min.heartbeat.interval.ms=100
            group.consumer.heartbeat.interval.ms=500
            broker.heartbeat.interval.ms=500
            broker.session.timeout.ms=3000
            log.cleaner.backoff.ms=500
            log.cleaner.dedupe.buffer.size=2097152
            """
                    .formatted(port, port + 1, dir, more)
                + settings);
    clusterId = Uuid.randomUuid().toString();
    formatAndStart();
  }

  /** A further broker of the first one's cluster, which stays its only controller. */
  KafkaBroker(Path dir, KafkaBroker first, int id, String... settings) throws Exception {
    this.dir = Files.createDirectories(dir);
    String own =
        """
        node.id=%d
        process.roles=broker
        listeners=PLAINTEXT://%s
        log.dirs=%s/data
        """
                .formatted(id, address(), dir)
            + String.join("\n", settings);
    config =
        Files.writeString(dir.resolve("server.properties"), Files.readString(first.config) + own);
    clusterId = first.clusterId;
    formatAndStart();
  }

  private void formatAndStart() throws Exception {
    String id = "--cluster-id=" + clusterId;
    Gridfold.run(java("kafka.tools.StorageTool", "format", id, "-c", config.toString()), "")
        .succeeded();
    start();
  }

  /** The group of an ingest into this dataset that is given none. */
  static String defaultGroup(TestCluster cluster, String dataset) throws Exception {
    var id = cluster.get(0, "/healthz").headers().firstValue("Gridfold-Cluster");
    return "gridfold-" + dataset + "-" + id.orElseThrow();
  }

  String address() {
    return "127.0.0.1:" + port;
  }

  String tlsAddress() {
    return "127.0.0.1:" + (port + 2);
  }

  String saslAddress() {
    return "127.0.0.1:" + (port + 3);
  }

  /** Does not wait, since Kafka's clients do. */
  void start() throws IOException {
    process = Gridfold.start(java("kafka.Kafka", config.toString()), dir.resolve("broker.log"));
  }

  /** All that its process has written, to sockets and to files. */
  long writtenBytes() throws IOException {
    String counts = Files.readString(Path.of("/proc/" + process.pid() + "/io"));
    return Long.parseLong(counts.replaceFirst("(?s).*wchar: (\\d+).*", "$1"));
  }

  /** As kill -9. */
  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    kill();
  }

  private static ProcessBuilder java(String... arguments) {
    String java = System.getProperty("java.home") + "/bin/java";
    String classPath = System.getProperty("java.class.path");
    var line =
        new ArrayList<>(List.of(java, "-Xmx400m", "-XX:TieredStopAtLevel=1", "-cp", classPath));
    line.addAll(List.of(arguments));
    return new ProcessBuilder(line);
  }
}
