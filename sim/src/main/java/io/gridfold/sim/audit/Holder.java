package io.gridfold.sim.audit;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Env;
import io.gridfold.env.Voucher;
import io.gridfold.intake.log.LogFile;
import io.gridfold.intake.log.LogScan;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimMeters;
import io.gridfold.store.StoreSettings;
import io.gridfold.store.StoredTile;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import io.gridfold.tile.TileFolders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What one node would find on its disk after a power loss. It remembers what it has found until a
 * file goes. The world owns it.
 */
final class Holder {
  /** Room for any head, which would otherwise be rewritten on a disk that can only be read. */
  private static final long CACHE_BYTES = 32 << 20;

  private record Found(String folder, long cut) {}

  final Member member;
  final Disk disk;
  private final Stores stores;
  private final Map<Integer, Found> tiles = new HashMap<>();
  private final Map<ChunkKey, String> chunks = new HashMap<>();
  private final Map<String, Long> scannedSyncs = new HashMap<>();
  private long mendedHarms;
  private long harmsAtStart;
  private long startedAtNanos;

  Holder(Member member, Env env, StoreSettings settings) {
    this.member = member;
    disk = member.host().disk().durable();
    Executor never = _ -> {};
    stores =
        Stores.of(
            new Env(
                env.loop(),
                env.loop(),
                never,
                never,
                never,
                never,
                never,
                never,
                env.network(),
                disk,
                Voucher.onHeap(),
                env.random(),
                env.wallClock(),
                new SimMeters(),
                env.queryLoops()),
            new StoreSettings(
                settings.leafRows(),
                settings.tailRows(),
                settings.binRows(),
                settings.slabRows(),
                settings.segmentRows(),
                settings.recentMillis(),
                Math.max(settings.cacheBytes(), CACHE_BYTES),
                settings.hotBytes()));
  }

  void onStart(long nowNanos) {
    startedAtNanos = nowNanos;
    harmsAtStart = member.host().disk().harms();
  }

  /** Whether the disk was harmed, and the cluster has not yet claimed to have mended that. */
  boolean isHarmed() {
    return member.host().disk().harms() > mendedHarms;
  }

  /** Ends the harm if the node has restarted since and the status is clean, and says if it did. */
  boolean mend(Health health) {
    boolean mended =
        isHarmed()
            && harmsAtStart == member.host().disk().harms()
            && health.problem(startedAtNanos + SECONDS).isEmpty();
    if (mended) {
      mendedHarms = harmsAtStart;
      forget();
    }
    return mended;
  }

  void forget() {
    tiles.clear();
    chunks.clear();
    scannedSyncs.clear();
  }

  /** Forgets the tiles that were found in this file's folder, and returns them. */
  List<Integer> forgetTiles(String path) {
    var gone =
        tiles.entrySet().stream()
            .filter(tile -> path.startsWith(tile.getValue().folder + "/"))
            .map(Map.Entry::getKey)
            .toList();
    gone.forEach(tiles::remove);
    return gone;
  }

  /** Forgets the chunks that were found in this file, and returns them. */
  List<ChunkKey> forgetChunks(String path) {
    if (!scannedSyncs.containsKey(path)) {
      return List.of();
    }
    // An earlier file may hold the same chunks.
    scannedSyncs.replaceAll((_, _) -> -1L);
    scannedSyncs.remove(path);
    var gone =
        chunks.entrySet().stream()
            .filter(chunk -> chunk.getValue().equals(path))
            .map(Map.Entry::getKey)
            .toList();
    gone.forEach(chunks::remove);
    return gone;
  }

  /** Whether it has a whole checkpoint of the tile, at this cut or a later one. */
  boolean hasTile(int tile, long cut) {
    if (!(tiles.get(tile) instanceof Found found && found.cut >= cut)) {
      open(tile);
    }
    return tiles.get(tile) instanceof Found found && found.cut >= cut;
  }

  /** The tile's newest whole checkpoint, if there is one. */
  @Nullable TileStore open(int tile) {
    tiles.remove(tile);
    for (TileFolders.Found found : TileFolders.list(disk)) {
      if (found.tile() == tile && open(found.folder()) instanceof TileStore store) {
        tiles.put(tile, new Found(found.folder(), Objects.requireNonNull(store.durable()).cut()));
        return store;
      }
    }
    return null;
  }

  private @Nullable TileStore open(String folder) {
    try {
      new StoredTile(disk, folder).verify();
      TileStore store = stores.open(folder, _ -> {});
      if (store != null) {
        // This gives its head's room back. It stays readable, since its jobs never run.
        var _ = store.close();
      }
      return store;
    } catch (DamagedFileException _) {
      return null;
    }
  }

  boolean hasChunk(ChunkKey key) {
    for (String path : chunks.containsKey(key) ? List.<String>of() : LogFile.list(disk)) {
      long syncs = member.host().disk().syncs(path);
      if (!Objects.equals(scannedSyncs.put(path, syncs), syncs)) {
        LogScan.of(disk, path).places().forEach(place -> chunks.put(place.key(), path));
      }
    }
    return chunks.containsKey(key);
  }

  @Override
  public String toString() {
    return member.name();
  }
}
