package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a slab had at one moment, in order, and a way to the parts that were saved later.
 * A version needs those once its last bins have left memory. Any thread may read it.
 */
final class SlabFiles {
  /** The place of the slab's next part. */
  private static final class Next {
    volatile @Nullable Later saved;
  }

  private record Later(SlabFile part, Next next) {}

  final List<SlabFile> list;

  /** How many rows the slab's files have lost since it was begun or opened. */
  final int trimmedRows;

  private final Next next;

  private SlabFiles(List<SlabFile> list, int trimmedRows, Next next) {
    this.list = list;
    this.trimmedRows = trimmedRows;
    this.next = next;
  }

  /** Files in order of time, between which others may be missing. */
  SlabFiles(List<SlabFile> some) {
    this(List.copyOf(some), 0, new Next());
  }

  /** Throws {@link DamagedFileException} unless each file is the part that followed the last. */
  static SlabFiles whole(List<SlabFile> all) {
    var files = new SlabFiles(List.of());
    for (SlabFile file : all) {
      files = files.with(file);
    }
    return files;
  }

  /** Adds the slab's next part. Call it once, on its newest files. */
  SlabFiles with(SlabFile part) {
    if (list.isEmpty()
        ? part.outline.sensors().hashBefore() != 0
        : !part.outline.follows(list.getLast().outline)) {
      throw new DamagedFileException(part.source.name(), "the part before it is missing");
    }
    var more = new SlabFiles(append(list, part), trimmedRows, new Next());
    next.saved = new Later(part, more.next);
    return more;
  }

  /** So many of these files, with no way to any later one. */
  SlabFiles first(int count) {
    return new SlabFiles(list.subList(0, count), trimmedRows, new Next());
  }

  /** With one file in place of the first ones, which it was joined from. */
  SlabFiles replacedBy(SlabFile joined) {
    int endBin = joined.outline.endBin();
    SlabFiles gone =
        first((int) list.stream().takeWhile(file -> file.outline.endBin() <= endBin).count());
    if (endBin != gone.endBin() || joined.outline.sensors().hashAfter() != gone.idsHash()) {
      throw new IllegalArgumentException(joined.source.name() + " was not joined from these files");
    }
    return new SlabFiles(
        Stream.concat(Stream.of(joined), list.stream().skip(gone.list.size())).toList(),
        gone.rowsEver() - joined.rows(),
        next);
  }

  /** These files, and the later parts that begin before a bin. */
  List<SlabFile> until(int endBin) {
    List<SlabFile> files = list;
    for (Later later = next.saved;
        later != null && later.part.outline.firstBin() < endBin;
        later = later.next.saved) {
      files = append(files, later.part);
    }
    return files;
  }

  /** The same as {@link #until} gives, with no way to any later part. */
  SlabFiles endingAt(int endBin) {
    return new SlabFiles(until(endBin), trimmedRows, new Next());
  }

  private static List<SlabFile> append(List<SlabFile> files, SlabFile part) {
    return Stream.concat(files.stream(), Stream.of(part)).toList();
  }

  int rowsEver() {
    return trimmedRows + list.stream().mapToInt(SlabFile::rows).sum();
  }

  int firstBin() {
    return list.isEmpty() ? 0 : list.getFirst().outline.firstBin();
  }

  int endBin() {
    return list.isEmpty() ? 0 : list.getLast().outline.endBin();
  }

  int endCode() {
    return list.isEmpty() ? 0 : list.getLast().outline.sensors().endCode();
  }

  long idsHash() {
    return list.isEmpty() ? 0 : list.getLast().outline.sensors().hashAfter();
  }
}
