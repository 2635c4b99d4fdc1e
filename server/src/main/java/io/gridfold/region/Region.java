package io.gridfold.region;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The union of some polygons, circles and corridors. It travels as one array of numbers, and is
 * prepared for testing on first use. It never changes, and any thread may use it.
 */
public final class Region {
  /**
   * The most heap that a corner takes once it is prepared, and that a ring or line does besides.
   */
  public static final int HEAP_BYTES_A_CORNER = 130;

  public static final int HEAP_BYTES_A_STROKE = 700;

  private static final int HEAD_WORDS = 3;

  /** For each stroke: its kind, its metres' bits, how many numbers follow, and those. */
  private final long[] words;

  private volatile @Nullable Extent bounds;
  private volatile @Nullable Figure figure;
  private volatile @Nullable Digest digest;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Region(long[] words) {
    this.words = words;
  }

  /** There is one stroke at least, and the first is not a hole. */
  public static Region of(List<Stroke> strokes) {
    int length = 0;
    for (Stroke stroke : strokes) {
      length += HEAD_WORDS + stroke.cornersE7().length;
    }
    long[] words = new long[length];
    int at = 0;
    for (Stroke stroke : strokes) {
      long[] corners = stroke.cornersE7();
      words[at++] = Stroke.KINDS.indexOf(stroke.kind());
      words[at++] = Double.doubleToLongBits(stroke.metres());
      words[at++] = corners.length;
      System.arraycopy(corners, 0, words, at, corners.length);
      at += corners.length;
    }
    return new Region(words);
  }

  /** The whole region. Nobody changes the array. */
  @JsonValue
  public long[] words() {
    return words;
  }

  public List<Stroke> strokes() {
    var strokes = new ArrayList<Stroke>(1);
    for (int at = 0; at < words.length; at += HEAD_WORDS + (int) words[at + 2]) {
      int from = at + HEAD_WORDS;
      strokes.add(
          new Stroke(
              Stroke.KINDS.get((int) words[at]),
              Double.longBitsToDouble(words[at + 1]),
              Arrays.copyOfRange(words, from, from + (int) words[at + 2])));
    }
    return strokes;
  }

  /** About how much heap it takes once it is prepared. */
  public long heapBytes() {
    return strokes().stream().mapToLong(Stroke::heapBytes).sum();
  }

  /** It holds nothing outside this, which has all longitudes if it crosses the antimeridian. */
  public Extent bounds() {
    Extent known = bounds;
    if (known == null) {
      for (Stroke stroke : strokes()) {
        if (stroke.kind() != Stroke.Kind.HOLE) {
          known = known == null ? stroke.bounds() : known.union(stroke.bounds());
        }
      }
      bounds = Objects.requireNonNull(known);
    }
    return known;
  }

  /** Equal for equal regions, and for no others. */
  public Digest digest() {
    Digest known = digest;
    if (known == null) {
      known = Digest.of(words);
      digest = known;
    }
    return known;
  }

  public Overlap overlap(Extent cell) {
    Extent own = bounds();
    if (!own.overlaps(cell)) {
      return Overlap.NONE;
    }
    // A road lies within many cells, and surveying each would tell nothing.
    return cell.contains(own) && !cell.equals(own) ? Overlap.SOME : figure().overlap(cell);
  }

  /** Drops the masked rows that it does not hold. They all lie in the cell. */
  public void keep(Extent cell, Points points, long[] mask) {
    figure().keep(cell, points, mask);
  }

  private Figure figure() {
    Figure known = figure;
    return known != null ? known : prepareOnce();
  }

  /** Searches of several tiles begin together, and a large region takes much memory. */
  private synchronized Figure prepareOnce() {
    Figure known = figure;
    if (known == null) {
      known = prepare(strokes());
      figure = known;
    }
    return known;
  }

  private static Figure prepare(List<Stroke> strokes) {
    var pieces = new ArrayList<Figure>();
    for (int at = 0, next; at < strokes.size(); at = next) {
      next = at + 1;
      while (next < strokes.size() && strokes.get(next).kind() == Stroke.Kind.HOLE) {
        next++;
      }
      Stroke stroke = strokes.get(at);
      if (stroke.kind() == Stroke.Kind.LINE) {
        pieces.add(new Corridor(stroke));
      } else {
        addPolygon(stroke, strokes.subList(at + 1, next), pieces);
      }
    }
    return Union.of(pieces);
  }

  /** Each ring wraps by itself, so a hole may be written in another turn than its shell. */
  private static void addPolygon(Stroke shell, List<Stroke> holes, List<Figure> pieces) {
    var gaps = new ArrayList<Figure>();
    for (Stroke hole : holes) {
      forEachTurn(hole, shift -> gaps.add(new Ring(hole, shift, false)));
    }
    Figure gap = gaps.isEmpty() ? null : Union.of(gaps);
    forEachTurn(
        shell,
        shift -> {
          var ring = new Ring(shell, shift, true);
          pieces.add(gap == null ? ring : new Holed(ring, gap));
        });
  }

  /** Gives the shift for each turn of the world that a ring reaches into. */
  private static void forEachTurn(Stroke ring, LongConsumer shifts) {
    long last = Extent.turns(ring.east());
    for (long turn = Extent.turns(ring.west()); turn <= last; turn++) {
      shifts.accept(turn * Extent.TURN);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Region region && Arrays.equals(words, region.words);
  }

  @Override
  public int hashCode() {
    return digest().hashCode();
  }

  @Override
  public String toString() {
    return "Region" + Arrays.toString(words);
  }
}
