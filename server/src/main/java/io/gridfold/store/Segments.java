package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.hot.RunIndex;
import io.gridfold.reading.Box;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A version's files, and as a list its segments, with their times side by side. A tile has over a
 * hundred, and a search that looked at each one's own bounds would wait for memory as often. The
 * list is immutable. Its files stay readable while it is held, and any thread may hold it.
 */
final class Segments extends AbstractList<Segment> {
  final long rows;

  /** The rows in the files that are no segments. */
  final long otherRows;

  /** The size of all the files. */
  final long bytes;

  /** Its segments' rows are all earlier than this. */
  final long endMillis;

  final List<TileFile> files;
  private final @Nullable HeadFile head;

  private final List<Segment> all;
  private final long[] fromMillis;
  private final long[] untilMillis;
  private int holders;
  private Hold onFiles = Hold.NONE;

  Segments(List<? extends TileFile> files) {
    this(files, Set.of());
  }

  /** Some runs are among its files, but not in the list. */
  Segments(List<? extends TileFile> files, Set<Run> hidden) {
    this.files = List.copyOf(files);
    all = ofKind(files, Segment.class).filter(one -> !hidden.contains(one.run())).toList();
    head = ofKind(files, HeadFile.class).findAny().orElse(null);
    rows = all.stream().mapToLong(one -> one.run().rows()).sum();
    otherRows =
        files.stream().filter(file -> !(file instanceof Segment)).mapToLong(TileFile::rows).sum();
    bytes = files.stream().mapToLong(one -> one.file().bytes()).sum();
    fromMillis = all.stream().mapToLong(one -> one.run().bounds().fromMillis()).toArray();
    untilMillis = all.stream().mapToLong(one -> one.run().bounds().untilMillis()).toArray();
    endMillis = Arrays.stream(untilMillis).max().orElse(0);
  }

  private static <T> Stream<T> ofKind(List<? extends TileFile> files, Class<T> kind) {
    return files.stream().filter(kind::isInstance).map(kind::cast);
  }

  @Nullable HeadFile head() {
    return head;
  }

  /** Throws {@link OutdatedException} if one of its files is gone. */
  synchronized Hold hold() {
    if (holders == 0) {
      onFiles =
          Hold.ofAll(files.stream().<Supplier<Hold>>map(file -> file.mapped()::hold).toList());
    }
    holders++;
    return this::release;
  }

  private synchronized void release() {
    if (--holders == 0) {
      onFiles.close();
    }
  }

  /** Runs work that reads its files. */
  <T extends @Nullable Object> T read(Supplier<T> work) {
    try (var _ = hold()) {
      return DamagedFileException.whileMapped(work);
    }
  }

  /** The runs whose times overlap a box's. */
  List<RunIndex> during(Box box) {
    var runs = new ArrayList<RunIndex>();
    for (int i = 0; i < fromMillis.length; i++) {
      if (fromMillis[i] < box.untilMillis() && untilMillis[i] > box.fromMillis()) {
        runs.add(all.get(i).index());
      }
    }
    return runs;
  }

  /** Leaves out the first segments, for as long as they end by a time. */
  List<Segment> reaching(long timeMillis) {
    int first = 0;
    while (first < untilMillis.length && untilMillis[first] <= timeMillis) {
      first++;
    }
    return all.subList(first, all.size());
  }

  @Override
  public Segment get(int index) {
    return all.get(index);
  }

  @Override
  public int size() {
    return all.size();
  }
}
