package io.gridfold.cli.parquet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hardwood.InputFile;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Missing;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files come from pyarrow, DuckDB and Spark, through the scripts beside them. */
class ParquetTest {
  private static final String FIRST = " 1709625600250 525200066 134000000 1234000";
  private static final String SECOND = " 1709625700000 -1 -1800000000 -47000000";

  private final List<String> readings = new ArrayList<>();
  private final List<Parsed.BadRow> badRows = new ArrayList<>();
  @TempDir private Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          types  | ''
          duckdb | ''
          gzip   | ''
          zstd   | ''
          lz4    | ''
          odd    | ''
          wind   | ''
          int96  | tz=UTC
          types  | tz=Asia/Tokyo
          types  | decimal=comma
          types  | time=nanos
          types  | time=local tz=Europe/Berlin
          types  | time=day,clock tz=Europe/Berlin
          types  | time=micros time_unit=us
          types  | time=double_time
          types  | time=text_time
          types  | value=float
          types  | value=decimal
          types  | value=text
          types  | value=nested.speed
          """)
  void everyTypeGivesTheSameReadings(String file, String options) throws IOException {
    read(sample(file), options);
    assertEquals(List.of("'Zürich, \"1\"" + FIRST, " b" + SECOND), readings);
  }

  @ParameterizedTest
  @CsvSource({
    "unsigned, 4294967295, 7",
    "uuid, 00000000-0000-0000-0000-000000000001, 80000000-0000-0000-0000-000000000000"
  })
  void aSensorIsSpeltAsInACsvCopy(String column, String first, String second) throws IOException {
    read(sample("types"), "sensor=" + column);
    assertEquals(List.of(first + FIRST, second + SECOND), readings);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          types  | time=local      | row 1: time "2024-03-05T09:00:00.250" has no zone
          int96  | ''              | has no zone
          types  | time=float_time | may have lost its last digits
          types  | time=micros     | time_unit
          types  | sensor=latin    | row 2: sensor is not UTF-8
          types  | sensor=float    | holds floating-point numbers
          types  | sensor=holes    | holds floating-point numbers
          types  | value=list      | no column is named "list"
          types  | value=flag      | has the type BOOLEAN
          types  | constant=1      | leave constant= out
          types  | skip=1          | does not apply
          south  | ''              | hemisphere
          south-unmarked | ''      | hemisphere
          south-fixed    | ''      | hemisphere
          south-unnamed  | ''      | hemisphere
          brotli | ''              | compressed with BROTLI
          """)
  void aDoubtfulTableIsRefusedWithItsCause(String file, String options, String cause) {
    String message =
        assertThrows(BadInputException.class, () -> read(sample(file), options)).getMessage();
    assertTrue(message.contains(cause), message);
    assertEquals(List.of(), readings);
  }

  @ParameterizedTest
  @CsvSource({"spark-equal-lengths, 100, 1", "spark-large-page, 10000, 14"})
  void sparksLz4GivesTheNumbersThatItHolds(String file, int rows, int repeats) throws IOException {
    read(sample(file), "");
    assertEquals(rows, readings.size());
    for (int row = 0; row < rows; row++) {
      assertEquals(
          "car-".repeat(repeats)
              + (row % 5000)
              + " 1709625600250 525000000 134000000 "
              + (row % 2 == 0 ? 47_500_000 : 12_300_000),
          readings.get(row));
    }
  }

  @Test
  void aDecimalThatIsDeclaredTooWideKeepsItsPoint() throws IOException {
    read(declaring(sample("types"), "decimal", ParquetTest::wider), "value=decimal");
    read(declaring(sample("duckdb"), "value", ParquetTest::wider), "");
    assertEquals(
        List.of("'Zürich, \"1\"" + FIRST, " b" + SECOND, "'Zürich, \"1\"" + FIRST, " b" + SECOND),
        readings);
  }

  private static LogicalType wider(LogicalType decimal) {
    return LogicalType.decimal(38, ((LogicalType.DecimalType) decimal).scale());
  }

  @Test
  void aTypeThatDoesNotFitItsColumnIsRefused() throws IOException {
    Path file = declaring(sample("types"), "float", _ -> LogicalType.decimal(5, 2));
    String message =
        assertThrows(BadInputException.class, () -> read(file, "value=float")).getMessage();
    assertTrue(message.contains("in FLOAT, which is not read"), message);
    read(file, "");
    assertEquals(2, readings.size());
  }

  @Test
  void aRepeatedColumnIsAList() throws IOException {
    Path file = declaring(sample("types"), "flag", RepetitionType.REPEATED, same -> same);
    try (var table = new ParquetInput(file)) {
      assertEquals(List.of("nested", "list", "flag"), table.groups());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "plain", "second"})
  void theZerosAfterFastparquetsValuesAreNoDamage(String pages) throws IOException {
    read(sample("fastparquet-" + pages), "on_error=skip", Tags.parse("class:true,class:false"));
    assertEquals(15, readings.size());
    for (int row = 0; row < 14; row++) {
      assertEquals(row % 2 == 0 ? "'Zürich, \"1\"" + FIRST : " b" + SECOND, readings.get(row));
    }
    assertEquals("'Zürich, \"1\"" + FIRST.replace("1234000", "0"), readings.getLast());
    assertEquals(List.of(16L), badRows.stream().map(Parsed.BadRow::line).toList());
  }

  @Test
  void norIsAFileThatFastparquetAppendedToOrLeftEmpty() throws IOException {
    read(sample("fastparquet-empty"), "");
    assertEquals(List.of(), readings);
    read(sample("fastparquet-appended"), "");
    assertEquals(
        List.of("a", "b", "c", "d"), readings.stream().map(row -> row.substring(0, 1)).toList());
  }

  @Test
  void aTimestampIn1970MayHaveBeenWrittenInAWrongUnit() throws IOException {
    var rows = new RowsBuilder(2);
    rows.add("a", 31_536_000_000L, 1, 2, 3);
    rows.add("a", 1_709_280_000, 1, 2, 3);
    Path file = dir.resolve("seconds");
    try (var out = Files.newOutputStream(file);
        var table = new ParquetOutput(out, 7, Tags.NONE)) {
      table.write(rows.build());
      table.finish();
    }
    String message = assertThrows(BadInputException.class, () -> read(file, "")).getMessage();
    assertTrue(message.startsWith("row 2: ") && message.contains("early_times=allow"), message);
  }

  private Path declaring(Path file, String column, UnaryOperator<LogicalType> change)
      throws IOException {
    return declaring(file, column, RepetitionType.OPTIONAL, change);
  }

  /** Copies a file with another type for one column, as no writer would that checks its schema. */
  private Path declaring(
      Path file, String column, RepetitionType repetition, UnaryOperator<LogicalType> change)
      throws IOException {
    FileMetaData old;
    try (var in = ParquetFileReader.open(InputFile.of(file))) {
      old = in.getFileMetaData();
    }
    var schema = new ArrayList<>(old.schema());
    schema.replaceAll(one ->
        one.name().equals(column)
            ? new SchemaElement(
                column,
                one.type(),
                one.typeLength(),
                repetition,
                null,
                null,
                null,
                null,
                null,
                change.apply(one.logicalType()))
            : one);
    var writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(1, schema, old.numRows(), old.rowGroups(), Map.of(), "", List.of()));
    byte[] footer = writer.toByteArray();
    byte[] bytes = Files.readAllBytes(file);
    var copy = ByteBuffer.allocate(bytes.length + footer.length + 8).order(ByteOrder.LITTLE_ENDIAN);
    copy.put(bytes).put(footer).putInt(footer.length).put(bytes, 0, 4);
    return Files.write(dir.resolve(file.getFileName()), copy.array());
  }

  @Test
  void aColumnOfPicturesIsNotRead() throws IOException {
    read(sample("pictures"), "");
    assertEquals(2, readings.size());
  }

  @Test
  void textOfAFixedLengthLosesItsPadding() throws IOException {
    read(sample("odd"), "sensor=padded hemispheres=none");
    assertEquals(List.of("ab" + FIRST, "abcd" + SECOND), readings);
  }

  @Test
  void booleansLoadIntoATag() throws IOException {
    Tags tags = Tags.parse("ignition:false,ignition:true");
    var batches = new ArrayList<Parsed>();
    try (var table = new ParquetInput(sample("odd"))) {
      table.read(
          InputOptions.of(Map.of(), tags), () -> StoredReadings.CLOCK_MILLIS, 10, batches::add);
    }
    Rows rows = batches.getFirst().rows();
    assertEquals("true false", tags.textOf(rows.tag(0), 0) + " " + tags.textOf(rows.tag(1), 0));
  }

  @Test
  void nullAndNanAreBadRows() throws IOException {
    read(sample("types"), "value=holes on_error=skip");
    assertEquals(List.of(), readings);
    assertEquals(new Parsed.BadRow(1, "value is null" + Missing.ADVICE), badRows.getFirst());
    assertEquals(2, badRows.getLast().line());
    assertTrue(badRows.getLast().message().contains("NaN"), badRows::toString);
  }

  @Test
  void aCutOrEncryptedFileGivesNoRow() throws IOException {
    assertThrows(IOException.class, () -> read(sample("encrypted"), ""));
    byte[] whole = Files.readAllBytes(sample("duckdb"));
    for (int length = 8; length < whole.length; length++) {
      Path part = Files.write(dir.resolve(length + ".parquet"), Arrays.copyOf(whole, length));
      assertThrows(IOException.class, () -> read(part, ""));
    }
    assertEquals(List.of(), readings);
  }

  @Test
  void textThatStartsWithTheSameLettersIsNoParquet() throws IOException {
    for (String start : List.of("PAR1\t1709625600250", "PARENT,sensor", "PAR1\r\n", "")) {
      Path text = Files.writeString(dir.resolve("text"), start);
      assertFalse(ParquetInput.isIn(text) || ParquetInput.isExportIn(text), start);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50_000})
  void anExportGivesBackEveryDigit(int count) throws IOException {
    Rows rows = anyRows(count);
    Path file = dir.resolve("export");
    try (var out = Files.newOutputStream(file);
        var export = new ParquetOutput(out, 7, Tags.NONE)) {
      export.write(rows);
      export.write(Rows.NONE);
      export.finish();
    }
    assertTrue(ParquetInput.isExportIn(file));
    read(file, "early_times=allow");
    assertEquals(spelt(rows), readings);
  }

  @Test
  void anExportThatBreaksOffHasNoFooter() throws IOException {
    Path file = dir.resolve("export");
    try (var out = Files.newOutputStream(file);
        var export = new ParquetOutput(out, 7, Tags.NONE)) {
      export.write(anyRows(100));
    }
    assertThrows(IOException.class, () -> new ParquetInput(file).close());
  }

  private static Rows anyRows(int count) {
    var random = new SplittableRandom(count);
    var rows = new RowsBuilder(count);
    for (int n = 0; n < count; n++) {
      int shift = random.nextInt(31);
      rows.add(
          "=\"é\n" + n,
          random.nextLong(StoredReadings.CLOCK_MILLIS),
          random.nextInt(-900_000_000, 900_000_001) >> shift,
          random.nextInt(-1_800_000_000, 1_800_000_000) >> shift,
          random.nextLong(-999_999_999_999_999_999L, 999_999_999_999_999_999L) >> (2 * shift));
    }
    return rows.build();
  }

  private static Path sample(String name) {
    return Path.of("src/test/resources/parquet", name + ".parquet");
  }

  private void read(Path file, String options) throws IOException {
    read(file, options, Tags.NONE);
  }

  private void read(Path file, String options, Tags tags) throws IOException {
    var parameters = new HashMap<String, String>();
    for (String option : options.isEmpty() ? new String[0] : options.split(" ", -1)) {
      parameters.put(option.split("=", 2)[0], option.split("=", 2)[1]);
    }
    assertTrue(ParquetInput.isIn(file));
    try (var table = new ParquetInput(file)) {
      table.read(
          InputOptions.of(parameters, tags),
          () -> StoredReadings.CLOCK_MILLIS,
          1_000,
          batch -> {
            readings.addAll(spelt(batch.rows()));
            badRows.addAll(batch.errors());
          });
    }
  }

  private static List<String> spelt(Rows rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(at ->
            "%s %d %d %d %d"
                .formatted(
                    rows.sensor(at),
                    rows.timeMillis()[at],
                    rows.latE7()[at],
                    rows.lonE7()[at],
                    rows.valueE6()[at]))
        .toList();
  }
}
