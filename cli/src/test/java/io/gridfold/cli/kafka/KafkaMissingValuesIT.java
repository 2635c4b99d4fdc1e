package io.gridfold.cli.kafka;

import static io.gridfold.cli.binary.Written.avro;
import static io.gridfold.cli.binary.Written.schema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.data.Samples;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A value is missing only if its own field is there to be empty, or its name has matched. */
class KafkaMissingValuesIT extends KafkaFixture {
  private static final long TIME = 1_767_600_000_000L;

  @Test
  void nullsAreNoSignOfARename() throws Exception {
    createTopic("json");
    send("json", List.of(json("value", "3")));
    toEnd(live, "json", "--missing=skip").succeeded();
    send("json", nCopies(150, json("value", "null")));
    toEnd(live, "json", "--missing=skip").succeeded();
    assertEquals(151, committed(group("json")));

    String battery = schema("soc:double").replace("\"R\"", "\"Battery\"");
    Path schema =
        Files.writeString(
            dir.resolve("car.avsc"),
            schema("sensor:string time:long lat:double lon:double battery:B")
                .replace("\"B\"", "[\"null\"," + battery + "]"));
    createTopic("avro");
    send("avro", nCopies(2, avro("a", TIME, 1.0, 2.0, 1L, 80.0)));
    send("avro", nCopies(150, avro("a", TIME, 1.0, 2.0, 0L)));
    toEnd(
            live,
            "avro",
            "--missing=skip",
            "--format=avro",
            "--schema=" + schema,
            "--value=battery.soc")
        .succeeded();
    assertEquals(152, committed(group("avro")));
  }

  @Test
  void aNameThatWorksInOneTopicDoesNotVouchForAnother() throws Exception {
    createTopic("cars");
    createTopic("buses");
    send("cars", 0, 5);
    toEnd(live, "cars", "--missing=zero").succeeded();
    send("cars", 0, 5);
    send("buses", List.of(json("velocity", "50")));
    assertFails("cars in topic buses", toEnd(live, "cars", "--topic=buses", "--missing=zero"));
    assertFails("cars in topic buses", toEnd(live, "cars", "--topic=buses", "--missing=skip"));
    Samples.assertHolds(5, live, 0, "cars");
  }

  @Test
  void eachTopicMayFeedOneDatasetOfAList() throws Exception {
    createTopic("speed");
    createTopic("soc");
    send("speed", List.of(json("speed", "50")));
    send("soc", List.of(json("soc", "80")));
    toEnd(live, "speed,soc").succeeded();
    assertEquals(2, committed(group("speed,soc")));
  }

  @Test
  void aShortRunDoesNotCommitPastAChangedName() throws Exception {
    createTopic("timer");
    send("timer", 0, 5);
    toEnd(live, "timer", "--missing=skip").succeeded();
    send("timer", 5, 10);
    assertFails(
        "no record has had a value", toEnd(live, "timer", "--missing=skip", "--value=valeu"));
    toEnd(live, "timer", "--missing=skip").succeeded();
    Samples.assertHolds(10, live, 0, "timer");
  }

  @Test
  void aRecordWithNoneOfTheKeysIsKept() throws Exception {
    createTopic("wrapped");
    send("wrapped", nCopies(20, ("{\"payload\":" + Samples.json(9) + "}").getBytes(UTF_8)));
    send("wrapped", List.of(json("other", "1")));
    send("wrapped", 0, 2);
    toEnd(live, "wrapped", "--missing=skip").succeeded();
    assertEquals(23, committed(group("wrapped")));
    assertEquals(20, Files.readAllLines(dir.resolve("gridfold-wrapped.rejected.ndjson")).size());
  }

  private static byte[] json(String key, String value) {
    return "{\"sensor\":\"a\",\"time\":%d,\"lat\":1,\"lon\":2,\"%s\":%s}"
        .formatted(TIME, key, value)
        .getBytes(UTF_8);
  }
}
