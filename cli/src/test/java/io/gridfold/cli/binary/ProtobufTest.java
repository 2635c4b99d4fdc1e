package io.gridfold.cli.binary;

import static io.gridfold.cli.binary.Records.assertBad;
import static io.gridfold.cli.binary.Records.assertStops;
import static io.gridfold.cli.binary.Records.hex;
import static io.gridfold.cli.binary.Records.joined;
import static io.gridfold.cli.binary.Records.named;
import static io.gridfold.cli.binary.Records.read;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufTest {
  private static final String CAR = "sensor=vin time=ts value=speed";
  private static final String READING = "b,2026-01-05T08:00:00.000Z,52.52,13.405,0";
  private static final String REPORT = "lat=place.latitude lon=place.longitude value=watts ";

  @Test
  void aPlainNumberThatIsNotOnTheWireIsZero() throws IOException {
    assertEquals(READING, read(of("Car"), CAR, hex("0a0162108098aee9b8331d7b14524225e17a5641")));
    assertEquals(READING, read(of("Car"), CAR, named("protobuf-car")));
    assertTrue(read(of("Car"), CAR, named("protobuf-greenwich")).endsWith(",51.48,0,3"));
  }

  @Test
  void butAPositionNeedsOneOfItsNumbers() throws IOException {
    assertBad("lat", read(of("Car"), CAR, named("protobuf-nowhere")));
    byte[] zeroOnTheWire = joined(named("protobuf-nowhere"), hex("1d00000000"));
    assertTrue(read(of("Car"), CAR, zeroOnTheWire).endsWith(",0,0,3"));
  }

  @ParameterizedTest
  @CsvSource({
    ",0,18446744073709551615",
    ",1,2026-01-05T08:00:00.123Z",
    ",2,52.5200066",
    ",3,-0.0001",
    "lat=coordinates.1,2,52.5",
    ",4,-300",
    "value=soc,4,0",
    "value=temp,4,21.5",
    "value=signals.soc,4,0.1",
    "value=signals.zero,4,0",
    "value=trailer.watts,4,8",
    ",5,TRUCK"
  })
  void eachTypeIsReadAsItsJsonWouldBe(String option, int column, String expected)
      throws IOException {
    String options = REPORT + (option == null ? "" : option);
    String reading = read(of("Report"), options, Records.KINDS, named("protobuf-report"));
    assertEquals(expected, reading.split(",", -1)[column], reading);
  }

  @ParameterizedTest
  @CsvSource({"soc", "temp", "watts", "signals.soc", "trailer.watts", "coordinates.0"})
  void whatIsOptionalAndUnsetIsMissing(String field) throws IOException {
    assertBad("value", read(of("Report"), REPORT + "value=" + field, named("protobuf-bare")));
  }

  @Test
  void joinedMessagesAreBadAndTheLastOfAOneofCounts() throws IOException {
    assertBad(
        "comes twice",
        read(of("Car"), CAR, joined(named("protobuf-greenwich"), named("protobuf-car"))));
    assertBad(
        "comes twice",
        read(of("Report"), REPORT, joined(named("protobuf-report"), named("protobuf-later"))));
    byte[] litresLast = joined(named("protobuf-report"), hex("4028"));
    assertTrue(read(of("Report"), REPORT + "value=litres", litresLast).endsWith(",40"));
    assertBad("value", read(of("Report"), REPORT, litresLast));
  }

  @Test
  void fieldsOfALaterVersionArePassedOverButNotOnesOfAnotherType() throws IOException {
    byte[] car = named("protobuf-car");
    assertEquals(READING, read(of("Car"), CAR, joined(car, hex("30073a01ff43080144"))));
    assertBad("fleet.Car.speed", read(of("Car"), CAR, joined(car, hex("2d00003e42"))));
  }

  @Test
  void unreadHemispheresCount() throws IOException {
    assertBad("hemisphere", read(of("Report"), REPORT, named("protobuf-south")));
  }

  @Test
  void aRegistrysPrefixIsSkippedIfItNamesThisMessage() throws IOException {
    byte[] car = named("protobuf-car");
    assertEquals(READING, read(of("Car"), CAR, joined(hex("000000000700"), car)));
    assertEquals(READING, read(of("Car"), CAR, joined(hex("00000000070200"), car)));
    assertStops("[1], not [0]", read(of("Car"), CAR, joined(hex("00000000070202"), car)));
    byte[] report = named("protobuf-report");
    assertTrue(read(of("Report"), REPORT, joined(hex("00000000070202"), report)).endsWith("-300"));
    assertStops(
        "[1, 0], not [1]", read(of("Report"), REPORT, joined(hex("0000000007040200"), report)));
    assertBad("not one fleet.Car", read(of("Car"), CAR, hex("0000")));
  }

  @Test
  void anotherMessageIsBadIfItsBytesOrTheOptionsShowThat() throws IOException {
    assertBad(
        "[1], not [0]",
        read(of("Car"), CAR, joined(hex("00000000070202"), named("protobuf-report"))));
    var moved =
        BinaryFormat.protobuf(Records.file("fleet.desc"), "fleet.Car", Map.of(7, List.of(1)));
    byte[] car = named("protobuf-car");
    assertEquals(READING, read(moved, CAR, joined(hex("00000000070202"), car)));
    assertBad("[0], not [1]", read(moved, CAR, joined(hex("000000000700"), car)));
    assertEquals(READING, read(moved, CAR, joined(hex("000000000600"), car)));
  }

  @Test
  void limitsGiveABadRecord() throws IOException {
    assertTrue(read(of("Report"), REPORT, named("protobuf-deep-64")).endsWith(",1"));
    assertBad("over 64 deep", read(of("Report"), REPORT, named("protobuf-deep-65")));
    assertBad("over 64 deep", read(of("Car"), CAR, hex("43".repeat(100_000))));
    byte[] car = named("protobuf-car");
    for (String end : List.of("00", "0affffffff07", "44", "43", "29")) {
      assertBad("not one fleet.Car", read(of("Car"), CAR, joined(car, hex(end))));
    }
  }

  /** The library's reader is the oracle: for what is damaged, and for what a message means. */
  @Test
  void damagedRecordsAreReadAsTheLibraryReadsThem() throws IOException {
    Descriptor type = DescriptorSet.find(Records.file("fleet.desc"), "fleet.Report");
    BinaryFormat format = of("Report");
    byte[] whole = named("protobuf-report");
    var random = new Random(1);
    int compared = 0;
    for (int round = 0; round < 5000; round++) {
      byte[] damaged = whole.clone();
      damaged[1 + random.nextInt(whole.length - 1)] = (byte) random.nextInt();
      String options = REPORT + List.of("", "value=temp", "lat=coordinates.1").get(round % 3);
      String read = read(format, options, Records.KINDS, damaged);
      try {
        byte[] tidied = DynamicMessage.parseFrom(type, damaged).toByteArray();
        if (!read.contains("another type") && !read.contains("comes twice")) {
          assertEquals(read(format, options, Records.KINDS, tidied), read);
          compared++;
        }
      } catch (InvalidProtocolBufferException e) {
        assertTrue(read.contains("not one") || e.getMessage().contains("UTF-8"), read + e);
      }
    }
    assertTrue(compared > 2000, "" + compared);
  }

  @Test
  void aFileIsReadInBatchesWhateverItsDefaultsSay() throws IOException {
    byte[] feed = Files.readAllBytes(Records.file("VehiclePositions.pb"));
    var batches = new ArrayList<Parsed>();
    stream(joined(Collections.nCopies(1000, feed).toArray(byte[][]::new)), batches);
    assertEquals(9000, batches.stream().mapToInt(batch -> batch.rows().size()).sum());
    assertEquals(3000, batches.stream().mapToLong(Parsed::rejected).sum());
    assertEquals(100, batches.getFirst().rows().size());
  }

  @Test
  void rowsMayShareTheTimeOfTheirFeed() throws IOException {
    var format =
        BinaryFormat.protobuf(Records.file("transit.desc"), "transit_realtime.FeedMessage");
    byte[] feed = Files.readAllBytes(Records.file("VehiclePositions.pb"));
    String read = read(format, Records.BUSES + " time=header.timestamp", feed);
    assertTrue(read.startsWith("bus-1,2026-01-05T08:01:00.000Z,30.2601,-97.74,1.25\n"), read);
  }

  @Test
  void aFileThatIsCutOrTooLargeGivesNoRow() throws IOException {
    byte[] feed = Files.readAllBytes(Records.file("VehiclePositions.pb"));
    byte[] many = joined(Collections.nCopies(1000, feed).toArray(byte[][]::new));
    var batches = new ArrayList<Parsed>();
    var cut =
        assertThrows(
            BadInputException.class, () -> stream(Arrays.copyOf(many, many.length - 1), batches));
    assertTrue(cut.reason().contains("not one transit_realtime.FeedMessage"), cut.reason());
    var large =
        assertThrows(BadInputException.class, () -> stream(new byte[(64 << 20) + 1], batches));
    assertTrue(large.reason().contains("64 MiB"), large.reason());
    assertTrue(batches.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({
    "fleet.desc,Car,'such as: fleet.Car, fleet.Report'",
    "no-imports.desc,fleet.Car,--include_imports",
    "fleet.proto,fleet.Car,is no descriptor set"
  })
  void aWrongDescriptorOrMessageSaysWhatToGive(String file, String message, String words) {
    var refusal =
        assertThrows(IOException.class, () -> BinaryFormat.protobuf(Records.file(file), message));
    assertTrue(refusal.getMessage().contains(words), refusal.getMessage());
  }

  @Test
  void aTimestampHasNoFieldsToName() {
    var refusal =
        assertThrows(
            BadInputException.class,
            () -> read(of("Report"), REPORT + "time=time.seconds", new byte[0]));
    assertFalse(refusal.reason().contains("nanos"), refusal.reason());
  }

  private static void stream(byte[] file, List<Parsed> batches) throws IOException {
    BinaryFormat.protobuf(Records.file("transit.desc"), "transit_realtime.FeedMessage")
        .input(Records.options(Records.BUSES, Tags.NONE))
        .stream(new ByteArrayInputStream(file), () -> Records.NOW_MILLIS, 100, batches::add);
  }

  private static BinaryFormat of(String message) throws IOException {
    return BinaryFormat.protobuf(Records.file("fleet.desc"), "fleet." + message);
  }
}
