package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Nodes that are set up as docs/operations.md says, and asked through curl. */
class SecurityIT {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final String READINGS = "/v1/datasets/speed/readings";
  private static final String AGGREGATE = "/v1/datasets/speed/aggregate";

  @TempDir Path dir;
  private final int port = Gridfold.freePorts(8);
  private final List<Process> processes = new ArrayList<>();

  private record Reply(int status, String body) {}

  @AfterEach
  void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process start(int node, Path security) throws Exception {
    String name = NAMES.get(node);
    String peers =
        node < 3
            ? "founders = a=localhost:%d, b=localhost:%d, c=localhost:%d"
                .formatted(port + 4, port + 5, port + 6)
            : "seed = localhost:" + (port + 4);
    Path config =
        Files.write(
            dir.resolve(name + ".conf"),
            List.of(
                "name = " + name,
                "dir = " + dir.resolve(name),
                "memory = 512m",
                "port = " + (port + node),
                "peer-port = " + (port + 4 + node),
                security == null ? "" : "security = " + security,
                peers));
    processes.add(Gridfold.start(Gridfold.command("node", "--config", config), log(node)));
    return processes.getLast();
  }

  private Path log(int node) {
    return dir.resolve(NAMES.get(node) + ".log");
  }

  private Path secret(String name) {
    return dir.resolve("secrets").resolve(name);
  }

  private String token(String right) throws Exception {
    return Files.readString(secret(right + ".token")).strip();
  }

  private Reply curl(int node, String token, String path, String csv) throws Exception {
    var command = new ProcessBuilder("curl", "-s", "--noproxy", "*", "-w", "%{http_code}");
    command.command().addAll(List.of("--cacert", secret("ca.pem").toString()));
    command.command().addAll(List.of("-H", "Authorization: Bearer " + token));
    if (!csv.isEmpty()) {
      command.command().addAll(List.of("-H", "Content-Type: text/csv", "--data-binary", "@-"));
    }
    command.command().add("https://127.0.0.1:" + (port + node) + path);
    String out = Gridfold.run(command, csv).out();
    int end = out.length() - 3;
    return new Reply(Integer.parseInt(out.substring(end)), out.substring(0, end));
  }

  private void awaitReady(int node) throws Exception {
    Gridfold.await("node " + node, () -> curl(node, "", "/readyz", "").status() == 200);
  }

  private void assertKeptOut(Path security, int logOf, String reason) throws Exception {
    Process outsider = start(3, security);
    Gridfold.await(reason, () -> Files.readString(log(logOf)).matches("(?s).*(" + reason + ").*"));
    outsider.destroyForcibly().waitFor();
    assertFalse(curl(0, token("read"), "/v1/status", "").body().contains("\"name\":\"d\""));
  }

  @Test
  void onlyHoldersOfTheClustersSecretsGetIn() throws Exception {
    Gridfold.run("init", "--dir", secret(""), "a=localhost", "b=localhost", "c=localhost")
        .succeeded();
    for (String file : List.of("ca.key", "admin.token", "nodes/a/node.key", "nodes/a/tokens")) {
      assertEquals(
          "rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(secret(file))));
    }
    for (int node = 0; node < 3; node++) {
      start(node, secret("nodes/" + NAMES.get(node)));
    }
    String url = "--url=https://localhost:" + port;
    String ca = "--ca-file=" + secret("ca.pem");
    var early = Gridfold.run("bootstrap", url, ca, "--token-file", secret("write.token"));
    assertTrue(early.err().contains("admin"), early.err());
    Gridfold.run("bootstrap", url, ca, "--token-file", secret("admin.token")).succeeded();
    for (int node = 0; node < 3; node++) {
      awaitReady(node);
    }
    var readings = new Readings();
    String csv = readings.next(20_000);
    assertEquals(401, curl(0, "not-a-token-of-this-cluster", READINGS, csv).status());
    assertEquals(403, curl(0, token("read"), READINGS, csv).status());
    Gridfold.await("a write", () -> curl(0, token("write"), READINGS, csv).status() == 200);
    assertEquals(403, curl(1, token("write"), AGGREGATE, "").status());
    var denied =
        Gridfold.run("delete", "speed", "--yes", url, ca, "--token-file", secret("write.token"));
    assertNotEquals(0, denied.status());
    Gridfold.run("status", url, ca, "--token-file", secret("read.token")).succeeded();

    assertKeptOut(null, 0, "only one of the two nodes has --security");
    assertKeptOut(secret("nodes/a"), 3, "is for CN=a, not for d");
    Path foreign = dir.resolve("foreign");
    String founding = Gridfold.run("init", "--dir", foreign, "d=localhost").succeeded();
    assertTrue(founding.contains("Made a new authority"), founding);
    Files.writeString(
        foreign.resolve("nodes/d/ca.pem"),
        Files.readString(secret("ca.pem")) + Files.readString(foreign.resolve("ca.pem")));
    assertKeptOut(foreign.resolve("nodes/d"), 3, "Cannot reach [^\\n]*(alert|ALERT)");

    String adding = Gridfold.run("init", "--dir", secret(""), "d=localhost").succeeded();
    assertTrue(adding.startsWith("Copy the files"), adding);
    Process joiner = start(3, secret("nodes/d"));
    awaitReady(3);
    Reply answer = curl(3, token("read"), AGGREGATE, "");
    readings.assertAllIn(JsonMapper.shared().readTree(answer.body()).get("windows").get(0));
    joiner.destroy();
    assertEquals(0, joiner.waitFor());
    for (int node = 0; node < 4; node++) {
      for (String right : List.of("read", "write", "admin")) {
        assertFalse(Files.readString(log(node)).contains(token(right)));
      }
    }
  }
}
