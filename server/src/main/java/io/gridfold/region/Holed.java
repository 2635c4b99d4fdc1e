package io.gridfold.region;

import java.util.Arrays;

/** A polygon with holes, whose rings leave out their own edges. */
record Holed(Figure shell, Figure holes) implements Figure {
  @Override
  public Extent bounds() {
    return shell.bounds();
  }

  @Override
  public Overlap overlap(Extent cell) {
    Overlap whole = shell.overlap(cell);
    if (whole == Overlap.NONE) {
      return whole;
    }
    return switch (holes.overlap(cell)) {
      case NONE -> whole;
      case SOME -> Overlap.SOME;
      case ALL -> Overlap.NONE;
    };
  }

  @Override
  public void keepWithin(Extent cell, Points points, long[] mask) {
    shell.keepWithin(cell, points, mask);
    long[] fallen = Arrays.copyOf(mask, points.strips());
    holes.keep(cell, points, fallen);
    Union.drop(fallen, mask);
  }
}
