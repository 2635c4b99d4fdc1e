package io.gridfold.region;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The quick tests of cells and rows agree with plain geometry, and with each other. */
class RegionTest {
  private static final int HALF = Extent.HALF_TURN;
  private static final int POLE = Extent.POLE;

  /** Where the positions of one trial gather. */
  enum Spread {
    CITY(134_000_000, 525_000_000),
    NULL_ISLAND(0, 0),
    ANTIMERIDIAN(HALF, -170_000_000),
    ANTIMERIDIAN_FROM_THE_EAST(-HALF, 660_000_000),
    NORTH_POLE(HALF / 3, POLE),
    SOUTH_POLE(HALF, -POLE);

    final long lon;
    final long lat;

    Spread(long lon, long lat) {
      this.lon = lon;
      this.lat = lat;
    }
  }

  @Property(tries = 900, shrinking = ShrinkingMode.OFF)
  void cellsAndRowsAgreeWithGeometry(@ForAll Spread spread, @ForAll long seed) {
    var random = new Random(seed + spread.lat);
    // On a coarse lattice many positions lie exactly on edges.
    long step = 1L << random.nextInt(29);
    boolean polar = Math.abs(spread.lat) == POLE && random.nextBoolean();
    Supplier<long[]> positions =
        () ->
            new long[] {
              spread.lon + random.nextInt(-6, 7) * (polar ? HALF / 6 : step),
              Math.clamp(spread.lat + random.nextInt(-6, 7) * step, -POLE, POLE)
            };
    Region region = new RandomRegions(random, positions).next();
    for (int cell = 0; cell < 12; cell++) {
      long[] middle = positions.get();
      long[] corners = region.strokes().getFirst().cornersE7();
      if (random.nextBoolean()) {
        middle = nearTheEdge(region, middle, Arrays.copyOf(corners, 2));
      }
      long side =
          cell % 3 == 0 ? 6 * step : 1L << random.nextInt(Long.numberOfTrailingZeros(step) + 2);
      verify(region, scatter(middle, side, cell % 3 == 0 ? step : 1, random));
    }
  }

  /** Halves the way between two positions towards where the side changes. */
  private static long[] nearTheEdge(Region region, long[] one, long[] other) {
    boolean inside = Geometry.holds(region, wrap(one[0]), (int) one[1]);
    long[] near = one;
    long[] far = other;
    for (int halving = 0; halving < 32; halving++) {
      long[] middle = {(near[0] + far[0]) / 2, (near[1] + far[1]) / 2};
      if (Geometry.holds(region, wrap(middle[0]), (int) middle[1]) == inside) {
        near = middle;
      } else {
        far = middle;
      }
    }
    return near;
  }

  private static int wrap(long lon) {
    return (int) (lon - Extent.turns(lon) * Extent.TURN);
  }

  private static int[][] scatter(long[] middle, long side, long step, Random random) {
    int[][] rows = new int[random.nextInt(1, 90)][];
    long steps = side / step;
    for (int row = 0; row < rows.length; row++) {
      int lon = wrap(middle[0] + random.nextLong(-steps, steps + 1) * step);
      long lat = middle[1] + random.nextLong(-steps, steps + 1) * step;
      boolean flip = Math.abs(lon) == HALF && random.nextBoolean();
      rows[row] = new int[] {flip ? -lon : lon, Math.clamp(lat, -POLE, POLE)};
    }
    return rows;
  }

  private static void verify(Region region, int[]... rows) {
    var points = new Points(rows.length);
    points.setRows(rows.length);
    long[] mask = new long[points.strips()];
    Extent cell = Extent.of(rows[0][0], rows[0][1]);
    for (int row = 0; row < rows.length; row++) {
      points.lonsE7[row] = rows[row][0];
      points.latsE7[row] = rows[row][1];
      cell = cell.union(Extent.of(rows[row][0], rows[row][1]));
      mask[row / 64] |= 1L << row;
    }
    region.keep(cell, points, mask);
    Overlap overlap = region.overlap(cell);
    for (int row = 0; row < rows.length; row++) {
      int[] at = rows[row];
      boolean held = Geometry.holds(region, at[0], at[1]);
      Supplier<String> where = () -> Arrays.toString(at) + " in " + region;
      assertEquals(held, (mask[row / 64] >>> row & 1) == 1, where);
      assertTrue(overlap != (held ? Overlap.NONE : Overlap.ALL), where);
    }
  }

  @Property(tries = 60, shrinking = ShrinkingMode.OFF)
  void aCircleIsTrueToACentimetreNearItsAntipode(@ForAll long seed) {
    var random = new Random(seed);
    long[] centre = {random.nextInt(HALF), random.nextInt(-POLE, POLE)};
    int side = 1 << random.nextInt(12);
    double metres = Math.PI * 6_371_008.8 - random.nextDouble(-0.002, 0.01) * side;
    Region circle = Region.of(List.of(new Stroke(Stroke.Kind.LINE, metres, centre)));
    verify(circle, scatter(new long[] {centre[0] - HALF, -centre[1]}, side, 1, random));
  }

  @Property(tries = 4, shrinking = ShrinkingMode.OFF)
  void aScribbleHasTooManyEdgesForTheQuickTest(@ForAll long seed) {
    var random = new Random(seed);
    long[] corners = random.longs(2400, -1000, 1000).toArray();
    int[][] rows = scatter(new long[2], 1100, 1, random);
    verify(Region.of(List.of(new Stroke(Stroke.Kind.SHELL, 0, corners))), rows);
    verify(Region.of(List.of(new Stroke(Stroke.Kind.LINE, 0.02, corners))), rows);
  }

  @Example
  void cellsWellInsideAndOutsideNeedNoScan() {
    var frame =
        new Stroke(Stroke.Kind.SHELL, 0, new long[] {0, 0, 90_000, 0, 90_000, 90_000, 0, 90_000});
    var hole =
        new Stroke(
            Stroke.Kind.HOLE, 0, new long[] {10_000, 10_000, 50_000, 10_000, 10_000, 50_000});
    var circle = new Stroke(Stroke.Kind.LINE, 100, new long[] {200_000, 0});
    var road = new Stroke(Stroke.Kind.LINE, 50, new long[] {0, 200_000, 900_000, 900_000});
    Region region = Region.of(List.of(frame, hole, circle, road));
    assertEquals(Overlap.ALL, region.overlap(new Extent(40_000, 40_000, 80_000, 80_000)));
    assertEquals(Overlap.NONE, region.overlap(new Extent(11_000, 11_000, 20_000, 20_000)));
    assertEquals(Overlap.ALL, region.overlap(new Extent(195_000, -5_000, 205_000, 5_000)));
    assertEquals(Overlap.NONE, region.overlap(new Extent(207_000, 7_000, 209_000, 9_000)));
    assertEquals(Overlap.ALL, region.overlap(new Extent(449_000, 549_000, 451_000, 551_000)));
    assertEquals(Overlap.NONE, region.overlap(new Extent(500_000, 200_000, 900_000, 500_000)));
  }

  @Example
  void theTwoSidesOfTheAntimeridianStayDistinct() {
    Region upTo = triangle(HALF - 10, HALF);
    assertTrue(Geometry.holds(upTo, HALF, 0));
    assertFalse(Geometry.holds(upTo, -HALF, 0));
    Region across = triangle(HALF, HALF + 10L);
    assertTrue(Geometry.holds(across, HALF, 0) && Geometry.holds(across, -HALF, 0));
    for (Region region :
        List.of(upTo, across, triangle(-HALF - 10L, -HALF), triangle(3L * HALF - 1, 3L * HALF))) {
      verify(region, new int[] {HALF, 0}, new int[] {-HALF, 0});
    }
  }

  @Example
  void aHoleCountsInWhicheverTurnItIsWritten() {
    for (long[] wests : new long[][] {{170, -176}, {170, 184}, {-190, 184}, {182, -176}}) {
      Region region =
          Region.of(
              List.of(
                  square(Stroke.Kind.SHELL, wests[0], 20), square(Stroke.Kind.HOLE, wests[1], 2)));
      assertEquals(Overlap.NONE, region.overlap(Extent.of(-1_750_000_000, 0)));
      assertEquals(Overlap.ALL, region.overlap(Extent.of(-1_720_000_000, 0)));
      verify(region, new int[] {-1_750_000_000, 0}, new int[] {-1_720_000_000, 0});
    }
  }

  private static Stroke square(Stroke.Kind kind, long west, long side) {
    long[] degrees = {
      west, -side / 2, west + side, -side / 2, west + side, side / 2, west, side / 2
    };
    return new Stroke(kind, 0, Arrays.stream(degrees).map(d -> d * 10_000_000).toArray());
  }

  @Example
  void aRegionCrossesTheWire() {
    Region region = triangle(-5, 5);
    assertEquals(region, Wire.decode(Wire.encode(region), Region.class));
  }

  private static Region triangle(long west, long east) {
    return Region.of(
        List.of(new Stroke(Stroke.Kind.SHELL, 0, new long[] {west, 0, east, 0, east, 9})));
  }
}
