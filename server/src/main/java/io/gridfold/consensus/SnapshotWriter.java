package io.gridfold.consensus;

import io.gridfold.env.Env;
import io.microraft.model.log.SnapshotChunk;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and writes a node's own snapshots on another thread, since a large one would hold up
 * every commit. Until it is written, the log on disk keeps the entries that it stands for. It
 * outlives a member's sleep. Owned by the consensus loop.
 */
final class SnapshotWriter {
  /** The machine's state in a snapshot that MicroRaft holds. Any thread may ask for the bytes. */
  static final class Unencoded {
    private Supplier<byte[]> source;

    Unencoded(Supplier<byte[]> encoder) {
      source = encoder;
    }

    synchronized byte[] bytes() {
      byte[] bytes = source.get();
      source = () -> bytes;
      return bytes;
    }
  }

  private final Env env;
  private @Nullable SnapshotChunk newest;
  private boolean writing;

  SnapshotWriter(Env env) {
    this.env = env;
  }

  void write(SnapshotChunk chunk, Log log, RaftLoop loop) {
    newest = chunk;
    if (writing) {
      // The log must stay bounded, however slow the other thread is.
      log.compact(RaftModels.snapshot(chunk));
      return;
    }
    writing = true;
    var standing = log.standing();
    var later = log.entriesAfter(chunk.getIndex());
    env.consensusLoop()
        .<FrameFile.@Nullable Begun>offload(
            env.io(),
            () ->
                RaftLogFile.begin(
                    env.disk(),
                    new RaftLogFile.Frame(
                        standing, RaftModels.snapshot(chunk), chunk.getIndex() + 1, later)),
            begun -> {
              loop.execute(() ->
                  loop.callBack(() -> {
                    // A full disk may still have room for entries, within the log.
                    if (begun != null && log.hasEntry(chunk.getIndex())) {
                      log.compact(RaftModels.snapshot(chunk));
                      log.sync(begun);
                    }
                  }));
              if (begun != null) {
                begun.dropIfUnused();
              }
              writing = false;
            });
  }

  /**
   * Call it before a member starts on a log. The machine never goes back, so it could not take that
   * snapshot again.
   */
  void catchUp(Log log) {
    if (newest != null && log.hasEntry(newest.getIndex())) {
      log.compact(RaftModels.snapshot(newest));
    }
  }
}
