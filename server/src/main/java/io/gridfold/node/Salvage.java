package io.gridfold.node;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.LogFile;
import io.gridfold.intake.LogScan;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.StoredLedger;
import io.gridfold.ledger.Tile;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import io.gridfold.store.StoredTile;
import io.gridfold.tile.TileFolders;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reads every sound reading that some stopped nodes' folders still hold, in tiles or in the buffer,
 * without needing the ledger and without changing them. A dataset is a set, so it does not matter
 * that most come more than once. It may include writes that were never acknowledged. Every method
 * blocks on the disks.
 */
public final class Salvage {
  private final Map<String, Disk> folders;
  private final Identity newest;
  private final Map<Integer, Dataset> datasets = new TreeMap<>();

  /** Takes the folders by the names that its messages give them. */
  public Salvage(Map<String, Disk> folders) {
    this.folders = folders;
    var identities =
        folders.values().stream().map(Identity::read).filter(Objects::nonNull).toList();
    if (identities.stream().map(Identity::clusterId).distinct().count() > 1) {
      throw new IllegalArgumentException("these folders belong to different clusters");
    }
    newest =
        identities.stream()
            .max(Comparator.comparingLong(Identity::cut))
            .orElse(new Identity(0, 0, 1, List.of()));
    newest.datasets().forEach(dataset -> datasets.put(dataset.id(), dataset));
    folders.forEach((name, disk) -> {
      if (Identity.read(disk) == null
          && TileFolders.list(disk).isEmpty()
          && LogFile.list(disk).isEmpty()) {
        throw new IllegalArgumentException(name + " holds no data of a Gridfold node");
      }
      TileFolders.list(disk).forEach(tile -> include(tile.dataset()));
      readBuffer(disk, (_, part) -> include(part.dataset()), _ -> {});
    });
  }

  /** A dataset that no identity knows gets a name. One that they know to be deleted stays out. */
  private void include(int id) {
    if (id >= newest.nextDataset()) {
      String name = "unnamed-" + id;
      while (newest.datasets().stream().map(Dataset::name).anyMatch(name::equals)) {
        name += "-";
      }
      datasets.put(id, new Dataset(id, name, 0, 0));
    }
  }

  /** The datasets as the best-informed folder last knew them, and any that it did not know. */
  public Service.Catalog catalog() {
    return new Service.Catalog(
        newest.cut(), datasets.values().stream().map(Dataset::info).toList());
  }

  /** Hands over the readings, and each thing that had to be left out. */
  public void read(Consumer<Export.Page> pages, Consumer<Loss> losses) {
    findLostTiles(losses);
    folders.forEach((name, disk) -> {
      Consumer<Loss> named = loss -> losses.accept(new Loss(name + "/" + loss.what(), loss.rows()));
      for (TileFolders.Found tile : TileFolders.list(disk)) {
        if (datasets.get(tile.dataset()) instanceof Dataset dataset) {
          new StoredTile(disk, tile.folder())
              .salvage(
                  rows -> pages.accept(page(dataset, dataset.horizonOfTile(tile.tile()), rows)),
                  named);
        }
      }
      readBuffer(
          disk,
          (key, part) -> {
            if (datasets.get(part.dataset()) instanceof Dataset dataset) {
              pages.accept(
                  page(
                      dataset,
                      dataset.horizonOfStream(key.stream()),
                      RowsCodec.decode(part.rows())));
            }
          },
          named);
    });
  }

  /** A ledger that is older than what the folders know would name tiles that are long replaced. */
  private void findLostTiles(Consumer<Loss> losses) {
    Set<Integer> found =
        folders.values().stream()
            .flatMap(disk -> TileFolders.list(disk).stream())
            .map(TileFolders.Found::tile)
            .collect(Collectors.toSet());
    Optional<List<Tile>> tiles =
        folders.values().stream()
            .map(StoredLedger::new)
            .filter(ledger -> ledger.cut() >= newest.cut())
            .max(Comparator.comparingLong(StoredLedger::cut))
            .map(StoredLedger::tilesInFiles);
    if (tiles.isEmpty()) {
      losses.accept(
          Loss.uncounted(
              "none of these folders has a current ledger to say which tiles are missing"));
    }
    for (Tile tile : tiles.orElse(List.of())) {
      if (!found.contains(tile.id())
          && datasets.get(tile.shape().dataset()) instanceof Dataset dataset) {
        losses.accept(
            Loss.uncounted(
                "tile %d of %s, which the nodes %s held, is in none of these folders"
                    .formatted(tile.id(), dataset.name(), tile.replicas())));
      }
    }
  }

  private static void readBuffer(
      Disk disk, BiConsumer<ChunkKey, Chunk.Part> parts, Consumer<Loss> losses) {
    for (String path : LogFile.list(disk)) {
      LogScan scan = LogScan.of(disk, path);
      for (LogScan.Gap gap : scan.gaps()) {
        String bytes = (gap.until() - gap.from()) + " bytes from byte " + gap.from();
        losses.accept(
            Loss.uncounted(
                gap.torn()
                    ? path
                        + " ends in half a record, "
                        + bytes
                        + ". If a power loss or a full disk left it so, it was not acknowledged"
                    : path + " has damaged records, in " + bytes));
      }
      for (LogFile.Place place : scan.places()) {
        if (LogFile.read(disk, place) instanceof Chunk chunk) {
          chunk.parts().forEach(part -> parts.accept(place.key(), part));
        } else {
          losses.accept(Loss.uncounted(path + " has a damaged record at byte " + place.offset()));
        }
      }
    }
  }

  private static Export.Page page(Dataset dataset, long horizonMillis, Rows rows) {
    var kept = new RowsBuilder(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      if (rows.timeMillis()[row] >= horizonMillis) {
        kept.add(rows, row);
      }
    }
    return new Export.Page(dataset.name(), kept.build());
  }
}
