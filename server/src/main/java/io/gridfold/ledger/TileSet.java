package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Some tile ids. The tiles of a layer are numbered in a row, so the set is kept as runs.
 *
 * @param runs pairs of a first id and the id after the last, ascending
 */
public record TileSet(@JsonProperty("runs") int[] runs) {
  public static TileSet of(BitSet ids) {
    var runs = IntStream.builder();
    for (int from = ids.nextSetBit(0); from >= 0; ) {
      int until = ids.nextClearBit(from);
      runs.add(from).add(until);
      from = ids.nextSetBit(until);
    }
    return new TileSet(runs.build().toArray());
  }

  public void addTo(BitSet ids) {
    for (int i = 0; i < runs.length; i += 2) {
      ids.set(runs[i], runs[i + 1]);
    }
  }

  public boolean contains(int id) {
    int at = Arrays.binarySearch(runs, id);
    return (at >= 0 ? at : -at - 2) % 2 == 0;
  }

  public void forEach(IntConsumer action) {
    for (int i = 0; i < runs.length; i += 2) {
      for (int id = runs[i]; id < runs[i + 1]; id++) {
        action.accept(id);
      }
    }
  }
}
