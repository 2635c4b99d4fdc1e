package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertAll;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.ErasureState;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plays many a {@link CorrectedRestore}; {@code -Drestore.seed} and {@code -Drestore.seeds} choose
 * others. An erasure waits 30 s for the last backup's hold unless the node restarts, so they take
 * turns on one node and share its restarts.
 */
class CorrectedRestoreIT {
  @TempDir Path dir;
  @AutoClose private TestCluster cluster;
  private io.gridfold.client.Gridfold client;
  private final Semaphore yielded = new Semaphore(0);
  private final ArrayDeque<Semaphore> waiting = new ArrayDeque<>();
  private final List<Executable> failures = new ArrayList<>();

  @Test
  void aFinishedRestoreHoldsWhatUnbrokenRunsWouldHaveLeft() throws Exception {
    cluster = TestCluster.start(dir.resolve("node"), 1, "--set", "checkpoint=500ms");
    client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
    Map<String, ThrowingConsumer<CorrectedRestore>> plays = new LinkedHashMap<>();
    plays.put("declared", CorrectedRestore::liftWhatWasDeclared);
    plays.put("again", CorrectedRestore::beginAgainBesideACorrectedAttempt);
    plays.put("erasedAgainAfterCarrying", one -> one.play(106));
    for (int i = 0; i < Integer.getInteger("restore.seeds", 12); i++) {
      int seed = Integer.getInteger("restore.seed", 0) + i;
      plays.put("seed" + seed, one -> one.play(seed));
    }
    plays.forEach(this::begin);
    while (!waiting.isEmpty()) {
      endErasures();
      for (int left = waiting.size(); left > 0; left--) {
        waiting.remove().release();
        yielded.acquire();
      }
    }
    assertAll(failures);
  }

  private void begin(String name, ThrowingConsumer<CorrectedRestore> play) {
    var scene = new CorrectedRestore(cluster, client, dir, name, this::yieldTurn);
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            play.accept(scene);
          } catch (Throwable failure) {
            failures.add(() -> {
              throw new AssertionError(name + ": " + failure, failure);
            });
          } finally {
            yielded.release();
          }
        });
    yielded.acquireUninterruptibly();
  }

  private void yieldTurn() {
    var turn = new Semaphore(0);
    waiting.add(turn);
    yielded.release();
    turn.acquireUninterruptibly();
  }

  private void endErasures() throws Exception {
    cluster.kill(0);
    cluster.restart(0);
    for (String name : RestoreCommand.list(client).ids().keySet()) {
      Gridfold.await(
          "the erasures of " + name,
          () -> client.erasures(name).stream().noneMatch(ErasureState::isPending));
    }
  }
}
