package io.gridfold.input;

import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.JSON;
import static io.gridfold.input.row.InputFormat.LINE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a field comes from: the row, a folder or the outer object, for each dataset of a list. */
class FieldSourcesTest {
  private static final Tags CLASS = Tags.parse("class:car,class:truck,class:None");
  private static final String PLACE = "'lat':33.45,'lon':70.66";
  private static final String POINT = "{'time':1767600000000," + PLACE + ",'speed':4,'soc':8}";

  /** Only the dataset named speed has the tag. */
  private static InputOptions options(String datasets, String... pairs) {
    return InputOptions.of(
        Arrays.stream(pairs)
            .map(pair -> pair.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])),
        Destination.namesIn(datasets).stream()
            .map(name ->
                new Destination(name, name.equals("speed") ? CLASS : Tags.NONE, Measurements.ALL))
            .toList());
  }

  /** Each reading's dataset, sensor, latitude, value and any tag, sorted. */
  private static List<String> load(InputFormat format, String text, InputOptions options) {
    byte[] body = Inputs.utf8(text.replace('\'', '"'));
    return show(Input.parse(format, options, body, Inputs.NOW), options);
  }

  private static List<String> show(Parsed parsed, InputOptions options) {
    var shown = new ArrayList<String>();
    for (int at = 0; at < parsed.shares().size(); at++) {
      InputOptions own = options.all().get(at);
      Rows rows = parsed.shares().get(at).rows();
      for (int row = 0; row < rows.size(); row++) {
        String tag = own.tags().list().isEmpty() ? "" : own.tags().textOf(rows.tag(row), 0);
        shown.add(
            "%s %s %d %d %s"
                .formatted(
                    own.dataset,
                    rows.sensor(row),
                    rows.latE7()[row] / 10_000_000,
                    rows.valueE6()[row] / 1_000_000,
                    tag)
                .strip());
      }
    }
    return shown.stream().sorted().toList();
  }

  private static void assertRefused(String cause, String json, InputOptions options) {
    var refusal = assertThrows(BadInputException.class, () -> load(JSON, json, options));
    assertTrue(refusal.getMessage().contains(cause), refusal.getMessage());
  }

  @ParameterizedTest
  @ValueSource(strings = {"'value':null,'speed':12", "'speed':12,'value':null"})
  void aTiedValueIsNotMissing(String keys) {
    String row = "{'sensor':'a','time':1767600000000," + PLACE + "," + keys + "}";
    assertRefused("two keys could hold the value", row, options("speed", "missing=skip"));
    String twice = row.replace("value", "speed");
    assertRefused("two keys could hold the value", twice, options("soc,speed"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'r':[{'lat':'52,5','lon':'13,4','value':'1.234'}],KEYS,'lat':52.5,'lon':13.4}",
        "{KEYS,'lat':'52,5','lon':'13,4','r':[{'lat':52,'lon':13,'value':'1,234'}]}",
        "{'r':[{'lat':'52,5','lon':'13,4','value':'1.234'},{'lat':52.5,'lon':13.4,'value':1}],KEYS}"
      })
  void neitherAnUnusedPositionNorALaterRowSettlesADecimalMark(String json) {
    String keys = "'sensor':'a','time':1767600000000";
    assertRefused("may group thousands", json.replace("KEYS", keys), options("soc", "rows=r"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'r':[{'value':'7,234'}],KEYS,'lat':'52,5','lon':'13,4'}",
        "{KEYS,'lat':'52,5','lon':'13,4','r':[{'value':'7,234'}]}",
        "{'r':[{'lat':'52,5','lon':'13,4','value':'7,234'}],KEYS,'lat':1.5,'lon':2.5}"
      })
  void thePositionThatARowGetsSettlesItsDecimalMark(String json) {
    String keys = "'sensor':'a','time':1767600000000";
    assertEquals(
        List.of("soc a 52 7"), load(JSON, json.replace("KEYS", keys), options("soc", "rows=r")));
  }

  @Test
  void aListTakesItsValuesFromALinesFieldsUnlessItIsTold() {
    String line = "cars,sensor=a,soc=2 lat=33,lon=70,speed=50%s 1767600000000000000";
    assertEquals(List.of("speed a 33 50"), load(LINE, line.formatted(""), options("speed,soc")));
    assertEquals(
        List.of("soc a 33 80", "speed a 33 50"),
        load(LINE, line.formatted(",soc=80"), options("speed,soc")));
    assertEquals(
        List.of("soc a 33 2", "speed a 33 50"),
        load(LINE, line.formatted(""), options("speed,soc", "value=speed,soc")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{%s,'r':[%s]}", "{'r':[%2$s],%1$s}"})
  void anOuterObjectsHemispheresAreNotLost(String form) {
    String keys = "'sensor':'a','ns':'S','ew':'W'";
    String shared = form.formatted(keys + "," + PLACE, "{'time':1767600000000,'soc':8}");
    String whole = form.formatted(keys, POINT.replace("{", "{'sensor':'a',"));
    for (String json : List.of(shared, form.formatted(keys, POINT), whole)) {
      assertRefused("hemispheres=ns,ew", json, options("soc", "rows=r", "value=soc"));
      assertEquals(
          List.of("soc a -33 8"),
          load(JSON, json, options("soc", "rows=r", "value=soc", "hemispheres=ns,ew")));
    }
  }

  @Test
  void aBadTagOfTheOuterObjectMakesOnlyTheRowsBadThatShareIt() {
    InputOptions options = options("speed", "rows=r", "value=speed");
    String json = "{'sensor':'a','class':'bus','r':[" + POINT + ",%s]}";
    assertRefused("class \"bus\" is not among the names", json.formatted(POINT), options);
    assertEquals(
        List.of("speed a 33 4", "speed a 33 4 car"),
        load(JSON, json.formatted(POINT.replace("{", "{'class':'car',")), options));
  }

  @Test
  void aTagThatFollowsMoreRowsThanCanWaitIsRefused() {
    String rows = "{'speed':1},".repeat(1_200_000) + "{}";
    String json =
        "{'sensor':'a','time':1767600000000," + PLACE + ",'r':[" + rows + "],'class':'car'}";
    assertRefused(
        "put that key before the array", json, options("speed", "rows=r", "missing=skip"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'Time':{'zone':'UTC'}", "'Sensor':[1]", "'class':{'of':'feed'}"})
  void anOuterObjectOrArrayHoldsNoField(String key) {
    String keys = "'sensor':'a','time':1767600000000,'r':[{" + PLACE + ",'speed':4}]";
    for (String json : List.of("{" + key + "," + keys + "}", "{" + keys + "," + key + "}")) {
      assertEquals(
          List.of("speed a 33 4"), load(JSON, json, options("speed", "rows=r", "value=speed")));
    }
  }

  /** The most heap that is counted for a hundred such rows while they wait. */
  private static long waitingBytes(String row, InputOptions options) throws IOException {
    String json = "{'sensor':'a','r':[" + String.join(",", Collections.nCopies(100, row)) + "]}";
    var batches = new Batches(JSON, options, 100, 100, _ -> {});
    var most = new long[1];
    batches.onWaiting(bytes -> most[0] = Math.max(most[0], bytes));
    var in = new ByteArrayInputStream(Inputs.utf8(json.replace('\'', '"')));
    Input.stream(JSON, options, in, () -> Inputs.NOW, batches);
    return most[0];
  }

  @Test
  void aWaitingRowTakesNoRoomForTheDatasetsThatItHasNothingFor() throws IOException {
    assertEquals(
        waitingBytes(POINT, options("speed,soc", "rows=r")),
        waitingBytes(POINT, options("speed,a,b,c,soc,d,e", "rows=r")));
    assertEquals(
        List.of("soc a 33 8", "speed a 33 4 car"),
        load(
            JSON,
            "{'r':[" + POINT + "],'sensor':'a','class':'car'}",
            options("a,b,speed,c,soc,d", "rows=r")));
  }

  @Test
  void aWaitingRowsFaultIsCounted() throws IOException {
    InputOptions options = options("speed", "rows=r", "on_error=skip");
    Parsed bad = Input.parse(JSON, options, Inputs.utf8("{\"r\":[[]]}"), Inputs.NOW);
    long faults = 100L * bad.errors().getFirst().message().length();
    assertTrue(waitingBytes("[]", options) >= waitingBytes("{}", options) + faults);
  }

  @Test
  void aFolderGivesADeclaredTagWhateverItLooksLike() {
    String csv = "sensor,time,lat,lon,speed\na,1767600000000,33,70,4\n";
    for (InputOptions options :
        List.of(options("speed", "value=speed"), options("speed", "value=speed").droppingTags())) {
      Map.of("truck", " truck", "None", " None", "nan", "", "__HIVE_DEFAULT_PARTITION__", "")
          .forEach((folder, tag) ->
              assertEquals(
                  List.of("speed a 33 4" + tag),
                  load(CSV, csv, options.inFolders(Map.of("class", folder)))));
    }
  }

  @Test
  void aTablesNanIsMissingAsInItsCsv() {
    InputOptions options = options("speed,soc");
    var batches = new ArrayList<Parsed>();
    List<String> columns = List.of("sensor", "time", "lat", "lon", "speed", "soc");
    var table = new TypedTable(columns, options, () -> Inputs.NOW, 10, batches::add);
    String[] cells = {"a", "1767600000000", "33", "70", "4", "NaN"};
    for (int column = 0; column < cells.length; column++) {
      table.set(column, new StringBuilder(cells[column]), column > 0);
    }
    table.endRow();
    table.end();
    assertEquals(List.of("speed a 33 4"), show(Parsed.join(batches), options));
  }

  /** Any keys but the values may move to the outer object, before the array or after it. */
  @Test
  void everyLayoutGivesTheSameReadings() {
    var random = new Random(7);
    for (int round = 0; round < 2000; round++) {
      String datasets = List.of("speed", "speed,soc", "soc,speed").get(random.nextInt(3));
      boolean parted = random.nextBoolean();
      var keys = new ArrayList<>(List.of("'lat':33.45", "'lon':70.66", "'class':'truck'"));
      keys.addAll(
          parted
              ? List.of("'fleet':7", "'bus':'a'", "'day':'2026-01-05'", "'clock':'08:00:00Z'")
              : List.of("'sensor':'7/a'", "'time':1767600000000"));
      Collections.shuffle(keys, random);
      int moved = random.nextInt(keys.size() + 1);
      var outer = new ArrayList<>(keys.subList(0, moved));
      var rows = new ArrayList<String>();
      var expected = new ArrayList<String>();
      for (int row = random.nextInt(4); row >= 0; row--) {
        var own = new ArrayList<>(keys.subList(moved, keys.size()));
        own.add("'speed':" + row);
        expected.add("speed 7/a 33 " + row + " truck");
        if (datasets.contains(",") && random.nextBoolean()) {
          own.add("'soc':9");
          expected.add("soc 7/a 33 9");
        }
        rows.add("{" + String.join(",", own) + "}");
      }
      outer.add(random.nextInt(moved + 1), "'r':[" + String.join(",", rows) + "]");
      var pairs = new ArrayList<>(List.of("rows=r", "missing=skip"));
      pairs.addAll(parted ? List.of("sensor=fleet,bus", "time=day,clock") : List.of());
      pairs.addAll(random.nextBoolean() ? List.of("tag.class=class") : List.of());
      String json = "{" + String.join(",", outer) + "}";
      assertEquals(
          expected.stream().sorted().toList(),
          load(JSON, json, options(datasets, pairs.toArray(String[]::new))),
          json + pairs + datasets);
    }
  }
}
