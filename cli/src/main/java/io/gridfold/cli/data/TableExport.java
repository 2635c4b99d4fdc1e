package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads what {@code export --format table} wrote, and gives it as NDJSON, line for line. One thread
 * uses it.
 */
final class TableExport extends InputStream {
  private static final int MAX_LINE_BYTES = 1024;
  private static final String TAGS = "((?: ++[-.\\w]++)*+)\r?\n";
  private static final Pattern HEADER = Pattern.compile("sensor +time +lat +lon +value" + TAGS);
  private static final Pattern ROW =
      Pattern.compile(
          "(?s)(.*?[^ ]) ++([-0-9]{10}T[:.0-9]{12}Z) ++([-.0-9]++) ++([-.0-9]++) ++([-.0-9]++)"
              + TAGS);
  private static final Pattern UNCLEAR_SENSOR = Pattern.compile("^[\" ]| \\z|[\\p{Cc}\\p{Cf}]");
  private static final Pattern ESCAPED = Pattern.compile("[\"\\\\\\p{Cc}\\p{Cf}]");
  private static final Pattern ESCAPE = Pattern.compile("\\\\u([0-9a-f]{4})");

  private final BufferedInputStream in;
  private final byte[] line = new byte[MAX_LINE_BYTES];
  private InputStream converted = InputStream.nullInputStream();
  private long lines;
  private List<String> tags = List.of();

  TableExport(BufferedInputStream in) {
    this.in = in;
  }

  static boolean starts(byte[] head) {
    return HEADER.matcher(new String(head, ISO_8859_1)).lookingAt();
  }

  /** A sensor as a table has it: as a string of JSON, if it could not be read back as it is. */
  static String cell(String sensor) {
    return UNCLEAR_SENSOR.matcher(sensor).find() ? quoted(sensor) : sensor;
  }

  /** Older releases printed every sensor as it is, so only what {@link #cell} gives is undone. */
  private static String sensor(String cell) {
    if (cell.length() < 2 || !cell.startsWith("\"")) {
      return cell;
    }
    String inner =
        ESCAPE
            .matcher(cell.substring(1, cell.length() - 1))
            .replaceAll(found ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(found.group(1), 16))));
    return cell(inner).equals(cell) ? inner : cell;
  }

  private static String quoted(String sensor) {
    return '"'
        + ESCAPED
            .matcher(sensor)
            .replaceAll(found -> {
              var escapes = new StringBuilder();
              found.group().chars().forEach(c -> escapes.append("\\u%04x".formatted(c)));
              return Matcher.quoteReplacement(escapes.toString());
            })
        + '"';
  }

  @Override
  public int read() throws IOException {
    return fill() ? converted.read() : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    return fill() ? converted.read(into, offset, length) : -1;
  }

  private boolean fill() throws IOException {
    if (converted.available() > 0) {
      return true;
    }
    int size = 0;
    for (int next = 0; next != '\n' && size < line.length && (next = in.read()) >= 0; ) {
      line[size++] = (byte) next;
    }
    if (size > 0) {
      lines++;
      converted = new ByteArrayInputStream(json(new String(line, 0, size, UTF_8)).getBytes(UTF_8));
    }
    return size > 0;
  }

  private String json(String text) throws IOException {
    Matcher header = HEADER.matcher(text);
    if (header.matches()) {
      tags = words(header.group(1));
    }
    if (text.isBlank() || header.hasMatch()) {
      return "\n";
    }
    Matcher row = ROW.matcher(text);
    if (!row.matches() || words(row.group(6)).size() != tags.size()) {
      throw new IOException(
          "line %d is no whole row of a table that 'gridfold export' wrote".formatted(lines));
    }
    String sensor = quoted(sensor(row.group(1)));
    var tagged = new StringBuilder();
    List<String> cells = words(row.group(6));
    for (int tag = 0; tag < tags.size(); tag++) {
      if (!cells.get(tag).equals("null")) {
        tagged.append(",\"%s\":\"%s\"".formatted(tags.get(tag), cells.get(tag)));
      }
    }
    return "{\"sensor\":%s,\"time\":\"%s\",\"lat\":%s,\"lon\":%s,\"value\":%s%s}\n"
        .formatted(sensor, row.group(2), row.group(3), row.group(4), row.group(5), tagged);
  }

  private static List<String> words(String text) {
    return text.isEmpty() ? List.of() : List.of(text.strip().split(" +", -1));
  }
}
