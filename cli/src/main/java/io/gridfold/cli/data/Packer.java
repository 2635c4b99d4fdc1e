package io.gridfold.cli.data;

import io.gridfold.input.text.StoredReadings;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.util.function.UnaryOperator;

/** Repacks a backup's pages into full batches for an {@link Uploader}. One thread uses it. */
final class Packer {
  private final Uploader uploader;
  private final UnaryOperator<String> idOfDataset;
  private final ErasedMeanwhile erased;
  private Tags tags = Tags.NONE;
  private String dataset = "";
  private RowsBuilder batch = new RowsBuilder(0);

  Packer(Uploader uploader, UnaryOperator<String> idOfDataset, ErasedMeanwhile erased) {
    this.erased = erased;
    this.idOfDataset = idOfDataset;
    this.uploader = uploader;
  }

  void add(String pageDataset, Tags pageTags, Rows rows) {
    if (!pageDataset.equals(dataset) || !pageTags.equals(tags)) {
      send();
      tags = pageTags;
      dataset = pageDataset;
    }
    for (int row = 0; row < rows.size(); ) {
      int until = Math.min(rows.size(), row + Uploader.BATCH_ROWS - batch.size());
      batch.add(rows, row, until);
      row = until;
      if (batch.size() == Uploader.BATCH_ROWS) {
        send();
      }
    }
  }

  /** Returns once every row added so far is acknowledged. */
  void flush() {
    send();
    uploader.await();
  }

  private void send() {
    Rows rows = erased.others(dataset, batch.build());
    uploader.countErased(batch.size() - rows.size());
    uploader.send(dataset, tags, rows, StoredReadings.restoredInto(idOfDataset.apply(dataset)));
    batch = new RowsBuilder(batch.size());
  }
}
