package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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

  /** Visits those of the ids that are among these, at a cost that the others do not add to. */
  public void forEachIn(BitSet among, IntConsumer action) {
    int id = runs.length == 0 ? -1 : among.nextSetBit(runs[0]);
    for (int i = 0; i < runs.length && id >= 0; i += 2) {
      id = id < runs[i] ? among.nextSetBit(runs[i]) : id;
      for (; id >= 0 && id < runs[i + 1]; id = among.nextSetBit(id + 1)) {
        action.accept(id);
      }
    }
  }

  /** Visits each id of any of the sets once. */
  public static void forEachOfAny(List<TileSet> sets, IntConsumer action) {
    int least = Integer.MAX_VALUE;
    for (TileSet set : sets) {
      least = set.runs.length > 0 ? Math.min(least, set.runs[0]) : least;
    }
    var any = new BitSet();
    for (TileSet set : sets) {
      for (int i = 0; i < set.runs.length; i += 2) {
        any.set(set.runs[i] - least, set.runs[i + 1] - least);
      }
    }
    for (int id = any.nextSetBit(0); id >= 0; id = any.nextSetBit(id + 1)) {
      action.accept(least + id);
    }
  }
}
