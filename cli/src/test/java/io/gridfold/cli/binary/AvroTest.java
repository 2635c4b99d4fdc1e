package io.gridfold.cli.binary;

import static io.gridfold.cli.binary.Records.assertBad;
import static io.gridfold.cli.binary.Records.hex;
import static io.gridfold.cli.binary.Records.joined;
import static io.gridfold.cli.binary.Records.named;
import static io.gridfold.cli.binary.Records.read;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.text.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvroTest {
  private static final String CAR = "sensor=vin time=ts value=speed";
  private static final String REPORT = "lat=place.latitude lon=place.longitude value=price ";

  @TempDir Path dir;

  @Test
  void aRecordGivesItsReading() throws IOException {
    assertEquals(
        "a,2026-01-05T08:00:00.000Z,52.52,13.405,47.5", read(of("car"), CAR, named("avro-car")));
    assertBad("value", read(of("car"), CAR, named("avro-null")));
    assertBad("not finite", read(of("car"), CAR, named("avro-nan")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "|0|123e4567-e89b-12d3-a456-426614174000",
        "sensor=serial|0|123e4567-e89b-12d3-a456-426614174000",
        "sensor=IMEI|0|9007199254740993",
        "sensor=kind|0|TRUCK",
        "|1|2026-01-05T08:00:00.123Z",
        "time_unit=s|1|2026-01-05T08:00:00.123Z",
        "time=local tz=Europe/Berlin|1|2026-01-05T08:00:00.000Z",
        "time=day,clock tz=Europe/Berlin|1|2026-01-05T08:00:01.500Z",
        "time=seconds time_unit=s|1|2026-01-05T08:00:00.000Z",
        "|2|52.5200066",
        "|3|-0.0001",
        "lat=coordinates.1|2|52.5",
        "|4|123456789.123456",
        "value=trailer.toll|4|-0.07",
        "value=signals.soc|4|0.1",
        "value=signals.a.b|4|7",
        "|5|TRUCK"
      })
  void eachTypeIsReadAsItsJsonWouldBe(String option, int column, String expected)
      throws IOException {
    String options = REPORT + (option == null ? "" : option);
    String reading = read(of("report"), options, Records.KINDS, named("avro-report"));
    assertEquals(expected, reading.split(",", -1)[column], reading);
  }

  @ParameterizedTest
  @CsvSource({
    "time=local,has no zone",
    "sensor=raw,not valid text",
    "value=unread,not finite",
    "value=loaded,not true",
    "value=signals.other,no key",
    "value=trailer.trailer.toll,no key"
  })
  void someFieldsMakeNoReading(String option, String words) throws IOException {
    assertBad(words, read(of("report"), REPORT + option, named("avro-report")));
  }

  @ParameterizedTest
  @CsvSource({
    "value=kmh,no field \"kmh\"",
    "lat=place.lat,'are latitude, longitude'",
    "value=price.cents,no field \"cents\"",
    "lat=coordinates.y,A list is there",
    "'time=day,hour',no field \"hour\"",
    "rows=place,is neither",
    "skip=1,does not apply"
  })
  void aNameThatTheSchemaLacksIsRefusedAtOnce(String option, String words) {
    var refusal =
        assertThrows(
            BadInputException.class, () -> read(of("report"), REPORT + option, new byte[0]));
    assertTrue(refusal.reason().contains(words), refusal.reason());
  }

  @Test
  void soIsAUsualNameThatItLacks() {
    var refusal = assertThrows(BadInputException.class, () -> read(of("car"), "", new byte[0]));
    assertTrue(refusal.reason().contains("vin, ts, lat"), refusal.reason());
  }

  @Test
  void rowsAreJudgedOneByOneAndUnreadHemispheresCount() throws IOException {
    String read = read(of("fixes"), "rows=fixes", named("avro-fixes"));
    assertTrue(read.startsWith("a,2026-01-05T08:00:00.000Z,33.5,70.5,0\nbad: the position"), read);
    read = read(of("fixes"), "rows=fixes hemispheres=ns,ew", named("avro-fixes"));
    assertTrue(read.endsWith("-33.5,-70.5,1"), read);
  }

  @Test
  void aRecordThatIsCutOrHasBytesLeftOverGivesNoRow() throws IOException {
    for (String name : new String[] {"report", "fixes"}) {
      BinaryFormat format = of(name);
      String options = name.equals("report") ? REPORT : "rows=fixes";
      byte[] whole = named("avro-" + name);
      for (int length = 0; length < whole.length; length++) {
        assertBad("not Avro", read(format, options, Arrays.copyOf(whole, length)));
      }
      assertBad("left over", read(format, options, joined(whole, hex("00"))));
    }
  }

  @Test
  void nestingEndsAt64AlsoInFieldsThatAreNotRead() throws IOException {
    assertEquals("a,2026-01-05T08:00:00.000Z,1,2,3", read(of("deep"), "", named("avro-deep-64")));
    assertBad("over 64 deep", read(of("deep"), "", named("avro-deep-65")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"string\"|feffffff07",
        "\"bytes\"|01",
        "{\"type\":\"array\",\"items\":\"null\"}|feffffff0700",
        "{\"type\":\"array\",\"items\":{\"type\":\"array\",\"items\":\"null\"}}|04807d00807d0000",
        "{\"type\":\"map\",\"values\":\"int\"}|feffffff07",
        "{\"type\":\"fixed\",\"name\":\"F\",\"size\":2000000000}|00"
      })
  void aRecordMayNotClaimMoreThanItsBytesHold(String type, String bytes) throws IOException {
    String schema =
        """
        {"type": "record", "name": "R", "fields": [{"name": "unread", "type": %s},
          {"name": "n", "type": "int"}, {"name": "m", "type": "int"}]}
        """
            .formatted(type);
    var format = BinaryFormat.avro(Files.writeString(dir.resolve("r.avsc"), schema));
    assertBad("claims more", read(format, "sensor=n time=n lat=n lon=m value=n", hex(bytes)));
  }

  @Test
  void damageGivesABadRecordOrReadingsAndNeverAFailure() throws IOException {
    BinaryFormat format = of("report");
    byte[] whole = named("avro-report");
    var random = new Random(1);
    int undecodable = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(whole.length)] = (byte) random.nextInt();
      String options = REPORT + (round % 2 == 0 ? "sensor=serial time=day,clock tz=UTC" : "");
      undecodable += read(format, options, Records.KINDS, damaged).contains("not Avro") ? 1 : 0;
    }
    assertTrue(undecodable > 100, "" + undecodable);
  }

  @Test
  void aFileThatIsNoSchemaIsNamed() {
    var refusal =
        assertThrows(IOException.class, () -> BinaryFormat.avro(Records.file("fleet.proto")));
    assertTrue(
        refusal.getMessage().contains("fleet.proto: this is no schema"), refusal.getMessage());
  }

  private static BinaryFormat of(String schema) throws IOException {
    return BinaryFormat.avro(Records.file(schema + ".avsc"));
  }
}
