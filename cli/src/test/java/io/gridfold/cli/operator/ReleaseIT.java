package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
  @TempDir Path dir;

  /** Runs the unpacked launcher through a link, with none of the build's environment. */
  private ProcessBuilder released(String... arguments) {
    var command = new ProcessBuilder(dir.resolve("gridfold").toString()).directory(dir.toFile());
    command.command().addAll(List.of(arguments));
    command.environment().clear();
    command.environment().put("PATH", "/usr/bin:/bin");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return command;
  }

  @Test
  void theArchiveServesOneNodeAnywhere() throws Exception {
    Path home = Files.createDirectory(dir.resolve("a folder with spaces"));
    String archive = System.getProperty("gridfold.release");
    Gridfold.run(
            new ProcessBuilder("tar", "xzf", archive, "--strip-components=1", "-C", "" + home), "")
        .succeeded();
    Files.createSymbolicLink(dir.resolve("gridfold"), home.resolve("bin/gridfold"));
    String port = "" + Gridfold.freePorts(2);
    String url = "--url=http://127.0.0.1:" + port;
    Path log = dir.resolve("local.log");
    Path listing = dir.resolve("gridfold-data/nodes.json");
    Process local = Gridfold.start(released("local", "--nodes=1", "--port", port), log);
    try {
      Gridfold.await("the node to serve", () -> Files.exists(listing) || !local.isAlive());
      assertTrue(Files.readString(log).contains("single copy"), Files.readString(log));
      Files.writeString(dir.resolve("cars.csv"), new Readings().next(4321));
      Gridfold.run(released("import", url, "--dataset=speed", "cars.csv"), "").succeeded();
      String answer =
          Gridfold.run(released("query", url, "--dataset=speed", "--format=csv"), "").succeeded();
      assertTrue(answer.contains(",4321,"), answer);
      List<ProcessHandle> nodes = local.children().toList();
      assertEquals(1, nodes.size());
      local.destroy();
      local.waitFor();
      assertFalse(nodes.getFirst().isAlive());
    } finally {
      local.destroy();
      local.waitFor();
    }
  }
}
