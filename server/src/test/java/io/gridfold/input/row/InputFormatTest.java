package io.gridfold.input.row;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.input.Inputs;
import org.junit.jupiter.api.Test;

class InputFormatTest {
  private static void assertFormat(InputFormat format, String head, String... options) {
    assertEquals(format, InputFormat.ofContent(Inputs.utf8(head), Inputs.options(options)), head);
  }

  @Test
  void theFirstBytesTellTheFormat() {
    assertFormat(InputFormat.CSV, "");
    assertFormat(InputFormat.CSV, "[North depot]\nsensor,time");
    assertFormat(InputFormat.CSV, "Export, from=Berlin to=Paris\nsensor,time");
    assertFormat(InputFormat.CSV, "a,b=c d=e,1,2", "columns=sensor,,lat,lon");
    assertFormat(InputFormat.CSV, "\\,".repeat(500) + "=");
    assertFormat(InputFormat.CSV, "{6B29FC40-CA47},1,2", "columns=sensor,lat,lon");
    assertFormat(InputFormat.CSV, "[{6B29FC40-CA47}],1,2", "columns=sensor,lat,lon");
    assertFormat(InputFormat.JSON, "{\n \"sensor\":", "columns=sensor,lat,lon");
    assertFormat(InputFormat.NDJSON, "{\"sensor\":", "columns=sensor,lat,lon");
    assertFormat(InputFormat.JSON, "\ufeff [\n{");
    assertFormat(InputFormat.JSON, "{\n\"entity\"", "rows=entity");
    assertFormat(InputFormat.NDJSON, "{\"sensor\":\"Feature\",\"features\":[{}]}");
    assertFormat(InputFormat.NDJSON, "{\"type\":\"Feature\"", "lat=geometry.coordinates.1");
    assertFormat(InputFormat.GEOJSON, "\ufeff{\n  \"type\": \"FeatureCollection\"");
    assertFormat(InputFormat.GEOJSON, "{\"features\": [{\"geometry\": {\"coordinates\": [1, 2]");
    assertFormat(InputFormat.LINE, "\ufeff# a comment\n\nmy\\ cars,id=a lat=1,lon=2");
  }
}
