package io.gridfold.input;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.Decimals;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes random readings as feeds do. Whole, they must read back as they were made. Spoiled, they
 * must read as they do with no plain rows, and fail with nothing but a {@code BadInputException}.
 * The properties {@code fuzz.trials} and {@code fuzz.seed} give a longer run.
 */
class FeedFuzzTest {
  private static final String STRAYS = "0159.,,:-+=eEiutn  \t\r\n\"\"'\\\\{}[]#()\0\u007f\u00e9";

  private record Form(
      InputFormat format, List<String> options, String start, String gap, String end) {}

  private static final List<String> PATHS =
      List.of("sensor=v.id", "time=v.time", "lat=v.at.1", "lon=v.at.0", "value=v.value");
  private static final List<Form> FORMS =
      List.of(
          new Form(InputFormat.LINE, List.of("precision=us"), "", "\n", ""),
          new Form(InputFormat.NDJSON, PATHS, "", "\r\n", "\n"),
          new Form(
              InputFormat.JSON,
              Stream.concat(PATHS.stream(), Stream.of("rows=all")).toList(),
              "{\"head\":{\"a\":\"}\"},\"all\":[",
              " ,\n",
              "]}"),
          new Form(InputFormat.GEOJSON, List.of(), "{\"features\":[", ",", "],\"id\":3}"),
          new Form(InputFormat.CSV, List.of("position=at"), "sensor,time,at,value\n", "\n", "\n"));

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 17));

  @Test
  void feedsReadBackAndSpoiledOnesReadAsWithNoPlainRows() throws IOException {
    int trials = Integer.getInteger("fuzz.trials", 5000);
    int refused = 0;
    for (int trial = 0; trial < trials; trial++) {
      Form form = FORMS.get(trial % FORMS.size());
      var made = new ArrayList<String>();
      var rows = new ArrayList<String>();
      for (int row = trial % 203 == 0 ? 300 : 5; row > 0; row--) {
        rows.add(row(form.format, made));
      }
      String text = form.start + String.join(form.gap, rows) + form.end;
      InputOptions options =
          Inputs.options(
              Stream.concat(form.options.stream(), Stream.of("on_error=skip"))
                  .toArray(String[]::new));
      int most = random.nextInt(200);
      assertEquals(made, Inputs.outcome(form.format, text, options, most), text);

      String spoiled = spoil(text);
      List<String> expected = Inputs.outcome(form.format, spoiled, options.withoutPlainRows(), 0);
      assertEquals(expected, Inputs.outcome(form.format, spoiled, options, most), spoiled);
      refused += expected.size() == 1 || expected.toString().contains("BadRow") ? 1 : 0;
    }
    assertTrue(refused > trials / 4 && refused < trials * 0.95, refused + " had a fault");
  }

  private String row(InputFormat format, List<String> made) {
    String sensor = random.nextInt(5) == 0 ? "s" + noise().replaceAll("[\0-\37]", "") + "s" : "s7";
    long millis = Inputs.NOW - random.nextLong(1_000_000_000);
    long latE7 = rounded(random.nextLong(-900_000_000, 900_000_001));
    long lonE7 = rounded(random.nextLong(-1_800_000_000, 1_800_000_001));
    long valueE6 = rounded(random.nextLong() >> random.nextInt(5, 64));
    made.add(
        "%s %s %d %d %d".formatted(sensor, Instant.ofEpochMilli(millis), latE7, lonE7, valueE6));
    String lat = decimal(latE7, 7);
    String lon = decimal(lonE7, 7);
    String value = decimal(valueE6, 6);
    String other = pick("null", "true", "-1.5", "[]", "{}", "[[1],{\"id\":false}]", json(noise()));
    return switch (format) {
      case PARQUET -> throw new AssertionError("it is no text");
      case LINE ->
          "speed,"
              + shuffled("id=" + sensor.replaceAll("[ ,=]", "\\\\$0"), "host=h")
              + " "
              + shuffled(
                  "lat=" + lat,
                  "lon=" + lon,
                  pick("speed=", "value=")
                      + value
                      + (value.matches("\\d+") ? pick("", "i", "u") : ""),
                  "x=" + pick("t", "7u", '"' + noise().replaceAll("[\"\\\\]", "\\\\$0") + '"'))
              + " "
              + (1000 * millis + random.nextInt(1000));
      case CSV ->
          "\"%s\",%d,\"%s%s%s\",%s"
              .formatted(sensor.replace("\"", "\"\""), millis, lat, pick(",", ", "), lon, value);
      case GEOJSON ->
          object(
              "\"id\":" + json(sensor),
              "\"geometry\":"
                  + object("\"type\":\"Point\"", "\"coordinates\": [" + lon + ", " + lat + "]"),
              "\"properties\":"
                  + object(
                      "\"time\":" + millis,
                      "\"value\":" + value,
                      pick("\"lat\":" + other, "\"sensor\":" + json(sensor))));
      case JSON, NDJSON ->
          object(
              "\"id\":" + other,
              "\"v\": "
                  + object(
                      "\"id\":" + json(sensor),
                      "\"time\":" + millis,
                      "\"at\":[" + lon + "," + lat + pick("]", ",9 ]"),
                      "\"value\":" + value));
    };
  }

  private long rounded(long number) {
    return number - number % Decimals.tenTo(random.nextInt(8));
  }

  private String decimal(long scaled, int scale) {
    var number = BigDecimal.valueOf(scaled, scale).stripTrailingZeros();
    return random.nextInt(20) == 0 ? number.toString() : number.toPlainString();
  }

  private String noise() {
    var text = new StringBuilder();
    random
        .ints(random.nextInt(6), 0, STRAYS.length())
        .forEach(at -> text.append(STRAYS.charAt(at)));
    return text.toString();
  }

  private static String json(String text) {
    return JsonMapper.shared().writeValueAsString(text);
  }

  private String object(String... members) {
    return "{" + shuffled(members) + "}";
  }

  private String shuffled(String... parts) {
    var all = new ArrayList<>(List.of(parts));
    if (random.nextInt(4) == 0) {
      Collections.shuffle(all, random);
    }
    return String.join(",", all);
  }

  /** The first bytes stay, since they say which encoding an input has. */
  private String spoil(String text) {
    var spoiled = new StringBuilder(text);
    for (int faults = 1 + random.nextInt(2); faults > 0; faults--) {
      int at = random.nextInt(4, spoiled.length());
      spoiled.replace(
          at, at + random.nextInt(3), random.nextBoolean() ? noise() : pick("", "1", "i"));
    }
    return spoiled.toString();
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
