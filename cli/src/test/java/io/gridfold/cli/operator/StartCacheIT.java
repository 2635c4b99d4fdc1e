package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes of an unpacked release, which make their cache at once and not after a minute. */
class StartCacheIT {
  @TempDir Path dir;
  private Path home;
  private Path caches;
  private final List<Process> nodes = new ArrayList<>();

  @BeforeEach
  void unpack() throws Exception {
    home = Files.createDirectory(dir.resolve("a release"));
    caches = dir.resolve("its caches");
    String archive = System.getProperty("gridfold.release");
    Gridfold.run(
            new ProcessBuilder("tar", "xzf", archive, "--strip-components=1", "-C", "" + home), "")
        .succeeded();
  }

  @AfterEach
  void killAll() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void nodesThatStartTogetherMakeOneCacheWhichIsUsedOnlyWhileItIsSound() throws Exception {
    start("512m", "");
    start("512m", "");
    var trainers = new HashSet<ProcessHandle>();
    // It runs at the lowest priority, so other tests may hold it up for minutes.
    while (!log(0).contains("start cache") || !log(1).contains("start cache")) {
      assertTrue(nodes.stream().allMatch(Process::isAlive), log(0) + log(1));
      trainers.addAll(trainers());
      Thread.sleep(200);
    }
    assertEquals(1, trainers.size(), log(0) + log(1));
    Path failure = caches.resolve("prepare.log");
    assertEquals("", Files.exists(failure) ? Files.readString(failure) : "");
    assertEquals(1, files().size(), files() + log(0) + log(1));
    killAll();

    Path cache = files().getFirst();
    assertTrue(aNewNodeMaps(cache, ""));
    assertFalse(aNewNodeMaps(cache, "-XX:SharedArchiveFile=own.jsa"), "beside the user's archive");

    Files.setPosixFilePermissions(caches, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertFalse(aNewNodeMaps(cache, ""), "where anyone could have put it");
    Files.setPosixFilePermissions(caches, PosixFilePermissions.fromString("rwx------"));

    for (Path changed : List.of(cache, home.resolve("lib/gridfold-cli.jar"))) {
      flipABit(changed);
      assertFalse(aNewNodeMaps(cache, ""), "after a change of " + changed);
      flipABit(changed);
    }
    assertTrue(aNewNodeMaps(cache, ""));

    caches = Files.move(caches, dir.resolve("pci-0000:01"));
    assertFalse(aNewNodeMaps(files().getFirst(), ""), "it starts, though Java takes no such path");
  }

  @Test
  void aLargeNodeThatIsKilledMeanwhileLeavesNoTraining() throws Exception {
    Process node = start("1g", "");
    Gridfold.await(
        "the training", () -> Files.exists(caches.resolve("training/warm-up/stand-in-0/tiles")));
    List<ProcessHandle> helpers = node.descendants().toList();
    assertEquals(1, trainers().size());
    killAll();
    Gridfold.await(
        "its end", () -> helpers.stream().allMatch(one -> one.info().command().isEmpty()));
    assertEquals(List.of(), files());
  }

  /** In a jar, that is a bit of its first entry's date. Size and time stay the same. */
  private static void flipABit(Path file) throws IOException {
    FileTime time = Files.getLastModifiedTime(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[file.toString().endsWith(".jar") ? 10 : bytes.length / 2] ^= 1;
    Files.delete(file);
    Files.setLastModifiedTime(Files.write(file, bytes), time);
  }

  private boolean aNewNodeMaps(Path cache, String options) throws Exception {
    Process node = start("512m", options + " -Dgridfold.prepare=false");
    String maps = Files.readString(Path.of("/proc", "" + node.pid(), "maps"));
    killAll();
    return maps.contains(cache.toString());
  }

  private Process start(String memory, String options) throws Exception {
    int number = nodes.size();
    int port = Gridfold.freePorts(2);
    var command =
        Gridfold.command(
            "node",
            "--name=a",
            "--dir",
            dir.resolve("node-" + number),
            "--memory",
            memory,
            "--port",
            port,
            "--peer-port",
            port + 1,
            "--founders=a=127.0.0.1:" + (port + 1));
    command.command().set(0, home.resolve("bin/gridfold").toString());
    command.environment().remove("GRIDFOLD_NO_PREPARE");
    command.environment().put("GRIDFOLD_CACHE", caches.toString());
    command.environment().put("GRIDFOLD_JAVA_OPTS", "-Dgridfold.prepareAfterSeconds=0 " + options);
    nodes.add(Gridfold.start(command, dir.resolve(number + ".log")));
    Gridfold.await("the node to start", () -> log(number).contains("Node a starts"));
    return nodes.getLast();
  }

  private String log(int node) throws IOException {
    return Files.readString(dir.resolve(node + ".log"));
  }

  private List<ProcessHandle> trainers() {
    return nodes.stream()
        .flatMap(Process::descendants)
        .filter(one -> one.info().commandLine().orElse("").contains("AOTMode=record"))
        .toList();
  }

  /** All but the folder in which each start notes itself. */
  private List<Path> files() throws IOException {
    try (var files = Files.list(caches)) {
      return files.filter(file -> !file.endsWith("vouchers")).toList();
    }
  }
}
