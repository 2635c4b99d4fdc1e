package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.JSON;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.Parsed;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NestedJsonTest {
  private static final String TRAM =
      "{\"id\":\"1\",\"tram\":{\"car\":{\"id\":\"t-4\"},\"at\":1799136000,\"late\":null,"
          + "\"fix\":{\"lonlat\":[-13.4,52.52],\"speed\":47.5}}}";
  private static final String CLEAN = "t-4 2027-01-05T08:00:00Z 525200000 -134000000 47500000";

  private static String[] named(String... more) {
    return Stream.concat(
            Stream.of(
                "sensor=tram.car.id",
                "time=tram.at",
                "time_unit=s",
                "lat=tram.fix.lonlat.1",
                "lon=tram.fix.lonlat.0",
                "value=Tram.Fix.Speed"),
            Stream.of(more))
        .toArray(String[]::new);
  }

  private static String trams(int count) {
    return "[" + String.join(",\n", Collections.nCopies(count, TRAM)) + "]";
  }

  @Test
  void pathsNameNestedKeysAndElements() {
    assertEquals(List.of(CLEAN, CLEAN), read(NDJSON, TRAM + "\n" + TRAM, named()));
    assertEquals(List.of(CLEAN, CLEAN, CLEAN), read(JSON, trams(3), named()));
    assertRefused(1, "\"tram.car.id\"", NDJSON, TRAM.replace("car", "bus"), named());
    assertRefused(1, "two keys", NDJSON, TRAM.replace("\"late\"", "\"at\""), named());
  }

  @Test
  void aNestedKeyIsNeverTakenForAPlainOne() {
    String row = "{\"sensor\":7,\"time\":1799136000000,\"lat\":1,\"lon\":2,\"old\":{\"value\":3}}";
    assertRefused(1, "value=NAME", NDJSON, row);
    assertRefused(
        2, "value=NAME", JSON, "[" + row.replace("}}", "},\"value\":4}") + "," + row + "]");
  }

  @Test
  void aKeyOfExactlyThatNameWinsWhereverItStands() {
    String flat = "\"tram.car.id\":\"flat\"";
    for (String row :
        List.of("{" + flat + "," + TRAM.substring(1), TRAM.replace("}}}", "}}," + flat + "}"))) {
      assertEquals(List.of(CLEAN.replace("t-4", "flat")), read(NDJSON, row, named()));
    }
  }

  @Test
  void rowsNamesTheArrayInEachOuterObject() {
    String feed = "{\"header\":{\"entity\":[1]},\"entity\":" + trams(500) + ",\"more\":[{}]}";
    assertEquals(Collections.nCopies(500, CLEAN), read(JSON, feed, named("rows=entity")));
    assertEquals(1000, read(NDJSON, feed + "\n" + feed, named("rows=entity")).size());
    assertEquals(
        500, read(JSON, "{\"Data\":[{}," + feed + "]}", named("rows=data.1.entity")).size());
    assertEquals(List.of(), read(JSON, "{\"entity\":[]}", named("rows=entity")));
    byte[] wide = feed.getBytes(StandardCharsets.UTF_16);
    assertEquals(500, Inputs.parse(JSON, wide, named("rows=entity")).rows().size());

    assertRefused(1, "rows=NAME", JSON, feed, named());
    assertRefused(0, "no array", JSON, feed, named("rows=entities", "on_error=skip"));
    assertRefused(0, "no array", JSON, feed, named("rows=header"));
    assertRefused(0, "more than one", JSON, "{\"a\":[],\"a\":[]}", "rows=a");
    assertRefused(
        501, "not valid JSON", JSON, feed.substring(0, feed.length() - 1), named("rows=entity"));
    assertRefused(1, "rows=NAME", NDJSON, "{\n\"entity\":[]\n}");
    assertRefused(0, "does not apply", InputFormat.CSV, "", "rows=entity");
  }

  @Test
  void aBadElementHasItsNumberAmongPlainOnes() {
    String feed =
        "{\"entity\":" + trams(300).replace("}]", "},{},7,") + trams(300).substring(1) + "}";
    Parsed parsed = Inputs.parse(JSON, Inputs.utf8(feed), named("rows=entity", "on_error=skip"));
    assertEquals(600, parsed.rows().size());
    assertEquals(List.of(301L, 302L), parsed.errors().stream().map(Parsed.BadRow::line).toList());
  }

  @Test
  void letterCaseSettlesTwoPaths() {
    String row = TRAM.replace("\"car\"", "\"CAR\":{\"id\":\"other\"},\"car\"");
    assertEquals(List.of(CLEAN), read(NDJSON, row, named()));
  }

  @Test
  void theLimitOnNestingHoldsAlongAPath() {
    String deep = "{\"a\":".repeat(100_000);
    assertRefused(1, "limit", JSON, deep, "rows=" + "a.".repeat(2000) + "a");
    assertRefused(1, "limit", JSON, "[" + deep, "lat=" + "a.".repeat(2000) + "a");
  }
}
