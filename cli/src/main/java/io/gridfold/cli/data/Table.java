package io.gridfold.cli.data;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Lays rows out in aligned columns, a page at a time. Columns only widen. One thread uses it. */
public final class Table {
  /** A sensor's name must not break a line or steer the terminal. */
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  private final int textColumns;
  private final int[] widths;
  private final List<List<String>> waiting = new ArrayList<>();

  /** The first {@code textColumns} are aligned left, and the others, numbers, right. */
  public Table(List<String> header, int textColumns) {

    this.textColumns = textColumns;
    widths = new int[header.size()];
    add(header);
  }

  public void add(List<String> row) {
    waiting.add(row);
    for (int column = 0; column < widths.length; column++) {
      widths[column] = Math.max(widths[column], row.get(column).length());
    }
  }

  void print(OutputStream out) throws IOException {
    out.write(take().getBytes(StandardCharsets.UTF_8));
  }

  /** The lines of the rows added since the last call. */
  public String take() {
    var text = new StringBuilder();
    for (List<String> row : waiting) {
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        int padding = widths[column] - cell.length();
        text.append(column == 0 ? "" : "  ");
        if (column < textColumns) {
          text.append(CONTROL.matcher(cell).replaceAll("?")).repeat(' ', padding);
        } else {
          text.repeat(' ', padding).append(cell);
        }
      }
      text.append('\n');
    }
    waiting.clear();
    return text.toString();
  }
}
