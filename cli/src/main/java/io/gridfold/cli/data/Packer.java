package io.gridfold.cli.data;

import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;

/** Repacks pages of any size into full batches for an {@link Uploader}. One thread uses it. */
final class Packer {
  private final Uploader uploader;
  private final boolean stored;
  private String dataset = "";
  private RowsBuilder batch = new RowsBuilder(0);

  Packer(Uploader uploader, boolean stored) {
    this.uploader = uploader;
    this.stored = stored;
  }

  void add(String pageDataset, Rows rows) {
    if (!pageDataset.equals(dataset)) {
      send();
      dataset = pageDataset;
    }
    for (int row = 0; row < rows.size(); row++) {
      batch.add(rows, row);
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
    uploader.send(dataset, batch.build(), stored);
    batch = new RowsBuilder(batch.size());
  }
}
