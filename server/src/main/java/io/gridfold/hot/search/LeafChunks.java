package io.gridfold.hot.search;

import io.gridfold.env.Turn;
import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.Slab;
import io.gridfold.reading.SensorNames;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import io.gridfold.walk.Walk;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of leaves that a walk must read. They wait until there are many, so that their memory is
 * fetched together. One thread uses it at a time.
 */
public final class LeafChunks {
  private static final int MOST = 32;
  private static final int LINES_AT_ONCE = 384;

  /** A row's time is known only as far as the spans go. */
  private final class LeafChunk extends SlabChunk {
    private int leaf;
    private int leafInCell;
    private int firstRank;

    LeafChunk(ShortNumbers shorts) {
      super(shorts);
    }

    @Override
    protected void markBelow(int column, long limit, long[] marks) {
      if (column == Column.TIME) {
        Marks.setFirst(ranks.beforeTime(limit, leafInCell) - firstRank, rows(), marks);
      } else {
        super.markBelow(column, limit, marks);
      }
    }

    @Override
    public SensorNames readSensors(int[] codes) {
      LeafCodes own = Objects.requireNonNull(sensors);
      own.read(leaf, firstRank + firstRow(), rows() - firstRow(), codes, firstRow());
      return own;
    }

    @Override
    public long[] read(int column) {
      if (column != Column.TIME) {
        return super.read(column);
      }
      long[] times = buffer(column);
      for (int span = 0, from = 0, until; span < spans.size; span++, from = until) {
        until = Math.clamp(ranks.before(span + 1, leafInCell) - firstRank, from, rows());
        Arrays.fill(times, from, until, spans.edges[span]);
      }
      return times;
    }
  }

  private final SlabSpans spans;
  private final LeafRanks ranks;
  private final CacheLines lines = new CacheLines();
  private final LeafChunk[] chunks = new LeafChunk[MOST];
  private int size;
  private @Nullable LeafCodes sensors;

  LeafChunks(SlabSpans spans, LeafRanks ranks) {
    this.spans = spans;
    this.ranks = ranks;
    var shorts = new ShortNumbers();
    Arrays.setAll(chunks, _ -> new LeafChunk(shorts));
  }

  /** Says what the next leaves' addresses refer to. */
  void read(Space next) {
    lines.read(next);
    for (LeafChunk chunk : chunks) {
      chunk.space = next;
    }
  }

  /** Says what gives the next leaves' sensors, if the walk reads those. */
  public void useSensors(@Nullable LeafCodes next) {
    if (sensors != null) {
      sensors.end();
    }
    sensors = next;
  }

  /** Forgets whatever an abandoned walk has left. */
  void clear() {
    size = 0;

    lines.clear();
  }

  /** Takes the rows in the wanted spans of one of the cell's leaves, which has stayed open. */
  void add(Walk walk, Slab slab, int leaf, Cell judged) {
    ranks.of(slab, leaf / Slab.CELL_LEAVES);
    int leafInCell = leaf % Slab.CELL_LEAVES;
    for (int first = 0, end; first < spans.size; first = end + 1) {
      end = spans.endOfRun(first);
      int until = ranks.before(end, leafInCell);
      for (int from = ranks.before(first, leafInCell);
          from < until;
          from += SlabChunk.MOST_OPENED) {
        LeafChunk chunk = chunks[size++];
        chunk.leaf = leaf;
        chunk.leafInCell = leafInCell;
        chunk.firstRank = SlabChunk.aligned(from);
        chunk.open(slab, leaf, from, Math.min(until, from + SlabChunk.MOST_OPENED));
        walk.narrow(judged, spans.edges[first], spans.edges[end], chunk);
        chunk.want(walk.columnsOf(chunk), lines);
        if (size == MOST || lines.size() >= LINES_AT_ONCE) {
          scan(walk);
        }
      }
    }
  }

  /** Gives the walk those that wait. */
  void scan(Walk walk) {
    lines.fetch();
    for (int i = 0; i < size; i++) {
      walk.scan(chunks[i]);
    }
    size = 0;
    Turn.giveWay();
  }
}
