package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.Disk;
import io.gridfold.env.Hold;
import io.gridfold.env.Mappable;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * A tile's durable state: exactly its readings at one cut. The contents stay readable while it is
 * held, even once the store has deleted the files.
 *
 * @param manifest what {@link Stores#install} needs besides the files
 * @param holds see {@link #hold}
 */
public record Checkpoint(long cut, byte[] manifest, List<File> files, Supplier<Hold> holds) {
  /** As {@link TileVersion#hold}. */
  public Hold hold() {
    return holds.get();
  }

  /**
   * Only the segments that regrouping has written within some times. Its cut is the last of theirs.
   */
  public Checkpoint regroupedIn(Box times) {
    Map<String, File> within = new HashMap<>();
    files.stream()
        .filter(file -> file.body instanceof Run run && times.contains(run.bounds()))
        .forEach(file -> within.put(file.name, file));
    List<Manifest.Entry> entries =
        within.isEmpty()
            ? List.of()
            : Manifest.decode("a checkpoint", manifest).segments().stream()
                .filter(entry -> entry.byPlace() && within.containsKey(entry.name()))
                .toList();
    long lastCut = entries.stream().mapToLong(Manifest.Entry::lastCut).max().orElse(0);
    return new Checkpoint(
        lastCut,
        new Manifest(lastCut, entries).encode(),
        entries.stream().map(entry -> Objects.requireNonNull(within.get(entry.name()))).toList(),
        holds);
  }

  /** An immutable file, named within the tile's folder. */
  public record File(String name, long bytes, Mappable body) {
    /** May block on the disk, and may meet damage. */
    public MemorySegment contents(long from, long length) {
      return body.bytes(from, length);
    }

    /** Writes and syncs it, and returns its CRC32C. Blocks on the disk. */
    public int writeTo(Disk disk, String folder) {
      var crc = new CRC32C();
      byte[] chunk = new byte[(int) Math.min(Disk.HUGE_PAGE_BYTES, bytes)];
      try (Disk.Output out = disk.create(folder + "/" + name)) {
        for (long at = 0; at < bytes; at += chunk.length) {
          Turn.giveWay();
          int length = (int) Math.min(chunk.length, bytes - at);
          MemorySegment.copy(contents(at, length), ValueLayout.JAVA_BYTE, 0, chunk, 0, length);
          crc.update(chunk, 0, length);
          out.append(ByteBuffer.wrap(chunk, 0, length));
        }
        out.sync();
      }
      return (int) crc.getValue();
    }
  }
}
