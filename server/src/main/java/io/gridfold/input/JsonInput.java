package io.gridfold.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads one JSON array or NDJSON input. Numbers are taken as their digits, so a 64-bit id or a long
 * decimal never passes through a double. Jackson takes over at the first row that is not plain. One
 * thread uses it.
 */
final class JsonInput {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Input.MAX_JSON_DEPTH)
                  .maxStringLength(Input.MAX_LINE_CHARS)
                  .maxDocumentLength(-1)
                  .maxTokenCount(-1)
                  .build())
          .build();

  /** The ends of Jackson's messages that speak of its settings, which a sender cannot change. */
  private static final Pattern LIBRARY_ADVICE =
      Pattern.compile(
          "(: enable `|, from `| in null$| \\(start marker| \\(not recognized| \\(for ).*",
          Pattern.DOTALL);

  private final InputOptions options;
  private final Batches batches;
  private final LongSupplier clockMillis;
  private final RowDraft draft;
  private final int[] ranks = new int[Field.ALL.size()];

  JsonInput(InputOptions options, LongSupplier clockMillis, Batches batches) {
    this.options = options;
    this.batches = batches;
    this.clockMillis = clockMillis;
    draft = new RowDraft(options, '.', clockMillis, batches);
  }

  /** Past a syntax error nobody can tell where elements start, so on_error=skip cannot go on. */
  void readArray(PlainText text) throws IOException {
    long element = 1 + plain(text).readElements();
    boolean begun = element > 1;
    InputStream in = text.rest(begun ? "[{}" : "");
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), new Unchecked(in))) {
      JsonToken first = parser.nextToken();
      if (first != null && first != JsonToken.START_ARRAY) {
        throw new BadInputException(
            "JSON input must be an array of objects; send one object a line as NDJSON"
                + " (application/x-ndjson)");
      }
      if (begun) {
        parser.nextToken();
        parser.skipChildren();
      }
      for (; first != null && parser.nextToken() != JsonToken.END_ARRAY; element++) {
        end(element, readObject(parser));
      }
      if (parser.nextToken() != null) {
        throw new BadInputException(InputFormat.JSON, element, "more follows the array's end");
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw new BadInputException(InputFormat.JSON, element, reason(e));
    }
  }

  /** Each line gets a parser of its own, so that a broken line spoils no other. */
  void readLines(PlainText text) throws IOException {
    long plainLines = plain(text).readLines();
    if (!text.hasMore()) {
      return;
    }
    for (var lines = new ByteLines(text.rest(""), text.bytes.length, plainLines); lines.next(); ) {
      // Another format's lines are turned away here, since a parser's exception takes microseconds.
      if (lines.firstVisible() == '{') {
        end(lines.number(), readLine(lines));
      } else if (lines.startsWith(CsvExport.BROKEN_OFF)) {
        throw new BadInputException(InputFormat.NDJSON, lines.number(), CsvExport.BROKEN_OFF_FAULT);
      } else if (lines.firstVisible() >= 0) {
        end(lines.number(), "each line of NDJSON must be one JSON object, in UTF-8");
      }
    }
  }

  private PlainJson plain(PlainText text) {
    return new PlainJson(text, new PlainRow(text, options, '.', clockMillis, batches), options);
  }

  private @Nullable String readLine(ByteLines line) {
    try (JsonParser parser =
        JSON.createParser(ObjectReadContext.empty(), line.buffer(), line.start(), line.length())) {
      parser.nextToken();
      String fault = readObject(parser);
      return parser.nextToken() == null
          ? fault
          : "the line must hold one JSON object and nothing else. " + Input.LOST_LINE_ENDS;
    } catch (JacksonException e) {
      String reason = reason(e);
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

  /** Reads the current value into the draft, and gives what is wrong with it as a whole. */
  private @Nullable String readObject(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      parser.skipChildren();
      return "a reading must be a JSON object";
    }
    Arrays.fill(ranks, 0);
    int seen = 0;
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      ColumnNames.Match match = options.names.match(key);
      parser.nextToken();
      seen |= match.fields();
      for (int mask = match.fields() & options.neededFields(); mask != 0; mask &= mask - 1) {
        Field field = Field.first(mask);
        if (match.rank(field) == ranks[field.index()]) {
          draft.fail(field, ColumnNames.repeated(field, "key"));
        } else if (match.rank(field) > ranks[field.index()]) {
          ranks[field.index()] = match.rank(field);
          readField(field, parser);
        }
      }
      parser.skipChildren();
    }
    int missing = options.neededFields() & ~seen;
    if (missing != 0) {
      return options.names.missing(Field.first(missing), "key");
    }
    return seen == options.neededFields() ? null : InputOptions.CONSTANT_AND_VALUE;
  }

  private void readField(Field field, JsonParser parser) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_STRING
        || token == JsonToken.VALUE_NUMBER_INT
        || (token == JsonToken.VALUE_NUMBER_FLOAT && field != Field.SENSOR)) {
      char[] text = parser.getStringCharacters();
      int from = parser.getStringOffset();
      draft.set(field, text, from, from + parser.getStringLength());
    } else {
      String found = token.isStructStart() ? "an object or array" : parser.getString();
      String wanted = field == Field.SENSOR ? "an integer" : "a number";
      draft.fail(field, field.key + " must be text or " + wanted + ", not " + found);
    }
  }

  private static String reason(JacksonException e) {
    String detail = LIBRARY_ADVICE.matcher(String.valueOf(e.getOriginalMessage())).replaceFirst("");
    return e instanceof StreamConstraintsException
        ? "the JSON is past a limit: " + detail.replace(" (", " ").replace(")", "")
        : "not valid JSON: " + BadInputException.printable(detail, 160);
  }

  /** Keeps the source's failures apart from Jackson's own, which it reports for a bad encoding. */
  private static final class Unchecked extends FilterInputStream {
    Unchecked(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      try {
        return in.read(into, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
