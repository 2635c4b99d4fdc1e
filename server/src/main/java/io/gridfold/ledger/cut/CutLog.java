package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.Change;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.ledger.map.TileSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The cuts since the trim point, the earlier chunks that some {@link TileHold} keeps, and what they
 * add up to for each stream and tile.
 */
public final class CutLog {
  /** The chunks that one cut added. */
  public record Cut(
      @JsonProperty("number") long number,
      @JsonProperty("at") long atMillis,
      @JsonProperty("chunks") List<ChunkRef> chunks) {}

  /**
   * A stream's chunks from {@code trimmed} up to {@code length} are in the buffer, and those that
   * are kept.
   */
  public record Progress(
      @JsonProperty("stream") int stream,
      @JsonProperty("trimmed") long trimmed,
      @JsonProperty("length") long length) {}

  record Touch(
      @JsonProperty("tile") int tile,
      @JsonProperty("last") long last,
      @JsonProperty("trimmed") long trimmed) {}

  /**
   * The log in a snapshot.
   *
   * @param tiles those that are lately touched. Before 0.5.0 it had all, and there were no pages
   */
  record Image(
      @JsonProperty("cuts") List<Cut> cuts,
      @JsonProperty("streams") List<Progress> streams,
      @JsonProperty("tiles") List<Touch> tiles,
      @JsonProperty("trimmed") List<TileCuts.Page> trimmed) {
    static final Image EMPTY = new Image(List.of(), List.of(), List.of(), List.of());

    Image {
      trimmed = Objects.requireNonNullElse(trimmed, List.of());
    }
  }

  private final List<Cut> cuts = new ArrayList<>();
  private final Map<Integer, Progress> progress = new TreeMap<>();
  private final Map<Integer, SortedSet<Long>> kept = new HashMap<>();

  /** Lacks the tiles whose last touch is their trimmed one. */
  private final Long2LongHashMap lastTouch = new Long2LongHashMap(TileCuts.NONE);

  private final TileCuts trimmedTouch;
  private final Long2LongHashMap streamBytes = new Long2LongHashMap(0);
  private long bufferBytes;

  CutLog(Image image) {
    trimmedTouch = new TileCuts(image.trimmed);
    cuts.addAll(image.cuts);
    cuts.forEach(cut -> cut.chunks.forEach(chunk -> count(chunk, 1)));
    image.streams.forEach(stream -> progress.put(stream.stream, stream));
    cuts.stream()
        .flatMap(cut -> cut.chunks.stream().map(ChunkRef::key))
        .filter(key -> key.index() < progress(key.stream()).trimmed)
        .forEach(this::keep);
    for (Touch touch : image.tiles) {
      lastTouch.put(touch.tile, touch.last);
      trimmedTouch.set(touch.tile, touch.trimmed);
    }
  }

  /** The retained cuts after this one that added chunks. Valid until the next entry. */
  public List<Cut> after(long cut) {
    int at =
        Collections.binarySearch(
            cuts, new Cut(cut, 0, List.of()), Comparator.comparingLong(Cut::number));
    return cuts.subList(at >= 0 ? at + 1 : -at - 1, cuts.size());
  }

  public Progress progress(int stream) {
    Progress known = progress.get(stream);
    return known != null ? known : new Progress(stream, 0, 0);
  }

  /** The indexes of a stream's chunks that a trim has passed over. */
  public SortedSet<Long> kept(int stream) {
    return kept.getOrDefault(stream, Collections.emptySortedSet());
  }

  /** The last cut that touched the tile, or 0. */
  public long lastTouch(int tile) {
    long cut = lastTouch.get(tile);
    return cut != TileCuts.NONE ? cut : trimmedTouch(tile);
  }

  /**
   * The tiles that cuts have touched since their trim point, and perhaps some more, in no order.
   */
  public IntStream latelyTouched() {
    return lastTouch.keySet().stream().mapToInt(Long::intValue);
  }

  /** The last trimmed cut that touched the tile, or 0. A replica that lacks it must copy a peer. */
  public long trimmedTouch(int tile) {
    return Math.max(0, trimmedTouch.get(tile));
  }

  /** The size of one copy of the buffer. */
  public long bufferBytes() {
    return bufferBytes;
  }

  /** The size of each node's share of the buffer. */
  public Map<NodeId, Long> shareBytes(ClusterMap map) {
    var shares = new HashMap<NodeId, Long>();
    for (StreamInfo stream : map.streams()) {
      stream
          .replicas()
          .forEach(node -> shares.merge(node, streamBytes.get(stream.id()), Long::sum));
    }
    return shares;
  }

  /** Takes the chunks that come next in open streams, and ignores the rest. */
  void append(long number, Entry entry, ClusterMap map) {
    var accepted = new ArrayList<ChunkRef>(entry.chunks().size());
    for (ChunkRef report : entry.chunks()) {
      StreamInfo stream = map.stream(report.key().stream());
      Progress before = progress(report.key().stream());
      if (stream != null && stream.open() && report.key().index() == before.length) {
        ChunkRef chunk = report.knowingTilesBelow(map.header().nextIds().tile());
        progress.put(stream.id(), new Progress(stream.id(), before.trimmed, before.length + 1));

        count(chunk, 1);
        accepted.add(chunk);
      }
    }
    if (!accepted.isEmpty()) {
      cuts.add(new Cut(number, entry.atMillis(), List.copyOf(accepted)));
      forEachTile(
          cuts.getLast(),
          tile -> {
            if (exists(tile)) {
              lastTouch.put(tile, number);
            }
          });
    }
  }

  private boolean exists(int tile) {
    return lastTouch.containsKey(tile) || trimmedTouch.get(tile) != TileCuts.NONE;
  }

  void apply(Change change, Change.Header before) {
    for (Tile tile : change.tiles()) {
      if (!exists(tile.id())) {
        trimmedTouch.set(tile.id(), 0);
      }
    }
    for (int tile : change.removedTiles()) {
      lastTouch.remove(tile);
      trimmedTouch.set(tile, TileCuts.NONE);
    }
    Change.Header header = change.header();
    header.gaps().accepted().stream()
        .filter(acceptance -> acceptance.cut() == change.cut())
        .flatMap(acceptance -> acceptance.tiles().stream())
        .filter(hold -> hold.cause() == TileHold.Cause.GONE)
        .forEach(hold -> trimmedTouch.set(hold.tile(), 0));
    int from =
        header.gaps().holds().equals(before.gaps().holds())
            ? cuts.size() - after(before.trim()).size()
            : 0;
    List<Cut> passed = cuts.subList(from, cuts.size() - after(header.trim()).size());
    noteTrimmed(passed, header);
    passed.replaceAll(cut -> trim(cut, header));
    passed.removeIf(cut -> cut.chunks.isEmpty());
  }

  /** Makes a tile's files from before a cut that is trimmed count as lacking it. */
  void outdate(int tile, long cut) {
    if (lastTouch(tile) <= cut) {
      lastTouch.remove(tile);
    }
    trimmedTouch.set(tile, Math.max(trimmedTouch(tile), cut));
  }

  private void noteTrimmed(List<Cut> passed, Change.Header header) {
    var newest = new Long2LongHashMap(TileCuts.NONE);
    for (Cut cut : passed) {
      forEachTile(
          cut,
          tile -> {
            if (cut.number <= header.trimOf(tile) && !header.gaps().beginsAfter(tile, cut.number)) {
              newest.put(
                  tile, Math.max(newest.get(tile), header.gaps().countsAt(tile, cut.number)));
            }
          });
    }
    newest.forEachLong((tile, cut) -> {
      if (exists((int) tile)) {
        lastTouch.put(tile, lastTouch((int) tile));
        trimmedTouch.set((int) tile, Math.max(trimmedTouch((int) tile), cut));
      }
    });
    for (int tile : latelyTouched().toArray()) {
      if (lastTouch(tile) <= header.trimOf(tile) && lastTouch(tile) == trimmedTouch(tile)) {
        lastTouch.remove(tile);
      }
    }
  }

  /** Lets go of a cut's chunks, and returns it with those that are kept. */
  private Cut trim(Cut cut, Change.Header header) {
    var left = new ArrayList<ChunkRef>(0);
    for (ChunkRef chunk : cut.chunks) {
      ChunkKey key = chunk.key();
      Progress before = progress(key.stream());
      progress.put(
          key.stream(),
          new Progress(key.stream(), Math.max(before.trimmed, key.index() + 1), before.length));
      if (isHeld(cut.number, chunk, header.gaps())) {
        keep(key);
        left.add(chunk);
      } else {
        count(chunk, -1);
        if (kept.get(key.stream()) instanceof SortedSet<Long> indexes) {
          indexes.remove(key.index());
        }
      }
    }
    return new Cut(cut.number, cut.atMillis, left);
  }

  private static boolean isHeld(long cut, ChunkRef chunk, Gaps gaps) {
    for (TileHold hold : gaps.holds()) {
      if (cut > hold.trim() && chunk.tiles().contains(hold.tile())) {
        return true;
      }
    }
    return false;
  }

  private void keep(ChunkKey key) {
    kept.computeIfAbsent(key.stream(), _ -> new TreeSet<>()).add(key.index());
  }

  /** Forgets a closed stream if none of its chunks is left, and says whether it did. */
  boolean forgetIfSpent(StreamInfo stream) {
    Progress left = progress(stream.id());
    if (stream.open() || left.trimmed < left.length || !kept(stream.id()).isEmpty()) {
      return false;
    }
    progress.remove(stream.id());
    kept.remove(stream.id());
    return true;
  }

  Image image() {
    var tiles =
        latelyTouched()
            .sorted()
            .mapToObj(tile -> new Touch(tile, lastTouch(tile), trimmedTouch(tile)))
            .toList();
    return new Image(
        List.copyOf(cuts), List.copyOf(progress.values()), tiles, trimmedTouch.image());
  }

  private void count(ChunkRef chunk, int sign) {
    bufferBytes += (long) sign * chunk.bytes();
    long bytes = streamBytes.remove(chunk.key().stream()) + (long) sign * chunk.bytes();
    if (bytes != 0) {
      streamBytes.put(chunk.key().stream(), bytes);
    }
  }

  private static void forEachTile(Cut cut, IntConsumer action) {
    var sets = new ArrayList<TileSet>(cut.chunks.size());
    cut.chunks.forEach(chunk -> sets.add(chunk.tiles()));
    TileSet.forEachOfAny(sets, action);
  }
}
