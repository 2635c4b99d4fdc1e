package io.gridfold.tile.read;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.HeapArrays;
import io.gridfold.env.Hold;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Pacer;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Box;
import io.gridfold.store.Scannable;
import io.gridfold.store.SpilledVersion;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.follow.Follower;
import io.gridfold.tile.replica.Tiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions that this node keeps for scans. Readers of one cut share them. A pin costs the
 * tails, heads and tables of sensors that its store has since let go of. When those pass their
 * share of the heap, its rows are moved to the disk. Owned by the main loop.
 */
final class ScanPins {
  private static final Logger LOG = LoggerFactory.getLogger(ScanPins.class);

  private record Key(int tile, long cut) {}

  /** A box of a tile at a cut. */
  static final class Pin {
    final Consumer<DamagedFileException> onDamage;

    /** Null once it has ended. A cursor on an earlier value must be dropped. */
    @Nullable Scannable version;

    private final int dataset;
    private final Key key;
    private final Box clip;

    private final List<Hold> holds = new ArrayList<>();
    private int readers = 1;

    /** Null once its rows are on the disk, or if it never had any in the heap. */
    private @Nullable HeapArrays arrays;

    /** The part of those that neither the next pin of its tile has, nor the store. */
    private long ownBytes;

    private Pin(int dataset, Key key, Box clip, TileVersion version, Follower follower) {
      this.dataset = dataset;
      this.key = key;
      this.clip = clip;
      this.version = version;
      holds.add(version.hold());
      onDamage = follower.onDamage;
      HeapArrays all = version.heapArrays();
      arrays = all.bytesBeyond(new HeapArrays()) > 0 ? all : null;
    }
  }

  private final Context context;
  private final Tiles tiles;
  private final ScanMemory memory;
  private final Runnable onChange;
  private final Map<Key, List<Pin>> pins = new LinkedHashMap<>();
  private final Pacer spiller;
  private final LongConsumer spillsCounter;
  private boolean spilling;

  /** {@code onChange} runs when a pin that has readers ends, or gets another version. */
  ScanPins(Context context, Tiles tiles, ScanMemory memory, Runnable onChange) {
    this.tiles = tiles;
    this.memory = memory;
    this.context = context;
    this.onChange = onChange;
    spillsCounter =
        context.counter(
            "gridfold_export_spills_total",
            "Tiles whose rows a slow export moved from the heap to the disk.");
    spiller = new Pacer(context.loop(), () -> Tiles.TICK_NANOS, this::spillIfFull);
  }

  /** Adds a reader to a pin that covers the share, if there is one. */
  @Nullable Pin join(long cut, Share share) {
    for (Pin pin : pins.getOrDefault(new Key(share.tile(), cut), List.of())) {
      if (pin.clip.contains(share.clip())) {
        pin.readers++;
        return pin;
      }
    }
    return null;
  }

  /** Throws {@link OutdatedException} if it is too late to hold the version. */
  Pin add(long cut, Share share, TileVersion version, Follower follower) {
    int dataset = Objects.requireNonNull(tiles.replica(share.tile())).tile.shape().dataset();
    var pin = new Pin(dataset, new Key(share.tile(), cut), share.clip(), version, follower);
    pins.computeIfAbsent(pin.key, _ -> new ArrayList<>(1)).add(pin);
    spiller.later();
    return pin;
  }

  long oldestCut(int dataset) {
    return pins.values().stream()
        .flatMap(List::stream)
        .filter(pin -> pin.dataset == dataset)
        .mapToLong(pin -> pin.key.cut)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void leave(Pin pin) {
    if (--pin.readers == 0) {
      release(pin);
    }
  }

  /** Ends it for all its readers, who then turn to other replicas. */
  void end(Pin pin) {
    release(pin);
    onChange.run();
  }

  private void release(Pin pin) {
    pin.version = null;
    pin.arrays = null;
    pin.holds.forEach(Hold::close);
    pin.holds.clear();
    pins.computeIfPresent(pin.key, (_, same) -> same.remove(pin) && same.isEmpty() ? null : same);
  }

  /** Gives those with rows in the heap. An array that a store has let go of is in no later pin. */
  private List<Pin> measure() {
    List<Pin> inHeap =
        pins.values().stream()
            .flatMap(List::stream)
            .filter(pin -> pin.arrays != null)
            .sorted(Comparator.comparingLong(pin -> pin.key.cut))
            .toList();
    var laterByTile = new HashMap<Integer, HeapArrays>();
    for (Pin pin : inHeap.reversed()) {
      HeapArrays own = Objects.requireNonNull(pin.arrays);
      HeapArrays later = laterByTile.put(pin.key.tile, own);
      pin.ownBytes = own.bytesBeyond(later != null ? later : inStore(pin.key.tile));
    }
    memory.setPinsBytes(inHeap.stream().mapToLong(pin -> pin.ownBytes).sum());
    return inHeap;
  }

  private HeapArrays inStore(int tile) {
    return tiles.follower(tile) instanceof Follower follower
        ? follower.store.current().heapArrays()
        : new HeapArrays();
  }

  private void spillIfFull() {
    List<Pin> inHeap = measure();
    if (inHeap.isEmpty()) {
      return;
    }
    spiller.later();
    if (!spilling && memory.pinsMustShrink()) {
      Pin largest = Collections.max(inHeap, Comparator.comparingLong(pin -> pin.ownBytes));
      var version = (TileVersion) Objects.requireNonNull(largest.version);
      spilling = true;
      context
          .loop()
          .<@Nullable SpilledVersion>offload(
              context.env().heavy(),
              () -> spill(largest, version),
              spilled -> onSpilled(largest, spilled));
    }
  }

  /** Null if the disk has no room to spare, or the pin has ended and its files are gone. */
  private @Nullable SpilledVersion spill(Pin pin, TileVersion version) {
    try {
      return SpilledVersion.write(
          version, pin.clip, context.env().disk(), context.tuning().reserveBytes());
    } catch (DiskFullException | DamagedFileException | OutdatedException _) {
      return null;
    }
  }

  private void onSpilled(Pin pin, @Nullable SpilledVersion spilled) {
    spilling = false;
    if (pin.version == null) {
      if (spilled != null) {
        spilled.close();
      }
    } else if (spilled == null) {
      LOG.warn(
          "this node has stopped feeding a slow export, since neither its memory nor its disk has room for it");
      end(pin);
    } else {
      pin.version = spilled;
      pin.holds.add(spilled);
      pin.arrays = null;
      spillsCounter.accept(1);
      onChange.run();
    }
    spillIfFull();
  }
}
