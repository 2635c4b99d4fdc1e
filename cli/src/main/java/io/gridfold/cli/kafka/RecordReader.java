package io.gridfold.cli.kafka;

import io.gridfold.cli.binary.BinaryInput;
import io.gridfold.cli.binary.Origin;
import io.gridfold.cli.data.ReadOptions;
import io.gridfold.input.Input;
import io.gridfold.input.export.ExportStart;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one Kafka record's value: what a file may hold, one JSON object, or a binary record. One
 * thread uses it.
 */
record RecordReader(InputOptions options, @Nullable BinaryInput binary) {
  /**
   * A fault that hides the rest of the record counts as one bad row. So does a record of nothing
   * but lines that are passed over, since a wrong option makes each reading look like that.
   */
  Parsed read(byte[] value, Origin origin, long nowMillis) {
    if (binary != null) {
      try {
        return binary.parse(value, origin, nowMillis);
      } catch (BadInputException e) {
        return bad(e.reason());
      }
    }
    requireTagsKept(value);
    Parsed parsed = readInAnyForm(value, nowMillis);
    if (parsed.goodRows() > 0
        || parsed.rejected() > 0
        || parsed.passedOver() == 0
        || parsed.hasColumns()) {
      return parsed;
    }
    return bad(
        "the record has no reading, only lines that --skip covers or that look like titles or comments");
  }

  /**
   * Whether a record that was passed over shows that its values are merely missing: a value's field
   * is there to be empty, or all other fields are where the options say. If not, it may be wrapped
   * in another object, or be an event of another kind.
   */
  boolean isEmptyReport(Parsed record) {
    return record.valueFields() != 0
        || (options.missingKeysBeside(record.valuelessKeys()) & ~Field.TAGS) == 0;
  }

  /** The options are at fault and the record is sound, so the ingest must not get past it. */
  private void requireTagsKept(byte[] value) {
    try {
      options.requireKept(ExportStart.tags(value));
    } catch (BadInputException e) {
      throw new IllegalStateException(
          "stopped without committing a record, since " + ReadOptions.withFlags(e.reason()), e);
    }
  }

  Parsed bad(String cause) {
    return bad(new Parsed.BadRow(1, cause));
  }

  private Parsed bad(Parsed.BadRow fault) {
    return Parsed.bad(1 + options.further.size(), 1, fault);
  }

  private Parsed readInAnyForm(byte[] value, long nowMillis) {
    InputFormat format = InputFormat.ofContent(value, options);
    if (format == InputFormat.NDJSON && !firstLineEndsAnObject(value)) {
      var array = ByteBuffer.allocate(value.length + 2).put((byte) '[').put(value).put((byte) ']');
      return orElse(parse(InputFormat.JSON, array.array(), nowMillis), format, value, nowMillis);
    }
    Parsed parsed = parse(format, value, nowMillis);
    if (format == InputFormat.CSV) {
      // Only a tag tells line protocol from CSV at a glance.
      parsed = orElse(parsed, InputFormat.LINE, value, nowMillis);
    }
    // NDJSON whose first line has lost its start can open like nearly anything.
    return format == InputFormat.NDJSON || format == InputFormat.GEOJSON
        ? parsed
        : orElse(parsed, InputFormat.NDJSON, value, nowMillis);
  }

  /** Reads a bad record in its other possible form, if that gives more rows. */
  private Parsed orElse(Parsed parsed, InputFormat other, byte[] value, long nowMillis) {
    if (parsed.rejected() == 0) {
      return parsed;
    }
    Parsed second = parse(other, value, nowMillis);
    return second.goodRows() > parsed.goodRows() ? second : parsed;
  }

  private Parsed parse(InputFormat format, byte[] value, long nowMillis) {
    try {
      return Input.parse(format, options, value, nowMillis);
    } catch (BadInputException e) {
      var fault = new Parsed.BadRow(e.line(), e.reason());
      // A fault with no line is about all rows, as a foreign coordinate system is.
      return e.line() == 0 || (format == InputFormat.GEOJSON && mayNameCrsLate(value))
          ? bad(fault)
          : readAbove(fault, format, value, nowMillis);
    }
  }

  /** A fault hides what follows it, and a {@code crs} there would hold for the rows above. */
  private static boolean mayNameCrsLate(byte[] geoJson) {
    var text = new String(geoJson, StandardCharsets.ISO_8859_1);
    int features = text.indexOf("\"features\"");
    return features >= 0 && text.indexOf("\"crs\"", features) >= 0;
  }

  private Parsed readAbove(Parsed.BadRow fault, InputFormat format, byte[] value, long nowMillis) {
    var above = new ArrayList<>(List.of(bad(fault)));
    try {
      Input.stream(
          format, options, new ByteArrayInputStream(value), () -> nowMillis, 1, above::add);
    } catch (BadInputException sameFault) {
      // Each row was handed on as soon as it was read.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Parsed(Parsed.join(above).shares(), 1, List.of(fault), 0, false, 0, 0);
  }

  /** If not, the record is one object printed over several lines, or that line is broken. */
  private static boolean firstLineEndsAnObject(byte[] value) {
    byte last = 0;
    for (int at = 0; at < value.length; at++) {
      if (last != 0 && (value[at] == '\n' || value[at] == '\r')) {
        break;
      }
      last = value[at] > ' ' ? value[at] : last;
    }
    return last == '}';
  }
}
