package io.gridfold.chaos.nemesis;

import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.load.Api;
import io.gridfold.chaos.load.Backups;
import io.gridfold.chaos.load.Workload;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Opens a backup as an operator would: restores it into a new cluster of one node, whose readings
 * are then recorded as the answer at the backup's cut.
 *
 * @param port the first of two free ones
 */
public record RestoreDrill(Path launcher, int port, String memory, Api api, History history) {
  public void run(Backups.Saved backup, Workload workload) {
    Path dir = Path.of(backup.file() + ".restored");
    try (var spare = new Spare(launcher, dir, port, memory, null, history)) {
      spare.start(api);
      Shell.run(launcher, "restore", "--url=" + spare.target.url(), backup.file());
      workload.readRestored(spare.target, backup.call());
    } catch (IOException e) {
      history.incident(Promise.BACKUPS_HOLD_ONE_CUT, backup + ": " + e.getMessage());
    }
  }
}
