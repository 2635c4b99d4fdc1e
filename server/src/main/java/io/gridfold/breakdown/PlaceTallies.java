package io.gridfold.breakdown;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tallies of some tiles, from which many windows are added up. Each sensor's id is looked up
 * once for all of them. One thread uses it at a time.
 */
public final class PlaceTallies {
  final List<TileTallies> tiles;
  private final SensorSums sums;

  /** Without last readings, it stays empty for a single tile. */
  final DistinctSensors sensors = new DistinctSensors();

  /** By tile and by its code, a number that a sensor has in all of them. */
  private int @Nullable [][] numbers;

  public PlaceTallies(List<TileTallies> tiles) {
    this(tiles, false);
  }

  PlaceTallies(List<TileTallies> tiles, boolean withLast) {
    this.tiles = tiles;
    sums = new SensorSums(withLast);
  }

  /** An entry for each sensor in a range of buckets. The next call uses them again. */
  SensorSums sensorsIn(int fromBucket, int untilBucket) {
    if (numbers == null) {
      numbers = tiles.stream().map(this::number).toArray(int[][]::new);
    }
    sums.clear();
    for (int index = 0; index < tiles.size(); index++) {
      TileTallies tile = tiles.get(index);
      int end = tile.first(tile.sensorsAt, tile.idsAt, sums.width, untilBucket);
      int first = tile.first(tile.sensorsAt, end, sums.width, fromBucket);
      for (int at = first; at < end; at += sums.width) {
        sums.merge(0, numbers[index][SensorSums.sensor(tile.words, at)], tile.words, at);
      }
    }
    return sums;
  }

  /** A tile's own codes are distinct already. */
  private int[] number(TileTallies tile) {
    int[] codes = IntStream.range(0, tile.sensors()).toArray();
    if (tiles.size() > 1 || sums.withLast) {
      sensors.number(tile, codes, codes.length);
    }
    return codes;
  }
}
