package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** A stream's chunks from one index up to another. */
public record ChunkRun(
    @JsonProperty("stream") int stream,
    @JsonProperty("from") long from,
    @JsonProperty("until") long until) {

  /** The fewest runs that hold these indexes, which ascend. */
  public static List<ChunkRun> of(int stream, LongStream indexes) {
    var runs = new ArrayList<ChunkRun>();
    indexes.forEach(index -> {
      boolean goesOn = !runs.isEmpty() && runs.getLast().until == index;
      runs.add(new ChunkRun(stream, goesOn ? runs.removeLast().from : index, index + 1));
    });
    return runs;
  }

  public static boolean anyHas(List<ChunkRun> runs, ChunkKey key) {
    for (ChunkRun run : runs) {
      if (run.stream == key.stream() && key.index() >= run.from && key.index() < run.until) {
        return true;
      }
    }
    return false;
  }
}
