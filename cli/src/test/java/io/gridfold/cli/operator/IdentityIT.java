package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.ManualNodes;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.runtime.Fatal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator loses, forgets to mount, copies and clones folders, and there is one cluster. */
class IdentityIT {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final String READINGS = "/v1/datasets/level/readings";
  private static final String TOTALS = "/v1/datasets/level/aggregate";

  @TempDir Path dir;
  private ManualNodes nodes;
  private int written;

  @BeforeEach
  void open() {
    nodes = new ManualNodes(dir);
  }

  @AfterEach
  void close() {
    nodes.close();
  }

  /** Starts a, b and c at three places from this one on, on the folders whose names end so. */
  private void startFounders(int first, String suffix, String... options) throws Exception {
    var all =
        Stream.concat(Stream.of(nodes.founders(first)), Stream.of(options)).toArray(String[]::new);
    for (int i = 0; i < 3; i++) {
      nodes.start(first + i, NAMES.get(i), NAMES.get(i) + suffix, all);
    }
  }

  private void found(String... options) throws Exception {
    startFounders(0, "", options);
    String said = nodes.bootstrap(0).succeeded();
    nodes.awaitReady(0, 1, 2);
    assertTrue(said.contains("Founded cluster " + clusterOf(2).orElseThrow()), said);
    write(0);
  }

  private Optional<String> clusterOf(int place) throws Exception {
    return nodes.send(place, "GET", "/healthz", "").headers().firstValue("Gridfold-Cluster");
  }

  private void write(int place) throws Exception {
    String csv = "sensor,time,lat,lon,value\ngauge-" + written++ + ",2026-05-01T00:00:00Z,51,7,2\n";
    Gridfold.await("a write", () -> nodes.send(place, "POST", READINGS, csv).statusCode() == 200);
  }

  private void assertHasAll(int place) throws Exception {
    assertEquals(written, nodes.json(place, TOTALS).at("/windows/0/count").asInt());
  }

  private String warnings(int place) throws Exception {
    return nodes.json(place, "/v1/status").get("warnings").toString();
  }

  private void assertWaitsForACluster(int place) throws Exception {
    nodes.awaitUnready(place, "gridfold bootstrap");
    Gridfold.await("the log", () -> nodes.log(place).contains("gridfold bootstrap"));
    assertTrue(warnings(place).contains("folder is empty"));
    assertEquals(503, nodes.send(place, "PUT", "/v1/datasets/level", "").statusCode());
    assertEquals(Optional.empty(), clusterOf(place));
  }

  private void assertNotFounded(int place) throws Exception {
    Gridfold.Result refused = nodes.bootstrap(place);
    assertNotEquals(0, refused.status());
    assertTrue(refused.err().contains("already knows of a cluster"), refused.err());
  }

  @Test
  void theMachineOfAllThreeFoundersIsReplaced() throws Exception {
    found("--machine=first", "--set=give-up=2s");
    for (int place = 3; place < 6; place++) {
      String name = "n" + place;
      nodes.start(
          place, name, name, "--seed=" + nodes.address(0), "--machine=" + name, "--set=give-up=2s");
    }
    nodes.awaitReady(3, 4, 5);
    for (String founder : NAMES) {
      Gridfold.run("drain", founder, "--url", nodes.url(3)).succeeded();
    }
    nodes.kill(0, 1, 2);
    Gridfold.await(
        "them to be forgotten", () -> nodes.json(3, "/v1/status").get("nodes").size() == 3);

    startFounders(0, "-new", "--machine=first");
    assertWaitsForACluster(0);
    nodes.kill(0, 1, 2);
    startFounders(0, "-new", "--machine=first", "--seed=" + nodes.address(4));
    assertNotFounded(0);
    nodes.awaitReady(0, 1, 2);
    write(1);
    assertHasAll(0);
    assertHasAll(5);
  }

  @Test
  void nodesStartBeforeTheirVolumesAreMountedAndAreThenFoundedByMistake() throws Exception {
    found();
    String real = clusterOf(0).orElseThrow();
    assertNotFounded(1);
    String shared = warnings(0);
    assertTrue(shared.contains("share a machine"), shared);
    nodes.kill(0, 1, 2);
    startFounders(0, "-bare");
    assertWaitsForACluster(2);

    nodes.bootstrap(2).succeeded();
    nodes.awaitReady(0, 1, 2);
    nodes.kill(0);
    nodes.start(0, "a", "a", nodes.founders(0));
    Gridfold.await("a warning", () -> nodes.log(0).contains("Keep every folder"));
    assertEquals(Optional.of(real), clusterOf(0));
    assertEquals(503, nodes.send(0, "GET", TOTALS, "").statusCode());
    assertFalse(nodes.log(0).contains("This is a bug"));

    nodes.kill(1, 2);
    nodes.start(1, "b", "b", nodes.founders(0));
    nodes.start(2, "c", "c-replaced", nodes.founders(0));
    nodes.awaitReady(0, 1, 2);
    assertHasAll(2);
  }

  @Test
  void aCopyForATrialLeavesTheLiveClusterAloneAndAWholeClusterStillMoves() throws Exception {
    found("--set=snapshot-every=10");
    while (written < 40) {
      write(0);
    }
    nodes.kill(0);
    nodes.copy("a", "a-trial");
    // With the original stopped, nothing but the addresses keeps the copy out.
    nodes.start(3, "a", "a-trial", nodes.founders(3));
    nodes.awaitUnready(3, "none of the addresses that its folder remembers");
    assertEquals(503, nodes.send(3, "DELETE", "/v1/datasets/level", "").statusCode());
    write(1);
    assertHasAll(2);

    nodes.kill(1, 2, 3);
    startFounders(3, "");
    nodes.awaitReady(3, 4, 5);
    assertHasAll(3);
  }

  @Test
  void aCloneWaitsAndTheProcessThatLosesItsNameStops() throws Exception {
    found();
    nodes.kill(2);
    nodes.copy("c", "clone");
    nodes.start(2, "c", "c", nodes.founders(0));
    nodes.awaitReady(2);
    nodes.start(3, "c", "clone", nodes.founders(0));
    nodes.awaitUnready(3, "another process named c runs at " + nodes.address(2));
    for (int place = 0; place < 4; place++) {
      int at = place;
      Gridfold.await("a warning", () -> warnings(at).contains("Two processes are named c"));
      Gridfold.await("the log", () -> nodes.log(at).contains("Two processes are named c"));
    }
    write(2);
    assertHasAll(2);
    assertEquals(503, nodes.send(3, "GET", TOTALS, "").statusCode());

    nodes.signal(2, "STOP");
    nodes.awaitReady(3);
    write(3);
    nodes.signal(2, "CONT");
    Gridfold.await("the original to stop", () -> !nodes.process(2).isAlive());
    assertEquals(Fatal.STATUS, nodes.process(2).exitValue());
    assertTrue(nodes.log(2).contains("took the name c"), nodes.log(2));
    assertHasAll(3);
  }

  @Test
  void localFoundsOnlyOnce() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("local"), 1)) {
      cluster.kill(0);
      cluster.emptyFolder(0);
    }
    int port = Gridfold.freePorts(2);
    Path log = dir.resolve("again.log");
    var again =
        Gridfold.command(
            "local", "--nodes=1", "--memory=512m", "--port", port, "--dir", dir.resolve("local"));
    Process local = Gridfold.start(again, log);
    try {
      Gridfold.await("the reason", () -> Files.readString(log).contains("gridfold bootstrap"));
      assertFalse(Files.exists(dir.resolve("local/nodes.json")));
      Gridfold.run("bootstrap", "--replace=any", "--url", "http://127.0.0.1:" + port).succeeded();
      Gridfold.await("it to serve", () -> Files.exists(dir.resolve("local/nodes.json")));
    } finally {
      local.destroy();
      local.waitFor();
    }
  }
}
