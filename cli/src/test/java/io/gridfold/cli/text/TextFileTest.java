package io.gridfold.cli.text;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextFileTest {
  private static final String TEXT = "caf\u00e9\r\n";

  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void aMarkedFileIsRead(String encoding) throws IOException {
    Path file = Files.writeString(dir.resolve("a"), "\ufeff" + TEXT, Charset.forName(encoding));
    assertEquals(TEXT, TextFile.read(file));
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-16LE"})
  void anyOtherIsNamed(String encoding) throws IOException {
    Path file = Files.writeString(dir.resolve("a"), TEXT, Charset.forName(encoding));
    var refusal = assertThrows(IOException.class, () -> TextFile.read(file));
    assertTrue(refusal.getMessage().startsWith(file + " is not UTF-8"));
  }
}
