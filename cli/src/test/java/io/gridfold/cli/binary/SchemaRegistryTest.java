package io.gridfold.cli.binary;

import static io.gridfold.cli.binary.Records.assertBad;
import static io.gridfold.cli.binary.Records.assertStops;
import static io.gridfold.cli.binary.Records.hex;
import static io.gridfold.cli.binary.Records.named;
import static io.gridfold.cli.binary.Records.read;
import static io.gridfold.cli.binary.Records.withId;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRegistryTest {
  private static final String CAR = "sensor=vin time=ts value=speed";
  private static final String AT = CAR + " lat=at.lat lon=at.lon";
  private static final String READING = "a,2026-01-05T08:00:00.000Z,52.52,13.405,47.5";
  private static final byte[] RECORD =
      hex("0000000007026180b0dcd2f1667b145242e17a5641020000000000c04740");

  @AutoClose private final RegistryStub stub;
  @TempDir Path dir;

  SchemaRegistryTest() throws IOException {
    stub = new RegistryStub();
  }

  @Test
  void eachIdIsFetchedOnce() throws IOException {
    BinaryFormat format = format(null, _ -> {});
    assertEquals(READING, read(format, CAR, RECORD));
    assertEquals(READING, read(format, CAR, RECORD));
    assertEquals(List.of("/schemas/ids/7"), stub.asked);
    assertBad("--schema in place", read(format, CAR, named("avro-car")));
  }

  @Test
  void anUnknownIdIsAskedForAgainOnlyForLaterRecords() throws IOException {
    BinaryFormat format = format(null, _ -> {});
    BinaryInput batch = format.input(Records.options(CAR, Tags.NONE));
    byte[] record = withId(8, named("avro-car"));
    for (int n = 0; n < 3; n++) {
      assertThrows(
          BadInputException.class, () -> batch.parse(record, Origin.NONE, Records.NOW_MILLIS));
    }
    assertEquals(1, stub.asked.size());
    stub.put("/schemas/ids/8", Map.of("schema", Files.readString(Records.file("car.avsc"))));
    assertEquals(READING, read(format, CAR, record));
  }

  @Test
  void aValueThatASchemaLacksIsNeitherMissingNorZero() throws IOException {
    String renamed = Files.readString(Records.file("car.avsc")).replace("speed", "kmh");
    stub.put("/schemas/ids/8", Map.of("schema", renamed));
    BinaryFormat format = format(null, _ -> {});
    byte[] record = withId(8, named("avro-car"));
    assertBad("no field \"speed\"", read(format, CAR + " missing=zero", record));
    assertBad("no field \"speed\"", read(format, CAR + " missing=skip", record));
    assertEquals("", read(format, CAR + " missing=skip", withId(7, named("avro-null"))));
    assertTrue(read(format, CAR + " missing=zero", withId(7, named("avro-null"))).endsWith(",0"));
  }

  @Test
  void referencesAreFollowed() throws IOException {
    var place = Map.of("name", "Place", "subject", "a place", "version", 2);
    var fix = Map.of("name", "Fix", "subject", "fix", "version", 1);
    stub.put(
        "/subjects/a place/versions/2",
        Map.of("schema", record("Place", field("lat", "float") + "," + field("lon", "float"))));
    stub.put(
        "/subjects/fix/versions/1",
        Map.of(
            "schema",
            record("Fix", field("ts", "long") + "," + field("at", "Place")),
            "references",
            List.of(place)));
    String speed = "{\"name\":\"speed\",\"type\":[\"null\",\"double\"],\"default\":7}";
    stub.put(
        "/schemas/ids/9",
        Map.of(
            "schema",
            record("Car", field("vin", "string") + "," + field("fix", "Fix") + "," + speed),
            "references",
            List.of(fix, place)));
    String options = "sensor=vin time=fix.ts lat=fix.at.lat lon=fix.at.lon value=speed";
    assertEquals(READING, read(format(null, _ -> {}), options, withId(9, named("avro-car"))));
    assertEquals(3, stub.asked.size());
  }

  @Test
  void aSchemaThatIsNotAvroMakesItsRecordsBad() throws IOException {
    stub.put("/schemas/ids/1", Map.of("schema", "message A {}", "schemaType", "PROTOBUF"));
    assertBad("PROTOBUF", read(format(null, _ -> {}), CAR, withId(1, new byte[0])));
  }

  @Test
  void aSchemaThatCannotBeReadIsNoFaultOfItsRecords() throws IOException {
    stub.put("/schemas/ids/2", Map.of("schema", "\"Nothing\""));
    assertStops("no schema of Avro", read(format(null, _ -> {}), CAR, withId(2, new byte[0])));
    stub.put("/schemas/ids/3", Map.of("schema", "\"At\"", "references", List.of(at("gone", 1))));
    assertStops("/subjects/gone/", read(format(null, _ -> {}), CAR, withId(3, new byte[0])));
  }

  @Test
  void anOlderSchemaMayLackAnOptionalTag() throws IOException {
    String options = CAR + " missing=zero tag.kind=class?";
    assertEquals(READING + ",", read(format(null, _ -> {}), options, Records.KINDS, RECORD));
  }

  @Test
  void aSchemaAndItsRetiredReferencesAreSoughtInTheirTopicsContext() throws IOException {
    stub.put("/subjects/place/versions/1", Map.of("schema", place("lat:double lon:double")));
    stub.put(
        "/subjects/:.depot:place/versions/1?deleted=true",
        Map.of("schema", place("lon:double lat:double")));
    stub.put(
        "/schemas/ids/7?subject=buses-value",
        Map.of(
            "subject",
            ":.depot:buses-value",
            "schema",
            Written.schema("vin:string ts:long at:At speed:double"),
            "references",
            List.of(at("place", 1))));
    BinaryFormat format = format(null, _ -> {});
    assertEquals(READING, read(format, CAR, Tags.NONE, RECORD, new Origin("cars", 0)));
    byte[] bus = withId(7, Written.avro("a", Records.NOW_MILLIS, 13.405, 52.52, 47.5));
    assertEquals(READING, read(format, AT, Tags.NONE, bus, new Origin("buses", 0)));
  }

  @Test
  void ofTwoVersionsOfATypeTheFirstThatIsMetCounts() throws IOException {
    stub.put("/subjects/place/versions/1", Map.of("schema", place("lat:double")));
    stub.put("/subjects/place/versions/2", Map.of("schema", place("lat:double lon:double")));
    stub.put(
        "/subjects/trip/versions/1",
        Map.of(
            "schema", record("Trip", field("start", "At")), "references", List.of(at("place", 1))));
    stub.put(
        "/schemas/ids/9",
        Map.of(
            "schema",
            Written.schema("vin:string ts:long at:At trip:Trip speed:double"),
            "references",
            List.of(at("place", 2), Map.of("name", "Trip", "subject", "trip", "version", 1))));
    byte[] car = withId(9, Written.avro("a", Records.NOW_MILLIS, 52.52, 13.405, 1.0, 2.0, 47.5));
    assertEquals(READING, read(format(null, _ -> {}), AT, car));
  }

  @Test
  void aRegistryThatIsBehindIsOutwaited() throws IOException {
    var car = Map.of("schema", Files.readString(Records.file("car.avsc")));
    BinaryFormat format = format(null, Duration.ofHours(1), _ -> stub.put("/schemas/ids/8", car));
    assertEquals(READING, read(format, CAR, withId(8, named("avro-car"))));
  }

  @Test
  void anIdThatItHasWaitedForInVainHoldsUpNoLaterRecord() throws IOException {
    var notices = new ArrayList<String>();
    BinaryFormat format = format(null, Duration.ofSeconds(3), notices::add);
    assertBad("does not know", read(format, CAR, withId(8, named("avro-car"))));
    notices.clear();
    assertBad("does not know", read(format, CAR, withId(8, named("avro-car"))));
    assertEquals(List.of(), notices);
  }

  @Test
  void junkWithManyIdsDoesNotCostEachBatchAWait() throws IOException {
    var notices = new ArrayList<String>();
    BinaryFormat format = format(null, SchemaRegistry.MOST_LAG, notices::add);
    assertBad("does not know", read(format, CAR, withId(8, named("avro-car"))));
    notices.clear();
    assertBad("does not know", read(format, CAR, withId(9, named("avro-car"))));
    assertEquals(List.of(), notices);
  }

  @ParameterizedTest
  @ValueSource(strings = {"<html>404 Not Found</html>", "", "{\"message\":\"no Route matched\"}"})
  void aProxys404IsOutwaited(String page) throws IOException {
    stub.status = 404;
    stub.refusal = page;
    assertEquals(READING, read(format(null, _ -> stub.status = 0), CAR, RECORD));
  }

  @Test
  void aPathThatTheRegistryDoesNotServeIsNoFaultOfTheRecord() {
    stub.status = 404;
    stub.refusal = "{\"error_code\":404}";
    assertThrows(IllegalStateException.class, () -> read(format(null, _ -> {}), CAR, RECORD));
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 500, 503})
  void troubleIsOutwaited(int status) throws IOException {
    stub.status = status;
    var notices = new ArrayList<String>();
    BinaryFormat format =
        format(
            null,
            notice -> {
              notices.add(notice);
              stub.status = notices.size() < 2 ? status : 0;
            });
    assertEquals(READING, read(format, CAR, RECORD));
    assertEquals(2, notices.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 302, 400, 401, 403})
  void aRefusalOrAnotherServersReplyIsNoFaultOfTheRecord(int status) {
    stub.status = status;
    assertThrows(IllegalStateException.class, () -> read(format(null, _ -> {}), CAR, RECORD));
  }

  @Test
  void credentialsAreSent() throws IOException {
    stub.authorization = "Basic YW5uOnA6dw==";
    var refusal =
        assertThrows(IllegalStateException.class, () -> read(format(null, _ -> {}), CAR, RECORD));
    assertTrue(refusal.getMessage().contains("--registry-credentials"), refusal.getMessage());
    Path file = Files.writeString(dir.resolve("credentials"), "ann:p:w\r\n");
    assertEquals(READING, read(format(file, _ -> {}), CAR, RECORD));
  }

  @Test
  void aCertificateNeedsItsAuthority() throws Exception {
    Path keys = dir.resolve("registry.p12");
    Path authority = dir.resolve("ca.pem");
    keytool(keys, "-genkeypair -keyalg EC -dname CN=registry -ext SAN=ip:127.0.0.1");
    keytool(keys, "-exportcert -rfc -file " + authority);
    char[] password = "made-up".toCharArray();
    var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(KeyStore.getInstance(keys.toFile(), password), password);
    var tls = SSLContext.getInstance("TLS");
    tls.init(managers.getKeyManagers(), null, null);
    try (var secured = RegistryStub.secured(tls)) {
      assertTrue(
          new RegistryCalls(secured.url(), null, authority, Assertions::fail)
              .get("/schemas/ids/7")
              .isPresent());
      var untrusting = new RegistryCalls(secured.url(), null, null, Assertions::fail);
      var refusal =
          assertThrows(IllegalStateException.class, () -> untrusting.get("/schemas/ids/7"));
      assertTrue(refusal.getMessage().contains("--registry-ca-file"), refusal.getMessage());
    }
  }

  private static void keytool(Path keys, String arguments) throws Exception {
    String line =
        "%s/bin/keytool %s -storepass made-up -keystore %s"
            .formatted(System.getProperty("java.home"), arguments, keys);
    assertEquals(0, new ProcessBuilder(line.split(" ", -1)).start().waitFor());
  }

  private BinaryFormat format(Path credentials, Consumer<String> notices) throws IOException {
    return format(credentials, Duration.ZERO, notices);
  }

  private BinaryFormat format(Path credentials, Duration mostLag, Consumer<String> notices)
      throws IOException {
    return BinaryFormat.avro(
        new SchemaRegistry(new RegistryCalls(stub.url(), credentials, null, notices), mostLag));
  }

  private static Map<String, ?> at(String subject, int version) {
    return Map.of("name", "At", "subject", subject, "version", version);
  }

  private static String place(String fields) {
    return Written.schema(fields).replace("\"R\"", "\"At\"");
  }

  private static String record(String name, String fields) {
    return "{\"type\":\"record\",\"name\":\"%s\",\"fields\":[%s]}".formatted(name, fields);
  }

  private static String field(String name, String type) {
    return "{\"name\":\"%s\",\"type\":\"%s\"}".formatted(name, type);
  }
}
