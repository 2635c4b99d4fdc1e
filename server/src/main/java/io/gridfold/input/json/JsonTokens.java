package io.gridfold.input.json;

import io.gridfold.input.row.PlainText;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.BulkStream;
import io.gridfold.input.text.InputLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/**
 * Feeds Jackson from a {@link PlainText}. Each read ends at a closing brace, so that the cursor is
 * just after an object when Jackson has read it, and {@link PlainJson} can take the next ones
 * without Jackson's noticing. One thread uses it.
 */
final class JsonTokens extends BulkStream {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(InputLimits.MAX_JSON_DEPTH)
                  .maxStringLength(InputLimits.MAX_LINE_CHARS)
                  .maxNameLength(InputLimits.MAX_JSON_NAME_BYTES)
                  .maxDocumentLength(-1)
                  .maxTokenCount(-1)
                  .build())
          .build();

  /** The ends of Jackson's messages that speak of its settings, which a sender cannot change. */
  private static final Pattern LIBRARY_ADVICE =
      Pattern.compile(
          "(: enable `|, from `| in null$| \\(start marker| \\(not recognized| \\(for ).*",
          Pattern.DOTALL);

  private final PlainText text;
  private long givenBytes;

  JsonTokens(PlainText text) {
    this.text = text;
  }

  static JsonParser parserOf(ByteLines line) {
    return JSON.createParser(ObjectReadContext.empty(), line.buffer(), line.start(), line.length());
  }

  /** Its source's failures are unchecked, to tell them from Jackson's own for a bad encoding. */
  JsonParser parser() {
    return JSON.createParser(ObjectReadContext.empty(), this);
  }

  /** Whether the parser holds no byte that it has not used. It never says so of UTF-16. */
  boolean isAtCursor(JsonParser parser) {
    return parser.currentLocation().getByteOffset() == givenBytes;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    try {
      int count = text.copyThrough('}', into, offset, length);
      givenBytes += Math.max(0, count);
      return count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String reason(JacksonException e) {
    String detail = LIBRARY_ADVICE.matcher(String.valueOf(e.getOriginalMessage())).replaceFirst("");
    return e instanceof StreamConstraintsException
        ? "the JSON is past a limit: " + detail.replace(" (", " ").replace(")", "")
        : "not valid JSON: " + BadInputException.printable(detail, 160);
  }
}
