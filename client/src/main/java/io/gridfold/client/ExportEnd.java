package io.gridfold.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells a node's whole export from a part. A proxy may close its connection as if all had come, so
 * HTTP's framing does not prove it, but the order of the first rows names the last. The server's
 * {@code ExportSeal} defines that order, which never changes, and this library cannot depend on the
 * server. One thread uses it.
 */
final class ExportEnd {
  private static final int OPENING_ROWS = 12;
  private static final int NAMING_ROWS = 16;
  private static final int SEALING_ROWS = 32;

  private static final Pattern ROW =
      Pattern.compile(
          "(?:\"((?:[^\"]++|\"\")*+)\"|([^,]*+)),\"?([^,\"]++)\"?"
              + ",(-?[0-9.]{1,24}+)".repeat(3));

  /** The {@code '} before a sensor that a spreadsheet would run. */
  private static final Pattern GUARD = Pattern.compile("^'(?='*+[-=+@\t\r])");

  /** The header too. */
  private final List<String> firstLines = new ArrayList<>();

  private ByteArrayOutputStream lastLine = new ByteArrayOutputStream();
  private ByteArrayOutputStream openLine = new ByteArrayOutputStream();

  /** It is exact up to one more than the first lines. */
  private long lines;

  private boolean quoted;

  void add(ByteBuffer more) {
    byte[] bytes = new byte[more.remaining()];
    more.get(more.position(), bytes);
    int from = lines > SEALING_ROWS + 1 && !quoted ? skipToLastLine(bytes) : 0;
    for (int at = from; at < bytes.length; at++) {
      quoted ^= bytes[at] == '"';
      if (bytes[at] == '\n' && !quoted) {
        openLine.write(bytes, from, at - from);
        endLine();
        from = at + 1;
      }
    }
    openLine.write(bytes, from, bytes.length - from);
  }

  /**
   * After the first lines only the last matters. Returns where the last whole one that is not empty
   * begins, or 0 if only reading all the bytes can tell.
   */
  private int skipToLastLine(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    int end = text.lastIndexOf('\n');
    while (end > 0 && bytes[end - 1] == '\n') {
      end--;
    }
    int before = text.lastIndexOf('\n', end - 1);
    if (before < 0 || text.indexOf('"') >= 0) {
      return 0;
    }
    openLine.reset();
    return before + 1;
  }

  private void endLine() {
    ByteArrayOutputStream line = openLine;
    // An empty line only keeps the connection alive.
    if (line.size() > 0) {
      if (lines++ <= SEALING_ROWS) {
        firstLines.add(line.toString(ISO_8859_1));
      }
      openLine = lastLine;
      lastLine = line;
      openLine.reset();
    }
  }

  boolean isReached() {
    if (lines == 0 || openLine.size() > 0) {
      return false;
    }
    try {
      return lines <= OPENING_ROWS || hasItsLastRow();
    } catch (IllegalArgumentException | DateTimeException noRow) {
      return false;
    }
  }

  /** The opening rows' seed is the number of rows, or else 0. Before 0.4.1 there was none. */
  private boolean hasItsLastRow() {
    long[] hashes = firstLines.stream().skip(1).mapToLong(ExportEnd::hash).toArray();
    int[] seeds =
        IntStream.concat(IntStream.of(0), IntStream.rangeClosed(OPENING_ROWS, SEALING_ROWS))
            .filter(seed -> rise(hashes, 0, OPENING_ROWS, seed))
            .toArray();
    long rows = lines - 1;
    return seeds.length == 0
        || (rows > SEALING_ROWS
            ? rise(hashes, OPENING_ROWS, NAMING_ROWS, hash(lastLine.toString(ISO_8859_1)))
            : Arrays.stream(seeds).anyMatch(seed -> seed == rows));
  }

  private static boolean rise(long[] hashes, int from, int count, long seed) {
    return IntStream.range(from + 1, from + count)
        .allMatch(at -> mix(seed, hashes[at - 1]) <= mix(seed, hashes[at]));
  }

  private static long hash(String line) {
    Matcher row = ROW.matcher(line);
    if (!row.lookingAt()) {
      throw new IllegalArgumentException(line);
    }
    String cell = row.group(1) == null ? row.group(2) : row.group(1).replace("\"\"", "\"");
    long sensor =
        GUARD
            .matcher(cell)
            .replaceFirst("")
            .chars()
            .asLongStream()
            .reduce(0, (sum, next) -> 257 * sum + next + 1);
    long hash = mix(mix(0, sensor), Instant.parse(row.group(3)).toEpochMilli());
    hash = mix(hash, scaled(row.group(6), 6));
    return mix(mix(hash, scaled(row.group(4), 7)), scaled(row.group(5), 7));
  }

  private static long scaled(String number, int decimals) {
    return new BigDecimal(number).movePointRight(decimals).longValue();
  }

  private static long mix(long seed, long value) {
    long mixed = seed ^ value;
    for (int round = 0; round < 3; round++) {
      mixed = (mixed ^ (mixed >>> 32)) * 0x9e3779b97f4a7c15L;
    }
    return mixed;
  }
}
