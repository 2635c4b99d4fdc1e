package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.runtime.Fatal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltIT {
  @Test
  void aFailedDiskCallStopsTheNodeAndSaysWhy(@TempDir Path dir) throws Exception {
    Files.writeString(dir.resolve("ledger"), "a file where a folder belongs");
    int port = Gridfold.freePorts(2);
    var node =
        Gridfold.run(
            "node",
            "--name=a",
            "--dir=" + dir,
            "--memory=512m",
            "--port=" + port,
            "--peer-port=" + (port + 1),
            "--founders=a=127.0.0.1:" + (port + 1));
    assertEquals(Fatal.STATUS, node.status(), node.err());
    assertTrue(node.err().contains("the disk failed at " + dir.resolve("ledger")), node.err());
    assertTrue(node.err().contains("Check or replace its disk"), node.err());
  }
}
