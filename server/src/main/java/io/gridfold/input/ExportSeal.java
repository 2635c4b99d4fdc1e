package io.gridfold.input;

import io.gridfold.input.row.Parsed;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Lets an import tell a whole export from a part, in any format and with no mark in the text. An
 * export promises no order, so the order of some rows can say four things:
 *
 * <ul>
 *   <li>The opening rows rise by their hashes, as those of one other file in 479 million do. That
 *       says that this is an export.
 *   <li>The naming rows after them rise by hashes that are seeded with the export's last row. That
 *       says where it ends.
 *   <li>The closing rows, before that last one, rise by hashes that are seeded with the sum of all
 *       rows' hashes. That says that none was changed. A short export has fewer of them.
 *   <li>If it has tags, as many rows before those rise by hashes that are seeded with a sum over
 *       the tags' texts. That says that no tag was changed. An export of 0.5.0 lacks these.
 * </ul>
 *
 * An export with too few rows to name its last seeds the opening rows' hashes with its number of
 * rows. One with fewer than the opening rows has only closing rows. Files keep theirs, so the hash
 * and the counts must never change.
 */
public final class ExportSeal {
  /** So many rows show that an input is an export. */
  public static final int OPENING_ROWS = 12;

  private static final int NAMING_ROWS = 16;

  /** More naming rows are written than read, so that a filter may take some out. */
  public static final int SEALING_ROWS = OPENING_ROWS + NAMING_ROWS + 4;

  private static final int CLOSING_ROWS = 12;

  private ExportSeal() {}

  /** Puts an export's rows in order. One thread uses it at a time. */
  static final class Writer {
    private final List<Rows> waiting = new ArrayList<>();
    private Rows last = Rows.NONE;
    private Rows closing = Rows.NONE;
    private long sum;
    private final TagSum tagSum;
    private final int heldRows;

    Writer(Tags tags) {
      tagSum = new TagSum(tags);
      heldRows = tags.isEmpty() ? CLOSING_ROWS : 2 * CLOSING_ROWS;
    }

    /** The rows to send now, which may be none. */
    Rows next(Rows page) {
      if (page.size() == 0) {
        return page;
      }
      for (int row = 0; row < page.size(); row++) {
        long hash = hash(page, row);
        sum += hash;
        tagSum.add(hash, page.tag(row));
      }
      var ordered = new RowsBuilder(page.size() + SEALING_ROWS);
      if (last.size() > 0) {
        boolean isLong = page.size() >= heldRows;
        ordered.add(closing, 0, isLong ? closing.size() : 0);
        addAllButClosing(ordered, isLong ? page : Rows.join(List.of(closing, page)), 0);
        return ordered.build();
      }
      waiting.add(page);
      Rows rows = Rows.join(waiting);
      if (rows.size() <= SEALING_ROWS) {
        return Rows.NONE;
      }
      waiting.clear();
      last = rows.slice(SEALING_ROWS, SEALING_ROWS + 1);
      addRising(ordered, rows, 0, OPENING_ROWS, 0);
      addRising(ordered, rows, OPENING_ROWS, SEALING_ROWS, hash(last, 0));
      addAllButClosing(ordered, rows, SEALING_ROWS + 1);
      return ordered.build();
    }

    private void addAllButClosing(RowsBuilder ordered, Rows rows, int from) {
      int until = Math.max(from, rows.size() - heldRows);
      ordered.add(rows, from, until);
      closing = rows.slice(until, rows.size());
    }

    /** The rows that end the export. */
    Rows end() {
      var ordered = new RowsBuilder(SEALING_ROWS);
      if (last.size() == 0) {
        Rows rows = Rows.join(waiting);
        int opening = rows.size() < OPENING_ROWS ? 0 : OPENING_ROWS;
        addRising(ordered, rows, 0, opening, rows.size());
        addAllButClosing(ordered, rows, opening);
      }
      int forTags = Math.max(0, closing.size() - CLOSING_ROWS);
      addRising(ordered, closing, 0, forTags, tagSum.sum);
      addRising(ordered, closing, forTags, closing.size(), sum);
      ordered.add(last, 0, last.size());
      return ordered.build();
    }

    private static void addRising(RowsBuilder into, Rows rows, int from, int until, long seed) {
      IntStream.range(from, until)
          .boxed()
          .sorted(Comparator.comparingLong(row -> mix(seed, hash(rows, row))))
          .forEach(row -> into.add(rows, row));
    }
  }

  /**
   * Sums up which row has which tags. It goes by their texts, since codes differ between datasets.
   */
  private static final class TagSum {
    long sum;
    private final Tags tags;

    /** For each tag, a hash of each choice, which for null is 0. */
    private final long[][] hashes;

    TagSum(Tags tags) {
      this.tags = tags;
      hashes = tags.list().stream().map(TagSum::hashesOf).toArray(long[][]::new);
    }

    private static long[] hashesOf(Tag tag) {
      long[] hashes = new long[tag.choices()];
      for (int choice = 1; choice < hashes.length; choice++) {
        hashes[choice] =
            (tag.key() + ":" + tag.text(choice)).chars().asLongStream().reduce(0, ExportSeal::mix);
      }
      return hashes;
    }

    void add(long rowHash, int code) {
      for (int tag = 0; tag < hashes.length && code != Parsed.BAD_TAGS; tag++) {
        long hash = hashes[tag][tags.choice(code, tag)];
        sum += hash == 0 ? 0 : mix(rowHash, hash);
      }
    }
  }

  /** Follows the rows of an export, or of several that are joined. One thread uses it. */
  public static final class Reader {
    private final int leadRows;
    private final long[] latest = new long[OPENING_ROWS];

    /** A row in front may rise with the opening rows by chance, so there may be several. */
    private final List<Opened> open = new ArrayList<>();

    /** The rows since the last header or export, and the most with which an opening may end. */
    private long size;

    private long searchUntil;
    private boolean broken;
    private boolean endsByCount;
    private boolean endsByName;
    private boolean hasOpened;
    private long rowsSeen;
    private long rowsOfFirst = -1;

    /** For an input in which an export begins only at the start, a header or another's end. */
    public Reader() {
      this(false);
    }

    /**
     * Prepares for an input.
     *
     * @param lacksHeaders whether an export too small for a seal may stand unseen before another
     */
    public Reader(boolean lacksHeaders) {
      leadRows = lacksHeaders ? OPENING_ROWS - 1 : 0;
      restart();
    }

    public void add(Rows rows) {
      add(rows, 0, rows.size());
    }

    public void add(Rows rows, int from, int until) {
      for (int row = from; row < until && (!open.isEmpty() || size < searchUntil); row++) {
        add(hash(rows, row));
      }
    }

    /** Takes a further header, which ends what is above it. */
    public void addHeader() {
      broken |= !open.isEmpty();
      endsByName = false;
      endsByCount = false;
      restart();
    }

    /** Whether an export has begun, and its last row has not come. */
    public boolean isOpen() {
      return broken || !open.isEmpty();
    }

    /**
     * Whether the latest row ended an export that does not name it, and so may have lost digits.
     */
    public boolean endsByCount() {
      return endsByCount;
    }

    /** Whether the latest row ended an export that names its five fields, though not its tags. */
    public boolean endsByName() {
      return endsByName;
    }

    private void add(long hash) {
      rowsSeen++;
      size++;
      for (Opened export : open) {
        export.add(hash);
      }
      if (size <= searchUntil) {
        System.arraycopy(latest, 1, latest, 0, OPENING_ROWS - 1);
        latest[OPENING_ROWS - 1] = hash;
        tryToOpen();
      }
      endsByName = false;
      endsByCount = false;
      for (Opened export : open) {
        if (export.ended) {
          endsByCount = export.count > 0;
          endsByName = !endsByCount;
          rowsOfFirst = rowsOfFirst < 0 ? rowsSeen : rowsOfFirst;
          restart();
          return;
        }
      }
    }

    private void tryToOpen() {
      // Other files may repeat a row.
      if (size >= OPENING_ROWS && Arrays.stream(latest).distinct().count() == OPENING_ROWS) {
        IntStream.concat(IntStream.of(0), IntStream.rangeClosed(OPENING_ROWS, SEALING_ROWS))
            .filter(seed -> rise(latest, seed))
            .findFirst()
            .ifPresent(count -> {
              open.add(new Opened(count));
              hasOpened = true;
              searchUntil = size + OPENING_ROWS - 1;
            });
      }
    }

    private void restart() {
      open.clear();
      size = 0;
      searchUntil = (long) OPENING_ROWS + leadRows;
    }
  }

  /** An export whose opening rows have passed. */
  private static final class Opened {
    /** How many rows it has, or 0 if it names its last. */
    final int count;

    boolean ended;
    private final long[] naming = new long[NAMING_ROWS];
    private int size;

    Opened(int count) {
      this.count = count;
      ended = count == OPENING_ROWS;
    }

    void add(long hash) {
      if (count > 0) {
        ended = OPENING_ROWS + ++size == count;
      } else if (size < NAMING_ROWS) {
        naming[size++] = hash;
      } else {
        ended = rise(naming, hash);
      }
    }
  }

  /** Tells whether one file's rows are as an export left them. One thread uses it. */
  public static final class Check {
    private final Reader reader = new Reader();
    private final long[] latest = new long[2 * CLOSING_ROWS + 1];
    private final TagSum tagSum;
    private long size;
    private long sum;

    public Check(Tags tags) {
      tagSum = new TagSum(tags);
    }

    public void add(Rows rows) {
      reader.add(rows);
      for (int row = 0; row < rows.size(); row++) {
        long hash = hash(rows, row);
        latest[(int) (size++ % latest.length)] = hash;
        sum += hash;
        tagSum.add(hash, rows.tag(row));
      }
    }

    /** If not, it is an export from before 0.4.1, a tiny one, or one whose first rows changed. */
    public boolean opensAsExport() {
      return reader.hasOpened;
    }

    /** Of the five fields. */
    public boolean isUnchanged() {
      if (size >= OPENING_ROWS && reader.rowsOfFirst != size) {
        return false;
      }
      boolean named = size > SEALING_ROWS;
      long until = named ? size - 1 : size;
      long first = named ? SEALING_ROWS : size < OPENING_ROWS ? 0 : OPENING_ROWS;
      return rises(Math.max(first, until - CLOSING_ROWS), until, sum);
    }

    /**
     * Whether a change may leave its few rows in order, or their order does not vouch for its tags.
     */
    public boolean mayMissChange() {
      if (tagSum.tags.isEmpty()) {
        return size > 0 && size <= SEALING_ROWS + CLOSING_ROWS;
      }
      long from = size - latest.length;
      return size > 0 && (from < SEALING_ROWS || !rises(from, from + CLOSING_ROWS, tagSum.sum));
    }

    private boolean rises(long from, long until, long seed) {
      return LongStream.range(from + 1, until)
          .allMatch(row -> rank(row - 1, seed) <= rank(row, seed));
    }

    private long rank(long row, long seed) {
      return mix(seed, latest[(int) (row % latest.length)]);
    }
  }

  private static boolean rise(long[] hashes, long seed) {
    int at = 1;
    while (at < hashes.length && mix(seed, hashes[at - 1]) <= mix(seed, hashes[at])) {
      at++;
    }
    return at == hashes.length;
  }

  private static long hash(Rows rows, int row) {
    long hash = 0;
    for (int at = rows.sensorOffsets()[row]; at < rows.sensorOffsets()[row + 1]; at++) {
      hash = 257 * hash + Byte.toUnsignedInt(rows.sensorBytes()[at]) + 1;
    }
    hash = mix(mix(mix(0, hash), rows.timeMillis()[row]), rows.valueE6()[row]);
    return mix(mix(hash, rows.latE7()[row]), rows.lonE7()[row]);
  }

  private static long mix(long seed, long value) {
    long mixed = seed ^ value;
    for (int round = 0; round < 3; round++) {
      mixed = (mixed ^ (mixed >>> 32)) * 0x9e3779b97f4a7c15L;
    }
    return mixed;
  }
}
