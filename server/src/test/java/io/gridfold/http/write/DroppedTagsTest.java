package io.gridfold.http.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.TestNode;
import io.gridfold.input.CsvStream;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DroppedTagsTest {
  private static final Tags TAGS = Tags.parse("heading,lane:left,lane:right");
  private static final String COLUMNS = "columns=sensor,time,lat,lon,value,";
  private static final String ROW = "a,1767600000000,52.5,13.4,47,";

  @AutoClose private final TestNode node = new TestNode();

  @BeforeEach
  void declare() {
    node.service.declare("speed", TAGS).join();
  }

  @Test
  void anOptionThatMisspellsATagsKeyIsRefused() {
    for (String slip : new String[] {"baering", "Baring", "bearring"}) {
      json("tag.heading=" + slip, "\"bearing\": 0").refused(400, "tag.heading=bearing,");
    }
    json("tag.heading=gsp.bearing", "\"gps\": {\"bearing\": 0}").refused(400, "=gps.bearing");
    json("tag.lane=Lane%20Nmae", "\"Lane Name\": \"left\"").refused(400, "=Lane Name");
    json("tag.lane=lane_id", "\"laneId\": \"left\"").refused(400, "tag.lane=laneId");
    String line = "m,id=a lat=1,lon=2,speed=3,bearing=4i 1767600000000000000";
    node.send("POST", "/api/v2/write?bucket=speed&tag.heading=baering", line)
        .refused(400, "=bearing");
  }

  @Test
  void soIsAListOfColumnsThatMisspellsATag() {
    write(COLUMNS + "haeding", "text/csv", ROW + "0\n").refused(400, "haeding");
    write(COLUMNS + "lnae", "text/csv", ROW + "left\n").refused(400, "lnae");
  }

  @Test
  void aRequestMayLackARareTagBesideOtherKeys() {
    assertEquals(200, json("tag.heading=gps.cog", "\"gps\": {\"sog\": 5}").status());
    assertEquals(200, json("tag.heading=gps_dir", "\"gps_wdir\": 5").status());
    assertEquals(200, json("tag.heading=heading", "\"heating\": 1, \"headingM\": 5").status());
    assertEquals(200, write(COLUMNS + "heating", "text/csv", ROW + "1\n").status());
    assertEquals(200, json("tag.heading=bearing", "\"accuracy\": 5").status());
    assertEquals(200, json("tag.heading=bearing", "\"bearing2\": 5").status());
    assertEquals(200, json("tag.heading=bearing", "\"wind\": {\"bearing\": 5}").status());
    assertEquals(200, json("tag.heading=cog", "\"sog\": 5").status());
    assertEquals(200, json("tag.lane=lane", "\"line\": \"M41\"").status());
    assertEquals(200, json("tag.lane=lane", "\"line\": \"left\", \"lane\": null").status());
    assertEquals(200, write(COLUMNS + "line", "text/csv", ROW + "M41\n").status());
    assertEquals(200, write(COLUMNS + "line,lane", "text/csv", ROW + "left,\n").status());
    assertEquals(200, write(COLUMNS + "accuracy", "text/csv", ROW + "5\n").status());
  }

  @Test
  void aShortExportNeedsItsTagsDeclared() {
    for (int size = 20; size < 40; size++) {
      var rows = new RowsBuilder(size);
      for (int n = 0; n < size; n++) {
        rows.add("a", 1_767_600_000_000L + n, n, n, n);
      }
      var stream = new CsvStream(Tags.parse("class:car"));
      String csv = new String(stream.page(rows.build()), UTF_8) + new String(stream.end(), UTF_8);
      write("", "text/csv", csv).refused(400, "has not declared");
    }
  }

  private TestNode.Reply json(String options, String members) {
    String fields = "{\"sensor\":\"a\",\"time\":1767600000000,\"lat\":1,\"lon\":2,\"value\":3,";
    return write(options, "application/x-ndjson", fields + members + "}");
  }

  private TestNode.Reply write(String options, String type, String body) {
    return node.send("POST", "/v1/datasets/speed/readings?" + options, body, "Content-Type", type);
  }
}
