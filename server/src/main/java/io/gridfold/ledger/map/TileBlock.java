package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import io.gridfold.reading.Box;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Up to 255 tiles of one layer with ids in a row, in 28 bytes each. It is the same in memory and in
 * a snapshot. Immutable, so any thread may use it. Numbers are little-endian.
 *
 * @param first the id of the first slot's tile
 * @param slots for each tile: the four ints of its place, the low half of its {@code placedAt},
 *     three shorts with its replicas' {@link NodeNumbers}, and one with its kind, counted from 1. A
 *     slot of kind 0 has no tile
 */
record TileBlock(
    @JsonProperty("first") int first,
    @JsonProperty("dataset") int dataset,
    @JsonProperty("layer") int layer,
    @JsonProperty("kinds") List<Kind> kinds,
    @JsonProperty("slots") byte[] slots) {
  static final int MOST_REPLICAS = 3;

  private static final int MOST_TILES = 255;
  private static final int PLACED_AT = 16;
  private static final int REPLICAS = 20;
  private static final int KIND = 26;
  private static final int SLOT_BYTES = 28;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  /** What most tiles of a layer have in common. */
  record Kind(
      @JsonProperty("stage") Tile.Stage stage,
      @JsonProperty("from") long fromMillis,
      @JsonProperty("until") long untilMillis,
      @JsonProperty("bornAt") long bornAt,
      @JsonProperty("placedHigh") int placedHigh) {}

  /** The id after the last slot's. */
  int until() {
    return first + slots.length / SLOT_BYTES;
  }

  boolean has(int id) {
    return id >= first && id < until() && shortAt(slots, offset(id) + KIND) != 0;
  }

  Shape shape(int id) {
    int at = offset(id);
    Kind kind = kind(at);
    return new Shape(
        id,
        dataset,
        layer,
        new Box(
            intAt(at),
            intAt(at + 4),
            intAt(at + 8),
            intAt(at + 12),
            kind.fromMillis,
            kind.untilMillis));
  }

  Tile tile(int id, NodeNumbers numbers) {
    int at = offset(id);
    Kind kind = kind(at);
    int count = 0;
    while (count < MOST_REPLICAS && replica(id, count) != 0) {
      count++;
    }
    var replicas = new NodeId[count];
    for (int i = 0; i < count; i++) {
      replicas[i] = numbers.node(replica(id, i));
    }
    long placedAt = ((long) kind.placedHigh << 32) | Integer.toUnsignedLong(intAt(at + PLACED_AT));
    return new Tile(shape(id), kind.stage, kind.bornAt, placedAt, List.of(replicas), List.of());
  }

  /** The number of one of a slot's replicas, or 0. */
  int replica(int id, int which) {
    return shortAt(slots, offset(id) + REPLICAS + 2 * which);
  }

  /** Visits the shapes that overlap a box. */
  void forEachIn(Box box, Consumer<Shape> action) {
    for (int at = 0, id = first; at < slots.length; at += SLOT_BYTES, id++) {
      if (intAt(at) < box.lonUntilE7()
          && box.lonFromE7() < intAt(at + 4)
          && intAt(at + 8) < box.latUntilE7()
          && box.latFromE7() < intAt(at + 12)
          && has(id)) {
        Shape shape = shape(id);
        if (shape.box().overlaps(box)) {
          action.accept(shape);
        }
      }
    }
  }

  /** Visits the ids, highest first, of the tiles with a replica whose number is marked. */
  void forEachOn(boolean[] marked, IntConsumer action) {
    for (int at = slots.length - SLOT_BYTES + REPLICAS; at > 0; at -= SLOT_BYTES) {
      if (marked[shortAt(slots, at)]
          || marked[shortAt(slots, at + 2)]
          || marked[shortAt(slots, at + 4)]) {
        action.accept(first + at / SLOT_BYTES);
      }
    }
  }

  /**
   * Visits the ids of the tiles with replicas that have fewer than so many different labels.
   *
   * @param labels for each node's number; 0 counts as none
   */
  void forEachInFewer(int count, int[] labels, IntConsumer action) {
    for (int at = REPLICAS; at < slots.length; at += SLOT_BYTES) {
      int a = labels[shortAt(slots, at)];
      int b = labels[shortAt(slots, at + 2)];
      int c = labels[shortAt(slots, at + 4)];
      int different =
          (a != 0 ? 1 : 0) + (b != 0 && b != a ? 1 : 0) + (c != 0 && c != a && c != b ? 1 : 0);
      if (different < count && shortAt(slots, at) != 0) {
        action.accept(first + at / SLOT_BYTES);
      }
    }
  }

  void forEach(Consumer<Shape> action) {
    for (int id = first; id < until(); id++) {
      if (has(id)) {
        action.accept(shape(id));
      }
    }
  }

  private int offset(int id) {
    return (id - first) * SLOT_BYTES;
  }

  private Kind kind(int at) {
    return kinds.get(shortAt(slots, at + KIND) - 1);
  }

  private int intAt(int at) {
    return (int) INT.get(slots, at);
  }

  private static int shortAt(byte[] bytes, int at) {
    return (char) CHAR.get(bytes, at);
  }

  /** Makes a new block, or a changed copy of one. */
  static final class Builder {
    final int first;

    private final int dataset;
    private final int layer;
    private final List<Kind> kinds;
    private byte[] slots;
    private int usedBytes;

    Builder(Shape first) {
      this(new TileBlock(first.tile(), first.dataset(), first.layer(), List.of(), new byte[0]));
    }

    Builder(TileBlock old) {
      first = old.first;
      dataset = old.dataset;
      layer = old.layer;
      kinds = new ArrayList<>(old.kinds);
      slots = old.slots.clone();
      usedBytes = slots.length;
    }

    boolean hasSlotFor(int id) {
      return id >= first && id < first + usedBytes / SLOT_BYTES;
    }

    /** Whether the tile has a slot here, or may have the next. */
    boolean takes(Shape shape) {
      return hasSlotFor(shape.tile())
          || (shape.tile() == first + usedBytes / SLOT_BYTES
              && shape.tile() < first + MOST_TILES
              && shape.dataset() == dataset
              && shape.layer() == layer);
    }

    void put(Shape shape, Tile.Stage stage, long bornAt, long placedAt, int... replicas) {
      int at = clear(shape.tile());
      Box box = shape.box();
      INT.set(slots, at, box.lonFromE7());
      INT.set(slots, at + 4, box.lonUntilE7());
      INT.set(slots, at + 8, box.latFromE7());
      INT.set(slots, at + 12, box.latUntilE7());
      INT.set(slots, at + PLACED_AT, (int) placedAt);
      for (int i = 0; i < replicas.length; i++) {
        putShort(at + REPLICAS + 2 * i, replicas[i]);
      }
      var kind =
          new Kind(stage, box.fromMillis(), box.untilMillis(), bornAt, (int) (placedAt >> 32));
      if (!kinds.contains(kind)) {
        kinds.add(kind);
      }
      putShort(at + KIND, kinds.indexOf(kind) + 1);
    }

    /** Empties a tile's slot, and returns its offset. */
    int clear(int id) {
      int at = (id - first) * SLOT_BYTES;
      usedBytes = Math.max(usedBytes, at + SLOT_BYTES);
      if (usedBytes > slots.length) {
        slots = Arrays.copyOf(slots, 2 * usedBytes);
      }
      Arrays.fill(slots, at, at + SLOT_BYTES, (byte) 0);
      return at;
    }

    /** Null if no tile is left. Call it once. */
    @Nullable TileBlock build() {
      var used = new ArrayList<Kind>();
      int[] renumbered = new int[kinds.size() + 1];
      for (int at = KIND; at < usedBytes; at += SLOT_BYTES) {
        int kind = shortAt(slots, at);
        if (kind != 0 && renumbered[kind] == 0) {
          used.add(kinds.get(kind - 1));
          renumbered[kind] = used.size();
        }
        putShort(at, renumbered[kind]);
      }
      return used.isEmpty()
          ? null
          : new TileBlock(
              first, dataset, layer, List.copyOf(used), Arrays.copyOf(slots, usedBytes));
    }

    private void putShort(int at, int value) {
      CHAR.set(slots, at, (char) value);
    }
  }
}
