package io.gridfold.input.row;

import static io.gridfold.input.Inputs.assertRefused;
import static io.gridfold.input.Inputs.read;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HemispheresTest {
  private static final Map<InputFormat, String> ROWS =
      Map.of(
          InputFormat.CSV,
          "sensor,time,lat,lon,value,KEY,raining\na,1799136000000,52.5,13.4,7,W,N\n",
          InputFormat.NDJSON,
          """

          {"sensor":"a","time":1799136000000,"lat":52.5,"lon":13.4,"value":7,"KEY":"W","raining":"N"}
          """,
          InputFormat.LINE,
          "\nair,sensor=a,KEY=W,raining=N lat=52.5,lon=13.4,value=7 1799136000000000000\n");

  @Test
  void aWindAHeadingOrAUnitIsNoHemisphere() {
    for (String key : List.of("wind", "WindDir", "wind_direction", "heading", "power_units")) {
      ROWS.forEach((format, text) ->
          assertEquals(
              List.of("a 2027-01-05T08:00:00Z 525000000 134000000 7000000"),
              read(format, text.replace("KEY", key))));
    }
  }

  @Test
  void unlessItsKeyIsWithinACoordinatesObject() {
    String row =
        """
        {"sensor":"a","time":1799136000000,"value":7,\
        "latitude":{"degrees":33,"bearing":"S"},"longitude":{"degrees":71,"bearing":"W"}}
        """;
    assertRefused(
        1, "hemisphere", InputFormat.NDJSON, row, "lat=latitude.degrees", "lon=longitude.degrees");
  }

  @Test
  void anOuterKeyExcusesNothing() {
    String row =
        """
        {"sensor":"a","time":1799136000000,"value":7,"gpsUnit":{"lat":33,"lon":71,"ns":"S","ew":"W"}}
        """;
    assertRefused(1, "hemisphere", InputFormat.NDJSON, row, "lat=gpsUnit.lat", "lon=gpsUnit.lon");
  }

  @Test
  void aColumnOfAnyOtherNameMayBeOne() {
    for (String key : List.of("ew", "c7", "dir", "lon_heading", "LongitudeUnit", "community")) {
      ROWS.forEach(
          (format, text) -> assertRefused(2, "hemisphere", format, text.replace("KEY", key)));
    }
  }
}
