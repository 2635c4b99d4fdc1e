package io.gridfold.tile.replica;

import io.gridfold.api.Export;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.HeapShare;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Dataset;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.store.StoredTileReader;
import io.gridfold.tile.RowSource;
import io.gridfold.tile.TileFolders;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes room for copies by deleting the tiles that were set aside, and that prove to hold nothing
 * of their own. They may be of another fork, so it first finds each of their readings in the
 * cluster. Owned by the main loop.
 */
final class SetAsideSweep {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideSweep.class);
  private static final int HEAP_BYTES_A_READING = 200;

  private record Reading(ByteBuffer sensor, long timeMillis, int lonE7, int latE7, long valueE6) {
    static Reading of(Rows rows, int row) {
      return new Reading(
          ByteBuffer.wrap(rows.sensorBytes(), rows.sensorOffsets()[row], rows.sensorLength(row)),
          rows.timeMillis()[row],
          rows.lonE7()[row],
          rows.latE7()[row],
          rows.valueE6()[row]);
    }

    Box box() {
      return new Box(lonE7, lonE7 + 1, latE7, latE7 + 1, timeMillis, timeMillis + 1);
    }
  }

  private final Context context;
  private final RowSource cluster;
  private final CopyRoom room;
  private final Disk disk;
  private final ArrayDeque<TileFolders.Found> waiting = new ArrayDeque<>();

  /** Those that are damaged, or have a reading that the cluster lacks. */
  private final Set<TileFolders.Found> kept = new HashSet<>();

  private boolean busy;

  SetAsideSweep(Context context, RowSource cluster, CopyRoom room) {
    this.context = context;
    this.cluster = cluster;
    this.room = room;
    disk = context.env().disk();
  }

  /** Call it whenever a copy lacks room. */
  void wake() {
    if (!busy && room.isShort()) {
      busy = true;
      context
          .loop()
          .offload(
              context.env().catchUp(),
              () -> TileFolders.listSetAside(disk),
              found -> {
                found.stream().filter(tile -> !kept.contains(tile)).forEach(waiting::add);
                next();
              });
    }
  }

  private void next() {
    while (waiting.poll() instanceof TileFolders.Found tile) {
      if (room.isShort() && context.map().dataset(tile.dataset()) instanceof Dataset dataset) {
        new Comparison(tile, dataset.name()).readOn();
        return;
      }
    }
    context.loop().schedule(context.tuning().checkpointNanos(), () -> busy = false);
  }

  /** Seeks one tile's readings in the cluster, as many at a time as the heap allows. */
  private final class Comparison {
    private final TileFolders.Found tile;
    private final String dataset;
    private final StoredTileReader reader;
    private boolean opened;

    Comparison(TileFolders.Found tile, String dataset) {
      this.tile = tile;
      this.dataset = dataset;
      reader = new StoredTileReader(disk, tile.folder());
    }

    void readOn() {
      context
          .loop()
          .<@Nullable Map<Reading, Integer>>offload(
              context.env().catchUp(), this::read, this::seek);
    }

    /** The next readings with their tags, or null if a file is damaged. Blocks on the disk. */
    private @Nullable Map<Reading, Integer> read() {
      long most = context.tuning().bytesFor(HeapShare.PULLED_SLICES) / HEAP_BYTES_A_READING;
      var readings = new HashMap<Reading, Integer>();
      try {
        if (!opened) {
          opened = true;
          reader.open();
        }
        while (readings.size() <= most && reader.next() instanceof Rows rows) {
          for (int row = 0; row < rows.size(); row++) {
            readings.put(Reading.of(rows, row), rows.tag(row));
          }
        }
        return readings;
      } catch (DamagedFileException _) {
        return null;
      }
    }

    private void seek(@Nullable Map<Reading, Integer> sought) {
      if (sought == null) {
        keep("is damaged");
      } else if (sought.isEmpty()) {
        LOG.info(
            "{} is deleted to make room, since the cluster has all its readings", tile.folder());
        end(() -> TileFolders.deleteSetAside(disk, tile));
      } else {
        Box box = sought.keySet().stream().map(Reading::box).reduce(Box::union).orElseThrow();
        context
            .loop()
            .after(
                cluster.export(dataset, List.of(box)),
                export -> nextPage(export, sought),
                _ -> end(() -> {}));
      }
    }

    private void nextPage(Export export, Map<Reading, Integer> sought) {
      if (sought.isEmpty()) {
        export.close();
        readOn();
        return;
      }
      context
          .loop()
          .after(
              export.next(),
              page -> {
                if (page.isEmpty()) {
                  export.close();
                  keep("has readings that the cluster lacks");
                } else {
                  context
                      .loop()
                      .offload(
                          context.env().catchUp(),
                          () -> strikeOut(page.get().rows(), sought),
                          left -> nextPage(export, left));
                }
              },
              _ -> {
                export.close();
                end(() -> {});
              });
    }

    private void keep(String why) {
      LOG.warn("{} stays though its room is needed, since it {}", tile.folder(), why);
      kept.add(tile);
      end(() -> {});
    }

    private void end(Runnable onDisk) {
      context
          .env()
          .catchUp()
          .execute(() -> {
            reader.close();
            onDisk.run();
            context.loop().execute(SetAsideSweep.this::next);
          });
    }
  }

  private static Map<Reading, Integer> strikeOut(Rows found, Map<Reading, Integer> sought) {
    for (int row = 0; row < found.size(); row++) {
      sought.remove(Reading.of(found, row), found.tag(row));
    }
    return sought;
  }
}
