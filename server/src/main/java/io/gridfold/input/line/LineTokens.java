package io.gridfold.input.line;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the pieces of line protocol, takes off their escapes, and counts lines. One thread. */
final class LineTokens {
  private static final int END = -1;

  private final PlainText text;
  private byte[] token = new byte[64];
  private int tokenBytes;
  private long linesEnded;

  /** Where the current reading starts. A string in it may hold line ends. */
  private long firstLine;

  private int lengthBytes;

  LineTokens(PlainText text) {
    this.text = text;
  }

  /** Counts a line that another reader has taken. */
  void countLine() {
    linesEnded++;
  }

  /** Passes the indent, and gives the line's number. */
  long beginLine() throws IOException {
    firstLine = linesEnded + 1;
    lengthBytes = 0;
    skipBlanks();
    return firstLine;
  }

  /** Passes what is left of the line. */
  void endLine() throws IOException {
    while (!isAtEnd()) {
      take();
    }
    text.skipLine();
    linesEnded++;
  }

  boolean spansLines() {
    return linesEnded >= firstLine;
  }

  /**
   * Reads up to a space or a comma, and perhaps an equals sign. A backslash escapes only those
   * three. InfluxDB keeps any other, two in a row too, and most clients count on that.
   */
  String name(boolean endsAtEquals) throws IOException {
    tokenBytes = 0;
    while (!isAtEnd() && peek() != ' ' && peek() != ',' && !(endsAtEquals && peek() == '=')) {
      int c = take();
      keep(c == '\\' && PlainText.isEscaped(peek()) ? take() : c);
    }
    return new String(token, 0, tokenBytes, StandardCharsets.UTF_8);
  }

  /** Reads up to the line's end. */
  String restOfLine() throws IOException {
    tokenBytes = 0;
    while (!isAtEnd()) {
      keep(take());
    }
    return new String(token, 0, tokenBytes, StandardCharsets.UTF_8);
  }

  /** Reads from after an opening quote to after the closing one. */
  String string() throws IOException {
    tokenBytes = 0;
    while (!skip('"')) {
      if (peek() == END) {
        throw fatal("a quote is never closed; write a quote inside a string as \\\"");
      }
      int c = take();
      linesEnded += c == '\n' || (c == '\r' && peek() != '\n') ? 1 : 0;
      keep(c == '\\' && (peek() == '"' || peek() == '\\') ? take() : c);
    }
    return new String(token, 0, tokenBytes, StandardCharsets.UTF_8);
  }

  boolean skip(char c) throws IOException {
    boolean found = peek() == c;
    if (found) {
      take();
    }
    return found;
  }

  /** Whether this text comes next, among the bytes at hand. */
  boolean isBefore(String ascii) {
    return new String(text.bytes, text.at, ascii.length(), StandardCharsets.ISO_8859_1)
        .equals(ascii);
  }

  /** Passes one space or more. */
  boolean skipSpaces() throws IOException {
    boolean found = peek() == ' ';
    if (found) {
      skipBlanks();
    }
    return found;
  }

  boolean endsAfterBlanks() throws IOException {
    skipBlanks();
    return isAtEnd();
  }

  boolean isAtEnd() throws IOException {
    int c = peek();
    return c == '\n' || c == '\r' || c == END;
  }

  BadInputException fatal(String reason) {
    return InputFormat.LINE.fault(firstLine, reason);
  }

  private void keep(int c) {
    if (tokenBytes == token.length) {
      token = Arrays.copyOf(token, 2 * tokenBytes);
    }
    token[tokenBytes++] = (byte) c;
  }

  private void skipBlanks() throws IOException {
    while (peek() == ' ' || peek() == '\t') {
      take();
    }
  }

  private int peek() throws IOException {
    return text.hasMore() ? Byte.toUnsignedInt(text.bytes[text.at]) : END;
  }

  /** Call it only after {@link #peek} has shown a byte. */
  private int take() {
    if (++lengthBytes > InputLimits.MAX_LINE_CHARS) {
      throw fatal(InputLimits.LINE_TOO_LONG + (spansLines() ? ", or a quote is never closed" : ""));
    }
    return Byte.toUnsignedInt(text.bytes[text.at++]);
  }
}
