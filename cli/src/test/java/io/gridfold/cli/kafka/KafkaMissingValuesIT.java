package io.gridfold.cli.kafka;

import static io.gridfold.cli.binary.Written.avro;
import static io.gridfold.cli.binary.Written.schema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @Test
  void wrappedRecordsAreStoredOrKept() throws Exception {
    createTopic("partly");
    send("partly", records(200, n -> n % 10 >= 8 ? Samples.json(n) : wrapped(n)));
    toEnd(live, "partly", "--missing=skip").succeeded();
    assertEquals(200, committed(group("partly")));
    assertEquals(40, live.totals(0, "partly").get("count").asLong());
    assertEquals(160, Files.readAllLines(dir.resolve("gridfold-partly.rejected.ndjson")).size());
  }

  @Test
  void aShortRunCommitsNothingUnderAMisspeltName() throws Exception {
    createTopic("short");
    send("short", 0, 2);
    toEnd(live, "short").succeeded();
    send("short", 2, 3);
    assertFails(
        "no record has had a value", toEnd(live, "short", "--missing=skip", "--value=valeu"));
    assertEquals(2, committed(group("short")));
  }

  @Test
  void aNameThatWorkedUnderFailNeedsNoValueUnderSkip() throws Exception {
    createTopic("eased");
    send("eased", 0, 2);
    toEnd(live, "eased").succeeded();
    send("eased", nCopies(50, json("heading", "90")));
    toEnd(live, "eased", "--missing=skip").succeeded();
    assertEquals(52, committed(group("eased")));
  }

  @Test
  void aLullOfAbsentValuesIsCommitted() throws Exception {
    createTopic("lull");
    send("lull", 0, 500);
    send("lull", records(150, n -> Samples.json(n).replaceFirst(",\"value\":\\d+", "")));
    toEnd(live, "lull", "--missing=skip").succeeded();
    Samples.assertHolds(500, live, 0, "lull");
    assertEquals(650, committed(group("lull")));
    assertFalse(Files.exists(dir.resolve("gridfold-lull.rejected.ndjson")));
  }

  @Test
  void aRunThatMeetsOnlyARenamedValueCommitsNothing() throws Exception {
    createTopic("renamed");
    send("renamed", 0, 10);
    toEnd(live, "renamed", "--missing=skip").succeeded();
    send("renamed", records(200, n -> Samples.json(10 + n).replace("value", "kmh")));
    assertFails("none of 200 records had a value", toEnd(live, "renamed", "--missing=skip"));
    assertEquals(10, committed(group("renamed")));
    toEnd(live, "renamed", "--missing=skip", "--value=kmh").succeeded();
    Samples.assertHolds(210, live, 0, "renamed");
  }

  /** The records alternate between the two partitions, and so do their values. */
  @Test
  void membersThatEachMeetOneValueTellEachOther() throws Exception {
    createTopic("rpm");
    for (String member : List.of("first", "second")) {
      ProcessBuilder ingest = ingest(live, "rpm");
      ingest.command().replaceAll(word -> word.replace("dataset=rpm", "dataset=rpm,fuel"));
      follow(member, ingest);
    }
    Gridfold.await(
        "a partition for each",
        () ->
            Stream.of(log("first"), log("second"))
                .allMatch(said -> said.matches("(?s).*partitions: \\[rpm-.]((?!partitions:).)*")));
    send(
        "rpm",
        IntStream.range(0, 20).mapToObj(n -> json(n % 2 == 0 ? "rpm" : "fuel", "" + n)).toList());
    Gridfold.await("the commits", () -> committed(group("rpm,fuel")) == 20);
  }

  @Test
  void aNullShowsThatItsOwnNameIsRight() throws Exception {
    createTopic("nulls");
    send("nulls", List.of(json("kmh", "50"), json("charge", "null")));
    for (String rule : List.of("skip", "zero")) {
      String list = "kmh-" + rule + ",charge-" + rule;
      ProcessBuilder ingest = ingest(live, "nulls", "--exit-at-end", "--missing=" + rule);
      ingest.command().replaceAll(word -> word.replace("dataset=nulls", "dataset=" + list));
      ingest.command().add("--value=kmh,chrage");
      assertFails("no record has had a value for charge-" + rule + ".", Gridfold.run(ingest, ""));
      ingest.command().replaceAll(word -> word.replace("chrage", "charge"));
      Gridfold.run(ingest, "").succeeded();
      assertEquals(2, committed(group(list)));
    }
  }

  private static String wrapped(int n) {
    return "{\"time\":1767600000000,\"payload\":" + Samples.json(n) + "}";
  }

  private static List<byte[]> records(int count, IntFunction<String> json) {
    return IntStream.range(0, count).mapToObj(n -> json.apply(n).getBytes(UTF_8)).toList();
  }

  private static byte[] json(String key, String value) {
    return "{\"sensor\":\"a\",\"time\":%d,\"lat\":1,\"lon\":2,\"%s\":%s}"
        .formatted(TIME, key, value)
        .getBytes(UTF_8);
  }
}
