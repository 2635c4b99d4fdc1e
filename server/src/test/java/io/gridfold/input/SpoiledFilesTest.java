package io.gridfold.input;

import static io.gridfold.input.Inputs.parse;
import static io.gridfold.input.Inputs.show;
import static io.gridfold.input.Inputs.utf8;
import static io.gridfold.input.row.InputFormat.CSV;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Good files of CSV are changed in one way each. None may then give other readings without a
 * message, and one that is still valid must load. {@code -DspoiledFiles=N} sets how many of each
 * kind.
 */
class SpoiledFilesTest {
  private static final int FILES = Integer.getInteger("spoiledFiles", 3000);

  enum Change {
    NONE,
    TITLE,
    VALID_NOTE,
    JOINED_ROWS,
    TWO_STRAY_QUOTES,
    ONE_WRONG_QUOTE,
    ROW_ABOVE_HEADER,
    FILLER_BEFORE_ROW;

    boolean isHarmless() {
      return this == NONE || this == TITLE || this == VALID_NOTE;
    }
  }

  @ParameterizedTest
  @EnumSource
  void noFileIsMisreadInSilence(Change change) {
    int wrong = 0;
    String first = "";
    for (int seed = 0; seed < FILES; seed++) {
      var file = new Sample(new Random(seed * 0x9E3779B97F4A7C15L), change);
      if (!file.isReadRightOrRefused() && wrong++ == 0) {
        first = "seed " + seed + " " + file.options + "\n" + file.text;
      }
    }
    assertEquals(0, wrong, first);
  }

  /** Two to four rows, which vary in separator, order of columns, header and spelling. */
  private static final class Sample {
    private final Random random;
    private final Change change;
    private final String separator;
    private final List<String> columns =
        new ArrayList<>(List.of("sensor", "time", "lat", "lon", "value"));
    private final List<List<String>> rows = new ArrayList<>();
    private final List<String> readings = new ArrayList<>();
    private final List<String> options = new ArrayList<>();
    private final String text;

    Sample(Random random, Change change) {
      this.random = random;
      this.change = change;
      separator = oneOf(",", ";", "\t", "|");
      boolean needsNote =
          List.of(Change.VALID_NOTE, Change.TWO_STRAY_QUOTES, Change.ONE_WRONG_QUOTE)
              .contains(change);
      columns.addAll(Collections.nCopies(random.nextInt(needsNote ? 1 : 0, 3), "note"));
      if (random.nextInt(3) > 0) {
        Collections.shuffle(columns, random);
      }
      int spelling = random.nextInt(4);
      options.addAll(spelling == 2 ? List.of("time_unit=s") : List.of("tz=UTC"));
      String prefix = oneOf("car", "", "#");
      String mark = separator.equals(",") ? "." : oneOf(".", ",");
      for (int row = random.nextInt(2, 5); row > 0; row--) {
        addRow(prefix + random.nextInt(1, 300), spelling, mark);
      }
      text = spoil();
    }

    private void addRow(String sensor, int spelling, String mark) {
      var time = Instant.ofEpochSecond(random.nextLong(1_500_000_000, 1_800_000_000));
      BigDecimal lat = number(90, 1);
      BigDecimal lon = number(180, 0);
      BigDecimal value = number(500, 0);
      readings.add(
          "%s %s %d %d %d"
              .formatted(
                  sensor,
                  time,
                  lat.movePointRight(7).longValue(),
                  lon.movePointRight(7).longValue(),
                  value.movePointRight(6).longValue()));
      List<String> times =
          List.of(
              "" + time,
              "" + time.toEpochMilli(),
              "" + time.getEpochSecond(),
              time.toString().replace('T', ' ').replace("Z", ""));
      var cells = new ArrayList<>(columns);
      cells.replaceAll(column ->
          switch (column) {
            case "sensor" -> sensor;
            case "time" -> times.get(spelling);
            case "lat" -> lat.toPlainString().replace(".", mark);
            case "lon" -> lon.toPlainString().replace(".", mark);
            case "value" -> value.toPlainString().replace(".", mark);
            default -> oneOf("", "ok", "7");
          });
      rows.add(cells);
    }

    private BigDecimal number(int limit, int leastDecimals) {
      int decimals = random.nextInt(leastDecimals, 3);
      int bound = limit * (int) Math.pow(10, decimals);
      return BigDecimal.valueOf(random.nextInt(-bound, bound), decimals);
    }

    private String spoil() {
      String end = oneOf("\n", "\r\n");
      int row = random.nextInt(rows.size());
      int upper = random.nextInt(rows.size() - 1);
      switch (change) {
        case VALID_NOTE ->
            setNote(
                row,
                '"'
                    + oneOf("late\n", "\nwet", "rim 17\"\"", "a\n\nb", "a" + separator + " b")
                    + '"');
        case ONE_WRONG_QUOTE -> setNote(row, oneOf("\"", "\"slow", "\"Alex\" north", "rim 17\""));
        case TWO_STRAY_QUOTES -> {
          setNote(upper, oneOf("\"", "\"slow"));
          setNote(random.nextInt(upper + 1, rows.size()), oneOf("\"", "rim 17\""));
        }
        default -> {}
      }
      var lines =
          new ArrayList<>(rows.stream().map(cells -> String.join(separator, cells)).toList());
      if (change == Change.JOINED_ROWS) {
        lines.set(upper, lines.get(upper) + lines.remove(upper + 1));
      } else if (change == Change.FILLER_BEFORE_ROW) {
        lines.set(row, oneOf("\0", "\0\0\0", "\u001a") + lines.get(row));
      }
      if (change == Change.ROW_ABOVE_HEADER || random.nextBoolean()) {
        lines.add(change == Change.ROW_ABOVE_HEADER ? row + 1 : 0, String.join(separator, columns));
      } else {
        options.add("columns=" + String.join(",", columns).replace("note", ""));
      }
      if (change == Change.TITLE) {
        lines.addFirst(
            oneOf(
                "Speeds",
                "\"Speeds, 5 March\"",
                "\"Speeds\n\"",
                "A 5\" gauge",
                "# saved, 2024-03-05",
                "#v2"));
      }
      return String.join(end, lines) + oneOf("", end);
    }

    private void setNote(int row, String note) {
      rows.get(row)
          .set(random.nextBoolean() ? columns.indexOf("note") : columns.lastIndexOf("note"), note);
    }

    private String oneOf(String... choices) {
      return choices[random.nextInt(choices.length)];
    }

    /** Even where bad rows are skipped, each reading that is stored must be one of the file's. */
    boolean isReadRightOrRefused() {
      options.add("on_error=" + oneOf("fail", "skip"));
      Parsed parsed;
      try {
        parsed = parse(CSV, utf8(text), options.toArray(String[]::new));
      } catch (BadInputException _) {
        return !change.isHarmless();
      }
      List<String> stored = show(parsed.rows());
      return parsed.rejected() == 0
          ? stored.equals(readings)
          : !change.isHarmless() && readings.containsAll(stored);
    }
  }
}
