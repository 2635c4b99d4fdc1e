package io.gridfold.input.json;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyPath;
import io.gridfold.input.row.OuterObject;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.ReferenceSystem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Finds the readings in one input of JSON, NDJSON or GeoJSON. Jackson reads what is around them,
 * and the rows that are not plain. One thread uses it.
 */
public final class JsonInput {
  private static final String NAME_THE_ARRAY =
      "name the array inside an outer object with rows=NAME";

  /** The end of a line, which is broken unless the next line goes on with it. */
  private record Unfinished(byte[] bytes, String fault) {}

  private final InputFormat format;
  private final PlainText text;
  private final InputOptions options;
  private final Batches batches;
  private final RowDraft draft;
  private final JsonRow row;

  /** These take an outer object's own keys. Without {@code rows=} they are the row's. */
  private final RowDraft outerDraft;

  private final JsonRow outerKeys;
  private final PlainJson plain;
  private final JsonTokens tokens;

  /** The number of the row that is read next. */
  private long element = 1;

  private boolean byLines;
  private long outerObjects;
  private boolean foundRows;

  public JsonInput(
      PlainText text, InputOptions options, LongSupplier clockMillis, Batches batches) {
    format = batches.format;
    this.text = text;
    this.options = options;
    this.batches = batches;
    draft = new RowDraft(options, '.', clockMillis, batches);
    row =
        new JsonRow(
            options,
            draft,
            format == InputFormat.GEOJSON ? JsonRow.Kind.FEATURE : JsonRow.Kind.ROW);
    // It has batches of its own, so that its position shows a mark only to the rows that share it.
    outerDraft =
        options.rows == null
            ? draft
            : new RowDraft(options, '.', clockMillis, new Batches(format, options, 0, 1, _ -> {}));
    outerKeys = options.rows == null ? row : new JsonRow(options, outerDraft, JsonRow.Kind.OUTER);
    var plainRow = new PlainRow(text, options, '.', clockMillis, batches);
    plain = new PlainJson(text, plainRow, options, row.root);
    tokens = new JsonTokens(text);
  }

  /** Past a syntax error nobody can tell where elements start, so on_error=skip cannot go on. */
  public void readDocuments() throws IOException {
    readDocuments(tokens);
  }

  private void readDocuments(JsonTokens source) throws IOException {
    try (JsonParser parser = source.parser()) {
      while (parser.nextToken() != null) {
        if (format == InputFormat.GEOJSON) {
          readGeoJson(parser);
        } else if (options.rows != null) {
          readOuterObject(parser, options.rows);
        } else if (parser.currentToken() == JsonToken.START_OBJECT) {
          readLoneObject(parser);
        } else {
          readOnlyArray(parser);
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw format.fault(element, JsonTokens.reason(e));
    }
    if (options.rows != null && outerObjects > 0 && !foundRows) {
      throw notOneArray("no array", options.rows);
    }
  }

  /**
   * Reads GeoJSON that has a feature on each line, so that a broken line spoils no other. From the
   * first object that spans lines, the rest is read as documents.
   */
  public void readFeatureLines() throws IOException {
    byLines = true;
    if (readWhileLinesStandAlone() instanceof InputStream rest) {
      readDocuments(new JsonTokens(new PlainText(rest, Integer.MAX_VALUE)));
    }
  }

  private @Nullable InputStream readWhileLinesStandAlone() throws IOException {
    var lines = new ByteLines(text.rest(""), text.bytes.length, 0);
    Unfinished above = null;
    try {
      while (lines.next()) {
        int first = lines.firstVisible();
        if (first < 0) {
          continue;
        }
        if (above != null && first == '"') {
          return new SequenceInputStream(new ByteArrayInputStream(above.bytes()), lines.rest());
        }
        reject(above);
        above = null;
        // A collection's features must never be read without its crs.
        if (lines.contains("\"features\"") && !isWhole(lines)) {
          return lines.rest();
        } else if (first == '{') {
          above = readFeatures(lines);
        } else {
          end(element++, "each line must be one feature, as the first is");
        }
      }
    } catch (BadInputException e) {
      if (!lines.isTooLong()) {
        throw e;
      }
      reject(above);
      return lines.rest();
    }
    reject(above);
    return null;
  }

  private @Nullable Unfinished readFeatures(ByteLines line) throws IOException {
    int done = 0;
    try (JsonParser parser = JsonTokens.parserOf(line)) {
      while (parser.nextToken() != null) {
        readGeoJson(parser);
        done = Math.clamp(parser.currentLocation().getByteOffset(), 0, line.length());
      }
      return null;
    } catch (JacksonException e) {
      byte[] bytes =
          Arrays.copyOfRange(line.buffer(), line.start() + done, line.start() + line.length() + 1);
      bytes[bytes.length - 1] = '\n';
      return new Unfinished(bytes, JsonTokens.reason(e));
    }
  }

  private void reject(@Nullable Unfinished line) {
    if (line != null) {
      batches.countBroken(element, line.fault());
      end(element++, line.fault());
    }
  }

  private static boolean isWhole(ByteLines line) {
    try (JsonParser parser = JsonTokens.parserOf(line)) {
      while (parser.nextToken() != null) {
        parser.skipChildren();
      }
      return true;
    } catch (JacksonException _) {
      return false;
    }
  }

  /** Whether the first line is one whole feature, and so is no start of a collection. */
  public static boolean startsWithFeatureLine(byte[] head) throws IOException {
    var lines = new ByteLines(new ByteArrayInputStream(head), head.length + 1, 0);
    if (!lines.next() || lines.firstVisible() != '{') {
      return false;
    }
    try (JsonParser parser = JsonTokens.parserOf(lines)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (name.equals("features")) {
          return false;
        }
        parser.nextToken();
        parser.skipChildren();
      }
      return parser.nextToken() == null;
    } catch (JacksonException _) {
      return false;
    }
  }

  private void readLoneObject(JsonParser parser) {
    String fault = row.read(parser);
    boolean placeless = (draft.held() & (Field.LAT.bit() | Field.POSITION.bit())) == 0;
    end(
        element++,
        fault != null && placeless
            ? fault
                + ". If this is no reading, "
                + NAME_THE_ARRAY
                + ", or send GeoJSON as application/geo+json"
            : fault);
  }

  private void readOnlyArray(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw new BadInputException("JSON input must be an object, or an array of objects");
    }
    readElements(parser, null);
    if (parser.nextToken() != null) {
      throw format.fault(element, "more follows the array's end");
    }
  }

  /** An object without the array is bad, or a misspelt name would store nothing in silence. */
  private void readOuterObject(JsonParser parser, String rows) throws IOException {
    var outer = new OuterObject(draft, outerDraft, batches, line -> end(line, row.finish()));
    batches.seeksArray = true;
    int arrays = readArraysAt(parser, new KeyPath(rows), row.root, outer);
    batches.seeksArray = false;
    outer.end();
    outerObjects++;
    foundRows |= arrays > 0;
    if (arrays > 1) {
      throw notOneArray("more than one array", rows);
    }
    if (arrays == 0 && !options.skipsBadRows()) {
      throw new BadInputException(
          notOneArray("no array", rows).reason()
              + ". If only some objects have it, give on_error=skip");
    }
    if (arrays == 0) {
      batches.reject(
          element, "outer object " + outerObjects + " has no array named " + quote(rows));
    }
  }

  private static BadInputException notOneArray(String found, String rows) {
    return new BadInputException(
        found
            + " in the outer object is named "
            + quote(rows)
            + "; rows= takes a key such as entity, or a path such as data.vehicles");
  }

  /** Reads the arrays at a path inside the current value, and counts them. Null is an empty one. */
  private int readArraysAt(JsonParser parser, KeyPath path, InputKey place, OuterObject outer)
      throws IOException {
    if (!parser.currentToken().isStructStart()) {
      return 0;
    }
    int arrays = 0;
    for (int index = 0; !parser.nextToken().isStructEnd(); index++) {
      String key = JsonRow.nextKey(parser, index);
      JsonToken value = parser.currentToken();
      if (value == JsonToken.START_ARRAY && path.endsWith(key)) {
        batches.seeksArray = false;
        readElements(parser, outer);
        arrays++;
      } else if (value == JsonToken.VALUE_NULL && path.endsWith(key)) {
        arrays++;
      } else if (path.leadsInto(key)) {
        arrays += readArraysAt(parser, path.after(key), place.inside(key), outer);
      } else {
        outerKeys.readValue(parser, place.inside(key));
      }
    }
    return arrays;
  }

  /** Reads a collection, or a single feature. Only its keys tell which, in whatever order. */
  private void readGeoJson(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new BadInputException("GeoJSON input must be a FeatureCollection or a Feature");
    }
    boolean collection = false;
    row.begin();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
        if (batches.isLive) {
          throw new BadInputException(
              "a GeoJSON collection may name its crs only at its end, so it cannot come through a pipe. Save it to a file, and give import its name");
        }
        collection = true;
        readElements(parser, null);
      } else if (name.equals("crs")) {
        ReferenceSystem.requireWgs84(parser);
      } else {
        row.readValue(parser, row.root.inside(name));
      }
    }
    if (!collection) {
      end(element++, row.finish());
    }
  }

  private void readElements(JsonParser parser, @Nullable OuterObject outer) throws IOException {
    boolean shallow =
        parser.streamReadContext().getNestingDepth() + PlainJson.MOST_DEPTH
            <= InputLimits.MAX_JSON_DEPTH;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (outer == null) {
        end(element, row.read(parser));
      } else {
        outer.add(element, row.readKeys(parser));
      }
      element++;
      if (shallow
          && !byLines
          && parser.currentToken() == JsonToken.END_OBJECT
          && draft.readsPoints()
          && tokens.isAtCursor(parser)) {
        if (outer == null || outer.sharesNothing()) {
          element += plain.readElements();
        } else {
          plain.readElements(fields -> outer.add(element++, fields));
        }
      }
    }
  }

  /** Each line gets a parser of its own, so that a broken line spoils no other. */
  public void readLines() throws IOException {
    long plainLines = plain.readLines();
    if (!text.hasMore()) {
      return;
    }
    for (var lines = new ByteLines(text.rest(""), text.bytes.length, plainLines); lines.next(); ) {
      // Another format's lines are turned away here, since a parser's exception takes microseconds.
      if (options.skipsPrefixes) {
        lines.skipTo('{');
      }
      if (lines.firstVisible() == '{'
          || (lines.firstVisible() == '[' && options.names.arePlaces())) {
        end(lines.number(), readLine(lines));
      } else if (lines.startsWith(CsvExport.BROKEN_OFF)) {
        throw format.fault(lines.number(), CsvExport.BROKEN_OFF_FAULT);
      } else if (lines.firstVisible() >= 0) {
        end(
            lines.number(),
            "each line of NDJSON must be one JSON object, in UTF-8; if other text stands before that, give prefix=skip");
      }
    }
  }

  private @Nullable String readLine(ByteLines line) {
    try (JsonParser parser = JsonTokens.parserOf(line)) {
      parser.nextToken();
      String fault = row.read(parser);
      return parser.nextToken() == null
          ? fault
          : "the line must hold one JSON object and nothing else. " + InputLimits.LOST_LINE_ENDS;
    } catch (JacksonException e) {
      String reason =
          line.length() == 1
              ? "this object goes on over several lines; put each reading on one, or "
                  + NAME_THE_ARRAY
              : JsonTokens.reason(e);
      batches.countBroken(line.number(), reason);
      return reason;
    }
  }

  private void end(long line, @Nullable String fault) {
    if (fault == null) {
      draft.end(line);
      batches.handOnIfFull();
    } else {
      draft.reject(line, fault);
    }
  }
}
