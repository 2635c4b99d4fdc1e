package io.gridfold.walk;

import io.gridfold.kernel.TagSet;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.Where;
import io.gridfold.region.Digest;
import io.gridfold.region.Extent;
import io.gridfold.region.Overlap;
import io.gridfold.region.Points;
import io.gridfold.region.Region;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges cells and rows for a question, and gives the key under which any cache keeps what it has
 * found. A row must meet all its conditions, and then counts in each of its places: each region, or
 * with no regions one place that covers everything. A region may have a condition of its own as
 * well. Any thread may use it.
 */
public final class RowFilter {
  public static final RowFilter NONE = new RowFilter(List.of(), List.of());

  private final Region[] regions;
  private final Condition[] conditions;

  /** By place, and empty if none has one. */
  private final @Nullable Condition[] ownConditions;

  /** The places that have one, as a mask. No cell is taken whole for them. */
  final long conditioned;

  private final int conditionColumns;
  private final RowFilter anywhere;

  /** Threads that race work out the same. */
  private @Nullable Digest key;

  private final @Nullable Digest[] ownDigests;

  private @Nullable QuickFilter quick;

  public RowFilter(List<Region> regions, List<Condition> conditions) {
    this(regions, conditions, List.of());
  }

  private RowFilter(List<Region> regions, List<Condition> conditions, List<Where> wheresOfRegions) {
    this.regions = regions.toArray(Region[]::new);
    this.conditions = conditions.toArray(Condition[]::new);
    int columns = 0;
    for (Condition condition : conditions) {
      columns |= condition.columns();
    }
    ownConditions = new Condition[wheresOfRegions.size()];
    ownDigests = new Digest[ownConditions.length];
    long places = 0;
    for (int place = 0; place < ownConditions.length; place++) {
      if (!wheresOfRegions.get(place).equals(Where.ALL)) {
        var own = new TagCondition(wheresOfRegions.get(place));
        ownConditions[place] = own;
        columns |= own.columns();
        places |= 1L << place;
      }
    }
    conditioned = places;
    conditionColumns = columns;
    anywhere = regions.isEmpty() ? this : new RowFilter(List.of(), conditions);
  }

  /** The pattern names every field, so a new one does not compile until it is handled here. */
  public static RowFilter of(@Nullable Selection selection) {
    return switch (selection) {
      case null -> NONE;
      case Selection(
              List<Region> regions,
              long minE6,
              long maxE6,
              Where where,
              List<Where> wheresOfRegions,
              SensorSet sensors) -> {
        var values = new ValueRange(minE6, maxE6);
        var conditions = new ArrayList<Condition>(2);
        if (!values.equals(ValueRange.ALL)) {
          conditions.add(values);
        }
        if (!where.equals(Where.ALL)) {
          conditions.add(new TagCondition(where));
        }
        if (sensors != null) {
          conditions.add(new SensorCondition(sensors));
        }
        yield new RowFilter(regions, conditions, wheresOfRegions);
      }
    };
  }

  public boolean takesAll() {
    return regions.length == 0 && conditions.length == 0;
  }

  /** Its conditions without its regions. */
  public RowFilter anywhere() {
    return anywhere;
  }

  /** Null unless it asks for a range of values, for some tags or for both, and for no more. */
  public @Nullable QuickFilter quick() {
    if (quick == null && regions.length == 0 && conditions.length > 0) {
      quick = newQuick();
    }
    return quick;
  }

  private @Nullable QuickFilter newQuick() {
    ValueRange values = ValueRange.ALL;
    TagSet tags = TagSet.ALL;
    for (Condition condition : conditions) {
      if (condition instanceof ValueRange range && values.equals(ValueRange.ALL)) {
        values = range;
      } else if (condition instanceof TagCondition some && tags.hasAll()) {
        tags = some.passing;
      } else {
        return null;
      }
    }
    return new QuickFilter(values, tags, key());
  }

  /** Null unless it takes only the rows of these. */
  public @Nullable SensorSet sensors() {
    for (Condition condition : conditions) {
      if (condition instanceof SensorCondition(SensorSet chosen)) {
        return chosen;
      }
    }
    return null;
  }

  public int places() {
    return Math.max(1, regions.length);
  }

  /** The places that may hold some of an extent, as a mask. */
  long placesNear(Extent extent) {
    long places = regions.length == 0 ? 1 : 0;
    for (int place = 0; place < regions.length; place++) {
      places |= regions[place].bounds().overlaps(extent) ? 1L << place : 0;
    }
    return places;
  }

  /** The set of {@link Column}s that its conditions read. */
  int conditionColumns() {
    return conditionColumns;
  }

  /** Whether any row of a cell might count. */
  public boolean mayTake(Cell cell) {
    long all = -1L >>> -places();
    judge(cell, all, all);
    return cell.open != 0;
  }

  /** Gives a cell those of its parent's places that it meets, and those that may cross it. */
  void judge(Cell cell, long open, long crossing) {
    long met = judgeConditions(cell) ? open : 0;
    long crossed = regions.length == 0 ? 0 : met & crossing;
    if (crossed != 0) {
      Extent extent = cell.extent();
      for (long rest = crossed; rest != 0; rest &= rest - 1) {
        Overlap overlap = regions[Long.numberOfTrailingZeros(rest)].overlap(extent);
        met ^= overlap == Overlap.NONE ? Long.lowestOneBit(rest) : 0;
        crossed ^= overlap == Overlap.SOME ? 0 : Long.lowestOneBit(rest);
      }
    }
    cell.open = met;
    cell.crossing = crossed;
  }

  /** Notes whether all of a cell's rows meet the conditions, and returns whether any might. */
  boolean judgeConditions(Cell cell) {
    cell.matches = true;
    for (Condition condition : conditions) {
      Overlap overlap = condition.judge(cell);
      cell.matches &= overlap == Overlap.ALL;
      if (overlap == Overlap.NONE) {
        return false;
      }
    }
    return true;
  }

  /** Unmarks the rows that fail a condition. */
  void keepMatching(RowChunk chunk, long[] marks) {
    for (Condition condition : conditions) {
      condition.keep(chunk, marks);
    }
  }

  /** Unmarks the rows that fail a place's own condition. */
  void keepMatchingIn(int place, RowChunk chunk, long[] marks) {
    if (ownCondition(place) instanceof Condition own && Marks.any(marks, chunk.rows())) {
      own.keep(chunk, marks);
    }
  }

  private @Nullable Condition ownCondition(int place) {
    return conditioned == 0 ? null : ownConditions[place];
  }

  private Digest digestOf(int place) {
    Digest region = regions[place].digest();
    if (!(ownCondition(place) instanceof Condition own)) {
      return region;
    }
    Digest known = ownDigests[place];
    if (known == null) {
      long[] its = own.words();
      long[] words = Arrays.copyOf(its, its.length + 2);
      words[its.length] = region.high();
      words[its.length + 1] = region.low();
      known = Digest.of(words);
      ownDigests[place] = known;
    }
    return known;
  }

  /** Unmarks the rows outside a region. The marked ones all lie within some bounds. */
  void keepInPlace(int place, Extent bounds, Points points, long[] marks) {
    regions[place].keep(bounds, points, marks);
  }

  /** Shortens a list of rows to those that count in its first place, and returns their number. */
  public int keep(Rows rows, int[] listed, int count) {
    if (takesAll() || count == 0) {
      return count;
    }
    int kept = ChunkScan.get().keep(this, rows, listed, Math.min(count, RowChunk.MOST_ROWS));
    for (int from = RowChunk.MOST_ROWS; from < count; from += RowChunk.MOST_ROWS) {
      int[] chunk = Arrays.copyOfRange(listed, from, Math.min(count, from + RowChunk.MOST_ROWS));
      int more = ChunkScan.get().keep(this, rows, chunk, chunk.length);
      System.arraycopy(chunk, 0, listed, kept, more);
      kept += more;
    }
    return kept;
  }

  /** The numbers of the rows that it takes. */
  public int[] select(Rows rows) {
    int[] listed = IntStream.range(0, rows.size()).toArray();
    return takesAll() ? listed : Arrays.copyOf(listed, keep(rows, listed, listed.length));
  }

  /** Equal for filters with equal regions and conditions, and for no others. */
  public Digest key() {
    Digest known = key;
    if (known == null) {
      LongStream.Builder words = LongStream.builder().add(regions.length);
      for (int place = 0; place < regions.length; place++) {
        Digest digest = digestOf(place);
        words.add(digest.high()).add(digest.low());
      }
      for (Condition condition : conditions) {
        long[] own = condition.words();
        words.add(condition.getClass().getName().hashCode()).add(own.length);
        Arrays.stream(own).forEach(words);
      }
      known = Digest.of(words.build().toArray());
      key = known;
    }
    return known;
  }

  /** A key for each place by itself, within an extent. With no filter, that is the four edges. */
  Digest[] keysWithin(Extent extent) {
    long lons = (long) extent.west() << 32 | Integer.toUnsignedLong(extent.east());
    long lats = (long) extent.south() << 32 | Integer.toUnsignedLong(extent.north());
    if (takesAll()) {
      return new Digest[] {new Digest(lons, lats)};
    }
    Digest shared = Digest.of(lons, lats, anywhere.key().high(), anywhere.key().low());
    var keys = new Digest[places()];
    Arrays.setAll(keys, place -> regions.length == 0 ? shared : shared.with(digestOf(place)));
    return keys;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowFilter filter && key().equals(filter.key());
  }

  @Override
  public int hashCode() {
    return key().hashCode();
  }
}
