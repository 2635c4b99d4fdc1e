package io.gridfold.tile;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.HeapShare;
import io.gridfold.env.Hold;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.reading.Box;
import io.gridfold.store.Scannable;
import io.gridfold.store.SpilledVersion;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
 * The versions that this node keeps for scans. Readers of one cut share them. When slow ones would
 * keep more rows in the heap than is their share, those rows are moved to the disk. Owned by the
 * main loop.
 */
final class ScanPins {
  private static final Logger LOG = LoggerFactory.getLogger(ScanPins.class);

  private record Key(int tile, long cut) {}

  /** A box of a tile at a cut. */
  static final class Pin {
    final Consumer<DamagedFileException> onDamage;

    /** Null once it has ended. A cursor on an earlier value must be dropped. */
    @Nullable Scannable version;

    private final Key key;
    private final Box clip;
    private final long pinnedAtNanos;
    private final List<Hold> holds = new ArrayList<>();
    private long heapBytes;
    private int readers = 1;

    private Pin(Key key, Box clip, TileVersion version, Follower follower, long nowNanos) {
      this.key = key;
      this.clip = clip;
      this.version = version;
      holds.add(version.hold());
      onDamage = follower.onDamage;
      heapBytes = follower.store.size().memoryBytes() + follower.store.size().headBytes();
      pinnedAtNanos = nowNanos;
    }
  }

  private final Context context;
  private final Runnable onChange;
  private final Map<Key, List<Pin>> pins = new LinkedHashMap<>();
  private final Pacer spiller;
  private final LongConsumer spillsCounter;
  private boolean spilling;

  /** {@code onChange} runs when a pin that has readers ends, or gets another version. */
  ScanPins(Context context, Runnable onChange) {
    this.context = context;
    this.onChange = onChange;
    spillsCounter =
        context.counter(
            "gridfold_export_spills_total",
            "Tiles whose rows a slow export moved from the heap to the disk.");
    spiller = new Pacer(context.loop(), () -> Tuning.SECONDS, this::spillIfFull);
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
    var pin =
        new Pin(new Key(share.tile(), cut), share.clip(), version, follower, context.nowNanos());
    pins.computeIfAbsent(pin.key, _ -> new ArrayList<>(1)).add(pin);
    spiller.later();
    return pin;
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
    pin.holds.forEach(Hold::close);
    pin.holds.clear();
    pins.computeIfPresent(pin.key, (_, same) -> same.remove(pin) && same.isEmpty() ? null : same);
  }

  private void spillIfFull() {
    List<Pin> inHeap =
        pins.values().stream().flatMap(List::stream).filter(pin -> pin.heapBytes > 0).toList();
    if (spilling || inHeap.isEmpty()) {
      return;
    }
    spiller.later();
    List<Pin> slow =
        inHeap.stream()
            .filter(pin -> context.nowNanos() - pin.pinnedAtNanos > Tuning.REQUEST_NANOS)
            .toList();
    if (slow.stream().mapToLong(pin -> pin.heapBytes).sum()
        > context.tuning().bytesFor(HeapShare.EXPORTS)) {
      Pin largest = Collections.max(slow, Comparator.comparingLong(pin -> pin.heapBytes));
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

  /** Null if the disk has no room to spare. */
  private @Nullable SpilledVersion spill(Pin pin, TileVersion version) {
    Disk disk = context.env().disk();
    try {
      return disk.freeBytes() - pin.heapBytes < context.tuning().reserveBytes()
          ? null
          : SpilledVersion.write(version, pin.clip, disk);
    } catch (DiskFullException | DamagedFileException _) {
      return null;
    }
  }

  private void onSpilled(Pin pin, @Nullable SpilledVersion spilled) {
    spilling = false;
    if (spilled == null) {
      LOG.warn(
          "this node has stopped feeding a slow export, since neither its memory nor its disk has room for it");
      end(pin);
    } else if (pin.version == null) {
      spilled.close();
    } else {
      pin.version = spilled;
      pin.holds.add(spilled);
      pin.heapBytes = 0;
      spillsCounter.accept(1);
      onChange.run();
    }
    spillIfFull();
  }
}
