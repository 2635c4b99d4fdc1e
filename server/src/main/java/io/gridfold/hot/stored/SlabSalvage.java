package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Loss;
import io.gridfold.hot.memory.Pages;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what is sound of a tile's slab files. A row is left out if any of its fields is on a page
 * that fails its check. A flipped bit in a directory or an outline is mended, since it would take
 * the whole file with it. One thread uses it.
 */
public final class SlabSalvage {
  private record Fixed(String name, MemorySegment bytes) implements SlabFile.Source {
    @Override
    public MemorySegment map(SlabFile file) {
      return bytes;
    }
  }

  private final List<SlabFile> files = new ArrayList<>();
  private boolean vouched = true;

  /**
   * Takes a file, with the outline that the manifest has for it if there is one. Throws {@link
   * DamagedFileException} if it is another file, or if nothing says what it is. Returns {@link
   * #slabOf} it.
   */
  public long add(String name, MemorySegment bytes, long @Nullable [] expected) {
    long[] outline = {};
    try {
      outline =
          DamagedFileException.whileMapped(
              () -> SlabFile.lastWords(pages(name, bytes, Pages.saltOf(bytes))));
    } catch (DamagedFileException damage) {
      if (expected == null) {
        throw damage;
      }
    }
    if (expected != null && !SlabOutline.isOne(outline)) {
      outline = expected;
    } else if (expected != null && !Arrays.equals(outline, expected)) {
      throw new DamagedFileException(name, "it is not the slab that was written");
    }
    SlabFile file = SlabFile.outlined(outline, new Fixed(name, bytes));
    file.readFrom(pages(name, bytes, file.outline.salt()));
    files.add(file);
    vouched &= expected != null;
    return file.slabMillis();
  }

  /** What the files of one slab have in common. */
  public static long slabOf(String name, long[] outline) {
    return SlabOutline.of(name, outline).slabMillis();
  }

  private static Pages pages(String name, MemorySegment bytes, int salt) {
    return new Pages(name, bytes, salt, _ -> {}, true);
  }

  /** Hands over the files' sound rows. Those that two files hold come twice. */
  public void read(Consumer<Rows> saved, Consumer<Loss> losses) {
    for (SlabFile file : files) {
      long lostRows = file.rows();
      ScannedRows rows = scan(file, _ -> {});
      while (next(rows) instanceof Rows some) {
        lostRows -= some.size();
        saved.accept(some);
      }
      if (lostRows > 0) {
        losses.accept(
            new Loss(
                file.source.name() + " has damaged pages, or needs a file that has", lostRows));
      }
    }
  }

  /** A way to each file's rows, which throws at any damage. */
  public List<Supplier<Iterator<Rows>>> cursors() {
    Consumer<DamagedFileException> fail =
        damage -> {
          throw damage;
        };
    return files.stream().<Supplier<Iterator<Rows>>>map(file -> () -> scan(file, fail)).toList();
  }

  private ScannedRows scan(SlabFile file, Consumer<DamagedFileException> onDamage) {
    SlabVersion version = StoredSlab.apart(new SlabFiles(withEarlierParts(file))).version();
    return new ScannedRows(
        new SlabScan(version, file.bounds(), 1, HotShape.MOST_SCAN_ROWS, onDamage));
  }

  private static @Nullable Rows next(ScannedRows rows) {
    try {
      return DamagedFileException.<@Nullable Rows>whileMapped(
          () -> rows.hasNext() ? rows.next() : null);
    } catch (DamagedFileException _) {
      // Nothing of a file can be read without its directory.
      return null;
    }
  }

  /**
   * The files whose ids a part may name. Across a missing one, only a manifest can vouch that an
   * earlier part is from the same replica.
   */
  private List<SlabFile> withEarlierParts(SlabFile last) {
    var chain = new ArrayList<>(List.of(last));
    for (List<SlabFile> slab : SlabFile.bySlab(files)) {
      for (SlabFile file : slab.reversed()) {
        SlabOutline first = chain.getFirst().outline;
        if (first.follows(file.outline)
            || (vouched
                && file.slabMillis() == first.slabMillis()
                && file.outline.endBin() < first.firstBin())) {
          chain.addFirst(file);
        }
      }
    }
    return chain;
  }
}
