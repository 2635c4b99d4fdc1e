package io.gridfold.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.fleet.Tags;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** The spellings of a write. A retry may take another, and must still be the same readings. */
enum Body {
  CSV("text/csv", "\n", "\n", "\n"),
  NDJSON("application/x-ndjson", "", "\n", "\n"),
  JSON("application/json", "[", ",", "]");

  private static final Row OFF_THE_MAP = new Row(0, 1_700_000_000_000L, 910_000_000, 0, 0);

  final String contentType;
  private final String head;
  private final String separator;
  private final String tail;

  Body(String contentType, String head, String separator, String tail) {
    this.contentType = contentType;
    this.head = head;
    this.separator = separator;
    this.tail = tail;
  }

  static List<Row> withBadRow(List<Row> rows, int index) {
    List<Row> spoiled = new ArrayList<>(rows);
    spoiled.add(index, OFF_THE_MAP);
    return spoiled;
  }

  int lineOf(int index) {
    return index + (this == CSV ? 2 : 1);
  }

  static String header(boolean tagged) {
    return "sensor,time,lat,lon,value" + (tagged ? ",heading,kind" : "");
  }

  byte[] encode(List<Row> rows, boolean rfc3339) {
    boolean tagged = rows.stream().anyMatch(row -> !row.tags().equals(Tags.NONE));
    var text =
        new StringBuilder(rows.size() * 80).append(this == CSV ? header(tagged) : "").append(head);
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      String time =
          rfc3339 ? Instant.ofEpochMilli(row.timeMs()).toString() : Long.toString(row.timeMs());
      String lat = decimal(row.latE7(), 7);
      String lon = decimal(row.lonE7(), 7);
      String value = decimal(row.valueE6(), 6);
      String tags = tagged ? spell(row.tags()) : "";
      text.append(
              this == CSV
                  ? String.join(",", row.sensorName(), time, lat, lon, value) + tags
                  : "{\"sensor\":\"%s\",\"time\":%s,\"lat\":%s,\"lon\":%s,\"value\":%s%s}"
                      .formatted(
                          row.sensorName(),
                          rfc3339 ? '"' + time + '"' : time,
                          lat,
                          lon,
                          value,
                          tags))
          .append(i == rows.size() - 1 ? tail : separator);
    }
    return text.toString().getBytes(UTF_8);
  }

  /** In JSON a null heading is spelt out, and a null kind is left out. */
  private String spell(Tags tags) {
    String heading = tags.heading() == Tags.NULL ? "" : Integer.toString(tags.heading());
    String kind = tags.kind() == Tags.NULL ? "" : Tags.KINDS.get(tags.kind());
    return this == CSV
        ? "," + heading + "," + kind
        : ",\"heading\":"
            + (heading.isEmpty() ? "null" : heading)
            + (kind.isEmpty() ? "" : ",\"kind\":\"" + kind + '"');
  }

  static String decimal(long scaled, int places) {
    return BigDecimal.valueOf(scaled, places).toPlainString();
  }

  static byte[] gzip(byte[] plain) {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }
}
