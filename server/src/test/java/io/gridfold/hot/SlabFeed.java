package io.gridfold.hot;

import io.gridfold.hot.stored.SlabRig;
import io.gridfold.hot.stored.SlabRig.Row;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Rows for one slab: tiny, large and degenerate. */
public enum SlabFeed {
  ONE_ROW(1, 1, 4, 6),
  MOSTLY_EMPTY_BINS(20, 128, 4, 7),
  CARS(6_000, 21, 10, 7),
  MANY_CARS(90_000, 19, 14, 9),
  CROWD(9_000, 18, 6, 8),
  ONE_POINT(45_000, 3, 8, 6),
  ONE_POINT_AND_INSTANT(9_000, 1, 4, 7),
  TWO_POINTS_WITH_WIDE_VALUES(70_000, 2, 4, 6),
  WIDE_VALUES(4_000, 11, 9, 7),
  LONG_NEW_IDS(4_000, 11, 9, 7),
  EDGES_OF_THE_WORLD(4_000, 11, 9, 6),
  TAGS_THAT_COME_AND_GO(6_000, 24, 7, 7),
  TAGGED_CARS(30_000, 43, 8, 8),
  TAGGED_FINE_VALUES_ON_ONE_POINT(40_000, 17, 5, 7);

  private static final long GREATEST_E6 = 999_999_999_999_999_999L;

  private final int size;
  private final int bins;
  private final int binBits;
  private final int depth;

  SlabFeed(int size, int bins, int binBits, int depth) {
    this.size = size;
    this.bins = bins;
    this.binBits = binBits;
    this.depth = depth;
  }

  public SlabRig rig(Random random) {
    return new SlabRig(rows(random), binBits, depth);
  }

  public List<Row> rows(Random random) {
    return IntStream.range(0, size).mapToObj(i -> row(i, random)).distinct().toList();
  }

  private Row row(int i, Random random) {
    int car = random.nextInt(1 + size / 30);
    int millis = i == 0 ? 0 : random.nextInt(bins << binBits);
    String id = "cär-" + car;
    long time = SlabRig.START + millis;
    int lon = car * 7_919 % 1_009 * 3_000 + car % 10 * millis - 1_500_000;
    int lat = car * 104_729 % 997 * 2_000 + (car % 10 == 0 ? 0 : random.nextInt(300));
    long value = car % 10 == 0 ? 0 : random.nextInt(900) * 100_000L;
    return switch (this) {
      case CROWD -> new Row(id, time, random.nextInt(40_000), random.nextInt(40_000), value + i, 0);
      case ONE_POINT -> new Row(id, time, 7, -7, value, 0);
      case TWO_POINTS_WITH_WIDE_VALUES ->
          new Row(id, time, i > 60_000 ? 8 : 7, -7, value << 32 | i, 0);
      case ONE_POINT_AND_INSTANT -> new Row("s" + i, SlabRig.START, 7, -7, 5, 0);
      case WIDE_VALUES ->
          new Row(id, time, lon, lat, random.nextLong(-GREATEST_E6, GREATEST_E6), 0);
      case LONG_NEW_IDS ->
          new Row("%064d".formatted(i), time, lon, lat, random.nextLong(1L << 40), 0);
      case EDGES_OF_THE_WORLD ->
          new Row(
              id,
              time,
              (car % 3 - 1) * (1_800_000_000 - i % 2),
              (i % 3 - 1) * (900_000_000 - car % 2),
              -value,
              0);
      case TAGS_THAT_COME_AND_GO -> {
        int bits = (millis >> binBits) % 21 - 4;
        yield new Row(
            id, time, lon, lat, value, bits <= 0 ? 0 : (car * 7_919 + millis) % (1 << bits));
      }
      case TAGGED_CARS -> new Row(id, time, lon, lat, value, 1 + random.nextInt(2_047));
      case TAGGED_FINE_VALUES_ON_ONE_POINT ->
          new Row(id, time, i % 9 == 0 ? lon : 7, -7, value + i, 1 + random.nextInt(65_535));
      default -> new Row(id, time, lon, lat, value, 0);
    };
  }
}
