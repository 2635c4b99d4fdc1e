package io.gridfold.cli.repository;

import io.gridfold.reading.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Reads objects in a given order, with some pieces fetched ahead. One thread uses it. */
public final class ObjectReader {
  private static final int PIECE_BYTES = 4 << 20;
  private static final int PIECES_AHEAD = 8;

  private record Piece(int object, Future<byte[]> bytes) {}

  private final Repository repository;
  private final List<HourObject> objects;
  private final ArrayDeque<Piece> ahead = new ArrayDeque<>();
  private ByteBuffer piece = ByteBuffer.allocate(0);
  private int current = -1;
  private int askedObject;
  private long askedBytes;

  public ObjectReader(Repository repository, List<HourObject> objects) {
    this.repository = repository;
    this.objects = objects;
  }

  /**
   * Hands on the next object's rows. After a {@link DamagedObjectException} the others may still be
   * read.
   */
  public void next(Consumer<Rows> sink) throws IOException {
    nextFrames(frame -> sink.accept(Frames.unpack(frame)));
  }

  /** The same, but only to see that the object is sound. */
  void checkNext() throws IOException {
    nextFrames(_ -> {});
  }

  private void nextFrames(Consumer<byte[]> sink) throws IOException {
    HourObject object = objects.get(++current);
    piece = ByteBuffer.allocate(0);
    try {
      Frames.read(object, this::fill, sink);
    } catch (DamagedObjectException e) {
      throw e;
    } catch (ArchivedException e) {
      throw new DamagedObjectException(object + ", is archived", e);
    } catch (IOException e) {
      // While the whole store is away, no object is to blame.
      repository.requireInReach();
      throw e instanceof NoSuchFileException
          ? new DamagedObjectException(object + ", is missing")
          : new DamagedObjectException(object + ", is unreadable: " + e.getMessage(), e);
    }
  }

  private boolean fill(byte[] into, int from) throws IOException {
    for (int at = from; at < into.length; ) {
      if (!piece.hasRemaining()) {
        fetchAhead();
        if (ahead.isEmpty() || ahead.getFirst().object != current) {
          return false;
        }
        piece = ByteBuffer.wrap(Tasks.resultOf(ahead.remove().bytes));
      }
      int length = Math.min(piece.remaining(), into.length - at);
      piece.get(into, at, length);
      at += length;
    }
    return true;
  }

  private void fetchAhead() {
    ahead.removeIf(piece -> piece.object < current);
    while (ahead.size() < PIECES_AHEAD && askedObject < objects.size()) {
      HourObject object = objects.get(askedObject);
      long offset = askedBytes;
      if (askedObject < current || offset >= object.bytes()) {
        askedObject++;
        askedBytes = 0;
      } else {
        int length = (int) Math.min(PIECE_BYTES, object.bytes() - offset);
        ahead.add(
            new Piece(
                askedObject,
                Tasks.start(() -> repository.store.read(object.key(), offset, length))));
        askedBytes += length;
      }
    }
  }
}
