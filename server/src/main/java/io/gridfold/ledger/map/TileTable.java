package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.reading.Box;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the map's tiles, oldest first. Nearly all of a long history are <b>settled</b>: closed, with
 * no readers and no move under way. Those exist only in {@link TileBlock}s, and become objects when
 * they are asked for. A month of a large cluster has a million, so only rare work may visit all.
 */
public final class TileTable extends AbstractCollection<Tile> {
  /** The settled tiles, and the shapes of the others. */
  public record Image(
      @JsonProperty("nodes") List<NodeId> nodes, @JsonProperty("blocks") List<TileBlock> blocks) {
    public static final Image EMPTY = new Image(List.of(), List.of());
  }

  private final NodeNumbers numbers;
  private final NavigableMap<Integer, TileBlock> blocks = new TreeMap<>();
  private final Map<Integer, Map<Integer, TileBlock>> blocksByDataset = new HashMap<>();
  private final NavigableMap<Integer, Tile> unsettled = new TreeMap<>();
  private final Map<Integer, Tile> planned = new TreeMap<>();
  private final Map<Integer, Tiling> tilings = new HashMap<>();
  private int size;
  private long lastSettledBirth;

  TileTable(Image image) {
    numbers = new NodeNumbers(image.nodes);
    for (TileBlock block : image.blocks) {
      store(block);
      block.kinds().forEach(kind -> lastSettledBirth = Math.max(lastSettledBirth, kind.bornAt()));
      for (int id = block.first(); id < block.until(); id++) {
        size += block.has(id) ? 1 : 0;
        for (int i = 0; i < TileBlock.MOST_REPLICAS && block.replica(id, i) != 0; i++) {
          numbers.count(block.replica(id, i), 1);
        }
      }
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Iterator<Tile> iterator() {
    return stream().iterator();
  }

  @Override
  public Stream<Tile> stream() {
    return from(0);
  }

  /** The tiles with this id or a higher one. */
  public Stream<Tile> from(int firstId) {
    return blocks
        .tailMap(Objects.requireNonNullElse(blocks.floorKey(firstId), firstId))
        .values()
        .stream()
        .mapMulti((block, sink) -> {
          for (int id = Math.max(firstId, block.first()); id < block.until(); id++) {
            if (block.has(id)) {
              sink.accept(get(block, id));
            }
          }
        });
  }

  public Stream<Tile> newestFirst() {
    return blocks.reversed().values().stream()
        .mapMulti((block, sink) -> {
          for (int id = block.until() - 1; id >= block.first(); id--) {
            if (block.has(id)) {
              sink.accept(get(block, id));
            }
          }
        });
  }

  /** Those that are open, planned, being copied, or on more than three nodes. */
  public Collection<Tile> unsettled() {
    return Collections.unmodifiableCollection(unsettled.values());
  }

  /** How many tiles a node holds or is copying. */
  public int countOn(NodeId node) {
    return numbers.tilesOn(node);
  }

  /**
   * The tiles that any of these nodes holds or is copying: the unsettled ones, and then the others,
   * each newest first. It reads six bytes of each tile that it passes.
   */
  public Stream<Tile> on(Collection<NodeId> nodes) {
    if (nodes.stream().allMatch(node -> countOn(node) == 0)) {
      return Stream.empty();
    }
    boolean[] sought = new boolean[numbers.highest() + 1];
    nodes.forEach(node -> sought[numbers.number(node)] = true);
    sought[0] = false;
    return Stream.concat(
        unsettled.reversed().values().stream()
            .filter(tile -> tile.holders().stream().anyMatch(node -> sought[numbers.number(node)])),
        blocks.reversed().values().stream()
            .mapMulti((block, sink) ->
                block.forEachOn(sought, id -> sink.accept(block.tile(id, numbers)))));
  }

  /**
   * The unsettled tiles, and those others whose replicas are in fewer than so many places, such as
   * machines. A node with no place does not count.
   */
  public Stream<Tile> unsettledOrInFewer(int places, Function<NodeId, @Nullable String> placeOf) {
    var known = new HashMap<String, Integer>();
    int[] labels = new int[numbers.highest() + 1];
    for (int number = 1; number < labels.length; number++) {
      if (placeOf.apply(numbers.node(number)) instanceof String place) {
        labels[number] = known.computeIfAbsent(place, _ -> known.size() + 1);
      }
    }
    return Stream.concat(
        unsettled.values().stream(),
        blocks.values().stream()
            .mapMulti((block, sink) ->
                block.forEachInFewer(places, labels, id -> sink.accept(block.tile(id, numbers)))));
  }

  /** No settled tile was born after this cut. */
  public long lastSettledBirth() {
    return lastSettledBirth;
  }

  Collection<Tile> planned() {
    return Collections.unmodifiableCollection(planned.values());
  }

  @Nullable Tile get(int id) {
    if (unsettled.get(id) instanceof Tile whole) {
      return whole;
    }
    return blockOf(id) instanceof TileBlock block && block.has(id) ? block.tile(id, numbers) : null;
  }

  private Tile get(TileBlock block, int id) {
    return unsettled.get(id) instanceof Tile whole ? whole : block.tile(id, numbers);
  }

  Tiling tiling(int dataset) {
    return tilings.computeIfAbsent(
        dataset, _ -> Tiling.of(blocksByDataset.getOrDefault(dataset, Map.of()).values()));
  }

  /** Each run of tiles in one block copies that block once. */
  void put(List<Tile> tiles) {
    TileBlock.Builder block = null;
    for (Tile tile : tiles) {
      if (block == null || !block.hasSlotFor(tile.id())) {
        TileBlock old = blockOf(tile.id());
        if (block == null || old != null || !block.takes(tile.shape())) {
          finish(block);
          block = old != null ? new TileBlock.Builder(old) : new TileBlock.Builder(tile.shape());
        }
      }
      put(tile, block);
    }
    finish(block);
  }

  void delete(List<Integer> ids) {
    TileBlock.Builder block = null;
    for (int id : ids) {
      if (block == null || !block.hasSlotFor(id)) {
        finish(block);
        block = new TileBlock.Builder(Objects.requireNonNull(blockOf(id)));
      }
      Tile tile = Objects.requireNonNull(get(id));
      forget(tile);
      tilings.remove(tile.shape().dataset());
      block.clear(id);
    }
    finish(block);
  }

  public Image image() {
    return new Image(numbers.inOrder(), List.copyOf(blocks.values()));
  }

  private void put(Tile tile, TileBlock.Builder block) {
    Tile before = get(tile.id());
    if (before != null) {
      forget(before);
    }
    if (before == null || !before.shape().equals(tile.shape())) {
      tilings.remove(tile.shape().dataset());
    }
    size++;
    tile.holders().forEach(numbers::add);
    int[] replicas = {};
    if (isSettled(tile)) {
      lastSettledBirth = Math.max(lastSettledBirth, tile.bornAt());
      replicas = tile.replicas().stream().mapToInt(numbers::number).toArray();
    } else {
      unsettled.put(tile.id(), tile);
    }
    if (tile.isPlanned()) {
      planned.put(tile.id(), tile);
    }
    block.put(tile.shape(), tile.stage(), tile.bornAt(), tile.placedAt(), replicas);
  }

  private static boolean isSettled(Tile tile) {
    return !tile.isPlanned()
        && tile.box().untilMillis() != Box.FOREVER
        && tile.incoming().isEmpty()
        && tile.replicas().size() <= TileBlock.MOST_REPLICAS;
  }

  private void forget(Tile tile) {
    size--;
    tile.holders().forEach(node -> numbers.count(numbers.number(node), -1));
    unsettled.remove(tile.id());
    planned.remove(tile.id());
  }

  private @Nullable TileBlock blockOf(int id) {
    Map.Entry<Integer, TileBlock> entry = blocks.floorEntry(id);
    return entry != null && id < entry.getValue().until() ? entry.getValue() : null;
  }

  private void finish(TileBlock.@Nullable Builder builder) {
    if (builder == null) {
      return;
    }
    if (builder.build() instanceof TileBlock block) {
      store(block);
    } else if (blocks.remove(builder.first) instanceof TileBlock gone) {
      blocksByDataset.computeIfPresent(
          gone.dataset(),
          (_, its) -> {
            its.remove(gone.first());
            return its.isEmpty() ? null : its;
          });
    }
  }

  private void store(TileBlock block) {
    blocks.put(block.first(), block);
    blocksByDataset
        .computeIfAbsent(block.dataset(), _ -> new TreeMap<>())
        .put(block.first(), block);
  }
}
