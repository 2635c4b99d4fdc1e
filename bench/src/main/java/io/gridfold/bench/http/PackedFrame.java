package io.gridfold.bench.http;

import io.gridfold.bench.oracle.Answer;
import io.gridfold.bench.oracle.Totals;
import io.gridfold.bench.workload.Query;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Reads a packed frame of pieces. A reply of another form throws. */
final class PackedFrame {
  private PackedFrame() {}

  static long cut(byte[] body) {
    return number(ByteBuffer.wrap(body));
  }

  /** Every cell of one piece, the empty ones too, row by row from the south-west. */
  static List<Answer.Window> cells(byte[] body, int piece) {
    var in = ByteBuffer.wrap(body);
    number(in);
    long from = number(in);
    long to = number(in) - 1;
    var cells = new Answer.Window[Query.GRID_SIDE * Query.GRID_SIDE];
    for (int read = 0; read <= piece; read++) {
      Arrays.fill(cells, new Answer.Window(from, to, Totals.EMPTY));
      long left = number(in);
      long unit = Math.powExact(10L, 6 - (int) number(in));
      for (int at = -1; left > 0; left--) {
        at += 1 + (int) number(in);
        long count = number(in);
        long zigzag = number(in);
        long min = unit * ((zigzag >>> 1) ^ -(zigzag & 1));
        long max = min + unit * number(in);
        long sum = count * min + unit * number(in);
        cells[at] = new Answer.Window(from, to, new Totals(count, sum, min, max));
      }
    }
    return List.of(cells);
  }

  private static long number(ByteBuffer in) {
    byte next = in.get();
    return next >= 0 ? next : Math.addExact(next & 0x7F, Math.multiplyExact(number(in), 128));
  }
}
