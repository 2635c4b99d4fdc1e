package io.gridfold.cli.data;

import io.gridfold.input.row.InputFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a slow pipe's first bytes suffice to read it by, which they do once they hold a
 * reading. A feed may be joined at any line, or amid one. One thread uses it.
 */
final class PipeStart implements Predicate<byte[]> {
  /** So many lines with no reading are worth a word, since no end may come to fail at. */
  private static final int TELLING_LINES = 10;

  private final ImportReader.Settings settings;
  private boolean hasWarned;

  PipeStart(ImportReader.Settings settings) {
    this.settings = settings;
  }

  @Override
  public boolean test(byte[] head) {
    if (formatWithReading(head, settings) != null || strayBytes(head, settings) > 0) {
      return true;
    }
    if (!hasWarned
        && IntStream.range(0, head.length).filter(at -> head[at] == '\n').count()
            >= TELLING_LINES) {
      hasWarned = true;
      Progress.say("no reading has come yet: " + fault(head, settings));
    }
    return false;
  }

  /**
   * The length of the lines that keep the outer objects below them from being read. JSON cannot go
   * on after a syntax error, so they must not reach the parser.
   */
  static int strayBytes(byte[] head, ImportReader.Settings settings) {
    if (settings.options().rows == null || formatWithReading(head, settings) != null) {
      return 0;
    }
    return IntStream.range(1, head.length)
        .filter(at -> head[at - 1] == '\n' && head[at] == '{')
        .filter(
            at -> formatWithReading(Arrays.copyOfRange(head, at, head.length), settings) != null)
        .findFirst()
        .orElse(0);
  }

  /** The format that its start shows, or else one whose lines stand alone. */
  static @Nullable InputFormat formatWithReading(byte[] head, ImportReader.Settings settings) {
    InputFormat shown = settings.formatOf(head);
    for (InputFormat format :
        settings.format() == null && settings.options().columns == null
            ? List.of(shown, InputFormat.NDJSON, InputFormat.LINE)
            : List.of(shown)) {
      var found = new boolean[1];
      ImportReader.skim(
          head,
          format,
          settings.options().skippingBadRows(),
          batch -> found[0] |= batch.readings() > 0 || (format == shown && batch.goodRows() > 0));
      if (found[0]) {
        return format;
      }
    }
    return null;
  }

  /** Why the first bytes hold no reading. */
  static String fault(byte[] head, ImportReader.Settings settings) {
    InputFormat format = settings.formatOf(head);
    var first = new @Nullable String[1];
    String last =
        ImportReader.skim(
            head,
            format,
            settings.options(),
            batch ->
                batch.errors().stream()
                    .limit(first[0] == null ? 1 : 0)
                    .forEach(row -> first[0] = format.place(row.line()) + ": " + row.message()));
    return ReadOptions.withFlags(
        Objects.requireNonNullElse(first[0] != null ? first[0] : last, "no line is a row"));
  }
}
