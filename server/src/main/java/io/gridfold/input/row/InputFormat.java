package io.gridfold.input.row;

import io.gridfold.input.export.ExportStart;
import io.gridfold.input.text.BadInputException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The forms in which readings arrive. */
public enum InputFormat {
  CSV,
  /** One object on each line. */
  NDJSON,
  /** Objects, one array of them, or outer objects that each hold an array. */
  JSON,
  /** Collections of points, or single ones. */
  GEOJSON,
  /** InfluxDB's line protocol. */
  LINE,
  /** Is read from its end, and so only from a file, through a {@code TypedTable}. */
  PARQUET;

  /** As much of an input as {@link #ofContent} looks at. */
  public static final int HEAD_BYTES = 1024;

  private static final Pattern FEATURES =
      Pattern.compile(
          "\"type\"\\s*+:\\s*+\"Feature(Collection)?\"|^[^\"]*+\"(features|geometry|crs)\"\\s*+:"
              + "[^]]*?\"(coordinates|properties)\"");

  /** A first cell such as a GUID in braces, which no JSON starts with. */
  private static final Pattern BRACED_CELL = Pattern.compile("\\[?\\{[\\w-]");

  /** An object that is printed over several lines. */
  private static final Pattern INDENTED = Pattern.compile("\\{[ \\t]*+[\\r\\n]\\s*+\"");

  /** Below any comments or an export's command, a measurement with a tag, and then a field. */
  private static final Pattern TAGGED_LINE =
      Pattern.compile(
          "(?:\u00ef\u00bb\u00bf)?+(?:\\s++|#.*+|CREATE DATABASE .*+)*+"
              + "(?:[^\\s,\\\\]++|\\\\.)++,(?:[^\\s,=\\\\]++|\\\\.)++=\\S.* \\S[^\\s=]*+=");

  /** The format that a {@code Content-Type} header names, if any. */
  public static Optional<InputFormat> ofContentType(String header) {
    int end = header.indexOf(';');
    return switch ((end < 0 ? header : header.substring(0, end)).strip().toLowerCase(Locale.ROOT)) {
      case "text/csv", "text/tab-separated-values" -> Optional.of(CSV);
      case "application/x-ndjson", "application/jsonl" -> Optional.of(NDJSON);
      case "application/json" -> Optional.of(JSON);
      case "application/geo+json" -> Optional.of(GEOJSON);
      case "text/x-line-protocol" -> Optional.of(LINE);
      default -> Optional.empty();
    };
  }

  /** Goes by an input's first bytes, since a .json file holds NDJSON as often as an array. */
  public static InputFormat ofContent(byte[] start, InputOptions options) {
    var head =
        new String(start, 0, Math.min(start.length, HEAD_BYTES), StandardCharsets.ISO_8859_1);
    if (options.skipsPrefixes) {
      return NDJSON;
    }
    if (options.skippedLines > 0) {
      head =
          head.replace("\0", "")
              .lines()
              .skip(options.skippedLines)
              .collect(Collectors.joining("\n"));
    }
    int first = nextVisible(head, 0);
    if (options.columns != null
        && BRACED_CELL.matcher(head).region(first, head.length()).lookingAt()) {
      return CSV;
    }
    if (head.startsWith("{", first)) {
      // Whoever names the position's keys wants a feature read as any other object.
      boolean feature =
          options.suit(GEOJSON)
              && (head.contains("\"Feature") || head.contains("\"coordinates\""))
              && FEATURES.matcher(head).find()
              && !ExportStart.tags(start).contains("type");
      boolean indented = INDENTED.matcher(head).region(first, head.length()).lookingAt();
      return feature ? GEOJSON : options.rows == null && !indented ? NDJSON : JSON;
    }
    if (head.startsWith("[", first)) {
      int second = nextVisible(head, first + 1);
      if (options.names.arePlaces() && options.columns == null && !head.startsWith("{", second)) {
        return head.startsWith("[", second) ? JSON : NDJSON;
      }
      return head.startsWith("{", second)
              || head.startsWith("[", second)
              || head.startsWith("]", second)
          ? JSON
          : CSV;
    }
    return options.columns == null
            && head.indexOf('=') >= 0
            && TAGGED_LINE.matcher(head).lookingAt()
        ? LINE
        : CSV;
  }

  /** Passes over blanks, a byte-order mark and the zeros of UTF-16. */
  private static int nextVisible(String head, int from) {
    int at = from;
    while (at < head.length() && (head.charAt(at) <= ' ' || head.charAt(at) >= 0x80)) {
      at++;
    }
    return at;
  }

  public BadInputException fault(long line, String reason) {
    return new BadInputException(place(line), line, reason);
  }

  /** Where a row is, in words. */
  public String place(long line) {
    return switch (this) {
      case JSON -> "element " + line;
      case GEOJSON -> "feature " + line;
      case PARQUET -> "row " + line;
      case CSV, NDJSON, LINE -> "line " + line;
    };
  }
}
