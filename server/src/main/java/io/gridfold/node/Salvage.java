package io.gridfold.node;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Env;
import io.gridfold.intake.Chunk;
import io.gridfold.intake.LogFile;
import io.gridfold.ledger.Dataset;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import io.gridfold.store.StoreSettings;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileFolders;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads every reading that some stopped nodes' folders still hold, in tiles or in the buffer,
 * without the ledger. A dataset is a set, so it does not matter that most come more than once. It
 * may include writes that were never acknowledged. Every method blocks on the disks.
 */
public final class Salvage {
  private static final int PAGE_ROWS = 32_768;

  private final List<Env> folders;
  private final StoreSettings settings;
  private final Identity newest;
  private final Map<Integer, Dataset> datasets = new TreeMap<>();

  /** Takes an environment for each folder; only its disk, executors and meters are used. */
  public Salvage(List<Env> folders, StoreSettings settings) {
    this.folders = folders;
    this.settings = settings;
    var identities =
        folders.stream().map(env -> Identity.read(env.disk())).filter(Objects::nonNull).toList();
    if (identities.stream().map(Identity::clusterId).distinct().count() != 1) {
      throw new IllegalArgumentException(
          identities.isEmpty()
              ? "none of these folders belongs to a Gridfold node"
              : "these folders belong to different clusters");
    }
    newest = Collections.max(identities, Comparator.comparingLong(Identity::cut));
    newest.datasets().forEach(dataset -> datasets.put(dataset.id(), dataset));
  }

  /** The datasets as the best-informed folder last knew them. */
  public Service.Catalog catalog() {
    return new Service.Catalog(
        newest.cut(), newest.datasets().stream().map(Dataset::info).toList());
  }

  /** Hands over the readings, and a sentence for each thing that had to be left out. */
  public void read(Consumer<Export.Page> pages, Consumer<String> losses) {
    for (Env env : folders) {
      for (TileFolders.Found tile : TileFolders.list(env.disk())) {
        if (dataset(tile.dataset(), losses) instanceof Dataset dataset) {
          readTile(env, tile.folder(), dataset, pages, losses);
        }
      }
      for (String path : LogFile.list(env.disk())) {
        for (LogFile.Place place : LogFile.scan(env.disk(), path)) {
          for (Chunk.Part part :
              LogFile.read(env.disk(), place) instanceof Chunk chunk
                  ? chunk.parts()
                  : List.<Chunk.Part>of()) {
            if (dataset(part.dataset(), losses) instanceof Dataset dataset) {
              pages.accept(
                  new Export.Page(
                      dataset.name(), retained(RowsCodec.decode(part.rows()), dataset)));
            }
          }
        }
      }
    }
  }

  private void readTile(
      Env env,
      String folder,
      Dataset dataset,
      Consumer<Export.Page> pages,
      Consumer<String> losses) {
    try {
      if (Stores.of(env, settings).open(folder, _ -> {}) instanceof TileStore store) {
        TileVersion version = store.current();
        store.close().join();
        TileVersion.Cursor cursor = version.scan(dataset.retained(Box.ALL));
        for (Rows rows; (rows = cursor.next(PAGE_ROWS)) != null; ) {
          pages.accept(new Export.Page(dataset.name(), rows));
        }
      }
    } catch (DamagedFileException damage) {
      losses.accept(String.valueOf(damage.getMessage()));
    }
  }

  /** Null for a dataset that was deleted, or made too late for any folder to know its name. */
  private @Nullable Dataset dataset(int id, Consumer<String> losses) {
    if (id >= newest.nextDataset()) {
      losses.accept(
          "rows of a dataset that was created in the cluster's last moments have no name");
    }
    return datasets.get(id);
  }

  private static Rows retained(Rows rows, Dataset dataset) {
    var kept = new RowsBuilder(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      if (rows.timeMillis()[row] >= dataset.horizonMillis()) {
        kept.add(rows, row);
      }
    }
    return kept.build();
  }
}
