package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ingests as docs/kafka.md says, from one broker with TLS and SASL. */
class KafkaTlsIT {
  @TempDir static Path dir;
  private static KafkaBroker broker;
  private static TestCluster cluster;
  private static Admin admin;
  private static String trust;
  private static String mutual;

  @BeforeAll
  static void start() throws Exception {
    Gridfold.run("init", "--dir", dir.resolve("tls"), "broker=127.0.0.1", "ingest=127.0.0.1")
        .succeeded();
    Path authority = dir.resolve("tls/ca.pem");
    broker = KafkaBroker.secured(dir.resolve("kafka"), keyStore("broker"), authority);
    cluster = TestCluster.start(dir.resolve("cluster"), 1);
    admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
    trust = "ssl.truststore.type=PEM\nssl.truststore.location=" + authority + "\n";
    mutual =
        "security.protocol=SSL\n"
            + trust
            + "ssl.keystore.type=PEM\nssl.keystore.location="
            + keyStore("ingest")
            + "\n";
    createTopic("cars");
    int from = 0;
    for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      try (var producer = producer("compression.type", codec)) {
        send(producer, "cars", from, from + 200);
      }
      from += 200;
    }
  }

  @AfterAll
  static void stop() throws Exception {
    for (AutoCloseable started : new AutoCloseable[] {admin, cluster, broker}) {
      if (started != null) {
        started.close();
      }
    }
  }

  @Test
  void readsEveryCodecOverMutualTlsWithAFileSavedOnWindows() throws Exception {
    String saved = "\uFEFF" + mutual.replace("\n", "\r\n");
    Gridfold.run(ingest(broker.tlsAddress(), "cars", "mutual", saved, "--exit-at-end"), "")
        .succeeded();
    Samples.assertHolds(1000, cluster, 0, "mutual");
  }

  @Test
  void readsWithSaslOverTls() throws Exception {
    Gridfold.run(ingest(broker.saslAddress(), "cars", "sasl", sasl("pw"), "--exit-at-end"), "")
        .succeeded();
    Samples.assertHolds(1000, cluster, 0, "sasl");
  }

  @Test
  void readsWithAnOauthToken() throws Exception {
    String oauth =
        "security.protocol=SASL_SSL\nsasl.mechanism=OAUTHBEARER\nsasl.jaas.config=%s\n%s"
            .formatted(KafkaBroker.UNSIGNED_TOKEN, trust);
    Gridfold.run(ingest(broker.saslAddress(), "cars", "oauth", oauth, "--exit-at-end"), "")
        .succeeded();
    Samples.assertHolds(1000, cluster, 0, "oauth");
  }

  /** This broker takes no signed token, so its refusal shows that the login got so far. */
  @Test
  void showsTheBrokerATokenFromAProvider() throws Exception {
    var base64 = Base64.getUrlEncoder().withoutPadding();
    String token =
        Stream.of("{\"alg\":\"RS256\"}", "{\"sub\":\"ann\",\"exp\":4000000000,\"iat\":1}", "signed")
            .map(part -> base64.encodeToString(part.getBytes(StandardCharsets.UTF_8)))
            .collect(Collectors.joining("."));
    String url = "file:" + Files.writeString(dir.resolve("token.jwt"), token);
    String oidc =
        """
        security.protocol=SASL_SSL
        sasl.mechanism=OAUTHBEARER
        sasl.login.callback.handler.class=%s
        sasl.oauthbearer.token.endpoint.url=%s
        sasl.jaas.config=%s required;
        %s\
        """
            .formatted(
                OAuthBearerLoginCallbackHandler.class.getName(),
                url,
                OAuthBearerLoginModule.class.getName(),
                trust);
    var ingest = ingest(broker.saslAddress(), "cars", "never", oidc, "--exit-at-end");
    ingest
        .environment()
        .put("GRIDFOLD_JAVA_OPTS", "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + url);
    var result = Gridfold.run(ingest, "");
    assertEquals(1, result.status(), result.err());
    assertTrue(result.err().contains("invalid_token"), result.err());
  }

  @Test
  void aWrongSettingIsNamed() throws Exception {
    assertRefused(broker.saslAddress(), sasl("other"), "Invalid username or password");
    assertRefused(broker.tlsAddress(), "security.protocol=SSL", "unable to find valid cert");
    assertRefused(broker.tlsAddress(), mutual.replace("ca.pem", "gone.pem"), "gone.pem");
    assertRefused(broker.tlsAddress(), "", "protocol is PLAINTEXT, or set security.protocol");
  }

  @Test
  void aMistypedProtocolNeverMeansPlainText() throws Exception {
    String mistyped = mutual.replace("security.protocol", "security.protocl");
    assertRefused(broker.address(), mistyped, "ignores without security.protocol");
  }

  @Test
  void commitsPastATransactionsMarkerAndTellsOfRecordsDeletedUnread() throws Exception {
    var partition = createTopic("short");
    Path log = dir.resolve("short.log");
    Process ingest = Gridfold.start(ingest(broker.tlsAddress(), "short", "short", mutual), log);
    try (var producer = producer("transactional.id", "feed")) {
      producer.initTransactions();
      producer.beginTransaction();
      send(producer, "short", 0, 10);
      producer.commitTransaction();
      Gridfold.await("the first commit", () -> committed("short", partition) == 11);
      producer.beginTransaction();
      send(producer, "short", 10, 20);
      producer.abortTransaction();
      Gridfold.await("a commit past the abort", () -> committed("short", partition) == 22);
    } finally {
      ingest.destroy();
      ingest.waitFor();
    }

    try (var producer = producer("compression.type", "none")) {
      send(producer, "short", 100, 105);
      send(producer, "short", 10, 15);
    }
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(27))).all().get();
    var again =
        Gridfold.run(ingest(broker.tlsAddress(), "short", "short", mutual, "--exit-at-end"), "");
    assertEquals(1, again.status());
    assertTrue(again.err().contains("deleted up to 5 records"), again.err());
    assertTrue(again.err().contains("is out of range for partition short-0"), again.err());
    Samples.assertHolds(15, cluster, 0, "short");
    Gridfold.run(ingest(broker.tlsAddress(), "short", "short", mutual, "--exit-at-end"), "")
        .succeeded();
  }

  private static void assertRefused(String address, String properties, String words)
      throws Exception {
    var result = Gridfold.run(ingest(address, "cars", "never", properties, "--exit-at-end"), "");
    assertEquals(1, result.status(), result.err());
    assertTrue(result.err().lines().toList().getLast().contains(words), result.err());
    assertEquals(404, cluster.get(0, "/v1/datasets/never/aggregate").statusCode());
  }

  private static ProcessBuilder ingest(
      String address, String topic, String dataset, String properties, String... more)
      throws Exception {
    var command =
        Gridfold.command(
            "ingest",
            "kafka",
            "--url=" + cluster.urls(),
            "--bootstrap-server=" + address,
            "--topic=" + topic,
            "--dataset=" + dataset,
            "--columns=sensor,time,lat,lon,value",
            "--properties=" + Files.writeString(dir.resolve(dataset + ".properties"), properties));
    command.command().addAll(List.of(more));
    return command.directory(dir.toFile());
  }

  private static String sasl(String password) {
    return """
    security.protocol=SASL_SSL
    sasl.mechanism=PLAIN
    sasl.jaas.config=%s required username="ann" password="%s";
    %s\
    """
        .formatted(PlainLoginModule.class.getName(), password, trust);
  }

  private static Path keyStore(String name) throws Exception {
    Path folder = dir.resolve("tls/nodes/" + name);
    return Files.writeString(
        dir.resolve(name + ".pem"),
        Files.readString(folder.resolve("node.key"))
            + Files.readString(folder.resolve("node.pem")));
  }

  private static TopicPartition createTopic(String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 1))).all().get();
    return new TopicPartition(name, 0);
  }

  private static KafkaProducer<String, String> producer(String key, String value) {
    var settings = new HashMap<String, Object>(Map.of(key, value));
    settings.put("bootstrap.servers", broker.address());
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static void send(KafkaProducer<String, String> producer, String topic, int from, int to) {
    for (int n = from; n < to; n++) {
      var _ = producer.send(new ProducerRecord<>(topic, Samples.csvRow(n)));
    }
    producer.flush();
  }

  private static long committed(String dataset, TopicPartition partition) throws Exception {
    var offsets =
        admin
            .listConsumerGroupOffsets(KafkaBroker.defaultGroup(cluster, dataset))
            .partitionsToOffsetAndMetadata()
            .get();
    return offsets.get(partition) == null ? -1 : offsets.get(partition).offset();
  }
}
