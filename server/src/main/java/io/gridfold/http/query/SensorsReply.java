package io.gridfold.http.query;

import io.gridfold.api.Service;
import io.gridfold.breakdown.SensorRows.Row;
import io.gridfold.http.exchange.Exchange;
import io.gridfold.http.exchange.KnownTags;
import io.gridfold.http.text.Json;
import io.gridfold.http.text.TimeRange;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * The answer to a {@link SensorsQuery}.
 *
 * @param matched how many rows there were before the limit
 */
record SensorsReply(Service.Answer answer, TimeRange range, int matched, List<Row> rows) {
  private static final int TEXT_BYTES_A_ROW = 200;
  private static final int HEAP_BYTES_A_ROW = 250;

  /** Text is held as it is built, as one array, and gzipped. */
  private static final int COPIES_OF_TEXT = 3;

  void send(Exchange exchange, KnownTags known, AggregateFormat format) {
    exchange.permit.searched(answer);
    known.requireUnchanged();
    Tags tags = known.use();
    long tagBytes =
        tags.list().stream().mapToInt(tag -> tag.key().length() + Tag.MOST_CHARS / 2).sum();
    long textBytes =
        rows.stream().mapToLong(row -> TEXT_BYTES_A_ROW + tagBytes + row.sensor().length()).sum();
    exchange.lease.grow((long) HEAP_BYTES_A_ROW * rows.size() + COPIES_OF_TEXT * textBytes);
    boolean csv = format == AggregateFormat.CSV;
    AnswerBody.reply(
        exchange, format, answer.cut(), textBytes, () -> csv ? printCsv(tags) : printJson(tags));
  }

  private byte[] printCsv(Tags tags) {
    var text = new ByteArrayBuilder();
    var names = new ArrayList<>(List.of("time", "lat", "lon", "value"));
    tags.list().forEach(tag -> names.add("tag." + tag.key()));
    CsvReply.addLine(text, "sensor", Figures.NAMES, names);
    for (Row row : rows) {
      var last =
          new ArrayList<>(
              List.of(
                  Times.format(row.timeMillis()),
                  Decimals.degrees(row.latE7()),
                  Decimals.degrees(row.lonE7()),
                  Decimals.value(row.valueE6())));
      for (int tag = 0; tag < tags.list().size(); tag++) {
        last.add(tags.textOf(row.tags(), tag));
      }
      CsvReply.addLine(text, CsvExport.cell(row.sensor()), Figures.cells(row.totals(), 0), last);
    }
    return text.toByteArray();
  }

  private byte[] printJson(Tags tags) {
    return Json.object(out -> {
      out.writeNumberProperty("cut", answer.cut());
      Figures.write(out, range);
      out.writeNumberProperty("matched", matched);
      out.writeArrayPropertyStart("sensors");
      for (Row row : rows) {
        out.writeStartObject().writeStringProperty("sensor", row.sensor());
        Figures.write(out, row.totals(), 0);
        writeLast(out, row, tags);
        out.writeEndObject();
      }
      out.writeEndArray();
      Figures.writeStats(out, answer);
    });
  }

  private static void writeLast(JsonGenerator out, Row row, Tags tags) {
    out.writeObjectPropertyStart("last");
    out.writeStringProperty("time", Times.format(row.timeMillis()));
    out.writeName("lat").writeNumber(Decimals.degrees(row.latE7()));
    out.writeName("lon").writeNumber(Decimals.degrees(row.lonE7()));
    out.writeName("value").writeNumber(Decimals.value(row.valueE6()));
    out.writeObjectPropertyStart("tags");
    for (int index = 0; index < tags.list().size(); index++) {
      Tag tag = tags.list().get(index);
      String text = tags.textOf(row.tags(), index);
      out.writeName(tag.key());
      var _ =
          text.isEmpty()
              ? out.writeNull()
              : tag.isAngle() ? out.writeNumber(text) : out.writeString(text);
    }
    out.writeEndObject().writeEndObject();
  }
}
