package io.gridfold.node.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.consensus.StoredLog;
import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamageReports;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DataLossException;
import io.gridfold.env.Disk;
import io.gridfold.intake.log.LogFile;
import io.gridfold.intake.log.Provenance;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.Change;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileFolders;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a folder held at the start. All of it was written in an earlier life, so the ledger that
 * registers this start must know of all of it.
 *
 * @param stamped whether this start has since put its own stamp in every part
 * @param ages of each tile's checkpoint
 * @param bufferFiles with what each tells of its fork
 * @param stream the highest stream that has a chunk in the buffer
 */
public record Inventory(
    @Nullable Identity identity,
    Stamps stamps,
    boolean stamped,
    Map<TileFolders.Found, StoredTile.Age> ages,
    Map<String, Provenance> bufferFiles,
    int stream) {
  /**
   * Every start adds cuts to a short ledger, so after enough of them it would seem long enough.
   * This file keeps the first verdict.
   */
  private static final String VERDICT = "stopped";

  /** Also stamps the folder, but only the ledger of an empty one. Blocks on the disk. */
  static Inventory read(
      Disk disk, Stamps stamps, long ownStamp, int stream, boolean alone, DamageReports reports) {
    if (isCondemned(disk)) {
      throw stop(new String(disk.read(VERDICT, 0, (int) disk.size(VERDICT)), UTF_8).strip());
    }
    Identity identity = null;
    try {
      identity = Identity.readOrThrow(disk);
    } catch (DamagedFileException damage) {
      reports.report(damage, "it will be written again");
    }
    if (alone && identity != null && StoredLog.isMissing(disk)) {
      throw new DataLossException("ledger/log is missing, and the ledger has no other member");
    }
    var ages = new LinkedHashMap<TileFolders.Found, StoredTile.Age>();
    TileFolders.list(disk)
        .forEach(tile -> ages.put(tile, new StoredTile(disk, tile.folder()).age()));
    var bufferFiles = new LinkedHashMap<String, Provenance>();
    LogFile.list(disk).forEach(path -> bufferFiles.put(path, Provenance.of(disk, path)));
    boolean empty = identity == null && ages.isEmpty() && stream == 0;
    if (empty) {
      stamps.addTo(FolderPart.LEDGER, disk, ownStamp);
    }
    return new Inventory(
        identity, stamps, !empty && stamps.addToAll(disk, ownStamp), ages, bufferFiles, stream);
  }

  /**
   * See {@link FolderPart.Note#unnamedFiles}. One that is missing stays, since it may be put back.
   */
  Map<String, Integer> unnamedFilesBut(List<String> setAside) {
    var unnamed = new TreeMap<String, Integer>();
    if (stamps.listedFiles() instanceof Map<String, Integer> listed) {
      unnamed.putAll(listed);
      unnamed.keySet().removeAll(bufferFiles.keySet());
    }
    bufferFiles.forEach((path, file) -> {
      if (file instanceof Provenance.Unnamed(int crc) && !setAside.contains(path)) {
        unnamed.put(path, crc);
      }
    });
    return unnamed;
  }

  List<TileFolders.Found> tiles() {
    return List.copyOf(ages.keySet());
  }

  /** The newest cut that the folder showed. */
  long cut() {
    long identityCut = identity == null ? 0 : identity.cut();
    return Math.max(tileCut(), Math.max(identityCut, stamps.longestChain().cut()));
  }

  /** The cut of the newest checkpoint. */
  long tileCut() {
    return ages.values().stream().mapToLong(StoredTile.Age::cut).max().orElse(0);
  }

  /** Something that the ledger does not know of, if there is any. The start must be registered. */
  Optional<String> beyond(LedgerView ledger) {
    long cut = cut();
    if (cut >= ledger.registeredAt()) {
      return Optional.of("cut " + cut);
    }
    Change.NextIds unused = ledger.map().header().nextIds();
    if (stream >= unused.stream()) {
      return Optional.of("readings of stream " + stream);
    }
    return tiles().stream()
        .filter(tile -> tile.tile() >= unused.tile())
        .map(TileFolders.Found::folder)
        .findFirst();
  }

  /** Keeps the verdict for later starts, and returns what stops this one. Blocks on the disk. */
  static DataLossException condemn(Disk disk, String verdict) {
    // The ledger cannot grow on a full disk either.
    AtomicFile.writeIfRoom(disk, VERDICT, (verdict + "\n").getBytes(UTF_8));
    return stop(verdict);
  }

  /** Whether a start has found that the ledger lost its newest entries. Blocks on the disk. */
  public static boolean isCondemned(Disk disk) {
    return disk.list("").contains(VERDICT);
  }

  private static DataLossException stop(String verdict) {
    return new DataLossException(
        "%s (if you put the newer ledger back, or all of a lone founder's folder, delete the file '%s')"
            .formatted(verdict, VERDICT));
  }
}
