package io.gridfold.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A value that is made from files, and made again when they change. If the new files are wrong, the
 * old value stays. One thread at a time uses it.
 *
 * @param <F> what the files hold
 */
final class Reloaded<F, V> {
  interface Reader<F> {
    F read() throws IOException;
  }

  /** Throws for files that are wrong. */
  interface Maker<F, V> {
    V make(F files) throws IOException;
  }

  private final Reader<F> reader;
  private final Maker<F, V> maker;
  private F files;
  private V value;
  private @Nullable Object lastSeen;
  private @Nullable String problem;

  Reloaded(Path folder, Reader<F> reader, Maker<F, V> maker) throws IOException {
    this.reader = reader;
    this.maker = maker;
    files = reader.read();
    try {
      value = maker.make(files);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("in " + folder + ", " + e.getMessage(), e);
    }
  }

  /**
   * Looks at the files, and says whether there is a new value. A change counts only once it has
   * been seen twice running, since a copy may be half done.
   */
  boolean refresh() {
    F found;
    try {
      found = reader.read();
    } catch (IOException e) {
      if (isSeenAgain(e.toString())) {
        problem = e.getMessage();
      }
      return false;
    }
    if (found.equals(files)) {
      lastSeen = null;
      problem = null;
      return false;
    }
    if (!isSeenAgain(found)) {
      return false;
    }
    try {
      value = maker.make(found);
    } catch (IOException | IllegalArgumentException e) {
      problem = e.getMessage();
      return false;
    }
    files = found;
    problem = null;
    return true;
  }

  private boolean isSeenAgain(Object seen) {
    boolean again = Objects.equals(seen, lastSeen);
    lastSeen = seen;
    return again;
  }

  V value() {
    return value;
  }

  /** What the value was made from. */
  F files() {
    return files;
  }

  /** Why the files as they are now give no value. */
  @Nullable String problem() {
    return problem;
  }
}
