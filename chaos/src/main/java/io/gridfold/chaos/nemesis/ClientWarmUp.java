package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Backups;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Targets;
import io.gridfold.chaos.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Executors;

/**
 * Runs the clients against a spare node until their own code is compiled. Over TLS or under a heavy
 * load, cold clients hold requests back for many seconds, and the record would blame the nodes. The
 * nodes under test see none of this, and stay cold.
 *
 * @param port the first of two free ones
 * @param planned the load of the run that follows
 */
public record ClientWarmUp(Path launcher, int port, Workload.Rates planned) {
  private static final int LEAST_READINGS = 2_000;
  private static final int LEAST_QUERIES = 200;
  private static final int HEAVY_READINGS = 100_000;
  private static final int HEAVY_QUERIES = 1_000;
  private static final int ROUNDS = 10;
  private static final int ROUND_MILLIS = 1_000;
  private static final int CONNECTIONS_A_ROUND = 60;

  /** Whether cold clients could not send the planned load even without TLS. */
  public boolean isHeavy() {
    return planned.readingsPerSecond() >= HEAVY_READINGS
        || planned.queriesPerSecond() >= HEAVY_QUERIES;
  }

  /** Uses a new folder within this one, and deletes it unless the spare node fails. */
  public void run(Path parent) throws IOException, GeneralSecurityException {
    Path dir = Files.createTempDirectory(parent, "warm-up-");
    Path security = dir.resolve("security");
    Shell.run(launcher, "init", "--dir", security, Spare.NAME + "=" + LocalCluster.HOST);
    String token = Files.readString(security.resolve("admin.token")).strip();
    Path authority = security.resolve("ca.pem");
    Path keys = security.resolve("nodes").resolve(Spare.NAME);
    try (var history = new History(dir.resolve("record.jsonl.gz"), 0, 0);
        var spare = new Spare(launcher, dir.resolve("node"), port, "512m", keys, history);
        var api = new Api(history, token, authority)) {
      spare.start(api);
      var targets = new Targets();
      targets.add(spare.target);
      var workload = new Workload(api, targets, history, new Backups(api, history, dir, 0));
      workload.start(rates());
      for (int round = 0; round < ROUNDS; round++) {
        // The workload keeps its connections, so these are what exercises opening one.
        try (var newcomer = new Api(history, token, authority);
            var threads = Executors.newVirtualThreadPerTaskExecutor()) {
          for (int i = 0; i < CONNECTIONS_A_ROUND; i++) {
            threads.execute(() -> newcomer.isReady(spare.target));
          }
          Pause.millis(ROUND_MILLIS);
        }
      }
      workload.stop();
    }
    Shell.run("rm", "-r", dir);
  }

  /** A quarter of a heavy load, since the spare node shares the clients' cores. */
  private Workload.Rates rates() {
    return isHeavy()
        ? new Workload.Rates(
            Math.max(LEAST_READINGS, planned.readingsPerSecond() / 4),
            Math.max(LEAST_QUERIES, planned.queriesPerSecond() / 4),
            5,
            0,
            false)
        : new Workload.Rates(LEAST_READINGS, LEAST_QUERIES, 5, 0, false);
  }
}
