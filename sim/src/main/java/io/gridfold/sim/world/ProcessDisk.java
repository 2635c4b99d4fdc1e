package io.gridfold.sim.world;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.sim.world.SimProcess.Step;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/** One process's calls to its host's disk, before any of which it may crash. The world owns it. */
final class ProcessDisk implements Disk {
  private static final long STOP_NANOS = 2_000_000_000L;

  private final SimProcess process;
  private final SimDisk disk;

  ProcessDisk(SimProcess process) {
    this.process = process;
    disk = process.host.disk();
  }

  private Names step() {
    return step(Step.DISK);
  }

  private Names step(Step kind) {
    if (process.executors.loop() instanceof SimLoop loop && loop.isInTask()) {
      process.world.fail(new AssertionError("the main loop of " + process.host + " used the disk"));
    }
    process.step(kind);
    if (kind == Step.SYNC) {
      process.awaitSync();
    }
    return disk.names;
  }

  private SimFile existing(String path) {
    SimFile file = step().visible.get(path);
    if (file == null) {
      throw new DamagedFileException(path, "it is missing");
    }
    return file;
  }

  @Override
  public Output create(String path) {
    var file = new SimFile();
    Names names = step();
    if (disk.freeBytes() == 0) {
      throw new DiskFullException(path);
    }
    if (disk.failsNextCreation) {
      disk.failsNextCreation = false;
      throw new UncheckedIOException(new SimDisk.InjectedError());
    }
    names.link(null, path, file);
    return new OpenFile(path, file);
  }

  @Override
  public Editor edit(String path) {
    return new OpenFile(path, existing(path));
  }

  private final class OpenFile implements Output, Editor {
    private final String path;
    private final SimFile file;
    private boolean closed;

    OpenFile(String path, SimFile file) {
      this.path = path;
      this.file = file;
      process.openFiles++;
    }

    @Override
    public void append(ByteBuffer bytes) {
      stepWhileOpen(Step.DISK);
      put(file.length(), bytes);
    }

    /** It takes two calls, so that a crash can leave half a write. */
    @Override
    public void write(long offset, List<byte[]> pieces) {
      var bytes = ByteBuffer.allocate(pieces.stream().mapToInt(piece -> piece.length).sum());
      pieces.forEach(bytes::put);
      int half = bytes.capacity() / 2;
      stepWhileOpen(Step.DISK);
      put((int) offset, bytes.slice(0, half));
      stepWhileOpen(Step.DISK);
      put((int) offset + half, bytes.position(half));
    }

    @Override
    public void truncate(long length) {
      stepWhileOpen(Step.DISK);
      file.truncateAtSync((int) length);
    }

    private void put(int offset, ByteBuffer bytes) {
      if (process.threads != null) {
        process.threads.spend(Cost.BYTE_WRITTEN, bytes.remaining());
      }
      long room = disk.freeBytes() + file.length() - offset;
      file.write(offset, bytes, (int) Math.min(bytes.remaining(), room));
      if (bytes.hasRemaining()) {
        throw new DiskFullException(path);
      }
    }

    @Override
    public void sync() {
      stepWhileOpen(Step.SYNC);
      syncOrStop(file);
    }

    @Override
    public void close() {
      process.openFiles -= closed ? 0 : 1;
      closed = true;
    }

    private void stepWhileOpen(Step kind) {
      step(kind);
      if (closed) {
        throw new IllegalStateException(path + " is closed");
      }
    }
  }

  private void syncOrStop(SimFile file) {
    try {
      disk.sync(file);
    } catch (UncheckedIOException failed) {
      process.submit(
          STOP_NANOS,
          () ->
              process.world.fail(
                  new AssertionError(process.host + " survived a failed sync", failed)));
      throw failed;
    }
  }

  @Override
  public void persist(String path) {
    SimFile file = existing(path);
    step(Step.SYNC);
    syncOrStop(file);
  }

  @Override
  public byte[] read(String path, long offset, int length) {
    SimFile file = existing(path);
    disk.onRead.accept(path);
    if (file.equals(disk.unreadable)) {
      throw new DamagedFileException(path, new SimDisk.InjectedError());
    }
    if (offset + length > file.length()) {
      throw new DamagedFileException(path, "it ends at byte " + file.length());
    }
    return file.read((int) offset, length);
  }

  @Override
  public MemorySegment map(String path) {
    return existing(path).map();
  }

  @Override
  public long size(String path) {
    return existing(path).length();
  }

  @Override
  public List<String> list(String folder) {
    return step().list(folder);
  }

  @Override
  public boolean isFolder(String path) {
    return step().isFolder(path);
  }

  @Override
  public void rename(String from, String to) {
    disk.onRename.accept(from);
    disk.names.link(from, to, existing(from));
  }

  @Override
  public void delete(String path) {
    Names names = step();
    if (disk.refusesToDelete) {
      throw new DiskFullException(path);
    }
    names.delete(path);
  }

  @Override
  public void syncFolder(String folder) {
    step(Step.SYNC).sync(folder);
  }

  @Override
  public long freeBytes() {
    step();
    return disk.freeBytes();
  }

  @Override
  public long oldestCall() {
    return process.host.hasHungCall ? 1 : process.syncs.nextEnd(process.world.nowNanos());
  }
}
