package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.JSON;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.BadInputException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Feeds that are not one flat row for each reading. */
class FeedShapesTest {
  private static final String READ = " 2024-03-01T08:00:00Z 525000000 134000000 47000000";
  private static final List<String> BOTH = List.of("a" + READ, "b" + READ);
  private static final String OBJECT =
      "{'sensor':'a','time':1709280000000,'lat':52.5,'lon':13.4,'value':47}";
  private static final String BIKE = "{'id':'%s','lat':52.5,'lon':13.4,'value':47%s}";
  private static final String BIKES =
      "'data':{'bikes':[" + BIKE.formatted("a", "") + "," + BIKE.formatted("b", "") + "]}";
  private static final String[] SNAPSHOT = {
    "rows=data.bikes", "sensor=id", "time=at", "time_unit=s"
  };

  /** In the format that its start shows, and with double quotes. */
  private static List<String> load(String text, String... options) {
    String body = text.replace('\'', '"');
    return read(InputFormat.ofContent(Inputs.utf8(body), Inputs.options(options)), body, options);
  }

  @Test
  void oneObjectIsJsonToo() {
    assertEquals(List.of("a" + READ), read(JSON, OBJECT.replace('\'', '"')));
    String indented = OBJECT.replace("{", "{\n  ").replace(",", ",\n  ").replace("}", "\n}\n");
    assertEquals(BOTH, load(indented + indented.replace("'a'", "'b'")));
  }

  @Test
  void rowsShareAKeyOfTheirOuterObjectWhereverItStands() {
    assertEquals(BOTH, load("{'at':1709280000,'ttl':60," + BIKES + "}", SNAPSHOT));
    assertEquals(BOTH, load("{" + BIKES + ",'at':'1709280000','id':'feed'}", SNAPSHOT));
    assertEquals(
        BOTH,
        load(
            "{" + BIKES + ",'head':{'at':[1709280000000]}}",
            "rows=data.bikes",
            "sensor=id",
            "time=head.at.0"));
    String point = "{'clock':'08:00:00Z','lat':52.5,'lon':13.4,'value':47}";
    String track = "{'points':[" + point + "],'sensor':'%s','day':'2024-03-01'}";
    assertEquals(
        BOTH, load(track.formatted("a") + track.formatted("b"), "rows=points", "time=day,clock"));
  }

  @Test
  void butNotOneThatSomeOfThemHaveNorAnEarlierObjectsNorTheValue() {
    String timed = BIKE.formatted("b", ",'at':1709280000");
    for (String rows :
        List.of(BIKE.formatted("a", "") + "," + timed, timed + "," + BIKE.formatted("a", ""))) {
      String snapshot = "{'at':1709289999,'data':{'bikes':[" + rows + "]}}";
      assertEquals(
          List.of("b" + READ),
          load(
              snapshot, "rows=data.bikes", "sensor=id", "time=at", "time_unit=s", "on_error=skip"));
    }
    String two = "{'at':1709280000," + BIKES + "}{" + BIKES + "}";
    assertRefused(3, "no key is named \"at\"", JSON, two.replace('\'', '"'), SNAPSHOT);
    String valueless = "{'at':1709280000,'value':1," + BIKES.replace("value", "range") + "}";
    assertRefused(1, "value=NAME", JSON, valueless.replace('\'', '"'), SNAPSHOT);
  }

  @Test
  void aRowMayBeAnArray() {
    String a = "['a',null,1709280000000,13.4,52.5,[1],47]";
    String b = a.replace("'a'", "'b'");
    String[] places = {"sensor=0", "time=2", "lon=3", "lat=4", "value=6"};
    assertEquals(BOTH, load("[" + a + ",\n" + b + "]", places));
    assertEquals(BOTH, load(a + "\n" + b, places));
    assertEquals(
        BOTH,
        load(
            "{'states':[" + a + "," + b + "]}",
            "rows=states",
            "sensor=0",
            "time=2",
            "lon=3",
            "lat=4",
            "value=6"));
    assertRefused(1, "sensor=0", JSON, "[[1,2]]");
  }

  @Test
  void twoKeysMakeASensor() {
    List<String> meant = List.of("12/a" + READ);
    assertEquals(meant, load(OBJECT.replace("}", ",'fleet':12}"), "sensor=fleet,sensor"));
    String csv = "bus,fleet,time,lat,lon,value\na,12,1709280000000,52.5,13.4,47\n";
    assertEquals(meant, load(csv, "sensor=fleet,bus"));
    assertEquals(
        meant,
        load(
            "speed,fleet=12,bus=a lat=52.5,lon=13.4,speed=47 1709280000000000000",
            "sensor=fleet,bus"));
    assertRefused(
        3, "sensor is empty", CSV, csv + ",12,1709280000000,52.5,13.4,47", "sensor=fleet,bus");
    assertRefused(2, "has a slash", CSV, csv.replace("a,12", "a,1/2"), "sensor=fleet,bus");
    assertRefused(
        2, "lost its last digits", CSV, csv.replace("a,12", "3.52094E+14,12"), "sensor=fleet,bus");
  }

  @Test
  void timesWithNoDateTakeAGivenOne() {
    String csv = "sensor,time,lat,lon,value\na,09:00:00,52.5,13.4,47\n";
    assertRefused(2, "date=2027-01-05", CSV, csv);
    assertEquals(List.of("a" + READ), load(csv, "date=2024-03-01", "tz=Europe/Berlin"));
    assertEquals(
        List.of("a" + READ),
        load(csv.replace(":", ""), "date=2024-03-01", "tz=+01:00", "time_format=HHmmss"));
    assertRefused(
        2, "not a valid", CSV, csv.replace("09:00:00", "2024-03-02T09:00:00Z"), "date=2024-03-01");
  }

  @Test
  void blanksMaySetCellsApartAndATimeMayHaveFiveColumns() {
    String buoys =
        """
        #STN     LAT   LON  YYYY MM DD hh mm WSPD  NOTE
        #text    deg   deg   yr  mo day hr mn  m/s  text
          a     52.5  13.4  2024 03 01 08 00   47  "in port"
        b\t52.5  13.4  2024 03 01 08 00   47.0  -\t\r
        """;
    String[] options = {
      "separator=blank",
      "sensor=STN",
      "value=WSPD",
      "time=YYYY,MM,DD,hh,mm",
      "time_format=yyyy MM dd HH mm",
      "tz=UTC"
    };
    assertEquals(BOTH, load(buoys, options));
    assertRefused(5, "has 9 cells", CSV, buoys + "c 52.5 13.4 2024 03 01 08 00   9", options);
    assertRefused(1, "separator=blank", CSV, "sensor time lat lon value\na 1709280000000 1 2 3");
  }

  @Test
  void aLineMayHaveTextBeforeItsObject() {
    String line = "2024-03-01T08:00:00Z\t*       \t" + OBJECT + "\n";
    assertEquals(BOTH, load(line + line.replace("'a'", "'b'"), "prefix=skip"));
    assertRefused(1, "prefix=skip", NDJSON, line.replace('\'', '"'));
    assertRefused(1, "prefix=skip", CSV, line.replace('\'', '"'));
  }

  @Test
  void anExportOfInfluxDbLoadsOrIsNamed() {
    String head =
        "# DDL\nCREATE DATABASE fleet WITH NAME autogen\n# DML\n# CONTEXT-DATABASE:fleet\n";
    assertEquals(
        List.of("a" + READ),
        load(head + "speed,id=a,lat=52.5,lon=13.4 speed=47 1709280000000000000\n"));
    for (String field : List.of("lat=52.5", "speed=47", "battery=8i")) {
      var refusal =
          assertThrows(
              BadInputException.class,
              () -> load(head + "speed,id=a " + field + " 1709280000000000000\n"));
      assertEquals(5, refusal.line());
      assertTrue(
          refusal.reason().contains("InfluxDB's exports give each field a line"), refusal.reason());
    }
  }
}
