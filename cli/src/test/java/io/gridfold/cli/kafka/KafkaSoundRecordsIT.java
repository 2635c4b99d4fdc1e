package io.gridfold.cli.kafka;

import static io.gridfold.cli.binary.Records.hex;
import static io.gridfold.cli.binary.Records.joined;
import static io.gridfold.cli.binary.Records.named;
import static io.gridfold.cli.binary.Records.withId;
import static io.gridfold.cli.binary.Written.avro;
import static io.gridfold.cli.binary.Written.schema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.binary.Records;
import io.gridfold.cli.binary.RegistryStub;
import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.input.Input;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** The ingest gets past a sound record only once its readings are stored, or it is kept. */
class KafkaSoundRecordsIT extends KafkaFixture {
  private static final long TIME = 1_767_600_000_000L;
  private static final String PLACED = "sensor:string time:long lat:double lon:double ";

  @Test
  void aMisspeltValueIsNeverStoredAsZeros() throws Exception {
    createTopic("zeros");
    send("zeros", 0, 20);
    assertFails(
        "no record has had a value for zeros",
        toEnd(live, "zeros", "--missing=zero", "--value=valeu", "--keep-going"));
    assertEquals(0, committed(group("zeros")));
    assertEquals(404, live.get(0, "/v1/datasets/zeros/readings").statusCode());
    toEnd(live, "zeros", "--missing=zero").succeeded();
    Samples.assertHolds(20, live, 0, "zeros");
  }

  @Test
  void stoppedCarsWaitForTheFirstValueOfTheirGroupOnly() throws Exception {
    createTopic("night");
    send("night", List.of(stopped("a"), stopped("b")));
    Process ingest = follow("night", "--missing=zero");
    Gridfold.await("the wait", () -> log("night").contains("nothing is stored until"));
    assertEquals(0, committed(group("night")));
    send("night", 1, 2);
    Gridfold.await("the commit", () -> committed(group("night")) == 3);
    ingest.destroy();
    ingest.waitFor();
    send("night", List.of(stopped("c")));
    toEnd(live, "night", "--missing=zero").succeeded();
    assertEquals(4, count("night"));
    send("night", List.of(stopped("d")));
    assertFails("--may-lack night", toEnd(live, "night", "--missing=zero", "--value=valeu"));
    toEnd(live, "night", "--missing=zero", "--value=valeu", "--may-lack=night").succeeded();
    assertEquals(5, count("night"));
  }

  @Test
  void aRecordWhoseSchemaLacksOneValueGivesTheOthersAndIsKept() throws Exception {
    createTopic("renamed");
    send(
        "renamed",
        List.of(
            withId(1, avro("a", TIME, 1.0, 2.0, 3.0, 4.0)),
            withId(2, avro("b", TIME, 1.0, 2.0, 3.0, 4.0))));
    try (var registry = new RegistryStub()) {
      registry.put("/schemas/ids/1", Map.of("schema", schema(PLACED + "speed:double soc:double")));
      registry.put("/schemas/ids/2", Map.of("schema", schema(PLACED + "kmh:double soc:double")));
      for (String rule : List.of("skip", "zero")) {
        String list = "speed-" + rule + ",soc-" + rule;
        ProcessBuilder ingest =
            ingest(
                live,
                "renamed",
                "--exit-at-end",
                "--format=avro",
                "--schema-registry=" + registry.url(),
                "--value=speed,soc",
                "--missing=" + rule);
        ingest.command().replaceAll(word -> word.replace("dataset=renamed", "dataset=" + list));
        Gridfold.run(ingest, "").succeeded();
        assertEquals(List.of(1, 2), List.of(count("speed-" + rule), count("soc-" + rule)));
        List<String> kept = Files.readAllLines(deadLetters(list));
        assertEquals(1, kept.size());
        assertTrue(kept.getFirst().contains("--may-lack speed-" + rule), kept.getFirst());
        ingest.command().addAll(List.of("--group=again-" + rule, "--may-lack=speed-" + rule));
        Gridfold.run(ingest, "").succeeded();
        assertEquals(rule.equals("zero") ? 2 : 1, count("speed-" + rule));
      }
    }
  }

  @Test
  void aLineOfAnotherMeasurementIsTheOnlyBadRowOfItsRecord() throws Exception {
    createTopic("mixed");
    send("mixed", List.of(lines("wind:x", "cars:a", "cars:b")));
    assertFails("stopped without committing", toEnd(live, "mixed"));
    assertEquals(0, committed(group("mixed")));
    send("mixed", List.of(lines("cars:c"), lines("cars:d")));
    toEnd(live, "mixed").succeeded();
    assertEquals(4, count("mixed"));
    send("mixed", List.of(lines("cars:e", "wind:y", "cars:f")));
    toEnd(live, "mixed").succeeded();
    assertEquals(6, count("mixed"));
    assertEquals(2, Files.readAllLines(deadLetters("mixed")).size());
  }

  @Test
  void aStrayLineDoesNotHoldUpAFeedOfJson() throws Exception {
    createTopic("plain");
    send("plain", 0, 5);
    toEnd(live, "plain").succeeded();
    send("plain", List.of(lines("wind:x")));
    send("plain", 5, 10);
    toEnd(live, "plain").succeeded();
    Samples.assertHolds(10, live, 0, "plain");
    assertEquals(1, Files.readAllLines(deadLetters("plain")).size());
  }

  @Test
  void aFeedThatBeginsToHideItsValuesIsKeptWhole() throws Exception {
    createTopic("wrapped");
    send("wrapped", 0, 10);
    Process ingest = follow("wrapped", "--missing=skip");
    Gridfold.await("the commit", () -> committed(group("wrapped")) == 10);
    send(
        "wrapped",
        Collections.nCopies(200, ("{\"payload\":" + Samples.json(10) + "}").getBytes(UTF_8)));
    Gridfold.await("its count", () -> log("wrapped").contains("from 210 records"));
    ingest.destroy();
    assertEquals(143, ingest.waitFor());
    assertEquals(210, committed(group("wrapped")));
    assertEquals(200, Files.readAllLines(deadLetters("wrapped")).size());
  }

  @Test
  void aMessageThatHasMovedStopsTheIngestUntilItsPlaceIsGiven() throws Exception {
    createTopic("moved");
    send(
        "moved",
        List.of(
            withId(1, joined(hex("00"), named("protobuf-car"))),
            withId(2, joined(hex("0202"), named("protobuf-greenwich")))));
    List<String> options =
        List.of(
            "--format=protobuf",
            "--message=fleet.Car",
            "--descriptor=" + Records.file("fleet.desc"),
            "--sensor=vin",
            "--time=ts",
            "--value=speed");
    assertFails("--schema-index 2=1", toEnd(live, "moved", options.toArray(String[]::new)));
    assertFalse(Files.exists(deadLetters("moved")));
    Stream<String> placed = Stream.concat(options.stream(), Stream.of("--schema-index=2=1"));
    toEnd(live, "moved", placed.toArray(String[]::new)).succeeded();
    assertEquals(2, count("moved"));
  }

  @Test
  void keysThatAreNumbersAreNeverTakenForText() throws Exception {
    createTopic("ships");
    var bytes = new ByteArraySerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.address()), bytes, bytes)) {
      for (int ship = 0; ship < 40; ship++) {
        // One spells "ABCD", and the others are UTF-8 too.
        byte[] key =
            ByteBuffer.allocate(4).putInt(ship == 0 ? 0x41424344 : 0x0c453500 + ship).array();
        producer.send(new ProducerRecord<>("ships", key, Samples.json(1).getBytes(UTF_8))).get();
      }
    }
    assertFails("--integer-keys", toEnd(live, "ships", "--sensor-from-key"));
    assertEquals(404, live.get(0, "/v1/datasets/ships/readings").statusCode());
    toEnd(live, "ships", "--sensor-from-key", "--integer-keys").succeeded();
    assertEquals(40, count("ships"));
    assertTrue(live.get(0, "/v1/datasets/ships/readings").body().contains("\n1094861636,"));
  }

  @Test
  void aKeyWithATabOrALineEndIsText() {
    for (String key : List.of("depot\tcar", "car\r")) {
      byte[] value = Samples.json(1).getBytes(UTF_8);
      Parsed read =
          Input.parse(InputFormat.NDJSON, InputOptions.DEFAULTS, value, Long.MAX_VALUE / 2);
      assertEquals(1, new KeySensor(false).give(key.getBytes(UTF_8), read).readings());
    }
  }

  @Test
  void namesThatWorkedUnderSkipVouchForNoZeros() throws Exception {
    createTopic("switched");
    send("switched", 0, 2);
    toEnd(live, "switched", "--missing=skip").succeeded();
    send("switched", List.of(stopped("a")));
    assertFails("--may-lack switched", toEnd(live, "switched", "--missing=zero"));
    assertEquals(2, count("switched"));
  }

  private int count(String dataset) throws Exception {
    return live.totals(0, dataset).get("count").asInt();
  }

  private Path deadLetters(String name) {
    return dir.resolve("gridfold-" + name + ".rejected.ndjson");
  }

  private static byte[] stopped(String car) {
    return "{\"sensor\":\"%s\",\"time\":%d,\"lat\":1,\"lon\":2}"
        .formatted(car, TIME)
        .getBytes(UTF_8);
  }

  /** Each is a measurement and a sensor. */
  private static byte[] lines(String... lines) {
    var text = new StringBuilder();
    for (String line : lines) {
      text.append(line.replace(":", ",id=")).append(" lat=1,lon=2,value=3 " + TIME + "000000\n");
    }
    return text.toString().getBytes(UTF_8);
  }
}
