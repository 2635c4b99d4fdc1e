package io.gridfold.cli.text;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that users give to commands. */
public final class TextFile {
  public static final String MARK = "\uFEFF";

  private TextFile() {}

  /** It is UTF-8, or UTF-16 with a byte-order mark. The text has no such marks. */
  public static String read(Path file) throws IOException {
    return readExactly(file).replace(MARK, "");
  }

  /** The same, but only the mark at the file's start is left out. */
  public static String readExactly(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    // Either mark of UTF-16 starts with one of the two bytes that UTF-8 never has.
    var charset = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE ? UTF_16 : UTF_8;
    try {
      String text = charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (text.indexOf(0) < 0) {
        // The decoder of UTF-16 has taken its own.
        return charset.equals(UTF_8) && text.startsWith(MARK) ? text.substring(1) : text;
      }
    } catch (CharacterCodingException _) {
      // The message below says more.
    }
    throw new IOException(file + " is not UTF-8 text. Save it with that encoding");
  }
}
