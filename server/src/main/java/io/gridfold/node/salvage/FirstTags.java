package io.gridfold.node.salvage;

import io.gridfold.cell.repeat.LowestTags;
import io.gridfold.intake.Chunk;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the buffered rows of one salvaged dataset the tags that the cluster gave their readings,
 * since a restore keeps whichever copy comes first. A tile's tags are final. Among buffered rows
 * the earliest cut's win, and within it the lowest.
 *
 * <p>A buffer that exceeds the memory is divided by hash, and each piece reads it again, with the
 * tiles whose times meet its own.
 */
final class FirstTags {
  /** Rows on disk, which can be read more than once. */
  interface Source {
    void read(Consumer<Rows> into);
  }

  /** What the index adds to a row's own bytes. */
  private static final int INDEX_BYTES = 32;

  private static final ChunkKey TOGETHER = new ChunkKey(0, 0);

  /** Chunks whose cut is known share a turn. Others go by their keys, which grow with time. */
  private record Order(long cut, ChunkKey key) {}

  private record Stored(Source rows, LongSummaryStatistics times) {}

  private final Tags tags;
  private final @Nullable StoredLedger ledger;
  private final Map<ChunkKey, Long> cuts = new HashMap<>();
  private final List<Stored> tiles = new ArrayList<>();
  private final Map<Order, List<Source>> turns =
      new TreeMap<>(
          Comparator.comparingLong(Order::cut)
              .thenComparingInt(order -> order.key.stream())
              .thenComparingLong(order -> order.key.index()));
  private long bufferedBytes;

  FirstTags(Tags tags, @Nullable StoredLedger ledger) {
    this.tags = tags;
    this.ledger = ledger;
    if (ledger != null) {
      for (var cut : ledger.cuts().after(0)) {
        cut.chunks().forEach(chunk -> cuts.put(chunk.key(), cut.number()));
      }
    }
  }

  /** Notes a tile, and returns what must be shown its rows. */
  Consumer<Rows> addTile(Source again) {
    var tile = new Stored(again, new LongSummaryStatistics());
    tiles.add(tile);
    return rows -> tile.times.combine(timesOf(rows));
  }

  void addChunk(ChunkKey key, Stream<Rows> parts, Source again) {
    bufferedBytes +=
        parts.mapToLong(rows -> rows.heapBytes() + (long) INDEX_BYTES * rows.size()).sum();
    turns.computeIfAbsent(orderOf(key), _ -> new ArrayList<>()).add(again);
  }

  /** A chunk that the ledger does not list was trimmed, or came later, or never counted. */
  private Order orderOf(ChunkKey key) {
    if (cuts.get(key) instanceof Long cut) {
      return new Order(cut, TOGETHER);
    }
    return ledger != null && key.index() < ledger.cuts().progress(key.stream()).trimmed()
        ? new Order(ledger.map().header().trim(), key)
        : new Order(Long.MAX_VALUE, key);
  }

  /** Hands over each buffered reading once, and holds about so many bytes of them at a time. */
  void read(long pieceBytes, Consumer<Rows> saved) {
    int pieces = Math.toIntExact(Math.ceilDiv(bufferedBytes, pieceBytes));
    for (int piece = 0; piece < pieces; piece++) {
      var first = new LowestTags(tags, piece, pieces, 0);
      var times = new LongSummaryStatistics();
      Consumer<Rows> add = first::add;
      for (List<Source> turn : turns.values()) {
        turn.forEach(chunk -> chunk.read(add.andThen(rows -> times.combine(timesOf(rows)))));
        first.endCut();
      }
      for (Stored tile : tiles) {
        if (tile.times.getMin() <= times.getMax() && times.getMin() <= tile.times.getMax()) {
          tile.rows.read(first::adopt);
        }
      }
      first.batches(Chunk.PART_ROWS).forEach(saved);
    }
  }

  private static LongSummaryStatistics timesOf(Rows rows) {
    return Arrays.stream(rows.timeMillis(), 0, rows.size()).summaryStatistics();
  }
}
