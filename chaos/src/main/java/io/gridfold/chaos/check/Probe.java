package io.gridfold.chaos.check;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Tags;
import io.gridfold.chaos.history.Event.Read;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Part.Summary;
import io.gridfold.chaos.history.Piece;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Tally;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A box and a span of time, with what a node said that it holds.
 *
 * @param settled the oracle's tally of the batches that were certain before answers were compared
 */
record Probe(
    Box box, @Nullable Narrowing narrowing, long fromMs, long toMs, Summary got, Tally settled) {
  /** One probe for each window, patch of a piece, or each cell of a grid, the empty ones too. */
  static List<Probe> of(Read read, long horizonMs) {
    Query query = read.query();
    if (query.kind() != Query.Kind.GRID) {
      List<Box> patches =
          query.piece() instanceof Piece piece
              ? Piece.patches(read.call().cut()).stream().map(piece::box).toList()
              : List.of();
      return read.parts().stream()
          .map(part ->
              new Probe(
                  patches.isEmpty() ? query.box() : patches.get(part.cell()),
                  query.narrowing(),
                  Math.max(part.fromMs(), horizonMs),
                  part.toMs(),
                  part.summary(),
                  new Tally()))
          .toList();
    }
    List<Probe> probes = new ArrayList<>();
    Box box = query.box();
    for (int row = 0; row < query.rows(); row++) {
      for (int col = 0; col < query.cols(); col++) {
        int cell = probes.size();
        Summary got =
            read.parts().stream()
                .filter(part -> part.cell() == cell)
                .map(Part::summary)
                .findAny()
                .orElse(Summary.EMPTY);
        Box inner =
            new Box(
                line(box.westE7(), box.eastE7(), col, query.cols()),
                line(box.southE7(), box.northE7(), row, query.rows()),
                line(box.westE7(), box.eastE7(), col + 1, query.cols()) - 1,
                line(box.southE7(), box.northE7(), row + 1, query.rows()) - 1);
        // A cell narrower than one unit holds nothing. Its edges are reversed, but it crosses
        // nothing.
        long toMs = inner.crosses() ? 0 : query.toMs();
        probes.add(
            new Probe(
                inner,
                query.narrowing(),
                Math.max(query.fromMs(), horizonMs),
                toMs,
                got,
                new Tally()));
      }
    }
    return probes;
  }

  /** The first position of cell {@code index}. The last cell includes the outer edge. */
  private static int line(int low, int high, int index, int cells) {
    return index == cells
        ? high + 1
        : (int) (low + Math.ceilDiv(((long) high - low) * index, (long) cells));
  }

  boolean contains(long sensor, int lonE7, int latE7, long timeMs, long valueE6, Tags tags) {
    return box.contains(lonE7, latE7)
        && timeMs >= fromMs
        && timeMs < toMs
        && (narrowing == null || narrowing.keeps(sensor, lonE7, latE7, valueE6, tags));
  }
}
