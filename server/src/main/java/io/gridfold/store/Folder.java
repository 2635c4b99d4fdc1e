package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.FileCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tile's files: immutable segments, and the manifest whose renaming commits them. One thread uses
 * it at a time: the one that opens the store, then the store's disk job.
 */
final class Folder {

  private static final String MANIFEST = "manifest";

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
    return new FileCheck(disk, pathOf(file.name()), file.bytes(), file.crc32c());
  }

  void checkSize(Manifest.Entry file) {
    FileCheck.requireSize(disk, pathOf(file.name()), file.bytes());
  }

  /** The numbers of the segments that are there, whether or not a manifest names them. */
  List<Long> segmentNumbers() {
    return disk.list(path).stream()
        .filter(name -> name.matches("\\d{1,18}\\.segment"))
        .map(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
        .toList();
  }

  /**
   * Moves a checked copy's segments in beside this folder's own, under numbers that those do not
   * have. Returns the manifest whose commit makes them take over.
   */
  Manifest adopt(Folder copy, Manifest manifest) {
    long number = segmentNumbers().stream().max(Long::compare).orElse(0L);
    var files = new ArrayList<Manifest.Entry>();
    for (Manifest.Entry file : manifest.segments()) {
      var moved = new Manifest.Entry(++number, file.bytes(), file.crc32c());
      uncommitted.add(moved.name());
      disk.rename(copy.pathOf(file.name()), pathOf(moved.name()));
      files.add(moved);
    }
    return new Manifest(manifest.cut(), List.copyOf(files));
  }

  /** Compares a manifest's segments with it, whole. */
  void verify(Manifest manifest) {
    for (Manifest.Entry file : manifest.segments()) {
      checkSize(file);
      check(file).advance(Long.MAX_VALUE);
    }
  }

  /** Maps a manifest's segments. */
  List<Segment> load(Manifest manifest) {
    var segments = new ArrayList<Segment>();
    for (Manifest.Entry file : manifest.segments()) {
      segments.add(map(file));
      nextNumber = Math.max(nextNumber, file.number() + 1);
    }
    return List.copyOf(segments);
  }

  /** Writes a run to a new file, which counts only once a manifest names it. */
  Segment write(Run run) {
    long number = nextNumber++;
    String name = Manifest.Entry.name(number);
    uncommitted.add(name);
    int crc = new Checkpoint.File(name, run.bytes()).writeTo(disk, path);
    Segment segment = map(new Manifest.Entry(number, run.bytes().byteSize(), crc));
    segment.run().setFilter(run.filter());
    return segment;
  }

  private Segment map(Manifest.Entry file) {
    String name = pathOf(file.name());
    return new Segment(
        file, DamagedFileException.whileMapped(() -> Run.open(name, disk.map(name))));
  }

  /** Makes a manifest the folder's own. After a {@link DiskFullException} the old one stands. */
  void commit(Manifest manifest) {
    // The buffer is trimmed on a manifest's word, so it must not vouch for a file that is gone.
    manifest.segments().forEach(this::checkSize);
    // The segments' names must be durable before a manifest that needs them can be.
    disk.syncFolder(path);
    AtomicFile.write(disk, pathOf(MANIFEST), manifest.encode());
    uncommitted.clear();
    deleteUnnamed(manifest);
  }

  /** Makes the manifest's name durable, then deletes the files that it does not name. */
  void sweep(Manifest manifest) {
    disk.syncFolder(path);
    deleteUnnamed(manifest);
  }

  private void deleteUnnamed(Manifest manifest) {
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

  String pathOf(String name) {
    return path + "/" + name;
  }

  String manifestPath() {
    return pathOf(MANIFEST);
  }
}
