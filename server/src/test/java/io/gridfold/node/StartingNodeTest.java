package io.gridfold.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.env.Env;
import io.gridfold.node.folder.Identity;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartingNodeTest {
  @Test
  void itNamesItsFoldersClusterBeforeItRuns(@TempDir Path folder) {
    var disk = new FileDisk(folder);
    var env =
        new Env(
            null, null, null, null, null, null, null, null, null, disk, null, null, null, null,
            null);
    var node = new Node(env, null, null, null);
    node.recallCluster();
    assertNull(node.service().clusterId());

    new Identity(0xbeef, 3, 1, List.of()).write(disk);
    node.recallCluster();
    assertEquals("000000000000beef", node.service().clusterId());
  }
}
