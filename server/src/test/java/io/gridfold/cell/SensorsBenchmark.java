package io.gridfold.cell;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Times the numbering of sensors as a node does it at four times the usual load: twelve tables take
 * turns, and none fits a cache. Its argument is the number of sensors in each.
 */
final class SensorsBenchmark {
  private static final int TILES = 12;
  private static final int ID_BYTES = 17;
  private static final int ROWS_A_TURN = 24_000;

  private SensorsBenchmark() {}

  public static void main(String[] arguments) {
    int sensors = Integer.parseInt(arguments[0]);
    var random = new SplittableRandom(1);
    byte[] ids = new byte[sensors * ID_BYTES];
    for (int i = 0; i < sensors; i++) {
      byte[] id = "WVW%014d".formatted(i * 7_919L).getBytes(StandardCharsets.US_ASCII);
      System.arraycopy(id, 0, ids, i * ID_BYTES, ID_BYTES);
    }
    var tables = new SensorTable[TILES];
    Arrays.setAll(tables, _ -> new SensorTable());
    int[] order = IntStream.range(0, sensors).toArray();
    for (int round = 0; round < 10; round++) {
      boolean shuffled = round >= 4;
      for (int i = sensors - 1; shuffled && i > 0; i--) {
        int other = random.nextInt(i + 1);
        int kept = order[i];
        order[i] = order[other];
        order[other] = kept;
      }
      System.out.printf(
          "%s: %.0f ns a row%n", shuffled ? "shuffled" : "in order", time(tables, ids, order));
    }
  }

  private static double time(SensorTable[] tables, byte[] ids, int[] order) {
    byte[] text = new byte[ROWS_A_TURN * ID_BYTES];
    int[] starts = IntStream.rangeClosed(0, ROWS_A_TURN).map(i -> i * ID_BYTES).toArray();
    int[] listed = new int[SensorTable.BATCH];
    long nanos = 0;
    for (int first = 0; first < order.length; first += ROWS_A_TURN) {
      int rows = Math.min(ROWS_A_TURN, order.length - first);
      for (int i = 0; i < rows; i++) {
        System.arraycopy(ids, order[first + i] * ID_BYTES, text, i * ID_BYTES, ID_BYTES);
      }
      long began = System.nanoTime();
      for (SensorTable table : tables) {
        for (int from = 0; from < rows; from += listed.length) {
          int base = from;
          Arrays.setAll(listed, i -> base + i);
          var _ = table.number(text, starts, listed, Math.min(rows - from, listed.length));
        }
      }
      nanos += System.nanoTime() - began;
    }
    return (double) nanos / TILES / order.length;
  }
}
