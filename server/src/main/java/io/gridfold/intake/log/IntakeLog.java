package io.gridfold.intake.log;

import io.gridfold.admission.WriteMemory;
import io.gridfold.env.DamageReports;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.log.LogFile.Place;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that this node holds, of all streams, in one run of files, so that one sync serves
 * them all. The newest are also in memory. Owned by the main loop; one write at a time goes to the
 * disk.
 */
public final class IntakeLog {
  private static final int MEMORY_BYTES_A_RECORD = 16 << 10;

  /** {@code places} is empty if the disk was full, or the folder was being deleted. */
  private record Written(@Nullable LogFile file, List<Place> places) {}

  private final Context context;
  private final Disk disk;
  private final WriteMemory.Share memory;
  private final Map<ChunkKey, Place> places = new HashMap<>();
  private final Map<String, List<Place>> files = new TreeMap<>();
  private final LinkedHashMap<ChunkKey, Chunk> recent = new LinkedHashMap<>();
  private final Map<ChunkKey, List<Runnable>> syncing = new HashMap<>();

  /** The files that are being checked whole. */
  private final Set<String> suspects = new HashSet<>();

  /** The files of earlier starts whose bytes may be only in the page cache. */
  private final TreeSet<String> unsynced = new TreeSet<>();

  private final Set<String> unread = new HashSet<>();

  private final LongConsumer syncTimer;
  private final DamageReports damage;
  private final LogScrubber scrubber;
  private final SpareLogs spares;
  private Map<ChunkKey, Chunk> queued = new LinkedHashMap<>();
  private long recentBytes;
  private long firstOwnFile;
  private long nextFile;
  private @Nullable LogFile file;
  private boolean writing;

  /** No file below this number gets the write that is under way. */
  private long writingTo;

  private long damageCount;
  private boolean scrubbing;
  private boolean persisting;

  /** The newest file that has lost a chunk. It may have been deleted, so it gets no more. */
  private long damagedFile = -1;

  /** The files with lower numbers may hold erased readings. They get no more, and are no spares. */
  private long purgedBelow;

  /** How many files are being deleted or made spares. */
  private int leaving;

  public IntakeLog(Context context, WriteMemory memory, DiskReserve reserve) {
    this.context = context;
    this.disk = context.env().disk();
    this.memory = memory.newShare();
    spares = new SpareLogs(context, reserve);
    damage = new DamageReports(context.env().meters());
    scrubber = new LogScrubber(this::isHeld, 4L * context.tuning().pageBytes());
    syncTimer = context.timer("gridfold_intake_sync_seconds", "Time to write and sync chunks.");
  }

  /** Reads what earlier starts left. Nothing else may be called until it is done. */
  public void load(Runnable done) {
    context
        .loop()
        .offload(
            context.env().io(),
            () -> {
              var found = new TreeMap<String, List<Place>>();
              LogFile.list(disk).forEach(path -> found.put(path, scan(path)));
              spares.findOld();
              return found;
            },
            found -> {
              found.forEach(this::index);
              unsynced.addAll(found.keySet());
              nextFile = found.isEmpty() ? 0 : LogFile.number(found.lastKey()) + 1;
              firstOwnFile = nextFile;
              done.run();
            });
  }

  /** Whether the ledger counts a chunk under the key of one in this file. */
  public boolean hasCommitted(String path) {
    return files.getOrDefault(path, List.of()).stream()
        .map(Place::key)
        .anyMatch(key -> key.index() < context.cuts().progress(key.stream()).length());
  }

  /** Whether it has every chunk of the buffer that the ledger places on this node. */
  public boolean hasItsShare() {
    return context.cuts().after(0).stream()
        .flatMap(cut -> cut.chunks().stream())
        .filter(chunk ->
            context.map().stream(chunk.key().stream()) instanceof StreamInfo stream
                && stream.replicas().contains(context.self()))
        .allMatch(chunk -> has(chunk.key()));
  }

  /** Forgets some files that {@link #load} found, which have been moved away since. */
  public void forgetFound(List<String> paths) {
    for (String path : paths) {
      files.remove(path);
      unsynced.remove(path);
      unread.remove(path);
    }
    places.clear();
    files.values().forEach(held -> held.forEach(place -> places.put(place.key(), place)));
  }

  private List<Place> scan(String path) {
    try {
      LogScan scan = LogScan.of(disk, path);
      scan.gaps().stream()
          .filter(gap -> !gap.torn())
          .limit(1)
          .forEach(gap -> report(path, gap.from()));
      return scan.places();
    } catch (DamagedFileException _) {
      report(path, 0);
      context.loop().execute(() -> unread.add(path));
      return List.of();
    }
  }

  private void report(String path, long offset) {
    damage.report(
        new DamagedFileException(
            path, "the record at byte " + offset + " is not as it was written"),
        "its chunks will be fetched from other replicas, if there are any");
  }

  /** The highest stream of which it holds a chunk, or 0. */
  public int highestStream() {
    return places.keySet().stream().mapToInt(ChunkKey::stream).max().orElse(0);
  }

  /** Whether the chunk is on the disk or on its way there. */
  public boolean has(ChunkKey key) {
    return places.containsKey(key) || syncing.containsKey(key);
  }

  public boolean isDurable(ChunkKey key) {
    return places.get(key) instanceof Place place && !unsynced.contains(place.path());
  }

  /**
   * Makes the files of earlier starts durable, one after the other. Until then their chunks can be
   * read, but count as no copy. If the disk has no room even for that, call it again.
   */
  public void persistFound() {
    if (persisting || unsynced.isEmpty()) {
      return;
    }
    persisting = true;
    String path = unsynced.first();
    List<Place> found = List.copyOf(Objects.requireNonNull(files.get(path)));
    context
        .loop()
        .offload(
            context.env().io(),
            () -> persist(path, found),
            lost -> {
              persisting = false;
              lost.ifPresent(some -> {
                some.forEach(this::onDamage);
                unsynced.remove(path);
                persistFound();
              });
            });
  }

  /** The records that the page cache has dropped since the scan. Empty if the disk was full. */
  private Optional<List<Place>> persist(String path, List<Place> found) {
    try {
      disk.persist(path);
      return Optional.of(broken(found));
    } catch (DamagedFileException _) {
      return Optional.of(found);
    } catch (DiskFullException _) {
      return Optional.empty();
    }
  }

  /** Goes up whenever a chunk that was held turns out to be lost. */
  public long damageCount() {
    return damageCount;
  }

  /**
   * Stores a chunk, and runs the task once it is synced. Drops it if the disk is full or far
   * behind.
   */
  public void append(ChunkKey key, Chunk chunk, Runnable synced) {
    if (isDurable(key)) {
      synced.run();
    } else if (syncing.containsKey(key)) {
      syncing.get(key).add(synced);
    } else if (memory.hasRoom()) {
      syncing.put(key, new ArrayList<>(List.of(synced)));
      queued.put(key, chunk);
      memory.add(chunk.bytes());
      if (recent.put(key, chunk) == null) {
        recentBytes += chunk.bytes();
      }
      forgetSynced();
      write();
    }
  }

  /** Chunks that stay long are copied by the collector, while the page cache has them anyway. */
  private void forgetSynced() {
    while (recentBytes > 2L * context.tuning().pageBytes()
        && !syncing.containsKey(recent.firstEntry().getKey())) {
      recentBytes -= recent.pollFirstEntry().getValue().bytes();
    }
  }

  /**
   * Returns a reader of the chunks, for another thread to call. It leaves out those that are
   * lacking or damaged, and stops once it has a few megabytes.
   */
  public Supplier<Map<ChunkKey, Chunk>> reader(List<ChunkKey> keys) {
    var sources = new LinkedHashMap<ChunkKey, Supplier<@Nullable Chunk>>();
    long room = 4L * context.tuning().pageBytes();
    for (int i = 0; i < keys.size() && room > 0; i++) {
      Chunk chunk = recent.get(keys.get(i));
      Place place = places.get(keys.get(i));
      if (chunk != null) {
        sources.put(keys.get(i), () -> chunk);
        room -= chunk.bytes();
      } else if (place != null) {
        sources.put(place.key(), () -> readOrForget(place));
        room -= place.length();
      }
    }
    return () -> {
      var chunks = new LinkedHashMap<ChunkKey, Chunk>();
      sources.forEach((key, source) -> chunks.compute(key, (_, _) -> source.get()));
      return chunks;
    };
  }

  /**
   * Lets go of the files that hold no needed chunk. One of which the start could read nothing may
   * have the only copy of some, so it stays until the node is {@code whole} without it.
   */
  public void collect(Predicate<ChunkKey> needed, boolean whole) {
    spares.tidy();
    var paths = List.copyOf(files.keySet());
    // The file in hand may be about to get a needed chunk; only older ones are certain.
    for (String path : writing && !paths.isEmpty() ? paths.subList(0, paths.size() - 1) : paths) {
      List<Place> held = Objects.requireNonNull(files.get(path));
      if ((whole || !unread.contains(path))
          && held.reversed().stream().noneMatch(place -> needed.test(place.key()))) {
        unread.remove(path);
        files.remove(path);
        unsynced.remove(path);
        held.forEach(place -> places.remove(place.key(), place));
        LogFile open = file != null && file.path().equals(path) ? file : null;
        file = open == null ? file : null;
        boolean spare = isWorthKeeping(path, held);
        leaving++;
        context
            .loop()
            .offload(
                context.env().background(),
                () -> {
                  if (open != null) {
                    open.close();
                  }
                  return (spare && spares.keep(path)) || disk.deleteIfRoom(path);
                },
                gone -> {
                  leaving--;
                  if (!gone) {
                    index(path, List.of());
                  }
                });
      }
    }
  }

  /** Has every present file deleted once it is trimmed. Call it when no erased row can come. */
  public void purge() {
    // The chunks that wait for a write may begin the next file.
    purgedBelow = nextFile + (queued.isEmpty() ? 0 : 1);
    spares.purgeBelow(purgedBelow);
  }

  /** Whether those are gone. */
  public boolean isPurged() {
    return leaving == 0
        && !(writing && writingTo < purgedBelow)
        && files.keySet().stream().allMatch(path -> LogFile.number(path) >= purgedBelow)
        && spares.isPurged();
  }

  /** Only a file that this start has written is sure to hold no record of a later generation. */
  private boolean isWorthKeeping(String path, List<Place> held) {
    return spares.hasRoom()
        && LogFile.number(path) >= Math.max(firstOwnFile, damagedFile + 1)
        && !held.isEmpty()
        && held.getLast().end() >= context.tuning().logFileBytes();
  }

  /** Reads some more of the chunks again, to see that they are still there. */
  public void scrub() {
    if (!scrubbing) {
      scrubbing = true;
      check(
          scrubber.next(files.values()),
          lost -> {
            scrubbing = false;
            lost.forEach(this::onDamage);
          });
    }
  }

  private void check(List<Place> some, Consumer<List<Place>> onLost) {
    context.loop().offload(context.env().background(), () -> broken(some), onLost);
  }

  private List<Place> broken(List<Place> some) {
    return some.stream().filter(place -> !LogFile.isWhole(disk, place)).toList();
  }

  private @Nullable Chunk readOrForget(Place place) {
    Chunk chunk = LogFile.read(disk, place);
    if (chunk == null) {
      context.loop().execute(() -> onDamage(place));
    }
    return chunk;
  }

  /** Damage seldom stops at one record, so the rest of its file is checked at once. */
  private void onDamage(Place place) {
    if (forget(place) && suspects.add(place.path())) {
      report(place.path(), place.offset());
      damagedFile = Math.max(damagedFile, LogFile.number(place.path()));
      check(
          List.copyOf(files.getOrDefault(place.path(), List.of())),
          lost -> {
            suspects.remove(place.path());
            lost.forEach(this::forget);
          });
    }
  }

  private boolean forget(Place place) {
    boolean held = places.remove(place.key(), place);
    damageCount += held ? 1 : 0;
    return held;
  }

  private boolean isHeld(Place place) {
    return place.equals(places.get(place.key()));
  }

  private void index(String path, List<Place> added) {
    files.computeIfAbsent(path, _ -> new ArrayList<>()).addAll(added);
    added.forEach(place -> places.put(place.key(), place));
  }

  private void write() {
    if (writing || queued.isEmpty()) {
      return;
    }
    writing = true;
    Map<ChunkKey, Chunk> batch = queued;
    queued = new LinkedHashMap<>();
    memory.set(0);
    LogFile current = file;
    boolean spent =
        current != null
            && (current.size() >= context.tuning().logFileBytes()
                || files.getOrDefault(current.path(), List.of()).size() >= mostRecords()
                || LogFile.number(current.path()) < purgedBelow
                || LogFile.number(current.path()) == damagedFile);
    long number = nextFile++;
    writingTo = current == null || spent ? number : LogFile.number(current.path());
    String spare = current == null || spent ? spares.take() : null;
    Chain.Link origin = context.view().chain().end();

    long startedAtNanos = context.nowNanos();
    context
        .loop()
        .offload(
            context.env().io(),
            () -> writeBatch(current, spent, number, spare, origin, batch),
            written -> {
              syncTimer.accept(context.nowNanos() - startedAtNanos);
              writing = false;
              file = written.places.isEmpty() ? null : written.file;
              if (written.file != null) {
                index(written.file.path(), written.places);
              } else if (spare != null) {
                spares.discard(spare);
              }
              for (ChunkKey key : batch.keySet()) {
                List<Runnable> waiters = Objects.requireNonNull(syncing.remove(key));
                if (isDurable(key)) {
                  waiters.forEach(Runnable::run);
                }
              }
              forgetSynced();
              write();
            });
  }

  /** A file's places stay on the heap until its last chunk is trimmed, at some 130 bytes each. */
  private long mostRecords() {
    return context.tuning().memoryBytes() / MEMORY_BYTES_A_RECORD;
  }

  private Written writeBatch(
      @Nullable LogFile current,
      boolean spent,
      long number,
      @Nullable String spare,
      Chain.Link origin,
      Map<ChunkKey, Chunk> batch) {
    LogFile target = current;
    if (target != null && spent) {
      target.close();
      target = null;
    }
    try {
      target = target != null ? target : new LogFile(disk, number, spare);
      target.endWith(origin);
      target.beginWith(origin);
      return new Written(target, target.append(batch));
    } catch (DiskFullException | DamagedFileException _) {
      if (target != null) {
        target.close();
      }
      return new Written(target, List.of());
    }
  }
}
