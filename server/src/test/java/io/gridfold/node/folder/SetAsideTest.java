package io.gridfold.node.folder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideTest {
  @Test
  void aFileThatHasGoneSinceItWasListedDoesNotKeepTheOthers(@TempDir Path folder) {
    var disk = new FileDisk(folder);
    disk.create("intake/2.log").close();

    SetAside.move(disk, FolderPart.INTAKE, List.of("intake/1.log", "intake/2.log"), "why");

    assertEquals(List.of("set-aside"), disk.list("intake"));
    assertEquals(List.of("2.log"), disk.list("intake/set-aside/1/intake"));
  }
}
