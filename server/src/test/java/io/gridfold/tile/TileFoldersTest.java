package io.gridfold.tile;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.runtime.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TileFoldersTest {
  @Test
  void anOperatorsFilesAmongThoseSetAsideAreLeftAlone(@TempDir Path dir) {
    var disk = new FileDisk(dir);
    var theirs = List.of("NOTE.txt", "2", "kept/tiles/1-1/manifest", "1/saved.backup");
    var ours = List.of("1/why", "1/tiles/1-1/manifest");
    theirs.forEach(file -> disk.create("tiles/set-aside/" + file).close());
    ours.forEach(file -> disk.create("tiles/set-aside/" + file).close());

    TileFolders.listSetAside(disk).forEach(tile -> TileFolders.deleteSetAside(disk, tile));

    assertFalse(Files.exists(dir.resolve("tiles/set-aside/1/tiles/1-1")));
    theirs.forEach(file -> assertTrue(Files.exists(dir.resolve("tiles/set-aside/" + file)), file));
  }
}
