import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The record: every request and its reply, in several files so that they are read at once. */
final class Log implements AutoCloseable {
  private static final int FILES = 8;

  interface Entry extends Serializable {}

  /**
   * Times are in microseconds since the epoch, by one steady clock.
   *
   * @param status 0 for no whole reply, and -1 if nothing was sent
   * @param floor the highest cut that any reply had given before this request began
   * @param cause what is wrong with the reply's form, or else why it is no 200
   */
  record Reply(int node, long start, long end, int status, long floor, long cut, String cause)
      implements Entry {}

  record Write(Feed.Batch batch, Reply reply, long earliestCut, int erased) implements Entry {}

  record Answer(Question question, Reply reply, long[] figures) implements Entry {}

  /** An export of the marks of a span of time. Bit i stands for the batch {@code base + i}. */
  record Marks(int dataset, long from, long to, Reply reply, int base, BitSet ids)
      implements Entry {}

  /** Erases the cars that leave 7 when divided by {@code every}. A cut of 0 has not come yet. */
  record Erasure(int dataset, int every, long time, long cut, long dropCut, long doneCut)
      implements Entry {}

  private final ObjectOutputStream[] files = new ObjectOutputStream[FILES];

  Log(Path folder) throws IOException {
    Files.createDirectories(folder);
    for (int i = 0; i < FILES; i++) {
      files[i] =
          new ObjectOutputStream(
              new BufferedOutputStream(Files.newOutputStream(folder.resolve(i + ".rec")), 1 << 16));
    }
  }

  void add(Entry entry) {
    ObjectOutputStream file = files[ThreadLocalRandom.current().nextInt(FILES)];
    synchronized (file) {
      try {
        file.writeObject(entry);
        if (ThreadLocalRandom.current().nextInt(500) == 0) {
          file.reset();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (ObjectOutputStream file : files) {
      synchronized (file) {
        file.close();
      }
    }
  }

  static List<Entry> read(Path folder) {
    return IntStream.range(0, FILES)
        .parallel()
        .mapToObj(i -> readFile(folder.resolve(i + ".rec")))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Entry> readFile(Path path) {
    List<Entry> entries = new ArrayList<>();
    try (var in = new ObjectInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      while (true) {
        entries.add((Entry) in.readObject());
      }
    } catch (EOFException end) {
      return entries;
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }
}
