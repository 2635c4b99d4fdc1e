package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An ingest needs only a consumer's usual rights: to read its topic and its own group. */
class KafkaRightsIT extends KafkaFixture {
  @Override
  KafkaBroker newBroker(Path folder) throws Exception {
    return KafkaBroker.withRights(folder);
  }

  @ParameterizedTest
  @CsvSource({"oldest,earliest,3", "hour,by_duration:PT1H,3", "newest,latest,0"})
  void theyAreEnoughWhereverItStarts(String name, String start, int readings) throws Exception {
    createTopic(name);
    allow(ResourceType.TOPIC, name);
    allow(ResourceType.GROUP, group(name));
    send(name, 0, 3);
    String settings =
        """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=PLAIN
        sasl.jaas.config=%s required username="ann" password="pw";
        auto.offset.reset=%s
        """
            .formatted(PlainLoginModule.class.getName(), start);
    ProcessBuilder ingest = ingest(live, name, "--exit-at-end", properties(name, settings));
    ingest.command().replaceAll(word -> word.replace(broker.address(), broker.saslAddress()));
    Gridfold.run(ingest, "").succeeded();
    send(name, 3, 4);
    Gridfold.run(ingest, "").succeeded();
    assertEquals(readings + 1, live.totals(0, name).get("count").asInt());
  }

  private void allow(ResourceType type, String name) throws Exception {
    var right =
        new AclBinding(
            new ResourcePattern(type, name, PatternType.LITERAL),
            new AccessControlEntry("User:ann", "*", AclOperation.READ, AclPermissionType.ALLOW));
    admin.createAcls(List.of(right)).all().get();
    Gridfold.await(
        "the right", () -> !admin.describeAcls(right.toFilter()).values().get().isEmpty());
  }
}
