package io.gridfold.node;

import io.gridfold.env.Disk;
import io.gridfold.intake.LogFile;
import io.gridfold.ledger.Chain;
import io.gridfold.ledger.StoredLedger;
import io.gridfold.tile.TileFolders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a stopped node's folder that are of one fork, which are usually all. Every method
 * blocks on the disk.
 *
 * @param chains how far their notes, and their ledger's committed entries, had come
 * @param logged what their ledger says
 * @param filed what the identity file says, if it belongs to them
 */
record SalvagedFolder(
    String name,
    Disk disk,
    List<FolderPart> parts,
    List<Chain> chains,
    @Nullable Identity logged,
    @Nullable Identity filed) {

  /** One for each fork that the folder has parts of. */
  static List<SalvagedFolder> read(String name, Disk disk) {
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
            ? FolderPart.TILES
            : FolderPart.LEDGER;
    // The start that condemned a ledger had first added other entries in place of the lost ones.
    Chain logs = Inventory.isCondemned(disk) ? Chain.NONE : ledger.committedChain();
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
                  hasLedger ? List.of(noted, logs) : List.of(noted),
                  hasLedger ? logged : null,
                  parts.contains(filedWith) ? filed : null));
        });
    return byFork(byStart).stream()
        .map(fork -> fork.stream().reduce(SalvagedFolder::with).orElseThrow())
        .toList();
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

  List<TileFolders.Found> tiles() {
    return parts.contains(FolderPart.TILES) ? TileFolders.list(disk) : List.of();
  }

  List<String> bufferFiles() {
    return parts.contains(FolderPart.INTAKE) ? LogFile.list(disk) : List.of();
  }

  /** The folder's name, or those of its parts if they are not all. */
  Stream<String> paths() {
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
        Stream.concat(chains.stream(), other.chains.stream()).toList(),
        logged != null ? logged : other.logged,
        filed != null ? filed : other.filed);
  }
}
