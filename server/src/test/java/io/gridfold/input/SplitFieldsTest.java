package io.gridfold.input;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static io.gridfold.input.row.InputFormat.CSV;
import static io.gridfold.input.row.InputFormat.NDJSON;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class SplitFieldsTest {
  private static final String CLEAN = "a 2027-01-05T08:05:00Z 525200000 -134000000 47500000";
  private static final String[] JOINED = {"time=day,hour", "tz=UTC", "time_format=yyyy-MM-dd Hmm"};
  private static final String HEADER = "Hour,sensor,day,lat,lon,value\n";
  private static final String ROW = "805,a,2027-01-05,52.52,-13.4,47.5\n";

  @Test
  void twoColumnsOrKeysMakeATime() {
    assertEquals(List.of(CLEAN, CLEAN), read(CSV, HEADER + ROW + HEADER + ROW, JOINED));
    String object =
        "{\"hour\":805,\"day\":\"2027-01-05\",\"sensor\":\"a\",\"lat\":52.52,\"lon\":-13.4,\"value\":47.5}\n";
    assertEquals(List.of(CLEAN, CLEAN), read(NDJSON, object + object, JOINED));

    // No row may borrow a part from the row above it.
    assertRefused(3, "time is empty", CSV, HEADER + ROW + ROW.replace("805", ""), JOINED);
    assertRefused(2, "each part", NDJSON, object + object.replace("hour", "other"), JOINED);
    assertRefused(2, "not null", NDJSON, object + object.replace("805", "null"), JOINED);
    assertRefused(1, "each part", CSV, HEADER.replace("day", "date") + ROW, JOINED);
    assertRefused(
        3, "second header", CSV, HEADER + ROW + "day,sensor,hour,lat,lon,value\n", JOINED);
  }

  @Test
  void aColumnOfExactlyThatNameWins() {
    String csv = HEADER.replace("\n", ",\"day,hour\"\n") + "x,a,,52.52,-13.4,47.5,2027-01-05 805";
    assertEquals(List.of(CLEAN), read(CSV, csv, JOINED));
    String object =
        "{\"day,hour\":\"2027-01-05 805\",\"day\":null,\"hour\":1,\"sensor\":\"a\",\"lat\":52.52,"
            + "\"lon\":-13.4,\"value\":47.5}";
    assertEquals(List.of(CLEAN), read(NDJSON, object, JOINED));
  }

  private static String placed(String position) {
    return "sensor,time,lat,Where,value\na,2027-01-05T08:05Z,x," + position + ",47.5\n";
  }

  @Test
  void oneColumnHoldsLatitudeAndLongitude() {
    for (String position : List.of("52.52,-13.4", "52.52, -13.4", "( 52.52 , -1.34e1 )")) {
      assertEquals(List.of(CLEAN), read(CSV, placed('"' + position + '"'), "position=where"));
    }
    for (String position :
        List.of(
            "52.52", "52,52,13,4", "52.52,13.4,34", "[13.4,52.52]", "POINT (13 52)", ",", "(,)")) {
      assertRefused(2, "is not a", CSV, placed('"' + position + '"'), "position=where");
    }
    assertRefused(2, "put quotes", CSV, placed("52.52,-13.4"), "position=where");
    assertRefused(2, "outside -90", CSV, placed("\"139.7,35.6\""), "position=where");
    assertRefused(0, "not both", CSV, "", "position=where", "lat=y");

    String object = "{\"sensor\":\"a\",\"time\":\"2027-01-05T08:05Z\",\"at\":%s,\"value\":47.5}";
    assertEquals(List.of(CLEAN), read(NDJSON, object.formatted("\"52.52,-13.4\""), "position=at"));
    assertRefused(1, "lat=KEY.1", NDJSON, object.formatted("[-13.4,52.52]"), "position=at");
    assertRefused(1, "is not a", NDJSON, object.formatted("52,\"x\":13"), "position=at");
  }

  @Test
  void aPositionsPointsDoNotSettleAValuesMark() {
    String row = "a;2027-01-05T08:05Z;52.52, -13.4;";
    String[] options = {"columns=sensor,time,where,value", "position=where"};
    assertEquals(List.of(CLEAN, CLEAN), read(CSV, row + "47,5\n" + row + "47.5", options));
    assertRefused(1, "ambiguous", CSV, row + "1.234", options);
    assertRefused(1, "ambiguous", CSV, row + "1,234", options);
  }
}
