package io.gridfold.tile.replica;

import io.gridfold.api.Export;
import io.gridfold.api.Refusal;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.HeapShare;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.reading.StoredRows;
import io.gridfold.store.TileStore;
import io.gridfold.tile.RowSource;
import java.util.List;

/**
 * Fills a planned tile with the rows that already lie in its box, as of one cut, from the tiles
 * that it will replace. Those keep serving meanwhile. Owned by the main loop.
 */
final class HandOver {
  private final Context context;
  private final Acquirer.Attempt attempt;

  HandOver(Context context, Acquirer.Attempt attempt) {
    this.context = context;
    this.attempt = attempt;
  }

  void start(RowSource source) {
    Tile tile = attempt.replica.tile;
    String dataset = context.map().datasetOf(tile).name();
    attempt.create(store ->
        context
            .loop()
            .after(
                source.export(dataset, List.of(tile.box())),
                export -> next(export, store),
                this::fail));
  }

  private void next(Export export, TileStore store) {
    if (attempt.replica.retired) {
      export.close();
      attempt.fail("it was moved away");
      return;
    }
    context
        .loop()
        .after(
            export.next(),
            page -> {
              if (page.isPresent()) {
                add(export, store, page.get().stored());
                return;
              }
              export.close();
              long cut = export.catalog().cut();
              attempt.onDisk(
                  () -> store.add(cut, List.of()),
                  _ ->
                      context
                          .loop()
                          .after(store.checkpoint(), _ -> attempt.succeed(store, cut), this::fail));
            },
            this::fail);
  }

  private void add(Export export, TileStore store, StoredRows rows) {
    attempt.onDisk(
        () -> {
          store.takeOver(rows);
          return store.size();
        },
        size -> {
          attempt.replica.takenOverBytes = size.memoryBytes();
          if (size.memoryBytes() > context.tuning().bytesFor(HeapShare.UNSEALED_ROWS) / 12) {
            context.loop().after(store.checkpoint(), _ -> next(export, store), this::fail);
          } else {
            next(export, store);
          }
        });
  }

  private void fail(Throwable failure) {
    if (!(failure instanceof Refusal
        || failure instanceof DiskFullException
        || failure instanceof DamagedFileException)) {
      throw new IllegalStateException(
          "the hand-over to tile " + attempt.replica.id() + " failed", failure);
    }
    attempt.fail(String.valueOf(failure.getMessage()));
  }
}
