package io.gridfold.node.salvage;

import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.intake.log.LogFile;
import io.gridfold.intake.log.Provenance;
import io.gridfold.ledger.cut.Chain;
import io.gridfold.ledger.cut.StoredLedger;
import io.gridfold.node.folder.FolderPart;
import io.gridfold.node.folder.Identity;
import io.gridfold.node.folder.Inventory;
import io.gridfold.node.folder.Stamps;
import io.gridfold.store.Origin;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileFolders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a stopped node's folder that are of one fork, which are usually all. Every method
 * blocks on the disk.
 *
 * @param parts none, for a single tile or file that is of another fork than the part around it
 * @param chains how far their notes, and their ledger's committed entries, had come
 * @param lastWriter of the last entry in their ledger, if that is a voter's and as far as their
 *     notes. Else 0
 * @param logged what their ledger says
 * @param filed what the identity file says, if it belongs to them
 */
record SalvagedFolder(
    String name,
    Disk disk,
    List<FolderPart> parts,
    List<TileFolders.Found> tiles,
    List<String> bufferFiles,
    List<Chain> chains,
    long lastWriter,
    @Nullable Identity logged,
    @Nullable Identity filed) {

  /** One for each fork that the folder has parts of. It leaves out a file that could be of any. */
  static List<SalvagedFolder> read(String name, Disk disk, Consumer<Loss> losses) {
    var stamps = new Stamps(disk);
    var ledger = new StoredLedger(disk);
    Identity logged = Identity.in(ledger);
    Identity filed = Identity.read(disk);
    if (logged == null
        && filed == null
        && stamps.longestChain().cut() == 0
        && TileFolders.list(disk).isEmpty()
        && LogFile.list(disk).isEmpty()) {
      throw new IllegalArgumentException(name + " holds no data of a Gridfold node");
    }
    // The file has no note, so it goes with the ledger unless it cannot.
    FolderPart filedWith =
        logged != null && filed != null && filed.contradicts(logged)
            ? apartFromLedger(stamps)
            : FolderPart.LEDGER;
    // The start that condemned a ledger had first added other entries in place of the lost ones.
    Chain logs = Inventory.isCondemned(disk) ? Chain.NONE : ledger.committedChain();
    boolean current =
        !ledger.isDamaged()
            && logs.cut() > 0
            && ledger.cut() >= stamps.longestChain().cut()
            && isVoters(ledger, stamps);
    var byStart = new ArrayList<SalvagedFolder>();
    Stream.of(FolderPart.values())
        .collect(Collectors.groupingBy(stamps::chainOf, LinkedHashMap::new, Collectors.toList()))
        .forEach((noted, parts) -> {
          boolean hasLedger = parts.contains(FolderPart.LEDGER);
          byStart.add(
              new SalvagedFolder(
                  name,
                  disk,
                  parts,
                  parts.contains(FolderPart.TILES) ? TileFolders.list(disk) : List.of(),
                  parts.contains(FolderPart.INTAKE)
                      ? bufferFiles(name, disk, stamps, losses)
                      : List.of(),
                  hasLedger ? List.of(noted, logs) : List.of(noted),
                  hasLedger && current ? ledger.lastWriter() : 0,
                  hasLedger ? logged : null,
                  parts.contains(filedWith) ? filed : null));
        });
    return byFork(byStart).stream()
        .map(fork -> fork.stream().reduce(SalvagedFolder::with).orElseThrow())
        .toList();
  }

  private static List<String> bufferFiles(
      String name, Disk disk, Stamps stamps, Consumer<Loss> losses) {
    var kept = new ArrayList<String>();
    for (String file : LogFile.list(disk)) {
      if (Provenance.of(disk, file) instanceof Provenance.Unnamed(int crc)
          && stamps.isUnlisted(file, crc)) {
        losses.accept(
            Loss.uncounted(
                ("%s/%s is damaged or was copied in, and cannot show which fork it is of. If it is"
                        + " this cluster's, copy it to DIR/%2$s in a new DIR, and give that as a folder too")
                    .formatted(name, file)));
      } else {
        kept.add(file);
      }
    }
    return kept;
  }

  private static boolean isVoters(StoredLedger ledger, Stamps stamps) {
    return ledger.map().nodes().stream()
        .filter(node -> ledger.group().voters().contains(node.id()))
        .anyMatch(node ->
            Stream.of(FolderPart.values()).allMatch(part -> stamps.has(part, node.stamp())));
  }

  /** The tiles, unless their note ties them to the ledger and the buffer's does not. */
  private static FolderPart apartFromLedger(Stamps stamps) {
    Chain noted = stamps.chainOf(FolderPart.LEDGER);
    return stamps.chainOf(FolderPart.TILES).equals(noted)
            && !stamps.chainOf(FolderPart.INTAKE).equals(noted)
        ? FolderPart.INTAKE
        : FolderPart.TILES;
  }

  /**
   * Takes out each tile and file of the buffer that names an entry which its folder's fork lacks.
   */
  static List<SalvagedFolder> withForeignFilesApart(List<SalvagedFolder> folders) {
    List<List<SalvagedFolder>> forks = byFork(folders);
    return folders.stream()
        .flatMap(
            folder -> forks.stream().filter(fork -> fork.contains(folder)).flatMap(folder::splitBy))
        .toList();
  }

  private Stream<SalvagedFolder> splitBy(List<SalvagedFolder> fork) {
    var ownTiles = new ArrayList<TileFolders.Found>();
    var ownFiles = new ArrayList<String>();
    var split = new ArrayList<SalvagedFolder>();
    for (TileFolders.Found tile : tiles) {
      if (new StoredTile(disk, tile.folder()).age().origin() instanceof Origin origin
          && lacks(fork, origin)) {
        split.add(foreign(List.of(tile), List.of(), origin));
      } else {
        ownTiles.add(tile);
      }
    }
    for (String file : bufferFiles) {
      if (Provenance.of(disk, file) instanceof Provenance.Named(long cut, long writer)
          && lacks(fork, new Origin(cut, writer))) {
        split.add(foreign(List.of(), List.of(file), new Origin(cut, writer)));
      } else {
        ownFiles.add(file);
      }
    }
    split.addFirst(
        new SalvagedFolder(
            name, disk, parts, ownTiles, ownFiles, chains, lastWriter, logged, filed));
    return split.stream();
  }

  /** Only that entry is known of its fork. */
  private SalvagedFolder foreign(List<TileFolders.Found> tile, List<String> file, Origin origin) {
    var entry = new Chain(origin.cut(), 0, List.of(new Chain.Reign(origin.cut(), origin.writer())));
    return new SalvagedFolder(name, disk, List.of(), tile, file, List.of(entry), 0, null, null);
  }

  /**
   * A sound file may be ahead of every note and log, but hardly by a whole change of leader ahead
   * of the log that its own start wrote as a voter or, with no such log, of its notes.
   */
  private boolean lacks(List<SalvagedFolder> fork, Origin origin) {
    List<Chain> reaching =
        fork.stream()
            .flatMap(folder -> folder.chains.stream())
            .filter(chain -> origin.cut() <= chain.cut())
            .toList();
    if (!reaching.isEmpty()) {
      return reaching.stream().anyMatch(chain -> chain.lacksEntry(origin.cut(), origin.writer()));
    }
    return origin.writer() != 0
        && (lastWriter != 0 || chainedCut() > 0)
        && fork.stream().noneMatch(folder -> folder.endsWith(origin.writer()));
  }

  private boolean endsWith(long writer) {
    return lastWriter != 0
        ? lastWriter == writer
        : chains.stream().anyMatch(chain -> chain.end().writer() == writer);
  }

  /** The newest come first, so that a folder from before a parting joins a longer fork. */
  static List<List<SalvagedFolder>> byFork(List<SalvagedFolder> folders) {
    var groups = new ArrayList<List<SalvagedFolder>>();
    for (SalvagedFolder folder :
        folders.stream().sorted(Comparator.comparingLong(each -> -each.chainedCut())).toList()) {
      groups.stream()
          .filter(group -> group.stream().noneMatch(folder::partsFrom))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(folder), () -> groups.add(new ArrayList<>(List.of(folder))));
    }
    return groups;
  }

  /** The last cut of which it shows the fork. Releases before 0.5.0 show none, which is 0. */
  long chainedCut() {
    return chains.stream().filter(chain -> chain.hash() != 0).mapToLong(Chain::cut).max().orElse(0);
  }

  List<Identity> identities() {
    return Stream.of(logged, filed).filter(Objects::nonNull).toList();
  }

  /** The folder's name, or those of its parts if they are not all. */
  Stream<String> paths() {
    if (parts.isEmpty()) {
      return tiles.stream().map(tile -> name + "/" + tile.folder());
    }
    return parts.size() == FolderPart.values().length
        ? Stream.of(name)
        : parts.stream().map(part -> name + "/" + part.folder);
  }

  private boolean partsFrom(SalvagedFolder other) {
    return chains.stream().anyMatch(own -> other.chains.stream().anyMatch(own::partsFrom))
        || identities().stream()
            .anyMatch(own -> other.identities().stream().anyMatch(own::contradicts));
  }

  private SalvagedFolder with(SalvagedFolder other) {
    return new SalvagedFolder(
        name,
        disk,
        Stream.concat(parts.stream(), other.parts.stream()).toList(),
        Stream.concat(tiles.stream(), other.tiles.stream()).toList(),
        Stream.concat(bufferFiles.stream(), other.bufferFiles.stream()).toList(),
        Stream.concat(chains.stream(), other.chains.stream()).toList(),
        lastWriter != 0 ? lastWriter : other.lastWriter,
        logged != null ? logged : other.logged,
        filed != null ? filed : other.filed);
  }
}
