package io.gridfold.cli.repository;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Writes one object, a piece while the next is gathered. One thread uses it. */
final class ObjectWriter implements Closeable {
  private static final long MOST_BYTES = 256 << 20;

  private final ObjectStore store;
  private final String key;
  private final long hour;
  private ByteArrayOutputStream piece = new ByteArrayOutputStream();
  private Future<?> appending = CompletableFuture.completedFuture(0);

  /** Begun with the first piece, since thousands of small objects may be gathered at once. */
  private ObjectStore.@Nullable Upload upload;

  private long bytes;
  private long rows;
  private long untilMillis;

  ObjectWriter(ObjectStore store, int backup, String dataset, long hour) {
    this.store = store;
    this.hour = hour;
    key = Repository.newKey(backup, dataset, hour);
  }

  void add(byte[] frame, int frameRows, long latestMillis) throws IOException {
    Frames.seal(frame, key, bytes);
    bytes += frame.length;
    rows += frameRows;
    untilMillis = Math.max(untilMillis, latestMillis + 1);
    for (int at = 0; at < frame.length; ) {
      int length = Math.min(frame.length - at, ObjectStore.Upload.PIECE_BYTES - piece.size());
      piece.write(frame, at, length);
      at += length;
      sendIfFull();
    }
  }

  private void sendIfFull() throws IOException {
    if (piece.size() == ObjectStore.Upload.PIECE_BYTES) {
      byte[] full = piece.toByteArray();
      piece = new ByteArrayOutputStream();
      Tasks.resultOf(appending);
      ObjectStore.Upload begun = upload();
      appending =
          Tasks.start(() -> {
            begun.append(full);
            return 0;
          });
    }
  }

  boolean isFull() {
    return bytes + Frames.MOST_BYTES > MOST_BYTES;
  }

  int gatheredBytes() {
    return piece.size();
  }

  HourObject finish(long cut, int lastFall) throws IOException {
    Tasks.resultOf(appending);
    upload().finish(piece.toByteArray());
    return new HourObject(
        key, hour, bytes, rows, 0, 0, untilMillis, cut, lastFall, HourObject.Fate.LIVING);
  }

  private ObjectStore.Upload upload() throws IOException {
    upload = upload != null ? upload : store.upload(key);
    return upload;
  }

  @Override
  public void close() {
    try (var _ = upload) {
      Tasks.resultOf(appending);
    } catch (IOException _) {
      // The run has failed already, and the next one clears this away.
    }
  }
}
