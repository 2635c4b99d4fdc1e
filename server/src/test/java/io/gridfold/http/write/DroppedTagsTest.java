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
  void aKeyThatAnOptionNamesMustBeThere() {
    for (String wrong : new String[] {"baering", "course", "gps.bearing"}) {
      json("tag.heading=" + wrong, "\"bearing\": 0").refused(400, "no key is named");
      assertEquals(200, json("tag.heading=" + wrong + "?", "\"bearing\": 0").status());
    }
    json("tag.heading=gsp.bearing", "\"gps\": {\"bearing\": 0}").refused(400, "question mark");
    assertEquals(200, json("tag.heading=bearing", "\"bearing\": null").status());
    String line = "speed,id=a lat=1,lon=2,speed=3,bearing=4i 1767600000000000000";
    String path = "/api/v2/write?bucket=speed&tag.heading=";
    node.send("POST", path + "course", line).refused(400, "no tag or field is named");
    assertEquals(204, node.send("POST", path + "course?", line).status());
    assertEquals(204, node.send("POST", path + "bearing", line).status());
  }

  @Test
  void aListOfColumnsNamesOnlyWhatIsRead() {
    for (String wrong : new String[] {"haeding", "bearing", "accuracy"}) {
      write(COLUMNS + wrong, "text/csv", ROW + "0\n").refused(400, "that column: " + COLUMNS);
    }
    assertEquals(200, write(COLUMNS, "text/csv", ROW + "5\n").status());
    assertEquals(200, write(COLUMNS + "Heading", "text/csv", ROW + "5\n").status());
    assertEquals(200, write(COLUMNS + "cog&tag.heading=cog", "text/csv", ROW + "5\n").status());
  }

  @Test
  void aRequestMayLackATagThatNoOptionNames() {
    assertEquals(200, json("", "\"accuracy\": 5").status());
  }

  @Test
  void anExportInJsonNeedsItsTagsDeclared() {
    String row =
        "{\"sensor\":\"a\",\"time\":\"2026-01-05T08:00:00.000Z\",\"lat\":1,\"lon\":2,\"value\":3,\"class\":\"car\"}";
    for (String body :
        new String[] {row, "[" + row + "]", "[\n  " + row.replace(",", ",\n  ") + "]"}) {
      write("", "application/json", body).refused(400, "drop_tags=true");
      assertEquals(200, write("drop_tags=true", "application/json", body).status());
    }
    assertEquals(200, write("tag.lane=class&unknown=car", "application/json", row).status());
  }

  @Test
  void aShortExportNeedsItsTagsDeclared() {
    for (int size = 1; size < 40; size++) {
      var rows = new RowsBuilder(size);
      for (int n = 0; n < size; n++) {
        rows.add("a", 1_767_600_000_000L + n, n, n, n);
      }
      var stream = new CsvStream(Tags.parse("class:car"));
      String csv = new String(stream.page(rows.build()), UTF_8) + new String(stream.end(), UTF_8);
      write("", "text/csv", csv).refused(400, "has not declared");
      assertEquals(200, write("drop_tags=true", "text/csv", csv).status());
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
