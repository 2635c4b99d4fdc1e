package io.gridfold.cli.kafka;

import static io.gridfold.cli.binary.Records.hex;
import static io.gridfold.cli.binary.Records.joined;
import static io.gridfold.cli.binary.Records.named;
import static io.gridfold.cli.binary.Records.withId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.binary.Records;
import io.gridfold.cli.binary.RegistryStub;
import io.gridfold.cli.data.FleetFeedsIT;
import io.gridfold.cli.data.Samples;
import io.gridfold.cli.data.Trucks;
import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/**
 * Avro and Protobuf that other libraries wrote, keys, and reports with several values, through a
 * real broker.
 */
class KafkaFormatsIT extends KafkaFixture {
  private static final byte[] AVRO =
      hex("0000000007026180b0dcd2f1667b145242e17a5641020000000000c04740");
  private static final byte[] PROTOBUF = hex("0a0162108098aee9b8331d7b14524225e17a5641");
  private static final String AVRO_READING = "a,2026-01-05T08:00:00.000Z,52.52,13.405,47.5";

  @Test
  void avroIsStoredOnceAndWhatCannotBeDecodedIsKept() throws Exception {
    createTopic("avro");
    byte[] leftOver = joined(withId(7, named("avro-null")), hex("00"));
    send("avro", List.of(AVRO, leftOver, AVRO, withId(8, named("avro-car"))));
    try (var registry = new RegistryStub()) {
      assertEquals(
          "Ingested 2 readings from 4 records; 2 bad records.\n",
          toEnd(live, "avro", withRegistry(registry)).succeeded());
      assertEquals(1, registry.asked.stream().filter("/schemas/ids/7"::equals).count());
    }
    assertEquals(4, committed(group("avro")));
    List<String> kept = Files.readAllLines(deadLetters("avro"));
    assertEquals(2, kept.size());
    assertArrayEquals(
        leftOver, JsonMapper.shared().readTree(kept.getFirst()).get("value_base64").binaryValue());
    live.write(0, "avro", "sensor,time,lat,lon,value\na,1767600000000,52.52,13.405,47.5\n");
    assertEquals(List.of(AVRO_READING), readings("avro"));
  }

  @Test
  void aRegistryThatIsDownHoldsTheOffsetsAndMakesNoRecordBad() throws Exception {
    createTopic("waiting");
    send("waiting", List.of(AVRO));
    try (var registry = new RegistryStub()) {
      registry.status = 503;
      var _ = follow("waiting", withRegistry(registry, "--keep-going"));
      Gridfold.await("three attempts", () -> registry.asked.size() >= 3);
      assertEquals(0, committed(group("waiting")));
      registry.status = 0;
      Gridfold.await("the commit", () -> committed(group("waiting")) == 1);
    }
    assertEquals(List.of(AVRO_READING), readings("waiting"));
    assertFalse(Files.exists(deadLetters("waiting")));
  }

  @Test
  void refusedCredentialsEndTheIngest() throws Exception {
    createTopic("locked");
    send("locked", List.of(AVRO));
    Path file = Files.writeString(dir.resolve("credentials"), "ann:wrong\n");
    try (var registry = new RegistryStub()) {
      registry.authorization = "Basic YW5uOnB3";
      String[] options = withRegistry(registry, "--keep-going", "--registry-credentials=" + file);
      assertFails("refuses the --registry-credentials", toEnd(live, "locked", options));
      assertEquals(0, committed(group("locked")));
      assertFalse(Files.exists(deadLetters("locked")));
      Files.writeString(file, "ann:pw\n");
      toEnd(live, "locked", options).succeeded();
    }
    assertEquals(List.of(AVRO_READING), readings("locked"));
  }

  @Test
  void bareAvroNeedsItsSchemaAndThatMustHaveTheFields() throws Exception {
    createTopic("bare");
    send("bare", List.of(named("avro-car")));
    String schema = "--schema=" + Records.file("car.avsc");
    assertEquals(2, toEnd(live, "bare", ofCars("--format=avro")).status());
    assertEquals(2, toEnd(live, "bare", ofCars(schema)).status());
    assertFails("no field \"y\"", toEnd(live, "bare", ofCars("--format=avro", schema, "--lat=y")));
    toEnd(live, "bare", ofCars("--format=avro", schema)).succeeded();
    assertEquals(List.of(AVRO_READING), readings("bare"));
  }

  @Test
  void protobufMayHaveTheRegistrysPrefix() throws Exception {
    createTopic("proto");
    send(
        "proto",
        List.of(
            PROTOBUF,
            withId(3, joined(hex("00"), named("protobuf-greenwich"))),
            named("protobuf-nowhere"),
            "{\"vin\":\"c\"}".getBytes(UTF_8)));
    String descriptor = "--descriptor=" + Records.file("fleet.desc");
    String said =
        toEnd(live, "proto", ofCars("--format=protobuf", descriptor, "--message=fleet.Car"))
            .succeeded();
    assertTrue(said.contains("2 readings from 4 records; 2 bad records"), said);
    assertEquals(
        List.of(
            "b,2026-01-05T08:00:00.000Z,51.48,0,3", "b,2026-01-05T08:00:00.000Z,52.52,13.405,0"),
        readings("proto"));
  }

  @Test
  void theSensorMayBeTheKeyInAnyFormat() throws Exception {
    createTopic("keyed");
    var bytes = new ByteArraySerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.address()), bytes, bytes)) {
      byte[] json =
          "{\"sensor\":\"x\",\"ts\":1767600000000,\"lat\":1,\"lon\":2,\"speed\":3}".getBytes(UTF_8);
      byte[] csv = "ts,lat,lon,speed\n1767600000000,1,2,4\n".getBytes(UTF_8);
      producer.send(new ProducerRecord<>("keyed", "j\u00e9".getBytes(UTF_8), json)).get();
      producer.send(new ProducerRecord<>("keyed", "c".getBytes(UTF_8), csv)).get();
      producer.send(new ProducerRecord<>("keyed", "p".getBytes(UTF_8), PROTOBUF)).get();
      for (byte[] key : new byte[][] {null, hex("ff"), hex("0000000001")}) {
        producer.send(new ProducerRecord<>("keyed", key, json)).get();
      }
    }
    String said =
        toEnd(live, "keyed", "--sensor-from-key", "--time=ts", "--value=speed").succeeded();
    assertTrue(said.contains("2 readings from 6 records; 4 bad"), said);
    assertTrue(Files.readString(deadLetters("keyed")).contains("\"key_base64\":\"/w==\""));
    toEnd(
            live,
            "keyed",
            "--sensor-from-key",
            "--time=ts",
            "--value=speed",
            "--group=again",
            "--keep-going",
            "--format=protobuf",
            "--message=fleet.Car",
            "--descriptor=" + Records.file("fleet.desc"))
        .succeeded();
    assertEquals(
        List.of(
            "c,2026-01-05T08:00:00.000Z,1,2,4",
            "j\u00e9,2026-01-05T08:00:00.000Z,1,2,3",
            "p,2026-01-05T08:00:00.000Z,52.52,13.405,0"),
        readings("keyed"));
  }

  @Test
  void aGroupBelongsToItsWholeListOfDatasets() throws Exception {
    createTopic("reports");
    send("reports", FleetFeedsIT.REPORTS.lines().map(line -> line.getBytes(UTF_8)).toList());
    String said =
        Gridfold.run(ofList("reports", "speed,soc,temp", "--group=fleet"), "").succeeded();
    assertTrue(
        said.contains("5 readings from 3 records; 0 bad records; 1 row had no value for speed"),
        said);
    assertEquals(3, committed("fleet"));
    assertEquals(95, live.totals(0, "soc").get("sum").asInt());
    assertEquals(List.of("a,2026-01-05T08:00:00.000Z,52.5,13.4,21.5"), readings("temp"));
    Gridfold.run(ofList("reports", "speed,soc,temp", "--group=fleet"), "").succeeded();
    assertFails(
        "Give another --group", Gridfold.run(ofList("reports", "speed,soc", "--group=fleet"), ""));
    new Trucks(live).delete("temp");
    assertFails(
        "has been deleted", Gridfold.run(ofList("reports", "speed,soc,temp", "--group=fleet"), ""));
  }

  @Test
  void aDatasetThatGetsNoValueHoldsTheOffsetsAndMayBeMadeLater() throws Exception {
    createTopic("sparse");
    send("sparse", 0, 10_000);
    ProcessBuilder ingest = ofList("sparse", "often,seldom", "--value=value,rare");
    Gridfold.Result first = Gridfold.run(ingest, "");
    assertFails("no record has had a value for seldom", first);
    assertEquals(0, committed(group("often,seldom")));
    Samples.assertHolds(10_000, live, 0, "often");
    ProcessBuilder allowed = ofList("sparse", "often,seldom", "--value=value,rare");
    allowed.command().add("--may-lack=seldom");
    Gridfold.run(allowed, "").succeeded();
    assertEquals(10_000, committed(group("often,seldom")));
    assertTrue(first.err().contains("10,000 records, no row had a value for seldom"), first.err());
    send("sparse", List.of(Samples.json(1).replace("}", ",\"rare\":7}").getBytes(UTF_8)));
    Gridfold.run(ingest, "").succeeded();
    Samples.assertHolds(10_000, live, 0, "often");
    assertEquals(1, readings("seldom").size());
    assertEquals(10_001, committed(group("often,seldom")));
  }

  @Test
  void aRunThatFindsNoValueAtAllCommitsNothing() throws Exception {
    createTopic("misnamed");
    send("misnamed", 0, 20);
    assertFails(
        "no record has had a value for p,q",
        Gridfold.run(ofList("misnamed", "p,q", "--value=x,y"), ""));
    assertEquals(0, committed(group("p,q")));
    Gridfold.run(ofList("misnamed", "p,q", "--value=value,value"), "").succeeded();
    Samples.assertHolds(20, live, 0, "q");
  }

  @Test
  void nothingIsCommittedUntilEveryShareIsStored() throws Exception {
    createTopic("half");
    send("half", List.of(FleetFeedsIT.REPORTS.getBytes(UTF_8)));
    var trucks = new Trucks(live);
    trucks.declare("second", Trucks.TAGS);
    try (var gate = Gate.before("POST", live.url(0), () -> trucks.delete("second"))) {
      ProcessBuilder ingest = ofList("half", "first,second", "--value=speed,soc");
      ingest.command().replaceAll(word -> word.startsWith("--url=") ? "--url=" + gate.url() : word);
      assertFails("was deleted", Gridfold.run(ingest, ""));
    }
    assertEquals(0, committed(group("first,second")));
  }

  private ProcessBuilder ofList(String topic, String datasets, String option) {
    ProcessBuilder ingest = ingest(live, topic, "--exit-at-end", option);
    ingest
        .command()
        .replaceAll(word -> word.startsWith("--dataset=") ? "--dataset=" + datasets : word);
    return ingest;
  }

  private Path deadLetters(String name) {
    return dir.resolve("gridfold-" + name + ".rejected.ndjson");
  }

  private List<String> readings(String dataset) throws Exception {
    String export = live.get(0, "/v1/datasets/" + dataset + "/readings").body();
    return export.lines().skip(1).sorted().toList();
  }

  private static String[] withRegistry(RegistryStub registry, String... more) {
    return ofCars(
        Stream.concat(
                Stream.of("--format=avro", "--schema-registry=" + registry.url()), Stream.of(more))
            .toArray(String[]::new));
  }

  private static String[] ofCars(String... more) {
    return Stream.concat(Stream.of("--sensor=vin", "--time=ts", "--value=speed"), Stream.of(more))
        .toArray(String[]::new);
  }
}
