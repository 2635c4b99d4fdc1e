package io.gridfold.node.folder;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.intake.log.Provenance;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryTest {
  @Test
  void anOldBufferFileStaysListedWhileItIsMissingButNotOnceItIsSetAside(@TempDir Path dir)
      throws Exception {
    var note = new FolderPart.Note(1, Chain.NONE, 0, Map.of("missing", 7, "here", 8, "aside", 9));
    var disk = new FileDisk(dir);
    FolderPart.INTAKE.writeNote(disk, note);
    var stamps = new Stamps(disk);
    Map<String, Provenance> files =
        Map.of("here", new Provenance.Unnamed(8), "aside", new Provenance.Unnamed(9));
    assertEquals(
        Map.of("missing", 7, "here", 8),
        new Inventory(null, stamps, true, Map.of(), files, 0).unnamedFilesBut(List.of("aside")));
  }
}
