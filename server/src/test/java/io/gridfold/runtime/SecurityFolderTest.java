package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityFolderTest {
  @Test
  void aListOfTokensThatIsCutAmidALineIsRefused(@TempDir Path dir) throws IOException {
    String line = "export 0123456789abcdef0123 name=berlin datasets=jams";
    var folder = new SecurityFolder(dir);
    for (int length = 1; length <= line.length(); length++) {
      Files.writeString(dir.resolve("tokens"), line.substring(0, length));
      assertTrue(
          assertThrows(IOException.class, folder::tokenLines).getMessage().contains("cut short"));
    }
    Files.writeString(dir.resolve("tokens"), line + "\r\n");
    assertEquals(List.of(line), folder.tokenLines());
  }
}
