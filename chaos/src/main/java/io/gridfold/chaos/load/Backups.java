package io.gridfold.chaos.load;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Takes backups, and keeps the newest few to be restored after the run. Any thread may call it. */
public final class Backups {
  /** A backup that ended without an error. */
  public record Saved(Call call, Path file) {}

  private final Api api;
  private final History history;
  private final Path dir;
  private final int keep;
  private final Deque<Saved> saved = new ArrayDeque<>();

  public Backups(Api api, History history, Path dir, int keep) {
    this.api = api;
    this.history = history;
    this.dir = dir;
    this.keep = keep;
  }

  void take(Target node) {
    Path file = dir.resolve("backup-" + history.nowMicros());
    Call call =
        api.send(
            node,
            api.request(node, "/v1/backup"),
            (response, body) -> {
              Files.copy(body, file, StandardCopyOption.REPLACE_EXISTING);
              return Readers.cutOf(response);
            });
    history.add(new Event.Backup(call));
    try {
      keepOrDelete(new Saved(call, file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void keepOrDelete(Saved backup) throws IOException {
    saved.addLast(backup);
    if (!backup.call.ok() || saved.size() > keep) {
      Files.deleteIfExists((backup.call.ok() ? saved.removeFirst() : saved.removeLast()).file);
    }
  }

  public synchronized List<Saved> saved() {
    return List.copyOf(saved);
  }
}
