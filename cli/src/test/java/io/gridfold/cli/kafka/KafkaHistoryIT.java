package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A group's offsets hold only for the history that has stored their rows. */
class KafkaHistoryIT extends KafkaFixture {
  @Test
  void offsetsOutliveARestartButNotOlderFolders() throws Exception {
    createTopic("cars");
    send("cars", 0, 10);
    toEnd(live, "cars").succeeded();
    Path folder = Path.of(live.node(0).dir());
    Path copy = dir.resolve("copy");
    live.kill(0);
    run("cp", "-a", folder.toString(), copy.toString());
    live.restart(0);

    Process running = follow("cars");
    send("cars", 10, 20);
    Gridfold.await("the commit", () -> committed(group("cars")) == 20);
    live.kill(0);
    Files.move(folder, dir.resolve("newer"));
    Files.move(copy, folder);
    Files.createFile(folder.resolve("ledger/trusted"));
    live.restart(0);

    send("cars", 20, 30);
    Gridfold.await("its end", () -> !running.isAlive() || committed(group("cars")) > 20);
    assertEquals(20, committed(group("cars")));
    assertEquals(1, running.waitFor());
    assertTrue(log("cars").contains("no longer has what was stored"), log("cars"));
    assertFails("another history", toEnd(live, "cars"));
    toEnd(live, "cars", "--group=anew").succeeded();
    Samples.assertHolds(30, live, 0, "cars");
  }

  private static void run(String... command) throws Exception {
    Process process = new ProcessBuilder(command).inheritIO().start();
    assertTrue(process.waitFor(1, TimeUnit.MINUTES));
    assertEquals(0, process.exitValue());
  }
}
