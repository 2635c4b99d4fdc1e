package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Traces a real node's system calls. No crash of a process shows a missing sync, since the page
 * cache outlives it, and the simulation has no real disk.
 */
class SyncsIT {
  private static final int ROUNDS = 3;
  private static final int WRITES_PER_ROUND = 4;

  private static Path top;
  private static Path folder;
  private static List<SystemCall> calls;

  @BeforeAll
  static void traceWritesAndCheckpoints(@TempDir Path dir) throws Exception {
    Path trace = dir.resolve("trace");
    top = dir.toRealPath();
    try (var cluster =
        TestCluster.start(
            Files.createDirectories(top.resolve("a/b")), 1, "--set", "checkpoint=1s")) {
      folder = Path.of(cluster.node(0).dir());
      // It is made in the background and holds nothing, so its name is never synced.
      Gridfold.await("the ballast", () -> Files.exists(folder.resolve("ballast")));
      cluster.kill(0);
      ProcessBuilder command = strace(trace);
      command.command().addAll(cluster.node(0).command());
      Process strace = Gridfold.start(command, cluster.log(0));
      try {
        Gridfold.await("the node to serve", () -> cluster.get(0, "/readyz").statusCode() == 200);
        var readings = new Readings();
        for (int round = 0; round < ROUNDS; round++) {
          for (int write = 0; write < WRITES_PER_ROUND; write++) {
            cluster.write(0, "speed", readings.next(100));
          }
          Gridfold.await(
              "a trim", () -> cluster.json(0, "/v1/status").get("buffer_bytes").asLong() == 0);
        }
      } finally {
        strace.descendants().forEach(ProcessHandle::destroyForcibly);
        strace.waitFor();
      }
    }
    // A recent note is the one file that is never synced.
    calls =
        SystemCall.parse(Files.readAllLines(trace)).stream()
            .filter(call -> !call.arguments().contains("/chain-recent"))
            .toList();
  }

  /** The writes go one at a time, so what lies between two replies belongs to the second. */
  @Test
  void theBufferAndThenTheLedgerAreSyncedBeforeEachAcknowledgement() {
    List<SystemCall> replies =
        all(call -> call.isWrite() && call.arguments().contains("{\\\"accepted\\\":100,"));
    assertEquals(ROUNDS * WRITES_PER_ROUND, replies.size());
    int previous = 0;
    for (SystemCall reply : replies) {
      SystemCall chunk =
          require(
              previous,
              reply.began(),
              "a write of the chunk",
              call -> call.isWrite() && isIn(call, folder.resolve("intake")) && !isNote(call));
      SystemCall stored = requireSync(chunk.path(), chunk.ended(), reply.began());
      SystemCall cut =
          require(
              stored.ended(),
              reply.began(),
              "a write of the cut",
              call -> call.isWrite() && isIn(call, folder.resolve("ledger")) && !isNote(call));
      requireSync(cut.path(), cut.ended(), reply.began());
      requireSync(
          folder.resolve("intake").toString(),
          creationOf(chunk.path(), chunk.began()).ended(),
          reply.began());
      previous = reply.began();
    }
  }

  @Test
  void aCheckpointsSegmentsAndTheirNamesAreSyncedBeforeItsManifestIsRenamed() {
    List<SystemCall> commits =
        all(call ->
            call.isRename()
                && call.quoted().getLast().endsWith("/manifest")
                && call.path().startsWith(folder + "/tiles/"));
    assertTrue(commits.size() >= ROUNDS, commits::toString);
    int segments = 0;
    for (SystemCall commit : commits) {
      Path tile = Path.of(commit.path()).getParent();
      for (SystemCall creation :
          all(call ->
              call.isCreation()
                  && isIn(call, tile)
                  && call.path().matches(".*\\.(segment|slab|head)")
                  && call.ended() < commit.began())) {
        requireWhole(creation.path(), commit);
        requireSync(tile.toString(), creation.ended(), commit.began());
        segments++;
      }
      for (Path above = tile.getParent(); above.startsWith(folder); above = above.getParent()) {
        requireSync(
            above.toString(),
            all(call -> call.isCreation() && isIn(call, tile)).getFirst().ended(),
            commit.began());
      }
    }
    assertTrue(segments >= ROUNDS);
  }

  /**
   * This covers the manifests, the ledger's log, the identity and the notes. A note and its
   * neighbours are written by different threads, in no order, so each is held to its own kind. Nor
   * may the thread that renamed write anywhere else before the sync.
   */
  @Test
  void aFileIsSyncedBeforeItsRenameAndItsFolderBeforeAnythingElseChangesThere() {
    List<SystemCall> renames = all(call -> call.isRename() && call.path().startsWith(folder + "/"));
    assertTrue(
        renames.stream().anyMatch(call -> isIn(call, folder.resolve("ledger")) && !isNote(call)));
    assertTrue(renames.stream().anyMatch(SyncsIT::isNote));
    // The node was killed, perhaps just after the last.
    for (SystemCall rename : renames.subList(0, renames.size() - 1)) {
      requireWhole(rename.path(), rename);
      Path parent = Path.of(rename.quoted().getLast()).getParent();
      int next =
          all(call ->
                  call.began() > rename.ended()
                      && (call.isUnlink() || call.isWrite())
                      && (call.thread().equals(rename.thread())
                          || (isIn(call, parent) && isNote(call) == isNote(rename))))
              .stream()
              .mapToInt(SystemCall::began)
              .min()
              .orElse(Integer.MAX_VALUE);
      requireSync(parent.toString(), rename.ended(), next);
    }
  }

  /** The process before was killed, so these may have been only in the page cache. */
  @Test
  void whatAStartFindsIsMadeDurableBeforeTheNodeIsReady() {
    int ready =
        require(
                0,
                Integer.MAX_VALUE,
                "a 200",
                call -> call.isWrite() && call.arguments().contains("HTTP/1.1 200"))
            .began();
    requireSync(folder.resolve("lock").toString(), 0, ready);
    for (Path above = folder; above.startsWith(top); above = above.getParent()) {
      requireSync(above.toString(), 0, ready);
    }
  }

  @Test
  void secretsAreSyncedWithTheirFolders(@TempDir Path dir) throws Exception {
    Path secrets = dir.toRealPath().resolve("new/secrets");
    List<SystemCall> init = traced(dir, "init", "--dir", secrets, "a=a.example");
    List<SystemCall> renames = init.stream().filter(SystemCall::isRename).toList();
    assertEquals(10, renames.size());
    for (SystemCall rename : renames) {
      assertTrue(isSynced(init, Path.of(rename.path()), 0, rename.began()), rename::toString);
      for (Path above = Path.of(rename.path()).getParent();
          above.startsWith(dir.toRealPath());
          above = above.getParent()) {
        assertTrue(isSynced(init, above, rename.ended(), Integer.MAX_VALUE), above.toString());
      }
    }

    List<SystemCall> revoke = traced(dir, "token", "revoke", "read", "--dir", secrets);
    SystemCall deletion =
        revoke.stream()
            .filter(call -> call.isUnlink() && call.arguments().contains("read.token"))
            .findAny()
            .orElseThrow();
    assertTrue(isSynced(revoke, secrets, deletion.ended(), Integer.MAX_VALUE));
  }

  private static List<SystemCall> traced(Path dir, Object... arguments) throws Exception {
    Path trace = dir.resolve("trace");
    ProcessBuilder command = strace(trace);
    command.command().addAll(Gridfold.command(arguments).command());
    Gridfold.run(command, "").succeeded();
    return SystemCall.parse(Files.readAllLines(trace));
  }

  private static ProcessBuilder strace(Path output) {
    return new ProcessBuilder(
        "strace",
        "--follow-forks",
        "--seccomp-bpf",
        "--decode-fds=path",
        "--string-limit=400",
        "--output=" + output,
        "--trace=/write|^send|f(data)?sync|^rename|^unlink|^open");
  }

  private static boolean isSynced(List<SystemCall> trace, Path path, int after, int before) {
    return trace.stream()
        .anyMatch(call ->
            call.isSync()
                && call.path().equals(path.toString())
                && call.began() > after
                && call.ended() < before);
  }

  private static void requireWhole(String path, SystemCall before) {
    SystemCall last =
        all(call -> call.isWrite() && call.path().equals(path) && call.ended() < before.began())
            .getLast();
    requireSync(path, last.ended(), before.began());
  }

  private static SystemCall creationOf(String path, int before) {
    return all(call -> call.isCreation() && call.path().equals(path) && call.ended() < before)
        .getLast();
  }

  private static SystemCall requireSync(String path, int after, int before) {
    return require(
        after, before, "a sync of " + path, call -> call.isSync() && call.path().equals(path));
  }

  private static SystemCall require(
      int after, int before, String what, Predicate<SystemCall> test) {
    return all(call -> call.began() > after && call.ended() < before && test.test(call)).stream()
        .findFirst()
        .orElseThrow(() ->
            new AssertionError(what + " is missing between lines " + after + " and " + before));
  }

  private static boolean isIn(SystemCall call, Path parent) {
    return parent.equals(Path.of(call.path()).getParent());
  }

  private static boolean isNote(SystemCall call) {
    return call.path().endsWith("/chain.new");
  }

  private static List<SystemCall> all(Predicate<SystemCall> test) {
    return calls.stream().filter(test).toList();
  }
}
