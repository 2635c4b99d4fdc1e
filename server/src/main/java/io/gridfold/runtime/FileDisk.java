package io.gridfold.runtime;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a real folder. Any thread may call it. */
public final class FileDisk implements Disk {
  /**
   * The JDK copies a heap buffer through a direct one of the same size, which each thread then
   * keeps. Reading this much at a time, and writing a huge page, bounds that memory.
   */
  private static final int STEP_BYTES = 256 << 10;

  /** A log's sync waits behind all that another file's sync has handed to the disk. */
  private static final int MOST_UNSYNCED_BYTES = 8 << 20;

  private final Path root;
  private final boolean syncs;
  private final HiddenLimit hiddenLimit =
      new HiddenLimit(System::nanoTime, HiddenLimit::takesFiles);
  private final OpenCalls calls = new OpenCalls();
  private volatile boolean rootIsDurable;

  /** The buffer in which editors gather their pieces, while none uses it. */
  private final AtomicReference<@Nullable ByteBuffer> idleStep = new AtomicReference<>();

  /** Creates the folder if it does not exist. */
  public FileDisk(Path root) {
    this(root, true);
  }

  /** One that never syncs, for files that nobody will miss. */
  static FileDisk forScratch(Path root) {
    return new FileDisk(root, false);
  }

  private FileDisk(Path root, boolean syncs) {
    this.syncs = syncs;
    this.root = root.toAbsolutePath().normalize();
    writing("", () -> Files.createDirectories(this.root));
  }

  @Override
  public Output create(String path) {
    Path file = root.resolve(path);
    return writing(
        path,
        () -> {
          Files.createDirectories(file.getParent());
          // Truncating instead would change what a mapping of the old file shows.
          Files.deleteIfExists(file);
          return new FileOutput(path, FileChannel.open(file, CREATE_NEW, WRITE));
        });
  }

  @Override
  public Editor edit(String path) {
    return open(path);
  }

  private FileOutput open(String path) {
    return new FileOutput(path, writing(path, () -> FileChannel.open(root.resolve(path), WRITE)));
  }

  @Override
  public byte[] read(String path, long offset, int length) {
    return reading(
        path,
        () -> {
          try (FileChannel file = FileChannel.open(root.resolve(path))) {
            if (offset < 0 || length < 0 || length > file.size() - offset) {
              throw tooShort(path, offset, length);
            }
            byte[] bytes = new byte[length];
            for (int done = 0; done < length; ) {
              var step = ByteBuffer.wrap(bytes, done, Math.min(STEP_BYTES, length - done));
              int count = readSome(path, file, step, offset + done);
              if (count < 0) {
                throw tooShort(path, offset, length);
              }
              done += count;
            }
            return bytes;
          }
        });
  }

  /** A bad sector costs a copy, as it does under a mapping, and need not stop the node. */
  static int readSome(String path, FileChannel file, ByteBuffer into, long offset)
      throws IOException {
    try {
      return file.read(into, offset);
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).equals("Input/output error")) {
        throw new DamagedFileException(path, e);
      }
      throw e;
    }
  }

  @Override
  public MemorySegment map(String path) {
    MappingRoom.await();
    return reading(
        path,
        () -> {
          try (FileChannel file = FileChannel.open(root.resolve(path))) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto());
          }
        });
  }

  @Override
  public void discard(MemorySegment file) {
    BlankPages.cover(file);
  }

  @Override
  public ReadAhead readAhead(MemorySegment file) {
    return new ReadAdvice(file);
  }

  @Override
  public void evict(String path, long from, long until) {
    PageCache.evict(root.resolve(path), from, until);
  }

  @Override
  public long size(String path) {
    return reading(path, () -> Files.size(root.resolve(path)));
  }

  @Override
  public List<String> list(String folder) {
    try (var _ = calls.begin();
        var entries = Files.list(root.resolve(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException e) {
      throw failed(folder, e);
    }
  }

  @Override
  public boolean isFolder(String path) {
    return reading(path, () -> Files.isDirectory(root.resolve(path), LinkOption.NOFOLLOW_LINKS));
  }

  @Override
  public void rename(String from, String to) {
    Path target = root.resolve(to);
    writing(
        from,
        () -> {
          Files.createDirectories(target.getParent());
          return Files.move(root.resolve(from), target, StandardCopyOption.ATOMIC_MOVE);
        });
  }

  @Override
  public void delete(String path) {
    Path doomed = root.resolve(path);
    if (Files.isDirectory(doomed, LinkOption.NOFOLLOW_LINKS)) {
      list(path).forEach(name -> delete(doomed.resolve(name).toString()));
    }
    writing(path, () -> Files.deleteIfExists(doomed));
  }

  @Override
  public void persist(String path) {
    try (var output = open(path)) {
      long size = size(path);
      for (long at = 0; at < size; at += STEP_BYTES) {
        output.append(ByteBuffer.wrap(read(path, at, (int) Math.min(STEP_BYTES, size - at))));
      }
      output.sync();
    }
  }

  @Override
  public void syncFolder(String folder) {
    try (var _ = calls.begin()) {
      for (Path at = root.resolve(folder); at != null && at.startsWith(root); at = at.getParent()) {
        syncNames(at);
      }
      if (!rootIsDurable) {
        syncPathToRoot();
        rootIsDurable = true;
      }
    } catch (NoSuchFileException deleted) {
      // The root itself is gone, which the next read or write finds.
    } catch (IOException e) {
      throw failed(folder, e);
    }
  }

  /** This process or an earlier one may have made any of those folders, up to the mount point. */
  private void syncPathToRoot() throws IOException {
    Object device = Files.getAttribute(root, "unix:dev");
    for (Path at = root.getParent();
        at != null && device.equals(Files.getAttribute(at, "unix:dev"));
        at = at.getParent()) {
      // A service account may be kept from reading them.
      if (Files.isReadable(at)) {
        syncNames(at);
      }
    }
  }

  private void syncNames(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder)) {
      force(names, true);
    } catch (NoSuchFileException deleted) {
      // Syncing the folders above it makes its absence durable.
    }
  }

  private void force(FileChannel file, boolean withMetadata) throws IOException {
    if (syncs) {
      file.force(withMetadata);
    }
  }

  /** A subfolder may be a link to another disk, or have one mounted on it. The fullest counts. */
  @Override
  public long freeBytes() {
    long least = root.toFile().getUsableSpace();
    for (String name : list("")) {
      File folder = root.resolve(name).toFile();
      long free = folder.getUsableSpace();
      // Asked second, because a folder that has gone since the listing shows no room.
      least = folder.isDirectory() ? Math.min(least, free) : least;
    }
    return hiddenLimit.limit(least);
  }

  @Override
  public long oldestCall() {
    return calls.oldest();
  }

  private interface Call<T> {
    T call() throws IOException;
  }

  private <T> T reading(String path, Call<T> call) {
    try (var _ = calls.begin()) {
      return call.call();
    } catch (NoSuchFileException e) {
      throw new DamagedFileException(path, "it does not exist");
    } catch (IOException e) {
      throw failed(path, e);
    }
  }

  private <T> T writing(String path, Call<T> call) {
    return reading(
        path,
        () -> {
          try {
            return call.call();
          } catch (IOException e) {
            // Java gives no errno. The launcher's locale keeps these texts in English.
            String cause = String.valueOf(e.getMessage());
            if (cause.endsWith("No space left on device") || cause.endsWith("quota exceeded")) {
              hiddenLimit.onRefused(topFolder(path));
              throw new DiskFullException(path);
            }
            throw e;
          }
        });
  }

  /** The root, or the subfolder that may be another disk. */
  private Path topFolder(String path) {
    Path inside = root.relativize(root.resolve(path));
    return inside.getNameCount() > 1 ? root.resolve(inside.getName(0)) : root;
  }

  private static DamagedFileException tooShort(String path, long offset, int length) {
    return new DamagedFileException(path, "it lacks " + length + " bytes at offset " + offset);
  }

  private UncheckedIOException failed(String path, IOException cause) {
    return new UncheckedIOException("cannot use " + root.resolve(path), cause);
  }

  private final class FileOutput implements Output, Editor {
    private final String path;
    private final FileChannel file;
    private long unsyncedBytes;

    FileOutput(String path, FileChannel file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public void append(ByteBuffer bytes) {
      while (bytes.hasRemaining()) {
        if (unsyncedBytes >= MOST_UNSYNCED_BYTES) {
          sync();
        }
        ByteBuffer step =
            bytes.slice(bytes.position(), Math.min(HUGE_PAGE_BYTES, bytes.remaining()));
        int count = writing(path, () -> file.write(step));
        bytes.position(bytes.position() + count);
        unsyncedBytes += count;
      }
    }

    @Override
    public void truncate(long length) {
      writing(path, () -> file.truncate(length));
    }

    @Override
    public void write(long offset, List<byte[]> pieces) {
      ByteBuffer step =
          idleStep.getAndSet(null) instanceof ByteBuffer idle
              ? idle
              : ByteBuffer.allocateDirect(STEP_BYTES);
      try {
        long at = offset;
        beginStep(step, at);
        for (byte[] piece : pieces) {
          for (int done = 0, count; done < piece.length; done += count) {
            count = Math.min(step.remaining(), piece.length - done);
            if (!step.put(piece, done, count).hasRemaining()) {
              at += writeStep(step, at);
              beginStep(step, at);
            }
          }
        }
        writeStep(step, at);
      } finally {
        idleStep.set(step);
      }
    }

    /** Steps end at whole pages, which the kernel need not read before it changes them. */
    private static void beginStep(ByteBuffer step, long offset) {
      step.clear().limit(STEP_BYTES - (int) (offset % PAGE_BYTES));
    }

    private int writeStep(ByteBuffer step, long offset) {
      for (step.flip(); step.hasRemaining(); ) {
        writing(path, () -> file.write(step, offset + step.position()));
      }
      return step.limit();
    }

    @Override
    public void sync() {
      try (var _ = calls.begin()) {
        force(file, false);
        unsyncedBytes = 0;
      } catch (IOException e) {
        // Even for lack of room: the kernel has dropped the pages, and a second try would pass.
        throw failed(path, e);
      }
    }

    @Override
    public void close() {
      try {
        file.close();
      } catch (IOException e) {
        throw failed(path, e);
      }
    }
  }
}
