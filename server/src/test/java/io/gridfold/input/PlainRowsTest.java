package io.gridfold.input;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.csv.CsvLayout;
import io.gridfold.input.csv.PlainCsv;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.json.PlainJson;
import io.gridfold.input.row.Batches;
import io.gridfold.input.row.ColumnNames;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.Times;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Plain rows mean what the tokenizers make of them. */
class PlainRowsTest {
  private static final String STRAYS = "0159.,;:-+eEZT \t\r\n\"'\\{}[]#/=\0\u007f\u00e9";
  private static final String[][] OPTIONS = {
    {},
    {},
    {"on_error=skip"},
    {"on_error=skip", "decimal=comma"},
    {"on_error=skip", "decimal=point", "tz=Asia/Tokyo"},
    {"on_error=skip", "time_unit=us"},
    {"on_error=skip", "time_format=yyyy-MM-dd'T'HH:ss:mm.SSSX"},
    {"on_error=skip", "constant=2"},
    {"on_error=skip", "value=lat"},
    {"on_error=skip", "value=other"}
  };

  private final SplittableRandom random = new SplittableRandom(11);

  @Test
  void spoiledInputsReadAsTheyDoWithNoPlainRows() throws IOException {
    int whole = 0;
    for (int trial = 0; trial < 12_000; trial++) {
      InputFormat format = List.of(InputFormat.values()).get(trial % 3);
      InputOptions options = Inputs.options(OPTIONS[random.nextInt(OPTIONS.length)]).droppingTags();
      String text = spoil(input(format, trial % 100 < 3 ? 400 : 5));
      List<String> expected =
          Inputs.outcome(format, "\ufeff" + text, options.withoutPlainRows(), 1 << 20);
      assertEquals(expected, Inputs.outcome(format, text, options, 1 + random.nextInt(200)), text);
      assertEquals(expected, Inputs.outcome(format, text, options, 0), text);
      whole += expected.size() == 5 && !expected.toString().contains("BadRow") ? 1 : 0;
    }
    assertTrue(whole > 1500, whole + " inputs had no fault");
  }

  /** They lie around midnights, the clock and the last valid time, and some digits are wrong. */
  @Test
  void timesInNoOrderReadAsTheyDoWithNoPlainRows() throws IOException {
    for (int trial = 0; trial < 3_000; trial++) {
      InputOptions options = Inputs.options(OPTIONS[2 + random.nextInt(5)]).droppingTags();
      var csv = new StringBuilder("sensor,time,lat,lon,value\n");
      long start = Inputs.NOW + random.nextLong(-2 * Times.DAY_MILLIS, Times.DAY_MILLIS);
      for (int row = 0; row < 30; row++) {
        var time = new StringBuilder("" + Instant.ofEpochMilli(start + random.nextInt(9_000_000)));
        if (random.nextInt(5) == 0) {
          time.setCharAt(random.nextInt(8, 19), "0246789:T/".charAt(random.nextInt(10)));
        }
        csv.append("a,").append(time).append(",1,2,3\n");
      }
      String text = csv.toString();
      assertEquals(
          Inputs.outcome(InputFormat.CSV, text, options.withoutPlainRows(), 0),
          Inputs.outcome(InputFormat.CSV, text, options, 0),
          text);
    }
  }

  @Test
  void usualRowsArePlainWhereverTheBytesAtHandEnd() throws IOException {
    for (int most = 1; most < 300; most++) {
      var batches = new Batches(InputFormat.CSV, InputOptions.DEFAULTS, 4, 1000, _ -> {});
      String line = "car-7,2027-01-05T08:00:07.250Z,-52.52,13.4050001,47\r\n";
      var csv = new PlainText(Inputs.trickle(line.repeat(9).strip(), most), 100);
      List<String> names = List.of("sensor", "time", "lat", "lon", "value");
      CsvLayout layout = CsvLayout.of(',', names, InputOptions.DEFAULTS);
      assertEquals(9, new PlainCsv(csv, row(csv, batches), layout, InputOptions.DEFAULTS).read());
      assertFalse(csv.hasMore());

      String object =
          "{\"sensor\":\"car-7\",\"time\":1799136007250,\"lat\":-52.52,\"lon\":13.4050001,"
              + " \"value\": 47}";
      var lines = new PlainText(Inputs.trickle((object + "\n").repeat(9), most), 200);
      assertEquals(9, json(lines, batches).readLines());
      var array = new PlainText(Inputs.trickle("," + (object + ",\n").repeat(9), most), 200);
      assertEquals(9, json(array, batches).readElements());
      assertEquals(
          List.of("car-7 2027-01-05T08:00:07.250Z -525200000 134050001 47000000"),
          Inputs.show(batches.current().rows()).stream().distinct().toList());
    }
  }

  @Test
  void aLineEndAcrossTwoReadsLosesNoRow() throws IOException {
    String rows = "a,1799136000000,1,2,3\r\n".repeat(2000);
    for (int title = 16_340; title < 16_400; title++) {
      String csv = "#".repeat(title) + "\r\n" + CsvExport.HEADER + "\r\n" + rows;
      assertEquals(2000, Inputs.read(InputFormat.CSV, csv).size(), "a title of " + title);
    }
    String lines = "# a comment\r\nm,id=a lat=1e0,lon=2,value=3 1799136000000000000\r\n".repeat(9);
    for (int most = 1; most < 200; most++) {
      assertEquals(9, Inputs.outcome(InputFormat.LINE, lines, InputOptions.DEFAULTS, most).size());
    }
  }

  private static PlainJson json(PlainText text, Batches batches) {
    return new PlainJson(
        text, row(text, batches), InputOptions.DEFAULTS, InputKey.row(ColumnNames.USUAL));
  }

  private static PlainRow row(PlainText text, Batches batches) {
    return new PlainRow(text, InputOptions.DEFAULTS, '.', () -> Inputs.NOW, batches);
  }

  private String input(InputFormat format, int rows) {
    String end = pick("\n", "\r\n");
    String separator = pick(",", ",", ";", "\t", "|");
    List<String> names = List.of("sensor", "time", "lat", "lon", "value", "other");
    int turn = random.nextInt(6);
    long start = Inputs.NOW + (random.nextInt(8) == 0 ? Times.DAY_MILLIS - 30_000 : -90_000);
    var lines = new ArrayList<String>();
    var header = new ArrayList<String>();
    for (int row = 0; row < rows; row++) {
      var cells = new ArrayList<String>();
      header.clear();
      for (int column = 0; column < 6; column++) {
        int field = (column + turn) % 6;
        String cell = cell(field, start);
        boolean quoted =
            random.nextInt(9) == 0 || (format != InputFormat.CSV && !cell.matches("[-.\\d]+"));
        cell = quoted ? '"' + cell + '"' : cell;
        header.add(names.get(field));
        if (format != InputFormat.CSV) {
          cells.add('"' + names.get(field) + pick("\":", "\": ") + cell);
        } else {
          cells.add(separator.equals(";") && field > 1 ? cell.replace('.', ',') : cell);
        }
      }
      lines.add(
          format == InputFormat.CSV
              ? String.join(separator, cells)
              : "{" + String.join(",", cells) + "}");
    }
    return switch (format) {
          case CSV -> String.join(separator, header) + end + String.join(end, lines);
          case PARQUET -> throw new AssertionError("it is no text");
          case GEOJSON, LINE -> throw new AssertionError("see FeedFuzzTest");
          case NDJSON -> String.join(end, lines);
          case JSON -> "[" + String.join("," + end, lines) + "]";
        }
        + pick("", end);
  }

  private String cell(int field, long startMillis) {
    long millis = startMillis + random.nextInt(40) * (random.nextBoolean() ? 1000L : 1001L);
    return switch (field) {
      case 0 -> pick("a", "4711", "a car", "x".repeat(random.nextInt(50, 66)), "'=1", "WK0017");
      case 1 -> random.nextInt(4) == 0 ? "" + millis : Instant.ofEpochMilli(millis).toString();
      case 2 -> decimal(random.nextInt(91));
      case 3 -> decimal(random.nextInt(181));
      default -> decimal(random.nextLong(1 + Decimals.tenTo(random.nextInt(13))));
    };
  }

  private String decimal(long whole) {
    var text = new StringBuilder(pick("", "-")).append(whole);
    for (int places = random.nextInt(random.nextInt(5) == 0 ? 22 : 9), i = 0; i < places; i++) {
      text.append(i == 0 ? "." : "").append(pick("0", "5", "" + random.nextInt(10)));
    }
    return text.toString();
  }

  /** The first bytes stay, since they say which format and encoding an input has. */
  private String spoil(String text) {
    var spoiled = new StringBuilder(text);
    for (int faults = random.nextInt(3); faults > 0; faults--) {
      int at = random.nextInt(8, spoiled.length());
      String stray = "" + STRAYS.charAt(random.nextInt(STRAYS.length()));
      spoiled.replace(at, at + random.nextInt(2), random.nextInt(4) == 0 ? "" : stray);
    }
    return spoiled.toString();
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
