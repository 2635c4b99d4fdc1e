package io.gridfold.region;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.env.Turn;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Where no tree of bounds can prune, a test of rows can still be broken off. */
class TangledRegionsTest {
  private static final int SIDE_E7 = 100_000_000;
  private static final Extent CELL = new Extent(0, 0, SIDE_E7, SIDE_E7);

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource(names = {"SHELL", "LINE"})
  void withinOneRowOfManyCorners(Stroke.Kind kind) {
    assertIsBrokenOff(Region.of(List.of(tangle(kind, 50_000))), 1);
  }

  @Test
  void betweenPieces() {
    var triangles = Stream.generate(() -> tangle(Stroke.Kind.SHELL, 3)).limit(2_000).toList();
    assertIsBrokenOff(Region.of(triangles), 64);
  }

  @Test
  void betweenRowsThatNeedTheExactTest() {
    assertIsBrokenOff(Region.of(List.of(tangle(Stroke.Kind.LINE, 20))), 1_024);
  }

  private Stroke tangle(Stroke.Kind kind, int corners) {
    return new Stroke(kind, 0.01, random.longs(2L * corners, 0, SIDE_E7).toArray());
  }

  private void assertIsBrokenOff(Region region, int rows) {
    var points = new Points(rows);
    points.setRows(rows);
    Arrays.setAll(points.lonsE7, _ -> SIDE_E7 / 4 + random.nextInt(SIDE_E7 / 2));
    Arrays.setAll(points.latsE7, _ -> SIDE_E7 / 4 + random.nextInt(SIDE_E7 / 2));
    long[] mask = new long[points.strips()];
    Arrays.fill(mask, rows == 1 ? 1 : -1);
    int[] looks = {0};
    assertFalse(Turn.runUntil(() -> ++looks[0] > 20, () -> region.keep(CELL, points, mask)));
  }
}
