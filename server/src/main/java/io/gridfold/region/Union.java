package io.gridfold.region;

import io.gridfold.env.Turn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.index.hprtree.HPRtree;

/** What any of several figures holds. An R-tree finds those near a cell. */
final class Union implements Figure {
  private final HPRtree pieces = new HPRtree();
  private final Extent bounds;

  private Union(List<Figure> figures) {
    figures.forEach(figure -> pieces.insert(figure.bounds().envelope(), figure));
    pieces.build();
    bounds = figures.stream().map(Figure::bounds).reduce(Extent::union).orElseThrow();
  }

  static Figure of(List<Figure> figures) {
    return figures.size() == 1 ? figures.getFirst() : new Union(figures);
  }

  @Override
  public Extent bounds() {
    return bounds;
  }

  @Override
  public Overlap overlap(Extent cell) {
    Overlap most = Overlap.NONE;
    for (Figure piece : near(cell)) {
      Turn.giveWay();
      Overlap overlap = piece.overlap(cell);
      if (overlap == Overlap.ALL) {
        return overlap;
      }
      most = overlap == Overlap.SOME ? overlap : most;
    }
    return most;
  }

  @Override
  public void keepWithin(Extent cell, Points points, long[] mask) {
    long[] missed = Arrays.copyOf(mask, points.strips());
    long[] held = new long[missed.length];
    for (Figure piece : near(cell)) {
      Turn.giveWay();
      System.arraycopy(missed, 0, held, 0, held.length);
      piece.keep(cell, points, held);
      drop(held, missed);
    }
    drop(missed, mask);
  }

  static void drop(long[] rows, long[] mask) {
    for (int strip = 0; strip < rows.length; strip++) {
      mask[strip] &= ~rows[strip];
    }
  }

  private List<Figure> near(Extent cell) {
    var near = new ArrayList<Figure>();
    pieces.query(cell.envelope(), piece -> near.add((Figure) piece));
    return near;
  }
}
