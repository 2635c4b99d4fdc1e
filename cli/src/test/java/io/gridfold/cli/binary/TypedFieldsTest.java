package io.gridfold.cli.binary;

import static io.gridfold.cli.binary.Records.assertBad;
import static io.gridfold.cli.binary.Records.read;
import static io.gridfold.cli.binary.Written.avro;
import static io.gridfold.cli.binary.Written.message;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A field's type and its whole path decide how it is read. */
class TypedFieldsTest {
  private static final long TIME = Records.NOW_MILLIS;
  private static final String START = "a,2026-01-05T08:00:00.000Z,";
  private static final String BY_XY = "lat=position.y lon=position.x value=velocity.x";
  private static final String[] XY = {
    "Car sensor:string time:int64 position:Vector velocity:Vector", "Vector x:double y:double"
  };

  @TempDir Path dir;

  @Test
  void aStoppedCarIsZeroThoughItsVelocityHasThePositionsType() throws IOException {
    byte[] stopped = message("a", TIME, message(13.4, 52.5), message());
    assertEquals(START + "52.5,13.4,0", read(protobuf(XY), BY_XY, stopped));
    assertEquals(START + "52.5,13.4,0", read(protobuf(XY), BY_XY + " missing=skip", stopped));
    assertBad("unset", read(protobuf(XY), BY_XY, message("a", TIME, message(), message(3.0))));
  }

  @Test
  void aPositionInTwoMessagesNeedsOneOfItsNumbersInEachRow() throws IOException {
    BinaryFormat format =
        protobuf(
            "Feed cars:Car[]",
            "Car sensor:string time:int64 lat:Angle lon:Angle value:double",
            "Angle deg:double");
    byte[] feed =
        Records.joined(
            message((Object) message("a", TIME, message(51.5), message(), 1.0)),
            message((Object) message("a", TIME, message(), message(9.0), 2.0)),
            message((Object) message("a", TIME, message(), message(), 3.0)));
    String read = read(format, "rows=cars lat=lat.deg lon=lon.deg", feed);
    assertTrue(read.startsWith(START + "51.5,0,1\n" + START + "0,9,2\nbad: "), read);
  }

  @Test
  void aDoubleIsASensorOnlyWhileItCannotHaveBeenRounded() throws IOException {
    BinaryFormat format = ofAvro("sensor", "\"double\"");
    assertBad("sensor must be", read(format, "", avro(8.944500102198305e18, TIME, 1.0, 2.0, 3.0)));
    String read = read(format, "", avro(352094081234567.0, TIME, 1.0, 2.0, 3.0));
    assertTrue(read.startsWith("352094081234567,"), read);
  }

  @ParameterizedTest
  @CsvSource({
    "timestamp-micros,1767600000000",
    "timestamp-millis,1767600000",
    "timestamp-millis,0",
    "local-timestamp-nanos,1767600000000000"
  })
  void aTimestampIn1970IsInAWrongUnit(String type, long number) throws IOException {
    BinaryFormat format = ofAvro("time", "{\"type\":\"long\",\"logicalType\":\"" + type + "\"}");
    byte[] record = avro("a", number, 1.0, 2.0, 3.0);
    assertBad("early_times=allow", read(format, "tz=UTC", record));
    assertTrue(read(format, "tz=UTC early_times=allow", record).startsWith("a,1970-01-"));
  }

  @ParameterizedTest
  @CsvSource({"Timestamp,1", "MicroTimestamp,1000", "NanoTimestamp,1000000"})
  void debeziumsTimestampsAreLocal(String type, long perMilli) throws IOException {
    BinaryFormat format =
        ofAvro("time", "{\"type\":\"long\",\"connect.name\":\"io.debezium.time." + type + "\"}");
    byte[] nineOnTheClock = avro("a", (TIME + 3_600_000) * perMilli, 1.0, 2.0, 3.0);
    assertEquals(START + "1,2,3", read(format, "tz=Europe/Berlin", nineOnTheClock));
    assertBad("has no zone", read(format, "", nineOnTheClock));
  }

  @Test
  void debeziumsNumericIsOneDecimal() throws IOException {
    BinaryFormat format =
        ofAvro(
            "value",
            """
            {"type": "record", "name": "io.debezium.data.VariableScaleDecimal", "fields": [
              {"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}
            """);
    byte[] record = avro("a", TIME, 1.0, 2.0, 1L, new byte[] {49});
    assertEquals(START + "1,2,4.9", read(format, "", record));
    assertThrows(BadInputException.class, () -> read(format, "value=value.value", record));
  }

  @Test
  void aDecimalWithNoPrecisionIsNoText() throws IOException {
    BinaryFormat format =
        ofAvro("value", "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"scale\":1}");
    assertEquals(START + "1,2,5.3", read(format, "", avro("a", TIME, 1.0, 2.0, new byte[] {53})));
  }

  @Test
  void aNaNIsAMissingValue() throws IOException {
    BinaryFormat format = ofAvro("value", "\"double\"");
    byte[] record = avro("a", TIME, 1.0, 2.0, Double.NaN);
    assertEquals("", read(format, "missing=skip", record));
    assertEquals(START + "1,2,0", read(format, "missing=zero", record));
  }

  @Test
  void aFieldGoesByItsAliasToo() throws IOException {
    BinaryFormat format = ofAvro("value", "\"double\",\"aliases\":[\"speed\",\"lat\"]");
    byte[] record = avro("a", TIME, 1.0, 2.0, 3.0);
    assertEquals(START + "1,2,3", read(format, "value=speed missing=skip", record));
    assertEquals(START + "1,2,3", read(format, "", record));
  }

  @Test
  void anAliasYieldsToAnyOwnNameOfItsFieldInItsDataset() throws IOException {
    String received =
        Written.schema(
                "sensor:string timestamp:long lat:double lon:double value:double received:long")
            .replace("\"received\"", "\"received\",\"aliases\":[\"time\"]");
    assertEquals(
        START + "1,2,3",
        read(ofSchema(received), "", avro("a", TIME, 1.0, 2.0, 3.0, TIME - 600_000)));

    String renamed =
        placed("R", "kmh:double soc:double").replace("\"kmh\"", "\"kmh\",\"aliases\":[\"speed\"]");
    var list =
        InputOptions.of(Map.of(), List.of(Destination.named("speed"), Destination.named("soc")));
    assertEquals(
        2,
        ofSchema(renamed)
            .input(list)
            .parse(avro("a", TIME, 1.0, 2.0, 3.0, 4.0), Origin.NONE, TIME)
            .readings());
  }

  @Test
  void aSchemaDoesNotVouchForAnElementOfAnArray() throws IOException {
    BinaryInput input =
        ofAvro("value", "{\"type\":\"array\",\"items\":\"double\"}")
            .input(Records.options("value=value.1 missing=zero", Tags.NONE));
    var read = input.parse(avro("a", TIME, 1.0, 2.0, 1L, 3.0, 0L), Origin.NONE, TIME);
    assertEquals(0, read.valueFields());
  }

  @ParameterizedTest
  @CsvSource({"zero", "skip"})
  void aBranchOfAUnionHasOnlyItsOwnFields(String rule) throws IOException {
    String union = "[" + placed("Car", "speed:double") + "," + placed("Bus", "kmh:double") + "]";
    String options = "value=speed missing=" + rule;
    byte[] car = avro(0L, "a", TIME, 1.0, 2.0, 3.0);
    byte[] bus = avro(1L, "b", TIME, 1.0, 2.0, 4.0);
    assertEquals(START + "1,2,3", read(ofSchema(union), options, car));
    assertBad("no field \"speed\"", read(ofSchema(union), options, bus));

    BinaryFormat rows = ofSchema("{\"type\":\"array\",\"items\":" + union + "}");
    String read = read(rows, options, Records.joined(avro(3L), bus, car, bus, avro(0L)));
    assertTrue(read.startsWith(START + "1,2,3\nbad: the schema has no field"), read);
  }

  /** The two places have the same union, and take different branches of it. */
  @ParameterizedTest
  @CsvSource({"front.speed,rear.speed", "axles.0.speed,axles.1.speed"})
  void aBranchInOnePlaceVouchesForNoOther(String first, String second) throws IOException {
    String union =
        "[%s,%s]"
            .formatted(
                Written.schema("speed:double").replace("\"R\"", "\"New\""),
                Written.schema("kmh:double").replace("\"R\"", "\"Old\""));
    boolean listed = first.startsWith("axles");
    String car =
        listed
            ? placed("Car", "axles:U")
                .replace("\"U\"", "{\"type\":\"array\",\"items\":" + union + "}")
            : placed("Car", "front:U rear:V")
                .replace("\"U\"", union)
                .replace("\"V\"", "[\"New\",\"Old\"]");
    byte[] axles = avro(0L, 3.0, 1L, 4.0);
    byte[] record =
        Records.joined(
            avro("a", TIME, 1.0, 2.0), listed ? Records.joined(avro(2L), axles, avro(0L)) : axles);
    var list =
        InputOptions.of(
            Map.of("value", first + "," + second, "missing", "zero"),
            List.of(Destination.named("a"), Destination.named("b")));
    var read = ofSchema(car).input(list).parse(record, Origin.NONE, TIME);
    assertEquals(List.of(1, 0), read.allRows().stream().map(rows -> rows.size()).toList());
    assertTrue(read.errors().getFirst().message().contains("--may-lack b"));
  }

  private static String placed(String name, String more) {
    return Written.schema("sensor:string time:long lat:double lon:double " + more)
        .replace("\"R\"", '"' + name + '"');
  }

  /** The five fields, of which one has another type. */
  private BinaryFormat ofAvro(String field, String type) throws IOException {
    String schema =
        Written.schema("sensor:string time:long lat:double lon:double value:double")
            .replaceFirst("(\"" + field + "\",\"type\":)\"\\w+\"", "$1" + type);
    return ofSchema(schema);
  }

  private BinaryFormat ofSchema(String schema) throws IOException {
    return BinaryFormat.avro(Files.writeString(dir.resolve("a.avsc"), schema));
  }

  private BinaryFormat protobuf(String... messages) throws IOException {
    Path file = Files.write(dir.resolve("a.desc"), Written.descriptor(messages));
    return BinaryFormat.protobuf(file, messages[0].split(" ", -1)[0]);
  }
}
