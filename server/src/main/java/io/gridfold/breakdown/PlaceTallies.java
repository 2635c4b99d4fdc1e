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

  /** By tile and by its code, a number that a sensor has in all of them. */
  private int @Nullable [][] numbers;

  public PlaceTallies(List<TileTallies> tiles) {
    this.tiles = tiles;
  }

  int[] sensorNumbers(int tile) {
    if (numbers == null) {
      var sensors = new DistinctSensors();
      numbers = tiles.stream().map(one -> number(one, sensors)).toArray(int[][]::new);
    }
    return numbers[tile];
  }

  private static int[] number(TileTallies tile, DistinctSensors sensors) {
    int[] codes = IntStream.range(0, tile.sensors()).toArray();
    sensors.number(tile, codes, 0, codes.length);
    return codes;
  }
}
