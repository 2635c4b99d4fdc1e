package io.gridfold.chaos.load;

import static io.gridfold.chaos.history.Piece.SIDE;
import static io.gridfold.chaos.load.Replies.require;

import io.gridfold.chaos.history.Part.Summary;
import io.gridfold.chaos.history.Piece;
import io.gridfold.chaos.history.Query;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A reply of {@code pieces}, in exact numbers. Reading throws at what the API does not allow. */
record Frame(long cut, long fromMs, long toMs, List<Summary[]> pieces) {
  static Frame ofJson(byte[] body, List<Piece> asked) {
    JsonNode reply = Api.JSON.readTree(body);
    List<Summary[]> pieces = new ArrayList<>();
    for (JsonNode piece : reply.required("pieces")) {
      var named =
          new Piece(
              reply.required("level").intValue(),
              piece.required("x").intValue(),
              piece.required("y").intValue());
      require(named.equals(asked.get(pieces.size())), named);
      Summary[] cells = blank();
      for (JsonNode cell : piece.required("cells")) {
        int col = cell.required("col").intValue();
        int at = cell.required("row").intValue() * SIDE + col;
        require(col >= 0 && col < SIDE && cells[at].count() == 0, cell);
        cells[at] = Replies.summary(cell);
        require(cells[at].count() > 0, cell);
      }
      pieces.add(cells);
    }
    require(pieces.size() == asked.size(), asked);
    JsonNode to = reply.required("to");
    return new Frame(
        reply.required("cut").longValue(),
        Replies.millis(reply.required("from").stringValue()),
        to.isNull() ? Query.OPEN : Replies.millis(to.stringValue()),
        pieces);
  }

  static Frame ofPacked(byte[] body, List<Piece> asked) {
    ByteBuffer in = ByteBuffer.wrap(body);
    long cut = next(in).longValueExact();
    long fromMs = next(in).longValueExact();
    long end = next(in).longValueExact();
    List<Summary[]> pieces = asked.stream().map(_ -> unpack(in)).toList();
    require(!in.hasRemaining(), in);
    return new Frame(cut, fromMs, end == 0 ? Query.OPEN : end - 1, pieces);
  }

  private static Summary[] unpack(ByteBuffer in) {
    Summary[] cells = blank();
    int filled = next(in).intValueExact();
    BigInteger unitE6 = BigInteger.TEN.pow(6 - next(in).intValueExact());
    for (int at = -1; filled > 0; filled--) {
      at += 1 + next(in).intValueExact();
      BigInteger count = next(in);
      require(count.signum() > 0, in);
      BigInteger folded = next(in);
      BigInteger min = folded.testBit(0) ? folded.shiftRight(1).not() : folded.shiftRight(1);
      BigInteger max = next(in).add(min);
      BigInteger sum = next(in).add(min.multiply(count));
      cells[at] =
          new Summary(
              count.longValueExact(),
              sum.multiply(unitE6),
              min.multiply(unitE6).longValueExact(),
              max.multiply(unitE6).longValueExact(),
              0);
    }
    return cells;
  }

  private static BigInteger next(ByteBuffer in) {
    byte low = in.get();
    BigInteger bits = BigInteger.valueOf(low & 0x7F);
    return low >= 0 ? bits : next(in).shiftLeft(7).or(bits);
  }

  private static Summary[] blank() {
    Summary[] cells = new Summary[SIDE * SIDE];
    Arrays.fill(cells, Summary.EMPTY);
    return cells;
  }
}
