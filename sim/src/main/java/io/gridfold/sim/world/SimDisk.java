package io.gridfold.sim.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.gridfold.env.DataLossException;
import io.gridfold.env.Disk;
import io.gridfold.env.UnusableFolderException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A host's disk, which outlives its processes, and what can befall it. The world owns it. */
public final class SimDisk {
  private static final long ROOMY_BYTES = 1L << 40;

  /** The files at one moment. */
  public static final class Image {
    private final SortedMap<String, SimFile> files = new TreeMap<>();
  }

  static final class InjectedError extends IOException {}

  final Names names = new Names();
  Consumer<String> onRead = _ -> {};
  Consumer<String> onRename = _ -> {};
  boolean refusesToDelete;
  private final World world;
  private final String host;
  private long capacityBytes = ROOMY_BYTES;
  private boolean failsNextSync;
  boolean failsNextCreation;
  @Nullable SimFile unreadable;
  private long harms;
  private @Nullable Consumer<String> onStop;
  private @Nullable Consumer<byte[]> onSync;

  SimDisk(World world, String host) {
    this.world = world;
    this.host = host;
  }

  /** Is given the bytes that each sync makes durable. */
  public void onSync(Consumer<byte[]> listener) {
    onSync = listener;
  }

  /** Is told of each durable name that is being deleted, renamed or given to another file. */
  public void onRemoval(Consumer<String> listener) {
    names.onRemoval = listener;
  }

  /** Is given the path of each read, in the task that makes it. */
  public void onRead(Consumer<String> listener) {
    onRead = listener;
  }

  /** Is told the old path of each file that a process renames. */
  public void onRename(Consumer<String> listener) {
    onRename = listener;
  }

  /** What is sure to survive a power loss, at the time of each call. It ignores every change. */
  public Disk durable() {
    return new DurableDisk(names);
  }

  /** How many times the disk has been emptied, rolled back or damaged. */
  public long harms() {
    return harms;
  }

  /** From now on a process may stop because this disk has lost data. Each is told of here. */
  public void allowStops(Consumer<String> reasons) {
    onStop = reasons;
  }

  /** Whether what ended a task is such a stop, and allowed. */
  boolean takeStop(@Nullable Throwable thrown) {
    if ((thrown instanceof DataLossException || thrown instanceof UnusableFolderException)
        && onStop != null) {
      onStop.accept(String.valueOf(thrown.getMessage()));
      return true;
    }
    return thrown != null && takeStop(thrown.getCause());
  }

  public Image snapshot() {
    var image = new Image();
    names.visible.forEach((path, file) -> image.files.put(path, file.durableCopy()));
    return image;
  }

  /** Puts an old image back. Do it while no process runs. */
  public void rollBack(Image image) {
    world.trace(() -> "ROLL BACK " + host);
    harms++;
    names.reset(image.files);
  }

  /** Empties the disk. Do it while no process runs. */
  public void wipe() {
    world.trace(() -> "WIPE " + host);
    harms++;
    names.reset(new TreeMap<>());
  }

  /** Every file's path, sorted. */
  public List<String> paths() {
    return List.copyOf(names.visible.keySet());
  }

  /** Whether a file has a text, as a process would read it. */
  public boolean holds(String path, String text) {
    return names.visible.get(path) instanceof SimFile file
        && new String(file.read(0, file.length()), ISO_8859_1).contains(text);
  }

  /** A file's length, or 0 if there is none. */
  public long sizeBytes(String path) {
    SimFile file = names.visible.get(path);
    return file == null ? 0 : file.length();
  }

  /** How often a file of {@link #durable} has been synced. */
  public long syncs(String path) {
    return names.surviving(path) instanceof SimFile file ? file.syncs() : 0;
  }

  /** Flips a random bit of the file, if it has any. */
  public void flipBit(String path) {
    flipBit(path, Long.MAX_VALUE);
  }

  /** The same, among its first bytes. */
  public void flipBit(String path, long untilByte) {
    SimFile file = names.visible.get(path);
    if (file != null && file.length() > 0) {
      world.trace(() -> "FLIP a bit of " + path + " on " + host);
      harms++;
      file.flipBit(world.random(), untilByte);
    }
  }

  /** Puts one file of an old image back. Do it while no process runs. */
  public void rollBack(String path, Image image) {
    loseFile(path);
    if (image.files.get(path) instanceof SimFile old) {
      Image now = snapshot();
      now.files.put(path, old);
      names.reset(now.files);
    }
  }

  public void loseFile(String path) {
    world.trace(() -> "LOSE " + path + " on " + host);
    harms++;
    names.lose(path);
  }

  /** Shrinks the disk until this much is free. */
  public void fill(long freeBytes) {
    world.trace(() -> "FILL " + host + " up to " + freeBytes + " bytes free");
    capacityBytes = usedBytes() + freeBytes;
  }

  public void makeRoom() {
    world.trace(() -> "ROOM on " + host);
    capacityBytes = ROOMY_BYTES;
  }

  /** While set, deleting fails for want of room, as it can on btrfs or ZFS. */
  public void setRefusesToDelete(boolean refuses) {
    refusesToDelete = refuses;
  }

  /** While set, the next sync of a file fails, and may lose what it was to make durable. */
  public void setFailNextSync(boolean fails) {
    failsNextSync = fails;
  }

  /** The next file cannot be created, for another reason than a lack of room. */
  public void failNextCreation() {
    failsNextCreation = true;
  }

  /** Every plain read of this file fails, as over a bad sector, until another takes its place. */
  public void makeUnreadable(String path) {
    unreadable = names.visible.get(path);
  }

  /** The files that have been mapped. */
  public List<String> mappedPaths() {
    return names.visible.entrySet().stream()
        .filter(file -> file.getValue().isMapped())
        .map(Map.Entry::getKey)
        .toList();
  }

  public long usedBytes() {
    return names.visible.values().stream().mapToLong(SimFile::length).sum();
  }

  public long freeBytes() {
    return capacityBytes == ROOMY_BYTES ? ROOMY_BYTES : Math.max(0, capacityBytes - usedBytes());
  }

  void sync(SimFile file) {
    if (failsNextSync) {
      world.trace(() -> "FAILED SYNC on " + host);
      failsNextSync = false;
      // Otherwise the page cache goes on showing bytes that the disk will never get.
      if (world.chance(0.5)) {
        file.tear(world.random());
      }
      throw new UncheckedIOException(new InjectedError());
    }
    if (onSync != null) {
      onSync.accept(file.unsynced());
    }
    file.sync();
  }

  void losePower() {
    world.trace(() -> "POWER LOSS on " + host);
    names.losePower(world.random());
    names.visible.values().forEach(file -> file.tear(world.random()));
  }

  static boolean isInjected(@Nullable Throwable thrown) {
    return thrown != null && (thrown instanceof InjectedError || isInjected(thrown.getCause()));
  }
}
