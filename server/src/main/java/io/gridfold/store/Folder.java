package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A tile's files: immutable segments, and the manifest whose renaming commits them. One thread uses
 * it at a time: the one that opens the store, then the store's disk job.
 */
final class Folder {
  static final int CHUNK_BYTES = 256 << 10;

  private static final String MANIFEST = "manifest";
  private static final String NEXT_MANIFEST = "manifest.next";

  private final Disk disk;
  private final String path;

  /** Files that no manifest on the disk can name. */
  private final List<String> uncommitted = new ArrayList<>();

  private long nextNumber = 1;

  Folder(Disk disk, String path) {
    this.disk = disk;
    this.path = path;
  }

  /** Removes the manifest first, so that a crash leaves a whole checkpoint or none. */
  void clear() {
    if (!disk.list(path).isEmpty()) {
      disk.delete(pathOf(MANIFEST));
      disk.syncFolder(path);
      disk.delete(path);
    }
  }

  @Nullable Manifest readManifest() {
    return disk.list(path).contains(MANIFEST) ? decode(manifestBytes()) : null;
  }

  Manifest decode(byte[] manifest) {
    return Manifest.decode(pathOf(MANIFEST), manifest);
  }

  void checkManifest(byte[] expected) {
    if (!Arrays.equals(manifestBytes(), expected)) {
      throw new DamagedFileException(pathOf(MANIFEST), "it is not what was written");
    }
  }

  private byte[] manifestBytes() {
    return disk.read(pathOf(MANIFEST), 0, Math.toIntExact(disk.size(pathOf(MANIFEST))));
  }

  FileCheck check(Manifest.Entry file) {
    return new FileCheck(disk, pathOf(file.name()), file);
  }

  /** Checks and maps a manifest's segments. */
  List<Segment> load(Manifest manifest) {
    var segments = new ArrayList<Segment>();
    for (Manifest.Entry file : manifest.segments()) {
      check(file).advance(Long.MAX_VALUE);
      segments.add(map(file));
      nextNumber = Math.max(nextNumber, file.number() + 1);
    }
    return List.copyOf(segments);
  }

  /** Writes a run to a new file, which counts only once a manifest names it. */
  Segment write(Run run) {
    long number = nextNumber++;
    int crc = write(Manifest.Entry.name(number), run.bytes());
    Segment segment = map(new Manifest.Entry(number, run.bytes().byteSize(), crc));
    segment.run().setFilter(run.filter());
    return segment;
  }

  private int write(String name, MemorySegment bytes) {
    uncommitted.add(name);
    var crc = new CRC32C();
    byte[] chunk = new byte[(int) Math.min(Disk.HUGE_PAGE_BYTES, bytes.byteSize())];
    try (Disk.Output out = disk.create(pathOf(name))) {
      for (long at = 0; at < bytes.byteSize(); at += chunk.length) {
        int length = (int) Math.min(chunk.length, bytes.byteSize() - at);
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, at, chunk, 0, length);
        crc.update(chunk, 0, length);
        out.append(ByteBuffer.wrap(chunk, 0, length));
      }
      out.sync();
    }
    return (int) crc.getValue();
  }

  private Segment map(Manifest.Entry file) {
    String name = pathOf(file.name());
    return new Segment(file, Run.open(name, disk.map(name)));
  }

  /** Makes a manifest the folder's own. After a {@link DiskFullException} either may count. */
  void commit(Manifest manifest) {
    write(NEXT_MANIFEST, MemorySegment.ofArray(manifest.encode()));
    // The segments' names must be durable before a manifest that needs them can be.
    disk.syncFolder(path);
    disk.rename(pathOf(NEXT_MANIFEST), pathOf(MANIFEST));
    uncommitted.clear();
    sweep(manifest);
  }

  /** Makes the manifest's name durable, then deletes the files that it does not name. */
  void sweep(Manifest manifest) {
    disk.syncFolder(path);
    var named = new HashSet<>(List.of(MANIFEST));
    manifest.segments().forEach(file -> named.add(file.name()));
    for (String name : disk.list(path)) {
      if (!named.contains(name)) {
        disk.delete(pathOf(name));
      }
    }
  }

  /** Deletes what was written since the last commit. */
  void abandon() {
    uncommitted.forEach(name -> disk.delete(pathOf(name)));
    uncommitted.clear();
  }

  private String pathOf(String name) {
    return path + "/" + name;
  }
}
