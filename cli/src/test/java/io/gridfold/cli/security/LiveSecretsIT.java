package io.gridfold.cli.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.client.TokenInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens, certificates and host names change under three nodes that are never restarted. */
class LiveSecretsIT {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final String SPEED = "/v1/datasets/speed";

  @TempDir Path dir;
  private final int port = Gridfold.freePorts(6);
  private final List<Process> processes = new ArrayList<>();
  private Path secrets;
  private int writes;

  @AfterEach
  void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void nodesFollowTheirFolders() throws Exception {
    secrets = dir.resolve("secrets");
    init();
    Files.writeString(dir.resolve("hosts"), "127.0.0.1 a.test b.test c.test\n");
    for (int node = 0; node < 3; node++) {
      processes.add(Gridfold.start(node(node), dir.resolve(NAMES.get(node) + ".log")));
    }
    Gridfold.run(
            "bootstrap",
            "--url=https://127.0.0.1:" + port,
            "--ca-file=" + secrets.resolve("ca.pem"),
            "--token-file=" + secrets.resolve("admin.token"))
        .succeeded();
    awaitWrites();
    aRevokedTokenEndsForGood();
    aNodeWithOtherTokensIsNamed();
    aMistypedListChangesNothing();
    aCustomerIsHeldToItsTokenAndNamed();
    anEndedCertificateIsForetoldAndRenewed();
    aNewAuthorityIsTakenWhileNamesDoNotResolve();
    assertTrue(ask(0, "admin", SPEED + "/aggregate").contains("\"count\":" + 5_000 * writes + ","));
    assertTrue(processes.subList(0, 3).stream().allMatch(Process::isAlive));
  }

  private void aRevokedTokenEndsForGood() throws Exception {
    Files.copy(secrets.resolve("read.token"), secrets.resolve("leaked.token"));
    Path events = dir.resolve("events");
    Process watch = Gridfold.start(curl(1, "leaked", SPEED + "/watch?step=1s", "-N"), events);
    processes.add(watch);
    Gridfold.await("an event", () -> Files.readString(events).contains("data: "));
    Gridfold.run("token", "add", "wall", "read", "--dir", secrets).succeeded();
    Gridfold.run("token", "revoke", "read", "--dir", secrets).succeeded();
    init();
    Gridfold.await("the watch to end", () -> !watch.isAlive());
    for (int node = 0; node < 3; node++) {
      await(node, "wall", SPEED + "/aggregate", "<200>");
      assertTrue(ask(node, "leaked", SPEED + "/aggregate").endsWith("<401>"));
    }
  }

  private void aNodeWithOtherTokensIsNamed() throws Exception {
    Files.writeString(
        dir.resolve("c.security/tokens"), "read 0123456789-revoked\n", StandardOpenOption.APPEND);
    await(0, "wall", "/v1/status", "One list is on c; another is on a, b.");
    install();
    Gridfold.await("no warning", () -> !ask(0, "wall", "/v1/status").contains("tokens differ"));
  }

  private void aMistypedListChangesNothing() throws Exception {
    Files.writeString(
        dir.resolve("b.security/tokens"), "raed 0123456789-private\n", StandardOpenOption.APPEND);
    await(0, "wall", "/v1/status", "Node b keeps its old tokens: line 5");
    await(1, "wall", "/metrics", "gridfold_secrets_refused 1");
    assertTrue(log("b").contains("keeps its old tokens: line 5"));
    assertFalse(log("b").contains("private"));
    var second = Gridfold.run(node(1), "");
    assertNotEquals(0, second.status());
    assertTrue(second.err().contains("line 5 of the tokens"), second.err());
    install();
    await(1, "wall", "/metrics", "gridfold_secrets_refused 0");
  }

  private void aCustomerIsHeldToItsTokenAndNamed() throws Exception {
    Gridfold.run(
            "token",
            "add",
            "munich",
            "read",
            "--dir",
            secrets,
            "--datasets=speed",
            "--area=11,48,12,49",
            "--rate=50/s")
        .succeeded();
    install();
    await(2, "munich", "/v1/token", "<200>");
    var client =
        io.gridfold.client.Gridfold.at(List.of("https://127.0.0.1:" + (port + 2)))
            .caFile(secrets.resolve("ca.pem"))
            .token(Files.readString(secrets.resolve("munich.token")).strip())
            .build();
    assertEquals(
        new TokenInfo(
            "munich", List.of("read"), List.of("speed"), List.of(11.0, 48.0, 12.0, 49.0), 50),
        client.token());
    Query inside = Query.of("speed").box(11, 48, 12, 49);
    assertEquals(5_000L * writes, client.aggregate(inside).windows().getFirst().count());
    assertEquals(
        403,
        assertThrows(GridfoldException.class, () -> client.aggregate(Query.of("speed"))).status());
    client.grid(inside, 256, 256);
    assertEquals(
        429, assertThrows(GridfoldException.class, () -> client.aggregate(inside)).status());
    String metrics = ask(2, "wall", "/metrics");
    for (String series :
        List.of(
            "refusals_total\\{code=.rate_limited.,dataset=.speed.,token=.munich.} 1",
            "search_seconds_total\\{dataset=.speed.,token=.munich.} [0-9.]*[1-9]")) {
      assertTrue(Pattern.compile("gridfold_token_" + series).matcher(metrics).find(), metrics);
    }
    assertTrue(log("c").contains("added token=munich"), log("c"));
    assertTrue(log("c").contains("token=munich client=127.0.0.1 was refused"), log("c"));
    assertTrue(log("a").contains("token=admin client=127.0.0.1 asked to found"), log("a"));
  }

  private void anEndedCertificateIsForetoldAndRenewed() throws Exception {
    issue(Duration.ofDays(21));
    for (String name : NAMES) {
      await(0, "wall", "/v1/status", "The certificate of node " + name + " ends at");
      assertTrue(log(name).contains("WARN Secrets - The certificate of node " + name), log(name));
    }
    issue(Duration.ofDays(1).plusSeconds(12));
    for (int node = 0; node < 3; node++) {
      await(node, "wall", "/readyz", "certificate ended at");
    }
    init();
    awaitWrites();
    Gridfold.await("no warning", () -> !ask(0, "wall", "/v1/status").contains("certificate"));
    String url = "--url=https://localhost:" + port;
    Gridfold.run(
            "status",
            url,
            "--ca-file",
            secrets.resolve("ca.pem"),
            "--token-file",
            secrets.resolve("wall.token"))
        .succeeded();
  }

  /** A new authority ends every connection between nodes, so that all must be dialled again. */
  private void aNewAuthorityIsTakenWhileNamesDoNotResolve() throws Exception {
    Files.writeString(dir.resolve("hosts"), "");
    secrets = dir.resolve("other-secrets");
    init();
    // Of two nodes, the one that next has a message dials. So any one of them may never have to.
    Gridfold.await(
        "a warning",
        () -> (log("a") + log("b") + log("c")).contains("uses its last address, 127.0.0.1"));
    awaitWrites();
  }

  private void init() throws Exception {
    Gridfold.run("init", "--dir", secrets, "a=a.test", "b=b.test", "c=c.test").succeeded();
    install();
  }

  private void issue(Duration life) throws Exception {
    var authority =
        new Authority(
            new Authority.Pem(
                Files.readString(secrets.resolve("ca.pem")),
                Files.readString(secrets.resolve("ca.key"))));
    for (String name : NAMES) {
      Authority.Pem issued = authority.issue(name, List.of("localhost"), life);
      Files.writeString(dir.resolve(name + ".security/node.pem"), issued.certificate());
      Files.writeString(dir.resolve(name + ".security/node.key"), issued.key());
    }
  }

  /** Runs the manual's own line, for this user and these folders. */
  private void install() throws Exception {
    Path manual =
        Path.of(System.getProperty("gridfold.launcher")).resolveSibling("../docs/operations.md");
    String line =
        Files.readAllLines(manual).stream()
            .filter(text -> text.contains(" a/*"))
            .findFirst()
            .orElseThrow();
    for (String name : NAMES) {
      String command =
          line.replace("-o gridfold", "-o " + System.getProperty("user.name"))
              .replace(" a/*", " " + name + "/*")
              .replace("/etc/gridfold/security", dir.resolve(name + ".security").toString());
      Gridfold.run(
              new ProcessBuilder("sh", "-c", command).directory(secrets.resolve("nodes").toFile()),
              "")
          .succeeded();
    }
  }

  private ProcessBuilder node(int node) {
    String name = NAMES.get(node);
    var command =
        Gridfold.command(
            "node",
            "--name=" + name,
            "--dir=" + dir.resolve(name),
            "--memory=512m",
            "--port=" + (port + node),
            "--peer-port=" + (port + 3 + node),
            "--advertise=" + name + ".test",
            "--security=" + dir.resolve(name + ".security"),
            "--founders=a=a.test:%d,b=b.test:%d,c=c.test:%d"
                .formatted(port + 3, port + 4, port + 5));
    command
        .environment()
        .put(
            "GRIDFOLD_JAVA_OPTS",
            "-Dsun.net.inetaddr.ttl=0 -Djdk.net.hosts.file=" + dir.resolve("hosts"));
    return command;
  }

  /** Each node is ready, and takes a write. */
  private void awaitWrites() throws Exception {
    for (int node = 0; node < 3; node++) {
      await(node, "admin", "/readyz", "<200>");
      int write = writes++;
      String csv =
          IntStream.range(0, 5_000)
              .mapToObj(
                  i -> "car-%d-%d,2024-05-01T08:00:00Z,48.1,11.%d,30\n".formatted(write, i, i))
              .collect(Collectors.joining("", "sensor,time,lat,lon,value\n", ""));
      var post =
          curl(
              node,
              "write",
              SPEED + "/readings",
              "-H",
              "Content-Type: text/csv",
              "--data-binary",
              "@-");
      Gridfold.await("a write", () -> Gridfold.run(post, csv).out().endsWith("<200>"));
    }
  }

  /** It does not verify the node, whose certificate may have ended. */
  private ProcessBuilder curl(int node, String token, String path, String... more)
      throws Exception {
    String bearer =
        "Authorization: Bearer " + Files.readString(secrets.resolve(token + ".token")).strip();
    var command =
        new ProcessBuilder("curl", "-sk", "--noproxy", "*", "-w", "<%{http_code}>", "-H", bearer);
    command.command().addAll(List.of(more));
    command.command().add("https://127.0.0.1:" + (port + node) + path);
    return command;
  }

  private String ask(int node, String token, String path) throws Exception {
    return Gridfold.run(curl(node, token, path), "").out();
  }

  private void await(int node, String token, String path, String text) throws Exception {
    Gridfold.await(text + " from " + path, () -> ask(node, token, path).contains(text));
  }

  private String log(String name) throws Exception {
    return Files.readString(dir.resolve(name + ".log"));
  }
}
