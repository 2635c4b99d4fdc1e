package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Backups;
import io.gridfold.chaos.load.Pause;
import io.gridfold.chaos.load.Target;
import io.gridfold.chaos.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Opens a backup as an operator would: restores it into a new cluster of one node, whose readings
 * are then recorded as the answer at the backup's cut.
 *
 * @param port the first of two free ones
 */
public record RestoreDrill(Path launcher, int port, String memory, Api api, History history) {
  public void run(Backups.Saved backup, Workload workload) throws IOException {
    Path dir = Files.createDirectory(Path.of(backup.file() + ".restored"));
    var target = new Target("spare", "http://127.0.0.1:" + port);
    List<String> command =
        List.of(
            launcher.toString(),
            "node",
            "--name=spare",
            "--dir=" + dir,
            "--port=" + port,
            "--peer-port=" + (port + 1),
            "--founders=spare=127.0.0.1:" + (port + 1),
            "--memory=" + memory);
    var node =
        new NodeProcess(
            0, target, new Folder(dir, dir), command, dir.resolveSibling("spare.log"), history);
    Runtime.getRuntime().addShutdownHook(new Thread(node::kill));
    try {
      node.start();
      Pause.until(Stage.HEAL_LIMIT, () -> api.isReady(target));
      Shell.run(launcher, "restore", "--url=" + target.url(), backup.file());
      workload.readRestored(target, backup.call());
    } catch (IOException e) {
      history.incident(Promise.BACKUPS_HOLD_ONE_CUT, backup + ": " + e.getMessage());
    } finally {
      node.kill();
      Shell.run("rm", "-r", dir);
    }
  }
}
