package io.gridfold.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentFilesTest {
  private final long nowMillis = System.currentTimeMillis();
  @TempDir Path dir;

  @Test
  void itTakesTheNewestFilesThatFitAndNoOldOnes() throws IOException {
    Path older = write("tiles/1-2/1.segment", 10);
    Path log = write("intake/7.log", 0);
    Path newer = write("tiles/1-3/4.segment", 5);
    write("tiles/1-2/0.segment", 60);

    assertEquals(List.of(log, newer, older), RecentFiles.newest(dir, nowMillis, 1_000));
    assertEquals(List.of(log, newer), RecentFiles.newest(dir, nowMillis, 299));
  }

  @Test
  void anEmptyFolderHasNone() {
    assertEquals(List.of(), RecentFiles.newest(dir, nowMillis, 1_000));
  }

  private Path write(String name, int minutesOld) throws IOException {
    Path file = dir.resolve(name);
    Files.createDirectories(file.getParent());
    Files.write(file, new byte[100]);
    return Files.setLastModifiedTime(file, FileTime.fromMillis(nowMillis - minutesOld * 60_000L));
  }
}
