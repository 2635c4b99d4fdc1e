package io.gridfold.input.export;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How an export begins, in each of its forms of text. Other input may begin so too, and nothing
 * tells it from an export that is tiny or was sorted.
 */
public final class ExportStart {
  /** Holds a header and the longest row. */
  public static final int BYTES = 2048;

  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
  private static final String NAME = "[A-Za-z][-.\\w]{0,63}+";
  private static final String TIME = "[-0-9]{10}T[:0-9]{8}\\.[0-9]{3}Z";

  private static final Pattern CSV =
      Pattern.compile(
          CsvExport.HEADER
              + "((?:,"
              + NAME
              + "){0,4})\n(?:\"(?:[^\"]++|\"\")*+\"|[^,]*+),\"?"
              + TIME
              + "\"?,");
  private static final Pattern TABLE =
      Pattern.compile("sensor +time +lat +lon +value((?: ++" + NAME + "){0,4})\n");
  private static final Pattern JSON =
      Pattern.compile(
          "\\[?\\{\"sensor\":\"(?:[^\"\\\\]++|\\\\.)*+\",\"time\":\""
              + TIME
              + "\",\"lat\":[^,]++,\"lon\":[^,]++,\"value\":[^,}]++((?:,\""
              + NAME
              + "\":[^,}]++){0,4})}");
  private static final Pattern KEY = Pattern.compile("[, ]\"?(" + NAME + ")");

  private ExportStart() {}

  /** Whether it begins exactly as an export to CSV does. */
  public static boolean isCsv(byte[] head) {
    return CSV.matcher(text(head)).lookingAt();
  }

  /** The names that follow the five fields, which in an export can only be tags. */
  public static List<String> tags(byte[] head) {
    if (!mayHaveTags(text(head))) {
      return List.of();
    }
    // An editor may have added a byte-order mark, other line ends or indentation.
    String text = text(head).replace(BYTE_ORDER_MARK, "").replace("\r", "");
    return Stream.of(
            CSV.matcher(text), TABLE.matcher(text), JSON.matcher(text.replaceAll("\\s", "")))
        .filter(Matcher::lookingAt)
        .flatMap(start -> KEY.matcher(start.group(1)).results())
        .map(key -> key.group(1))
        .toList();
  }

  /** It spares most writes the patterns. */
  private static boolean mayHaveTags(String text) {
    int header = text.indexOf(CsvExport.HEADER);
    if (header >= 0 && header <= BYTE_ORDER_MARK.length()) {
      return text.startsWith(",", header + CsvExport.HEADER.length());
    }
    int value = text.indexOf("\"value\"");
    int comma = value < 0 ? -1 : text.indexOf(',', value);
    return (comma >= 0 && comma < text.indexOf('}', value)) || text.contains("sensor ");
  }

  /** Says that an export has these tags, which its new dataset lacks. */
  public static String undeclared(List<String> tags, String dataset) {
    return ("this begins as an export does, with tags that the dataset has not declared, and they could not be"
            + " added later: %s. To keep them, send what GET /v1/datasets/NAME/tags gives"
            + " for the exported dataset to PUT /v1/datasets/%s/tags. To leave them out, give drop_tags=true")
        .formatted(String.join(", ", tags), dataset);
  }

  private static String text(byte[] head) {
    return new String(head, 0, Math.min(head.length, BYTES), StandardCharsets.ISO_8859_1);
  }
}
