package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.env.Loss;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.runtime.Fatal;
import io.gridfold.runtime.FileDisk;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone node stops on damage, and what `recover` saves and counts adds up to what was written. */
class DamagedFolderIT {
  private static final int ROWS = 20_000;

  @TempDir Path dir;

  private static void spoil(Path file, long offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) offset] ^= 0x11;
    Files.write(file, bytes);
  }

  private static long number(String pattern, String text) {
    var found = Pattern.compile(pattern).matcher(text);
    assertTrue(found.find(), text);
    return Long.parseLong(found.group(1));
  }

  private static void assertStops(TestCluster.Node node, String blamed) throws Exception {
    var start = Gridfold.run(new ProcessBuilder(node.command()), "");
    assertEquals(Fatal.STATUS, start.status(), start.err());
    assertTrue(start.err().contains("This node stops: " + blamed), start.err());
    assertTrue(start.err().contains("gridfold recover"), start.err());
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".slab"})
  void aLoneNodeStopsAndRecoverAccountsForEveryReading(String kind) throws Exception {
    TestCluster.Node node;
    boolean slab = kind.equals(".slab");
    try (var cluster =
        TestCluster.start(
            dir.resolve("old"),
            1,
            "--set=checkpoint=1s",
            "--set=hot-bytes=" + (slab ? 1 << 24 : 1),
            "--set=bin-rows=256")) {
      node = cluster.node(0);
      cluster.write(0, "speed", new Readings().next(ROWS));
      Gridfold.await(
          "the buffer's files to go",
          () ->
              Path.of(node.dir(), "intake").toFile().list((_, name) -> name.endsWith(".log")).length
                  == 0);
      Gridfold.await(
          "the head to go",
          () -> files(node, ".head").isEmpty() && files(node, ".slab").size() <= 1);
      cluster.kill(0);
    }
    Path segment = files(node, kind).getFirst();
    long spoiled = slab ? neededByte(node, segment) : 100;
    spoil(segment, spoiled);
    assertStops(node, Path.of(node.dir()).relativize(segment) + " is damaged");
    Path log = Path.of(node.dir(), "ledger", "log");
    dropUncountedRecords(log);
    spoil(log, Files.size(log) - 1);
    assertStops(node, "ledger/log is damaged");

    Path backup = dir.resolve("saved.backup");
    var recovery = Gridfold.run("recover", node.dir(), "--output", backup, "--yes");
    assertEquals(1, recovery.status(), recovery.err());
    long leftOut = number("Left out: (\\d+) readings", recovery.out());
    assertTrue(leftOut > 0 && leftOut <= 1_024, recovery.out());
    assertEquals(leftOut, number("left out (\\d+) counted readings", recovery.err()));
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      Gridfold.run("restore", backup, "--url", cluster.urls()).succeeded();
      assertEquals(ROWS - leftOut, cluster.totals(0, "speed").get("count").asLong());
    }

    spoil(segment, spoiled);
    // The node tried to write the segment again, and those repeats would be counted too.
    segment.resolveSibling("incoming").resolve(segment.getFileName()).toFile().delete();
    Files.delete(Path.of(node.dir(), "identity"));
    Files.delete(Path.of(node.dir(), "lock"));
    var unsure = Gridfold.run("recover", node.dir(), "--output", dir.resolve("unsure"), "--yes");
    assertEquals(1, unsure.status(), unsure.err());
    assertTrue(unsure.out().contains("the ledger is damaged"), unsure.out());
    assertTrue(unsure.err().contains("left out 0 counted readings, and 1 parts"), unsure.err());
    assertEquals(ROWS, number("speed: (\\d+) readings", unsure.out()));
    // The same bits are flipped back, which mends the ledger.
    spoil(log, Files.size(log) - 1);
    var named = Gridfold.run("recover", node.dir(), "--output", dir.resolve("named"), "--yes");
    assertEquals(ROWS, number("speed: (\\d+) readings", named.succeeded()));
    Files.move(log.getParent(), dir.resolve("ledger"));
    var nameless = Gridfold.run("recover", node.dir(), "--output", dir.resolve("other"), "--yes");
    assertEquals(1, nameless.status(), nameless.err());
    assertEquals(ROWS, number("unnamed-1: (\\d+) readings", nameless.out()));
    assertFalse(Files.exists(Path.of(node.dir(), "lock")));
  }

  /** A slab has its values twice, so damage to some of its pages loses no reading. */
  private static long neededByte(TestCluster.Node node, Path slab) throws IOException {
    for (long offset = Files.size(slab) / 2; offset < Files.size(slab); offset += 1_024) {
      spoil(slab, offset);
      var losses = new ArrayList<Loss>();
      new Salvage(Map.of("node", new FileDisk(Path.of(node.dir()))), Map.of())
          .read(_ -> {}, losses::add);
      spoil(slab, offset);
      if (losses.stream().anyMatch(loss -> loss.rows() > 0)) {
        return offset;
      }
    }
    throw new AssertionError("no page is needed");
  }

  /**
   * A node that stops may leave a last record that {@code reach} does not count yet. That one was
   * never acknowledged, so it may lawfully be torn. For each sync, {@code reach} has a header of 8
   * bytes, the log's last index and its length.
   */
  private static void dropUncountedRecords(Path log) throws IOException {
    var reaches = ByteBuffer.wrap(Files.readAllBytes(log.resolveSibling("reach")));
    long reached = -1;
    long counted = 0;
    for (int at = 0; at + 24 <= reaches.limit(); at += 24) {
      assertEquals(16, reaches.getInt(at));
      if (reaches.getLong(at + 8) > reached) {
        reached = reaches.getLong(at + 8);
        counted = reaches.getLong(at + 16);
      }
    }
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) counted));
  }

  /** It reads only names, since a running node deletes files meanwhile. */
  private static List<Path> files(TestCluster.Node node, String kind) {
    return entries(Path.of(node.dir(), "tiles"))
        .flatMap(DamagedFolderIT::entries)
        .filter(file -> file.toString().endsWith(kind))
        .toList();
  }

  private static Stream<Path> entries(Path folder) {
    return Stream.ofNullable(folder.toFile().listFiles()).flatMap(Stream::of).map(File::toPath);
  }
}
