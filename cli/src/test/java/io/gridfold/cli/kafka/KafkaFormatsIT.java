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
import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Avro and Protobuf that other libraries wrote, through a real broker. */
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
